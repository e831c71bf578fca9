//go:build unix

package main

import (
	"context"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const processGroupPollInterval = 10 * time.Millisecond

// runUntilCancelled runs child in a new process group. Once ctx ends, the whole group gets SIGTERM, and
// SIGKILL after commandKillDelay.
func runUntilCancelled(ctx context.Context, child *exec.Cmd) error {
	// These signals would end this process, and with it the lock, but do not reach the new group.
	for _, fatal := range []os.Signal{syscall.SIGHUP, syscall.SIGQUIT} {
		if !signal.Ignored(fatal) {
			var stop context.CancelFunc
			ctx, stop = signal.NotifyContext(ctx, fatal)
			defer stop()
		}
	}
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	defer passTerminal(child)()
	if err := child.Start(); err != nil {
		return err
	}
	stopped := make(chan struct{})
	cancelStop := context.AfterFunc(ctx, func() {
		defer close(stopped)
		stopProcessGroup(child.Process.Pid)
	})
	err := child.Wait()
	if !cancelStop() {
		<-stopped
	}
	return err
}

// stopProcessGroup returns once the group is empty or has been sent SIGKILL. Kill fails only for an empty group.
func stopProcessGroup(groupID int) {
	_ = syscall.Kill(-groupID, syscall.SIGTERM)
	deadline := time.Now().Add(commandKillDelay)
	for syscall.Kill(-groupID, 0) == nil {
		if time.Now().After(deadline) {
			_ = syscall.Kill(-groupID, syscall.SIGKILL)
			return
		}
		time.Sleep(processGroupPollInterval)
	}
}

// passTerminal makes the group of child the foreground group if this process is in the foreground of its standard
// input. Otherwise a read of the terminal would stop child.
func passTerminal(child *exec.Cmd) (restore func()) {
	terminal, isFile := child.Stdin.(*os.File)
	if !isFile {
		return func() {}
	}
	descriptor, ownGroup := int(terminal.Fd()), syscall.Getpgrp()
	if foreground, err := unix.IoctlGetInt(descriptor, unix.TIOCGPGRP); err != nil || foreground != ownGroup {
		return func() {}
	}
	child.SysProcAttr.Foreground, child.SysProcAttr.Ctty = true, descriptor
	// The shell does not know the group of child, so it could not resume it. child inherits this.
	signal.Ignore(syscall.SIGTSTP)
	return func() {
		signal.Ignore(syscall.SIGTTOU) // which a background process gets for the next call
		_ = unix.IoctlSetPointerInt(descriptor, unix.TIOCSPGRP, ownGroup)
	}
}
