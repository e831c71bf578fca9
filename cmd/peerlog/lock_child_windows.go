package main

import (
	"context"
	"os/exec"
	"syscall"

	"github.com/delvane/peerlog/client"
)

// runUntilCancelled runs child, and kills it once ctx ends. Windows has no SIGTERM.
func runUntilCancelled(ctx context.Context, _ *client.Lock, child *exec.Cmd) (syscall.WaitStatus, error) {
	if err := child.Start(); err != nil {
		return syscall.WaitStatus{}, err
	}
	defer context.AfterFunc(ctx, func() { _ = child.Process.Kill() })()
	if err := child.Wait(); child.ProcessState == nil {
		return syscall.WaitStatus{}, err
	}
	return child.ProcessState.Sys().(syscall.WaitStatus), nil
}

// runLockSupervisor does nothing, since Windows has no supervisor.
func runLockSupervisor([]string) {}
