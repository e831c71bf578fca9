package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
)

// commandKillDelay is the time between SIGTERM and SIGKILL for a command that must stop.
const commandKillDelay = 5 * time.Second

func newLockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lock NAME [-- COMMAND [ARGUMENT...]]",
		Short: "Hold a lock while a command runs, or until interrupted",
		Long: `Wait for a lock, then hold it while COMMAND runs, or until interrupted.

Without COMMAND it prints the lock's guard, KEY=TOKEN, for the --guard flag of a write.
COMMAND gets it in PEERLOG_LOCK_GUARD, and the fencing token in PEERLOG_LOCK_TOKEN.
The exit code is that of COMMAND, or 128 plus the signal that ended it.
If the lock is lost, COMMAND gets SIGTERM and the exit code is 1.`,
		Example: `  peerlog lock dock/3 -- sh -c 'peerlog put dock-state/3 loading --guard "$PEERLOG_LOCK_GUARD"'
  peerlog lock dock/3 --wait 10s --ttl 30s`,
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 || arguments[0] == "" || command.ArgsLenAtDash() == 0 {
				return errors.New("argument NAME is missing")
			}
			return nil
		},
	}
	ttl := command.Flags().Duration("ttl", 10*time.Second, "how long the lock outlives this process")
	wait := command.Flags().Duration("wait", 0, "give up after this long, with exit code 4 (default no limit)")
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		if *ttl <= 0 {
			return newUsageError("--ttl is %v, expected a positive duration", *ttl)
		}
		if in.hasFlag("wait") && *wait <= 0 {
			return newUsageError("--wait is %v, expected a positive duration", *wait)
		}
		if len(arguments) > 1 { // before the wait, which may be long
			if _, err := exec.LookPath(arguments[1]); err != nil {
				return err
			}
		}
		lease, err := startLease(ctx, in, *ttl)
		if err != nil {
			return err
		}
		err = holdLock(ctx, in, lease, arguments[0], *wait, arguments[1:])
		if revokeError := lease.Revoke(context.WithoutCancel(ctx)); revokeError != nil {
			fmt.Fprintf(in.command.ErrOrStderr(), "peerlog: the lock will be released when its lease expires: %v\n", revokeError)
		}
		return err
	})
}

// startLease grants the lease under the request ID, so a repeated command resumes its position in the queue.
func startLease(ctx context.Context, in *invocation, ttl time.Duration) (*client.Lease, error) {
	var info client.LeaseInfo
	err := in.runWrite(func(id client.RequestID) (err error) {
		info, err = in.client.GrantLease(ctx, ttl, id)
		return err
	})
	if err != nil {
		return nil, err
	}
	return in.client.ResumeLease(ctx, info.ID)
}

func holdLock(ctx context.Context, in *invocation, lease *client.Lease, name string, wait time.Duration, commandLine []string) error {
	waitCtx, cancelWait := context.WithCancel(ctx)
	defer cancelWait()
	if wait > 0 {
		defer time.AfterFunc(wait, cancelWait).Stop()
	}
	progress := startProgress(in.command.ErrOrStderr())
	progress.setStage("waiting for the lock %q", name)
	lock, err := lease.Lock(waitCtx, name)
	progress.stop()
	if err != nil {
		if waitCtx.Err() != nil && ctx.Err() == nil {
			return &exitError{exitNotApplied, fmt.Errorf("lock %q was not acquired within %v", name, wait)}
		}
		return err
	}
	guard := fmt.Sprintf("%s=%d", lock.Key(), lock.Token())
	heldCtx, cancel := context.WithCancel(lock.Context())
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	if len(commandLine) == 0 {
		in.printResult(map[string]any{"key": lock.Key(), "token": lock.Token(), "guard": guard, "lease": lease.ID()}, "%s", guard)
		if err = in.Flush(); err == nil {
			<-heldCtx.Done()
		}
	} else {
		err = runChild(heldCtx, in.command, commandLine, "PEERLOG_LOCK_GUARD="+guard, fmt.Sprint("PEERLOG_LOCK_TOKEN=", lock.Token()))
	}
	if cause := lock.Err(); cause != nil {
		return &exitError{exitFailure, fmt.Errorf("lost lock %q: %w", name, cause)}
	}
	return err
}

func runChild(ctx context.Context, parent *cobra.Command, commandLine []string, environment ...string) error {
	child := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
	child.Stdin, child.Stdout, child.Stderr = parent.InOrStdin(), parent.OutOrStdout(), parent.ErrOrStderr()
	child.Env = append(os.Environ(), environment...)
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	child.WaitDelay = commandKillDelay
	err := child.Run()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		if status := exit.Sys().(syscall.WaitStatus); status.Signaled() {
			return &exitError{exitSignalBase + int(status.Signal()), fmt.Errorf("%s: %w", commandLine[0], err)}
		}
		return newSilentError(exit.ExitCode())
	}
	return err
}
