package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// startWithOneLongLog returns the only voter that still holds the expired log indexes 2 and 3.
func startWithOneLongLog(t *testing.T) (commandLine, *devcluster.Node) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	holder := c.cluster.FindByName("voter-3")
	waitForSettledFloor(t, holder)
	c.run(0, "put", "truck/1/route", "north")
	c.run(0, "log", "append", "truck/1/event", "delivered")
	for _, value := range []string{"first", "second"} {
		c.run(0, "put", "positions", value)
	}
	c.run(0, "retention", "expire", "4")
	for _, name := range []string{"voter-1", "voter-2"} { // an erased voter copies only the log above the floor
		erased := c.cluster.FindByName(name)
		require.NoError(t, erased.Stop())
		require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(erased.ConfigPath), node.DataDirectoryName)))
		require.NoError(t, erased.Start())
		c.run(0, "wait", name)
		waitForNodeStatus(t, erased, func(status node.Status) bool { return status.OldestLogIndex > 4 })
	}
	c.run(0, "member", "move-leader", "voter-1")
	return c, holder
}

func TestLogReadOmitsNoPutIfTheOnlyHolderReturns(t *testing.T) {
	c, holder := startWithOneLongLog(t)
	require.NoError(t, holder.Pause())
	var stdout strings.Builder
	read := c.newCommand(t.Context(), "log", "read", "truck/1/")
	read.Stdout = &stdout
	require.NoError(t, read.Start())
	time.Sleep(rpc.DefaultRetryTimeout + 500*time.Millisecond) // the first watch has given up on the holder
	require.NoError(t, holder.Resume())
	err := read.Wait()
	// Only the agreement is certain: on a busy machine the holder may return after the second watch too.
	require.Equal(t, strings.Contains(stdout.String(), "delivered"), strings.Contains(stdout.String(), "north"),
		"output %q, error %v", stdout.String(), err)
}

func TestWatchOnItsStoppedSourceIsNotReportedAsCompacted(t *testing.T) {
	c, holder := startWithOneLongLog(t)
	opened, err := client.Open(c.configPath)
	require.NoError(t, err)
	defer opened.Close()
	printer := eventPrinter{in: &invocation{client: opened}, keys: client.Prefix("truck/1/")}

	var source client.PublicKey
	isComplete, err := printer.hasCompleteIndex(rpc.WithWatchSource(t.Context(), &source), 2)
	require.NoError(t, err)
	require.True(t, isComplete)
	require.Equal(t, holder.Key, source)

	holder.Kill()
	_, err = printer.hasCompleteIndex(rpc.WithWatchNode(t.Context(), source), 2)
	require.ErrorIs(t, err, client.ErrUnavailable)
}
