package main

import (
	"bufio"
	"crypto/rand"
	"io"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestLogReadNamesARangeThatRetentionDropsAfterAGap(t *testing.T) {
	configure := func(member *membership.Member, config *node.Config) {
		config.RetentionBytes = 16 << 20
		if member.Role == membership.RoleLeaf {
			config.RetentionBytes = 64 << 20
		}
	}
	c := startCommandLine(t, devcluster.Options{Voters: 1, Leaves: 1, ConfigureNode: configure})
	voter, leaf := c.cluster.FindByName("voter-1"), c.cluster.FindByName("leaf-1")
	c.withStdin(strings.Repeat("x", 200_000)).run(0, "log", "append", "truck/1/event") // more than a pipe holds
	c.run(0, "wait", leaf.Name)
	require.NoError(t, leaf.Stop())
	c.exceedRetention(voter)
	require.NoError(t, leaf.Start())
	var afterGap writeJSON
	c.runJSON(0, &afterGap, "log", "append", "truck/1/event", "dropped")
	value := make([]byte, 1<<20)
	_, _ = rand.Read(value)
	putMebibytes := func(count int) {
		for range count {
			c.withStdin(string(value)).run(0, "put", "truck/1/map")
			c.run(0, "get", "truck/1/event/none", "--prefix", "--node", leaf.Name) // waits for the leaf
		}
	}
	putMebibytes(24) // so that the read ends after the range that retention will drop
	c.run(0, "wait", leaf.Name)

	// The reader blocks on its first event, by which time the leaf has sent the end of the first gap.
	var stderr strings.Builder
	read := c.newCommand(t.Context(), "log", "read", "truck/1/event", "--node", leaf.Name)
	read.Stderr = &stderr
	pipe, err := read.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, read.Start())
	stdout := bufio.NewReader(pipe)
	_, err = stdout.ReadByte()
	require.NoError(t, err)
	waitForNodeStatus(t, leaf, func(status node.Status) bool {
		if status.OldestLogIndex <= afterGap.LogIndex {
			putMebibytes(1)
		}
		return status.OldestLogIndex > afterGap.LogIndex
	})
	rest, err := io.ReadAll(stdout)
	require.NoError(t, err)
	require.Error(t, read.Wait())
	require.NotContains(t, string(rest), "dropped")

	var highestIndex uint64
	for _, number := range regexp.MustCompile(`\d+`).FindAllString(stderr.String(), -1) {
		namedIndex, err := strconv.ParseUint(number, 10, 64)
		require.NoError(t, err)
		highestIndex = max(highestIndex, namedIndex)
	}
	require.Greater(t, highestIndex, afterGap.LogIndex, stderr.String())
}
