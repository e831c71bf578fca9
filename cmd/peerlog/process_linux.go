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
