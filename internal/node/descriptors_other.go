//go:build !unix

package node

// getDescriptorLimit returns the limit of Windows on the handles of a process.
func getDescriptorLimit() (int64, error) { return 1 << 24, nil }
