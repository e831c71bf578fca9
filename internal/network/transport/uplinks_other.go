//go:build !linux

package transport

// listUplinks leaves every dial to the kernel.
func listUplinks() []uplink { return nil }
