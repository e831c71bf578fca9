package main

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// damageLogFile changes one byte of the first occurrence of text in the log of the stopped node.
func damageLogFile(t *testing.T, damaged *devcluster.Node, text []byte) {
	pattern := filepath.Join(filepath.Dir(damaged.ConfigPath), node.DataDirectoryName, "replica", "log", "*.segment")
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(content, text); offset >= 0 {
			content[offset] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
			return
		}
	}
	require.FailNow(t, "no segment contains "+hex.EncodeToString(text))
}

func TestRestoreFromADamagedSurvivorKeepsEveryIntactWrite(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Followers: 1})
	c.run(0, "put", "first", "value")
	c.run(0, "wait", "follower-1")
	putRandomValue := func(key string) []byte {
		value := make([]byte, 20<<10) // a block of its own, which no codec shortens
		_, _ = rand.Read(value)       // never fails
		c.withStdin(string(value)).run(0, "put", key, "-")
		return value[1000:1016]
	}
	replacedValue, liveValue := putRandomValue("replaced"), putRandomValue("live")
	c.run(0, "put", "replaced", "second")
	c.run(0, "log", "append", "topic", "before")
	c.run(0, "put", "damaged-metadata", "value")
	c.run(0, "log", "append", "topic", "after")
	c.run(0, "wait", "voter-1", "voter-2", "voter-3", "follower-1")
	stopNodes(t, c.cluster)
	restored := filepath.Join(t.TempDir(), "restored")
	listArguments := func(survivor *devcluster.Node, directory string, flags ...string) []string {
		command := []string{"restore", "--from-node", survivor.ConfigPath, "--ignore-other-survivors", "--dir", directory}
		return append(command, flags...)
	}

	// The manual has each survivor started, which must not make it give up its files.
	for _, survivor := range []*devcluster.Node{c.cluster.FindByName("voter-2"), c.cluster.FindByName("follower-1")} {
		damageLogFile(t, survivor, replacedValue)
		require.NoError(t, survivor.Start())
		require.Eventually(t, func() bool {
			content, _ := os.ReadFile(survivor.LogPath)
			return bytes.Contains(content, []byte("stays as it is"))
		}, time.Minute, 10*time.Millisecond)
		require.NoError(t, survivor.Stop())
		output, _ := c.run(0, listArguments(survivor, restored+survivor.Name)...)
		require.Contains(t, output, "needs none of the damaged bytes")
	}

	survivor := c.cluster.FindByName("voter-1")
	damageLogFile(t, survivor, liveValue)
	damageLogFile(t, survivor, []byte("damaged-metadata"))
	const expectedError = "damaged:\n  \"live\"\nThe writes, events and member changes"
	c.requireFailure(1, expectedError, listArguments(survivor, restored)...)
	var result restoreResult
	c.runJSON(0, &result, listArguments(survivor, restored, "--accept-damage")...)
	require.Equal(t, []jsonform.KeyField{{Key: new("live")}}, result.Damage.Keys)
	require.Len(t, result.Damage.Writes, 1)
	lost := result.Damage.Writes[0]
	require.Equal(t, lost.First, lost.Last)
	require.Len(t, result.Events.Ranges, 2)
	require.Equal(t, lost.First-1, result.Events.Ranges[0].Last, "the lost write must be a gap")

	c.configPath, _ = startRestoredCluster(t, restored, c.cluster, c.cluster.FilterByRole(membership.RoleVoter))
	c.requireOutput("first\nreplaced\n", "get", "--prefix", "", "--keys-only")
	output, _ := c.run(0, "get", "replaced")
	require.Contains(t, output, "second")
	output, _ = c.run(0, "log", "read", "topic")
	require.Regexp(t, `(?s)before.*after`, output)
}
