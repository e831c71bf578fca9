package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
)

const (
	// commandKillDelay is the time between SIGTERM and SIGKILL for a command that must stop.
	commandKillDelay = 5 * time.Second
	// holderReadInterval is how often a waiter reads the holder that its progress lines name.
	holderReadInterval = maxProgressInterval
	holderReadTimeout  = time.Second
)

// lockFlags are the flags of "peerlog lock".
type lockFlags struct {
	ttl, wait time.Duration
	value     string
	isTry     bool
}

func newLockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lock NAME [-- COMMAND [ARGUMENT...]]",
		Short: "Hold a lock while a command runs, or until interrupted",
		Long: `Wait for a lock, then hold it while COMMAND runs, or until interrupted.

Without COMMAND it prints the lock's guard, KEY=TOKEN, for the --guard flag of a write.
COMMAND gets it in PEERLOG_LOCK_GUARD, and the fencing token in PEERLOG_LOCK_TOKEN.
The exit code is that of COMMAND, or 128 plus the signal that ended it.
If the lock is lost, the process group of COMMAND gets SIGTERM and the exit code is 1.`,
		Example: `  peerlog lock dock/3 -- sh -c 'peerlog put dock-state/3 loading --guard "$PEERLOG_LOCK_GUARD"'
  peerlog lock dock/3 --wait 10s --ttl 30s`,
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 || arguments[0] == "" || command.ArgsLenAtDash() == 0 {
				return errors.New("argument NAME is missing")
			}
			return nil
		},
	}
	var flags lockFlags
	command.Flags().DurationVar(&flags.ttl, "ttl", 10*time.Second, "how long the lock outlives this process")
	command.Flags().DurationVar(&flags.wait, "wait", 0, "give up after this long, with exit code 4 (default no limit)")
	command.Flags().BoolVar(&flags.isTry, "try", false, "exit with code 4 at once if the lock is held")
	command.Flags().StringVar(&flags.value, "value", "", "store this `value` in the key of the lock")
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		switch {
		case flags.ttl <= 0:
			return newUsageError("--ttl is %v, expected a positive duration", flags.ttl)
		case in.hasFlag("wait") && flags.wait <= 0:
			return newUsageError("--wait is %v, expected a positive duration", flags.wait)
		case in.hasFlag("wait") && flags.isTry:
			return newUsageError("--try and --wait exclude each other")
		}
		if len(arguments) > 1 { // before the wait, which may be long
			if _, err := exec.LookPath(arguments[1]); err != nil {
				return err
			}
		}
		lease, err := startNamedLease(ctx, in, flags.ttl)
		if err != nil {
			return err
		}
		lock, err := waitForLock(ctx, in, lease, arguments[0], flags)
		if err == nil {
			lease = lock.GetLease()
			err = holdLock(ctx, in, lease, lock, arguments[0], arguments[1:])
		}
		if lease == nil {
			return err
		}
		if in.hasFlag("request-id") && errors.Is(err, client.ErrLockLost) {
			return err // another command with this request ID may have taken over the lease
		}
		if revokeError := lease.Revoke(ctx); revokeError != nil {
			fmt.Fprintf(in.command.ErrOrStderr(), "peerlog: the lock will be released when its lease expires: %v\n", revokeError)
		}
		return err
	})
}

// startNamedLease grants the lease under --request-id, so a repeated command replaces the first one's key instead of
// waiting for it to expire. Without that flag it returns nil, and the write of the lock grants the lease.
func startNamedLease(ctx context.Context, in *invocation, ttl time.Duration) (*client.Lease, error) {
	if !in.hasFlag("request-id") {
		return nil, nil
	}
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

func waitForLock(
	ctx context.Context, in *invocation, lease *client.Lease, name string, flags lockFlags,
) (*client.Lock, error) {
	if flags.isTry {
		return acquireLock(ctx, in.client, lease, name, flags)
	}
	waitCtx, cancelWait := context.WithCancel(ctx)
	defer cancelWait()
	if flags.wait > 0 {
		// Unlike a deadline, a cancellation leaves time to confirm the withdrawal.
		defer time.AfterFunc(flags.wait, cancelWait).Stop()
	}
	progress := startProgress(in.command.ErrOrStderr())
	progress.setStage("waiting for the lock %q", name)
	var reporter sync.WaitGroup
	reporter.Go(func() { reportHolder(waitCtx, in.client, name, progress) })
	lock, err := acquireLock(waitCtx, in.client, lease, name, flags)
	hasTimedOut := errors.Is(err, context.Canceled) && ctx.Err() == nil
	cancelWait()
	reporter.Wait()
	progress.stop()
	if !hasTimedOut {
		return lock, err
	}
	if errors.Is(err, client.ErrUnknownOutcome) {
		return nil, fmt.Errorf("lock %q was not acquired within %v: %w", name, flags.wait, err)
	}
	holder := describeHolder(ctx, in.client, name)
	return nil, &exitError{exitNotApplied, fmt.Errorf("lock %q was not acquired within %v%s", name, flags.wait, holder)}
}

// acquireLock uses a new lease if lease is nil.
func acquireLock(
	ctx context.Context, cluster *client.Client, lease *client.Lease, name string, flags lockFlags,
) (*client.Lock, error) {
	value := client.WithValue([]byte(flags.value))
	switch {
	case lease == nil && flags.isTry:
		return cluster.TryLock(ctx, name, flags.ttl, value)
	case lease == nil:
		return cluster.LockWith(ctx, name, flags.ttl, value)
	case flags.isTry:
		return lease.TryLock(ctx, name, value)
	default:
		return lease.LockWith(ctx, name, value)
	}
}

// reportHolder names the holder of the lock in the stage of progress, until ctx ends.
func reportHolder(ctx context.Context, cluster *client.Client, name string, progress *progressReporter) {
	for delay := firstProgressInterval / 2; ; delay = holderReadInterval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
			progress.setStage("waiting for the lock %q%s", name, describeHolder(ctx, cluster, name))
		}
	}
}

// describeHolder returns a clause that names the key that blocks the lock name, or "" if that is not known.
func describeHolder(ctx context.Context, cluster *client.Client, name string) string {
	ctx, cancel := context.WithTimeout(ctx, holderReadTimeout)
	defer cancel()
	holder, err := cluster.GetLockHolder(ctx, name)
	if err != nil {
		return ""
	}
	description := fmt.Sprintf("; it is blocked by key %q of lease %v", holder.Key, holder.Lease)
	if holder.Key != fmt.Sprint(name, "/", holder.Lease) {
		description += fmt.Sprintf(", which is not a key of this lock; keep other keys out of %q", name+"/")
	}
	return description
}

func holdLock(
	ctx context.Context, in *invocation, lease *client.Lease, lock *client.Lock, name string, commandLine []string,
) (err error) {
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
	child := exec.Command(commandLine[0], commandLine[1:]...)
	child.Stdin, child.Stdout, child.Stderr = parent.InOrStdin(), parent.OutOrStdout(), parent.ErrOrStderr()
	child.Env = append(os.Environ(), environment...)
	child.WaitDelay = commandKillDelay
	if err := ctx.Err(); err != nil {
		return err
	}
	err := runUntilCancelled(ctx, child)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		if status := exit.Sys().(syscall.WaitStatus); status.Signaled() {
			return &exitError{exitSignalBase + int(status.Signal()), fmt.Errorf("%s: %w", commandLine[0], err)}
		}
		return newSilentError(exit.ExitCode())
	}
	return err
}
