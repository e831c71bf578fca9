package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/jsonform"
)

const (
	// commandKillDelay is the time between SIGTERM and SIGKILL for a command that must stop.
	commandKillDelay = 5 * time.Second
	// commandInterruptDelay is the time between Ctrl-C and SIGTERM.
	commandInterruptDelay = 5 * time.Second
	// lostLockKillDivisor shortens commandKillDelay for a lost lock to half of the margin by which
	// the client ends a lease early, so the command is gone before an unrenewed lease expires.
	lostLockKillDivisor = 20
	// holderReadInterval is how often a waiter reads the holder that its progress lines name.
	holderReadInterval = maxProgressInterval
	holderReadTimeout  = time.Second

	// supervisorArgument selects runLockSupervisor, and precedes the descriptor or handle that it inherits.
	supervisorArgument = "--supervise-lock-command"
	// leaseUpdatesPerTTL is how often the supervisor learns of renewals. So it can be early by a hundredth of the TTL.
	leaseUpdatesPerTTL = 100
)

var errCommandOutlastedLease = &exitError{exitFailure, fmt.Errorf("stopped the command: %w", client.ErrLeaseNotRenewed)}

// lockFlags are the flags of "peerlog lock".
type lockFlags struct {
	ttl, wait time.Duration
	value     string
	isTry     bool
	// startsNoDaemon is the caller's statement that each descendant of the command ends before its parent.
	startsNoDaemon bool
}

func newLockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lock NAME [-- COMMAND [ARGUMENT...]]",
		Short: "Hold a lock while a command runs, or until interrupted",
		Long: `Wait for a lock, then hold it while COMMAND runs, or until interrupted.

Without COMMAND it prints the lock's guard, KEY=TOKEN, for the --guard flag of a write.
COMMAND gets it in PEERLOG_LOCK_GUARD, and the fencing token in PEERLOG_LOCK_TOKEN.
The exit code is that of COMMAND, or 128 plus the signal that ended it.
If the lock is lost, COMMAND and its child processes get SIGTERM and the exit code is 1.
With --request-id, only the first command to get the lock proceeds; later ones exit with 6.

When COMMAND exits or lock gets a signal, COMMAND and its descendants get SIGTERM, then SIGKILL after 5 s. The
lock is released once they have all ended. That includes daemons, so start a lasting service through its
manager. If the lock is lost, SIGKILL follows after a twentieth of --ttl if that is shorter. After Ctrl-C,
COMMAND has 5 s to end by itself, and a second Ctrl-C kills lock. A suspended lock renews nothing, and loses
the lock after about half of --ttl.

The parent of COMMAND is a second process, lock-supervisor, which stops the descendants if lock is killed or
suspended. If both are killed together, very new descendants can run on, as all do if both are stopped. So
guard the writes of COMMAND. On Windows the descendants are killed without warning.

The lock NAME keeps its queue under NAME/. Store no other key there.`,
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
	command.Flags().BoolVar(&flags.startsNoDaemon, "no-daemons", false,
		"state that COMMAND starts no daemon; required on macOS, where one would outlive the lock")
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
			if !flags.startsNoDaemon && !canTrackOrphans() {
				return newUsageError("this system cannot track a daemon of %s, which would run on after the lock ends; "+
					"pass --no-daemons if each of its descendants ends before its parent", arguments[1])
			}
		}
		lock, err := waitForLock(ctx, in, arguments[0], flags)
		if err != nil {
			return err
		}
		if err = consumeRequestID(ctx, in, lock); err == nil {
			err = holdLock(ctx, in, lock, arguments[0], arguments[1:])
		}
		if revokeError := lock.GetLease().Revoke(ctx); revokeError != nil {
			fmt.Fprintf(in.command.ErrOrStderr(), "peerlog: the lock will be released when its lease expires: %v\n", revokeError)
		}
		return err
	})
}

// consumeRequestID lets only one process proceed under --request-id. It deletes a key that never exists, and whose
// name is unique to this hold, so the same write of any other process is a conflict and not a replay.
func consumeRequestID(ctx context.Context, in *invocation, lock *client.Lock) error {
	if !in.hasFlag("request-id") {
		return nil
	}
	absentKey := client.Key(fmt.Sprint(lock.Key(), "/", lock.Token()))
	_, err := in.client.DeleteRange(ctx, absentKey, client.RequestID(in.requestID))
	return err
}

func waitForLock(ctx context.Context, in *invocation, name string, flags lockFlags) (*client.Lock, error) {
	value := client.WithValue([]byte(flags.value))
	if flags.isTry {
		return in.client.TryLock(ctx, name, flags.ttl, value)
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
	lock, err := in.client.LockWith(waitCtx, name, flags.ttl, value)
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

// jsonform.GuardField holds text if the guard is valid UTF-8, and otherwise base64.
type lockJSON struct {
	jsonform.GuardField
	jsonform.KeyField
	Lease client.LeaseID `json:"lease"`
	Token uint64         `json:"token"`
}

func holdLock(ctx context.Context, in *invocation, lock *client.Lock, name string, commandLine []string) (err error) {
	guard := fmt.Sprintf("%s=%d", lock.Key(), lock.Token())
	heldCtx, cancel := context.WithCancel(lock.Context())
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	if len(commandLine) == 0 {
		printed := lockJSON{GuardField: jsonform.NewGuardField(guard), Lease: lock.GetLease().ID(), Token: lock.Token()}
		printed.Key, printed.KeyBase64 = jsonform.SplitText(lock.Key())
		in.printResult(printed, "%s", guard)
		if err = in.Flush(); err == nil {
			<-heldCtx.Done()
		}
	} else {
		environment := []string{"PEERLOG_LOCK_GUARD=" + guard, fmt.Sprint("PEERLOG_LOCK_TOKEN=", lock.Token())}
		err = runChild(heldCtx, lock, in.command, commandLine, environment)
	}
	if cause := lock.Err(); cause != nil {
		return &exitError{exitFailure, fmt.Errorf("lost lock %q: %w", name, cause)}
	}
	return err
}

// runChild runs the command, and stops it once ctx ends, which includes the loss of lock.
func runChild(ctx context.Context, lock *client.Lock, parent *cobra.Command, commandLine, environment []string) error {
	child := exec.Command(commandLine[0], commandLine[1:]...)
	child.Stdin, child.Stdout, child.Stderr = parent.InOrStdin(), parent.OutOrStdout(), parent.ErrOrStderr()
	child.Env = append(os.Environ(), environment...)
	child.WaitDelay = commandKillDelay
	if err := ctx.Err(); err != nil {
		return err
	}
	status, err := runUntilCancelled(ctx, lock, child)
	switch {
	case err != nil:
		return err
	case status.Signaled():
		cause := fmt.Errorf("%s: signal: %v", commandLine[0], status.Signal())
		return &exitError{exitSignalBase + int(status.Signal()), cause}
	case status.ExitStatus() != 0:
		return newSilentError(status.ExitStatus())
	}
	return nil
}
