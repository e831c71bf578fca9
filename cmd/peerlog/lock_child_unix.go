//go:build unix

package main

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/delvane/peerlog/client"
)

// canTrackOrphans reports whether a descendant of the command is found after its parent has exited.
func canTrackOrphans() bool { return becomeSubreaper() }

// runUntilCancelled runs child under a supervisor, and returns once child and all of its descendants have ended.
// They are stopped when child exits, ctx ends or lock is lost.
func runUntilCancelled(ctx context.Context, lock *client.Lock, child *exec.Cmd) (syscall.WaitStatus, error) {
	// These signals would end this process, and with it the lock, but may not reach child.
	for _, fatal := range []os.Signal{syscall.SIGHUP, syscall.SIGQUIT} {
		if !signal.Ignored(fatal) {
			var stop context.CancelFunc
			ctx, stop = signal.NotifyContext(ctx, fatal)
			defer stop()
		}
	}
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt)
	defer signal.Stop(interrupts)
	tree := newProcessTree() // in case the supervisor is killed
	supervisor, connection, err := startSupervisor(child)
	if err != nil {
		return 0, fmt.Errorf("start the supervisor of the command: %w", err)
	}
	defer connection.Close()
	config := supervisorConfig{
		Path:          child.Path,
		Arguments:     child.Args,
		HasTerminal:   hasControllingTerminal(),
		GroupID:       getProcessGroupID(),
		LostKillDelay: lock.GetLease().TTL() / lostLockKillDivisor,
	}
	hasExited := make(chan struct{})
	defer close(hasExited)
	go sendUpdates(ctx, connection, config, lock, interrupts, hasExited)

	var result supervisorResult
	decoder := gob.NewDecoder(connection)
	if err = decoder.Decode(&tree.rootID); err == nil {
		err = decoder.Decode(&result)
	}
	waitErr := supervisor.Wait()
	switch {
	case err != nil:
		tree.kill()
		return 0, fmt.Errorf("killed the command, because its supervisor has ended: %w", errors.Join(waitErr, err))
	case result.StartError != "":
		return 0, errors.New(result.StartError)
	case result.HasLeaseEnded:
		return 0, errCommandOutlastedLease
	}
	return result.Status, nil
}

// startSupervisor starts this executable with the environment and the files of child.
func startSupervisor(child *exec.Cmd) (*exec.Cmd, *os.File, error) {
	executable, err := getOwnExecutable()
	if err != nil {
		return nil, nil, err
	}
	// The supervisor inherits its end. ExtraFiles would replace a descriptor 3 that is meant for child.
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	defer syscall.Close(descriptors[1])
	syscall.CloseOnExec(descriptors[0])
	connection := os.NewFile(uintptr(descriptors[0]), supervisorName)
	supervisor := &exec.Cmd{
		Path:      executable,
		Args:      []string{supervisorName, supervisorArgument, strconv.Itoa(descriptors[1])},
		Env:       child.Env,
		Stdin:     child.Stdin,
		Stdout:    child.Stdout,
		Stderr:    child.Stderr,
		WaitDelay: child.WaitDelay,
		// A signal to this process's group must miss it. A group without an ID here could not be joined again.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: getProcessGroupID() != 0},
	}
	if err := supervisor.Start(); err != nil {
		return nil, nil, errors.Join(err, connection.Close())
	}
	return supervisor, connection, nil
}

// sendUpdates sends config, and then the state of lock and ctx until the supervisor has exited.
func sendUpdates(
	ctx context.Context, connection io.Writer, config supervisorConfig, lock *client.Lock,
	interrupts chan os.Signal, hasExited <-chan struct{},
) {
	ticker := time.NewTicker(lock.GetLease().TTL() / leaseUpdatesPerTTL)
	defer ticker.Stop()
	cancelled, lost := ctx.Done(), lock.Context().Done()
	var update supervisorUpdate
	encoder := gob.NewEncoder(connection)
	for err := encoder.Encode(config); err == nil; {
		// The clock is read first, so a pause between the two reads cannot extend the deadline.
		update.LeaseDeadline = readMonotonicClock()
		if lock.Err() == nil {
			update.LeaseDeadline += lock.GetLease().GetRemainingTime()
		}
		err = encoder.Encode(update)
		select {
		case <-hasExited:
			return
		case <-ticker.C:
		case <-lost:
			lost = nil
		case <-cancelled:
			signal.Stop(interrupts) // completes a delivery in progress, and lets a second signal end this process
			cancelled, update.IsCancelled, update.IsInterrupted = nil, true, len(interrupts) > 0
		}
	}
}

// getProcessGroupID returns 0 if the leader of this process's group is outside its PID namespace.
func getProcessGroupID() int {
	groupID, _ := syscall.Getpgid(0) // cannot fail for this process
	return groupID
}

func hasControllingTerminal() bool {
	terminal, err := os.OpenFile("/dev/tty", os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	_ = terminal.Close()
	return true
}
