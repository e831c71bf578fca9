package main

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func (c commandLine) putRandom(byteCount int) {
	value := make([]byte, byteCount)
	_, _ = rand.Read(value) // never fails
	c.withStdin(string(value)).run(0, "put", "position")
}

func waitForSettledFloor(t *testing.T, voter *devcluster.Node) {
	waitForNodeStatus(t, voter, func(status node.Status) bool {
		return status.Retention != nil && status.Retention.IsSettled
	})
}

func TestRetentionCommands(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	voter := c.cluster.Nodes[0]
	waitForSettledFloor(t, voter)
	c.requireOutput("retention 2 GB\n", "retention", "set", "2GB")
	for range 8 {
		c.putRandom(1 << 20)
	}
	c.requireFailure(exitUsage, "expected a positive number of bytes", "retention", "set", "2 apples")
	c.requireFailure(exitNotApplied, "pass --force", "retention", "set", "4MiB")
	c.requireFailure(exitNotApplied, "expected 1048576 to", "retention", "set", "400", "--force")
	c.requireFailure(exitNotApplied, "above", "retention", "expire", "10")

	c.run(0, "retention", "expire", "3")
	var shown retentionJSON
	c.runJSON(0, &shown, "retention", "show")
	require.Equal(t, []any{int64(2e9), uint64(3), true}, []any{shown.Bytes, shown.FloorLogIndex, shown.IsSettled})

	c.run(0, "retention", "set", "4MiB", "--force")
	waitForNodeStatus(t, voter, func(status node.Status) bool { return status.OldestLogIndex > 4 })
	stdout, _ := c.run(0, "retention", "show")
	require.Contains(t, stdout, "retention 4.19 MB, floor at log index")
}

func TestDeadVoterBlocksNoBackupAndNoReadAtASmallRetention(t *testing.T) {
	configure := func(_ *membership.Member, config *node.Config) { config.RetentionBytes = 4 << 20 }
	c := startCommandLine(t, devcluster.Options{Voters: 3, ConfigureNode: configure})
	first := c.cluster.FindByName("voter-1")
	c.run(0, "member", "move-leader", first.Name)
	waitForSettledFloor(t, first)
	c.run(0, "log", "append", "topic", "first")
	c.cluster.FindByName("voter-3").Kill()
	for _, byteCount := range []int{1_480_000, 1_480_000, 200_000, 1_480_000, 1_480_000} {
		c.putRandom(byteCount)
	}
	c.run(0, "log", "append", "topic", "last")
	for number := range 2 {
		voter := c.cluster.FindByName(fmt.Sprint("voter-", number+1))
		waitForNodeStatus(t, voter, func(status node.Status) bool { return status.OldestLogIndex > 2 })
	}
	stdout, _ := c.run(0, "backup", filepath.Join(t.TempDir(), "file.backup"))
	require.Contains(t, stdout, "appended events: 1,")
	stdout, _ = c.run(0, "log", "read", "topic", "--events-only")
	require.Contains(t, stdout, "last")
	c.requireFailure(4, "leave its seat vacant", "member", "remove", "voter-3") // it has passed the check of the logs
	c.run(0, "member", "remove", "voter-3", "--force")
}
