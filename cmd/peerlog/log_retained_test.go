package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func startWithOneLongLog(t *testing.T) (commandLine, *devcluster.Node) {
	configure := func(member *membership.Member, config *node.Config) {
		if member.Name != "voter-3" {
			config.RetentionBytes = 16 << 20
		}
	}
	c := startCommandLine(t, devcluster.Options{Voters: 3, ConfigureNode: configure})
	c.run(0, "member", "move-leader", "voter-1")
	c.run(0, "put", "truck/1/route", "north")
	c.run(0, "log", "append", "truck/1/event", "delivered")
	c.exceedRetention(c.cluster.FindByName("voter-1"))
	other := c.cluster.FindByName("voter-2")
	waitForNodeStatus(t, other, func(status node.Status) bool { return status.OldestLogIndex > 4 })
	return c, c.cluster.FindByName("voter-3")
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
