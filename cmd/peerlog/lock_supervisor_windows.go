package main

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/windows"
)

// The supervisor is a second process that knows when the lease ends, and then kills the job of the command. So the
// command also stops while "peerlog lock" is suspended. Its standard input is a sequence of deadlines, each a value of
// windows.DurationSinceBoot, and ends with "peerlog lock".

// exitLeaseEnded is the exit code of a supervisor whose deadline has passed.
const exitLeaseEnded = 3

// leaseTimer is the part of client.Lease that the supervisor follows.
type leaseTimer interface {
	TTL() time.Duration
	GetRemainingTime() time.Duration
}

// jobSupervisor is the side of "peerlog lock".
type jobSupervisor struct {
	process *exec.Cmd
	input   io.WriteCloser
	exited  chan struct{}
}

// startSupervisor calls onExit when the supervisor has ended, for whatever reason.
func startSupervisor(job jobObject, lease leaseTimer, onExit context.CancelFunc) (*jobSupervisor, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	// os/exec passes a handle on only to a process that lists it.
	err = windows.SetHandleInformation(job.handle, windows.HANDLE_FLAG_INHERIT, windows.HANDLE_FLAG_INHERIT)
	if err != nil {
		return nil, err
	}
	s := &jobSupervisor{exited: make(chan struct{})}
	s.process = exec.Command(executable, supervisorArgument, strconv.FormatUint(uint64(job.handle), 10))
	s.process.SysProcAttr = &syscall.SysProcAttr{
		CreationFlags:              windows.DETACHED_PROCESS, // so that Ctrl-C misses it
		AdditionalInheritedHandles: []syscall.Handle{syscall.Handle(job.handle)},
	}
	if s.input, err = s.process.StdinPipe(); err != nil {
		return nil, err
	}
	if err := s.process.Start(); err != nil {
		return nil, err
	}
	go func() {
		_ = s.process.Wait() // stop reads the exit code
		close(s.exited)
		onExit()
	}()
	if err := s.sendDeadline(lease); err != nil { // before the command starts
		return nil, errors.Join(err, s.stop())
	}
	go func() {
		for range time.Tick(lease.TTL() / leaseUpdatesPerTTL) {
			if s.sendDeadline(lease) != nil {
				return
			}
		}
	}()
	return s, nil
}

func (s *jobSupervisor) sendDeadline(lease leaseTimer) error {
	// The clock is read first, so a pause between the two reads cannot extend the deadline.
	deadline := windows.DurationSinceBoot()
	deadline += lease.GetRemainingTime()
	return binary.Write(s.input, binary.LittleEndian, deadline)
}

// stop ends the supervisor. It returns an error if that has stopped the command, or has failed.
func (s *jobSupervisor) stop() error {
	_ = s.input.Close() // Wait has closed it if the supervisor has ended
	<-s.exited
	switch s.process.ProcessState.ExitCode() {
	case 0:
		return nil
	case exitLeaseEnded:
		return errCommandOutlastedLease
	default:
		return errors.New("killed the command, because its supervisor has ended: " + s.process.ProcessState.String())
	}
}

// runLockSupervisor exits the process if arguments are those that startSupervisor passes, and otherwise does nothing.
func runLockSupervisor(arguments []string) {
	if len(arguments) != 2 || arguments[0] != supervisorArgument {
		return
	}
	handle, err := strconv.ParseUint(arguments[1], 10, 64)
	if err != nil {
		os.Exit(exitUsage)
	}
	deadlines := make(chan time.Duration)
	go func() {
		defer close(deadlines)
		var deadline time.Duration
		for binary.Read(os.Stdin, binary.LittleEndian, &deadline) == nil {
			deadlines <- deadline
		}
	}()
	os.Exit(superviseJob(jobObject{handle: windows.Handle(handle)}, deadlines))
}

// superviseJob returns the exit code once deadlines is closed. The exit then closes the job, which kills its processes
// if "peerlog lock" has died.
func superviseJob(job jobObject, deadlines <-chan time.Duration) (exitCode int) {
	// A timer does not count the sleep of the machine, and a resumed "peerlog lock" may yet start the command.
	ticker := time.NewTicker(jobPollInterval)
	defer ticker.Stop()
	deadline, isOpen := <-deadlines
	for isOpen {
		if exitCode == exitLeaseEnded || windows.DurationSinceBoot() >= deadline {
			exitCode = exitLeaseEnded
			if job.killProcesses() != nil {
				return exitFailure
			}
		}
		select {
		case deadline, isOpen = <-deadlines:
		case <-ticker.C:
		}
	}
	return exitCode
}
