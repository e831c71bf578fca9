package main

import (
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// becomeSubreaper makes this process the parent of each descendant that loses its own, so none leaves its processTree.
// It reports false if a sandbox refuses that.
func becomeSubreaper() bool { return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == nil }

// setParentDeathSignal has a child killed when the thread that starts it ends.
func setParentDeathSignal(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }

// killGroupOnExit has the kernel send SIGKILL to the process group groupID when this process ends, however it ends.
// The close of one end of a pipe signals the owner of the other end, and this process keeps both open.
// The kernel refers to the group itself, so a later group with the same ID gets nothing.
func killGroupOnExit(groupID int) {
	var descriptors [2]int
	if unix.Pipe2(descriptors[:], unix.O_CLOEXEC) != nil {
		return
	}
	settings := [][2]int{{unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETOWN, -groupID}, {unix.F_SETFL, unix.O_ASYNC}}
	for _, descriptor := range descriptors {
		for _, setting := range settings {
			if _, err := unix.FcntlInt(uintptr(descriptor), setting[0], setting[1]); err != nil {
				return // a sandbox refuses it, which leaves setParentDeathSignal
			}
		}
	}
}

func setProcessName(name string) {
	_ = os.WriteFile("/proc/self/comm", []byte(name), 0) // without /proc, nothing reads the name
}

// getOwnExecutable returns a path that works even after an upgrade has replaced the file.
func getOwnExecutable() (string, error) {
	const path = "/proc/self/exe"
	if _, err := os.Stat(path); err != nil {
		return exec.LookPath(os.Args[0])
	}
	return path, nil
}
