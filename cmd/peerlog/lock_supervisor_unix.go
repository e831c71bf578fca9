//go:build unix

package main

import (
	"encoding/gob"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/delvane/peerlog/client"
)

// The supervisor is the parent of the command of "peerlog lock", and on Linux adopts its orphans. It is outside the
// job of "peerlog lock" and knows when the lease ends, so it also stops the command if that job is killed or suspended.
// Over a socket it receives a supervisorConfig and supervisorUpdates, and sends the command's process ID and a
// supervisorResult.

const (
	// supervisorName does not contain "peerlog", so that a kill of processes by that name spares the supervisor.
	supervisorName = "lock-supervisor"

	noDeadline = time.Duration(math.MaxInt64)
)

type supervisorConfig struct {
	Path        string
	Arguments   []string
	HasTerminal bool
	// GroupID is the process group of "peerlog lock", or 0 if the supervisor has inherited it.
	GroupID       int
	LostKillDelay time.Duration
}

type supervisorUpdate struct {
	// LeaseDeadline is the value of readMonotonicClock at which the lock counts as lost.
	LeaseDeadline time.Duration
	// IsCancelled means that "peerlog lock" got a signal, and IsInterrupted that it was SIGINT.
	IsCancelled, IsInterrupted bool
}

type supervisorResult struct {
	StartError    string
	Status        syscall.WaitStatus
	HasLeaseEnded bool
}

// readMonotonicClock returns a time that all processes share, unlike Go's monotonic time.
func readMonotonicClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only for an unknown clock
	return time.Duration(now.Nano())
}

// runLockSupervisor exits the process if arguments are those that startSupervisor passes, and otherwise does nothing.
func runLockSupervisor(arguments []string) {
	if len(arguments) != 2 || arguments[0] != supervisorArgument {
		return
	}
	descriptor, err := strconv.Atoi(arguments[1])
	if err != nil || descriptor <= syscall.Stderr {
		os.Exit(exitUsage)
	}
	syscall.CloseOnExec(descriptor)
	connection := os.NewFile(uintptr(descriptor), supervisorName)
	encoder, decoder := gob.NewEncoder(connection), gob.NewDecoder(connection)
	s := &lockSupervisor{signals: make(chan os.Signal, 1), terminateTime: noDeadline}
	var first supervisorUpdate
	if decoder.Decode(&s.config) != nil || decoder.Decode(&first) != nil {
		os.Exit(exitFailure)
	}
	s.leaseDeadline = first.LeaseDeadline
	tree := newProcessTree()
	tree.rootID, err = s.startCommand(tree)
	_ = encoder.Encode(tree.rootID) // if "peerlog lock" is gone, receiveUpdates reports that
	if err != nil {
		s.result.StartError = err.Error()
	} else {
		s.supervise(tree, receiveUpdates(decoder))
	}
	_ = encoder.Encode(s.result)
	os.Exit(0)
}

// receiveUpdates returns a channel that closes when "peerlog lock" has died.
func receiveUpdates(decoder *gob.Decoder) <-chan supervisorUpdate {
	updates := make(chan supervisorUpdate)
	go func() {
		defer close(updates)
		for {
			var update supervisorUpdate
			if decoder.Decode(&update) != nil {
				return
			}
			updates <- update
		}
	}()
	return updates
}

type lockSupervisor struct {
	config  supervisorConfig
	signals chan os.Signal
	result  supervisorResult
	// leaseDeadline is final once result.HasLeaseEnded. terminateTime is when SIGTERM is due, or was sent.
	leaseDeadline, terminateTime time.Duration
	hasTerminated                bool
}

