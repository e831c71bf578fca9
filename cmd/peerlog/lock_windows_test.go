package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/windows"
)

const lockRoleVariable = "LOCK_TEST_ROLE"

// The supervisor is this executable.
func init() { runLockSupervisor(os.Args[1:]) }

// fakeLease is renewed until isSuspended is set. Then it blocks, as all code of a suspended process does.
type fakeLease struct{ isSuspended atomic.Bool }

func (*fakeLease) TTL() time.Duration { return 3 * time.Second }

func (l *fakeLease) GetRemainingTime() time.Duration {
	if l.isSuspended.Load() {
		select {}
	}
	return l.TTL()
}

func newLockRoleCommand(role string) *exec.Cmd {
	command := exec.Command(os.Args[0], "-test.run=^TestLockRole$")
	command.Env = append(os.Environ(), lockRoleVariable+"="+role)
	return command
}

// TestLockRole is the main function of the processes that TestDescendantsEndWithTheLock starts.
func TestLockRole(t *testing.T) {
	switch os.Getenv(lockRoleVariable) {
	case "holder":
		command := newLockRoleCommand("command")
		command.Stdin, command.Stdout = os.Stdin, os.Stdout
		_, err := runSupervised(t.Context(), &fakeLease{}, command)
		require.NoError(t, err)
	case "command":
		descendant := newLockRoleCommand("descendant")
		require.NoError(t, descendant.Start())
		fmt.Println(descendant.Process.Pid)
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(3)
	case "descendant":
		time.Sleep(time.Minute)
	default:
		t.Skip("it runs only as a child process")
	}
}

// startDescendant runs command with start, and returns the descendant and the standard input of the command.
func startDescendant(t *testing.T, command *exec.Cmd, start func()) (descendant windows.Handle, input io.Closer) {
	inputReader, inputWriter, err := os.Pipe()
	require.NoError(t, err)
	outputReader, outputWriter, err := os.Pipe()
	require.NoError(t, err)
	command.Stdin, command.Stdout = inputReader, outputWriter
	start()
	var processID uint32
	_, err = fmt.Fscan(bufio.NewReader(outputReader), &processID)
	require.NoError(t, err)
	descendant, err = windows.OpenProcess(windows.SYNCHRONIZE|windows.PROCESS_TERMINATE, false, processID)
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = windows.TerminateProcess(descendant, 1)
		for _, file := range []*os.File{inputReader, inputWriter, outputReader, outputWriter} {
			_ = file.Close()
		}
	})
	return descendant, inputWriter
}

func requireExit(t *testing.T, process windows.Handle) {
	const timeoutMilliseconds = 10_000
	event, err := windows.WaitForSingleObject(process, timeoutMilliseconds)
	require.NoError(t, err)
	require.EqualValues(t, windows.WAIT_OBJECT_0, event, "the descendant still runs")
}

func TestDescendantsEndWithTheLock(t *testing.T) {
	for name, expectedExitCode := range map[string]uint32{"the command exits": 3, "the lock is lost": exitFailure} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			command, exitCodes := newLockRoleCommand("command"), make(chan uint32, 1)
			descendant, input := startDescendant(t, command, func() {
				go func() {
					status, err := runSupervised(ctx, &fakeLease{}, command)
					if err != nil {
						t.Error(err)
					}
					exitCodes <- status.ExitCode
				}()
			})
			if expectedExitCode == exitFailure {
				cancel()
			} else {
				require.NoError(t, input.Close())
			}
			require.Equal(t, expectedExitCode, <-exitCodes)
			requireExit(t, descendant)
		})
	}
	t.Run("the holder is suspended", func(t *testing.T) {
		command, lease, result := newLockRoleCommand("command"), &fakeLease{}, make(chan error, 1)
		descendant, _ := startDescendant(t, command, func() {
			go func() {
				_, err := runSupervised(t.Context(), lease, command)
				result <- err
			}()
		})
		lease.isSuspended.Store(true)
		requireExit(t, descendant)
		require.ErrorIs(t, <-result, errCommandOutlastedLease)
	})
	t.Run("the holder is killed", func(t *testing.T) {
		holder := newLockRoleCommand("holder")
		descendant, _ := startDescendant(t, holder, func() { require.NoError(t, holder.Start()) })
		require.NoError(t, holder.Process.Kill())
		requireExit(t, descendant)
	})
}
