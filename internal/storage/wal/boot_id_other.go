//go:build !darwin && !linux

package wal

// readBootID returns "", so no marker is valid and each start counts as a reboot.
func readBootID() string { return "" }