func (s *lockSupervisor) startCommand(tree *processTree) (rootID int, err error) {
	for _, fatal := range []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM} {
		if !signal.Ignored(fatal) { // the command inherits that, as under nohup
			signal.Notify(s.signals, fatal)
		}
	}
	setProcessName(supervisorName)
	attributes := &syscall.SysProcAttr{Setpgid: true}
	if s.config.HasTerminal {
		// Only one process group can use a terminal, and the rest of the pipeline of "peerlog lock" may need it too.
		attributes = &syscall.SysProcAttr{Setpgid: s.config.GroupID != 0, Pgid: s.config.GroupID}
	}
	runtime.LockOSThread() // the parent of setParentDeathSignal is a thread
	setParentDeathSignal(attributes)
	if s.config.HasTerminal {
		tree.probe = startSignalProbe(attributes)
	}
	command := &exec.Cmd{
		Path: s.config.Path, Args: s.config.Arguments, SysProcAttr: attributes,
		Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr,
	}
	if readMonotonicClock() >= s.leaseDeadline {
		return 0, client.ErrLeaseNotRenewed
	}
	if err := command.Start(); err != nil {
		return 0, err
	}
	commandGroupID := command.Process.Pid
	if s.config.HasTerminal { // its group also has processes that are not the command's
		commandGroupID = 0
	}
	killDescendantsOnExit(commandGroupID)
	signal.Ignore(syscall.SIGTSTP, syscall.SIGTTIN, syscall.SIGTTOU, syscall.SIGPIPE) // too late to be inherited
	if s.config.HasTerminal && s.config.GroupID != 0 {
		// While a parent of the command is in the session, Ctrl-Z stops even a job that has no shell to resume it.
		// A group leader cannot leave its session, so this process gives up its own group first.
		_ = syscall.Setpgid(0, s.config.GroupID)
	}
	_, _ = syscall.Setsid() // fails if this process still leads a group, which protects it as well
	return command.Process.Pid, nil
}

// supervise returns once tree is empty.
func (s *lockSupervisor) supervise(tree *processTree, updates <-chan supervisorUpdate) {
	exits := make(chan os.Signal, 1)
	signal.Notify(exits, syscall.SIGCHLD)
	hasRootExited := false
	for {
		hasChildren := tree.reapChildren()
		if tree.rootStatus != nil && !hasRootExited {
			hasRootExited, s.result.Status = true, *tree.rootStatus
			s.scheduleTermination(tree, isEndedByInterrupt(s.result.Status))
		}
		if !hasChildren && (tree.isSubreaper || tree.isEmpty()) {
			return
		}
		delay, mustKill := s.applyDeadlines(tree)
		if mustKill {
			break
		}
		if hasRootExited && !tree.isSubreaper { // the exit of an orphan raises no SIGCHLD
			delay = min(delay, processTreePollInterval)
		}
		select {
		case <-exits:
		case <-time.After(delay):
		case received := <-s.signals:
			s.scheduleTermination(tree, received == syscall.SIGINT)
		case update, isOpen := <-updates:
			if !isOpen {
				tree.kill()
				return
			}
			s.applyUpdate(tree, update)
		}
	}
	tree.kill()
	s.result.Status = *tree.rootStatus
}

func isEndedByInterrupt(status syscall.WaitStatus) bool {
	return status.Signal() == syscall.SIGINT || status.ExitStatus() == exitSignalBase+int(syscall.SIGINT)
}

func (s *lockSupervisor) applyUpdate(tree *processTree, update supervisorUpdate) {
	if !s.result.HasLeaseEnded {
		s.leaseDeadline = update.LeaseDeadline
	}
	if update.IsCancelled {
		s.scheduleTermination(tree, update.IsInterrupted)
	}
}

// scheduleTermination sets terminateTime for the first reason to stop. Ctrl-C has reached the command too,
// and a SIGTERM at once would abort the cleanup that it has started.
func (s *lockSupervisor) scheduleTermination(tree *processTree, isInterrupt bool) {
	if s.terminateTime != noDeadline {
		return
	}
	tree.probe.stopProcess()
	s.terminateTime = readMonotonicClock()
	if isInterrupt && s.config.HasTerminal {
		s.terminateTime += commandInterruptDelay
	}
}

// applyDeadlines sends SIGTERM if it is due, and returns the time until the next deadline.
func (s *lockSupervisor) applyDeadlines(tree *processTree) (delay time.Duration, mustKill bool) {
	now := readMonotonicClock()
	s.result.HasLeaseEnded = now >= s.leaseDeadline
	if !s.hasTerminated {
		if deadline := min(s.terminateTime, s.leaseDeadline); now < deadline {
			return deadline - now, false
		}
		s.hasTerminated, s.terminateTime = true, now
		tree.terminate()
	}
	delay = min(s.terminateTime+commandKillDelay, s.leaseDeadline+s.config.LostKillDelay) - readMonotonicClock()
	return delay, delay <= 0
}
