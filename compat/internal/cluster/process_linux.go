package cluster

import "syscall"

// newProcessAttributes stops the child when this process dies, as after a test timeout.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
}
