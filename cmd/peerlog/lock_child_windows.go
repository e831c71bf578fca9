package main

import (
	"context"
	"os/exec"
)

// runUntilCancelled runs child, and kills it once ctx ends. Windows has no SIGTERM.
func runUntilCancelled(ctx, _ context.Context, child *exec.Cmd) error {
	if err := child.Start(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = child.Process.Kill() })()
	return child.Wait()
}

// killOrphanedCommand does nothing, since Windows has no watchdog.
func killOrphanedCommand([]string) {}
