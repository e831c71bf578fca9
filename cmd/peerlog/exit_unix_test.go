//go:build unix

package main

import (
	"context"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestInterruptedWatchFailsOnlyIfItHasABound(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.run(0, "put", "dock", "busy")
	for flag, expectedCode := range map[string]int{"--limit=2": 1, "--through-index=100": 1, "--limit=0": 0} {
		watcher, readLine := c.start("watch", "dock", "--from-index=1", flag)
		require.Contains(t, readLine(), "busy")
		require.NoError(t, watcher.Process.Signal(syscall.SIGTERM))
		_ = watcher.Wait()
		require.Equal(t, expectedCode, watcher.ProcessState.ExitCode(), flag)
	}
}

func TestSIGHUPCancelsAClientCommand(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // otherwise the command would inherit that
	}
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.withStdin(strings.Repeat("\x00", 400_000)).run(0, "log", "append", "map") // fills the output pipe
	follower := c.newCommand(t.Context(), "log", "follow", "map", "--from-index=1", "--limit=2")
	stdout, err := follower.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, follower.Start())
	_, err = stdout.Read(make([]byte, 1))
	require.NoError(t, err)
	for range 5 { // a terminal that closes sends it more than once
		require.NoError(t, follower.Process.Signal(syscall.SIGHUP))
		time.Sleep(50 * time.Millisecond)
	}
	_, err = io.Copy(io.Discard, stdout)
	require.NoError(t, err)
	require.EqualError(t, follower.Wait(), "exit status 1")
}

func TestSignalEndsACommandWithAFullOutputPipe(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.withStdin(strings.Repeat("\x00", 400_000)).run(0, "log", "append", "map") // printed as 1.6 MB
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	follower := c.newCommand(ctx, "log", "follow", "map", "--from-index=1")
	stdout, err := follower.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, follower.Start())
	_, err = stdout.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, follower.Process.Signal(syscall.SIGTERM))
	require.EqualError(t, follower.Wait(), "exit status 1")
}

func TestMissingLeaseOfAWriteExitsWith3(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	stdout, _ := c.run(0, "lease", "grant", "1h")
	lease := strings.TrimSpace(stdout)
	c.run(0, "lease", "revoke", lease)
	c.run(exitNoMatch, "put", "online", "yes", "--lease", lease)
	c.withStdin(`{"then": [{"op": "put", "key": "online", "value": "yes", "lease": "`+lease+`"}]}`).run(exitNoMatch, "txn")
}

func TestIndexFlagsAreDecimal(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	for _, value := range []string{"2", "3", "4", "5", "6", "7", "8", "9", "10"} {
		c.run(0, "put", "counter", value)
	}
	c.requireOutput("10\n", "get", "counter", "--at-index", "0010")
	c.requireFailure(exitUsage, "expected decimal digits", "get", "counter", "--at-index", "0x8")
}

func TestLogReadFromTheFutureFails(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.run(0, "put", "dock", "busy")
	for _, flag := range []string{"--from-index", "--cursor"} {
		c.requireOutput("", "log", "read", flag, "3")
		c.requireFailure(exitFailure, "is in the future", "log", "read", flag, "4")
	}
}
