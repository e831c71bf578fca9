//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes leaves nodes in the parent's process group, so that they
// end with its terminal. These systems have no parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
