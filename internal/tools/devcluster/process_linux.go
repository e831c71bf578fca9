package devcluster

import "syscall"

// newProcessAttributes makes the kernel kill a node whose parent dies, and keeps
// the terminal's SIGINT from reaching the node before the parent's SIGTERM does.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
