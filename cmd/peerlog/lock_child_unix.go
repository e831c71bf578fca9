//go:build unix

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const processGroupPollInterval = 10 * time.Millisecond

// runUntilCancelled runs child in a new process group. Once ctx ends or child exits, the whole group gets SIGTERM,
// and SIGKILL after commandKillDelay or when killCtx ends. If this process dies, the group gets SIGKILL at once.
func runUntilCancelled(ctx, killCtx context.Context, child *exec.Cmd) error {
	// These signals would end this process, and with it the lock, but do not reach the new group.
	for _, fatal := range []os.Signal{syscall.SIGHUP, syscall.SIGQUIT} {
		if !signal.Ignored(fatal) {
			var stop context.CancelFunc
			ctx, stop = signal.NotifyContext(ctx, fatal)
			defer stop()
		}
	}
	watchdog, err := startWatchdog()
	if err != nil {
		return fmt.Errorf("start the shell that stops the command if peerlog is killed: %w", err)
	}
	defer watchdog.stop()
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	defer passTerminal(child)()
	if err := child.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	context.AfterFunc(ctx, func() {
		defer close(stopped)
		stopProcessGroup(killCtx, child.Process.Pid)
	})
	_, watchErr := fmt.Fprintln(watchdog.input, child.Process.Pid)
	if watchErr != nil {
		cancel()
	}
	err = child.Wait()
	cancel()
	<-stopped
	return cmp.Or(watchErr, err)
}

// watchdogScript reads the ID of a process group, and kills that group when its input closes.
const watchdogScript = `trap '' HUP INT QUIT TERM; read -r group || exit; read -r _; kill -s KILL -- "-$group"`

// groupWatchdog is a process that outlives this one, whose end closes its input.
type groupWatchdog struct {
	process *exec.Cmd
	input   io.Writer
}

func startWatchdog() (*groupWatchdog, error) {
	process := exec.Command("/bin/sh", "-c", watchdogScript)
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // a signal to this process's group must miss it
	input, err := process.StdinPipe()
	if err != nil {
		return nil, err
	}
	return &groupWatchdog{process: process, input: input}, process.Start()
}

func (w *groupWatchdog) stop() {
	_ = w.process.Process.Kill() // it fails only if the watchdog has exited
	_ = w.process.Wait()
}

// stopProcessGroup returns once the group is empty or has been sent SIGKILL. Kill fails only for an empty group.
func stopProcessGroup(killCtx context.Context, groupID int) {
	_ = syscall.Kill(-groupID, syscall.SIGTERM)
	deadline := time.Now().Add(commandKillDelay)
	for syscall.Kill(-groupID, 0) == nil {
		if killCtx.Err() != nil || time.Now().After(deadline) {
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
