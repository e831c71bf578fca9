package main

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestRepairedFollowerGivesTheIntactEventsOfItsDamagedLog(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1})
	follower := c.cluster.FindByName("follower-1")
	c.run(0, "put", "key", "value")
	c.run(0, "wait", follower.Name)
	topics := []string{rand.Text(), rand.Text(), rand.Text()}
	for _, topic := range topics {
		c.run(0, "log", "append", topic, "event")
	}
	c.run(0, "put", "key", "value")
	c.run(0, "wait", follower.Name)
	require.NoError(t, follower.Stop())

	dataPath := filepath.Join(filepath.Dir(follower.ConfigPath), node.DataDirectoryName)
	require.NoError(t, os.WriteFile(filepath.Join(dataPath, "replica", "state", "CHECKPOINT"), []byte("damaged"), 0o600))
	require.NoError(t, follower.Start())
	c.run(0, "wait", follower.Name)
	require.NoError(t, follower.Stop())
	countBackupEvents := func() int {
		var summary backup.Summary
		c.runJSON(0, &summary, "backup", "--from-node", follower.ConfigPath, filepath.Join(t.TempDir(), "file.backup"))
		return int(summary.Events.Count)
	}

	assert.Equal(t, len(topics), countBackupEvents(), "backup after the repair")

	var result restoreResult
	c.runJSON(0, &result, "restore", "--from-node", follower.ConfigPath, "--ignore-other-survivors",
		"--dir", filepath.Join(t.TempDir(), "restored"))
	assert.EqualValues(t, len(topics), result.Events.Count, "restore after the repair")

	paths, err := filepath.Glob(filepath.Join(dataPath, "replica", "log", "*.history"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content = bytes.ReplaceAll(content, []byte(topics[1]), []byte(rand.Text()))
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	assert.Equal(t, len(topics)-1, countBackupEvents(), "backup with one damaged entry in the history")
}
