//go:build unix

package node

import "syscall"

// getDescriptorLimit returns the soft limit, which the runtime has raised to the hard one.
func getDescriptorLimit() (int64, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int64(min(limit.Cur, 1<<30)), err
}
