package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestUndoAcceptsOnlyTheFoundingBackupOfTheOldCluster(t *testing.T) {
	c, directory := startCommandLine(t, devcluster.Options{Voters: 1}), t.TempDir()
	foundingPath, laterPath := filepath.Join(directory, "founding.backup"), filepath.Join(directory, "later.backup")
	c.run(0, "put", "owner", "restored")
	c.run(0, "backup", foundingPath)
	c.run(0, "put", "owner", "lost")
	c.run(0, "backup", laterPath)
	stopNodes(t, c.cluster)
	outputDirectory := filepath.Join(directory, "restored")
	c.run(0, "restore", "--from", foundingPath, "--keep-backup-members", "--dir", outputDirectory)
	configPath := node.GetConfigPath(outputDirectory, &c.cluster.Nodes[0].Member)
	config, err := node.LoadConfig(configPath)
	require.NoError(t, err)
	config.HistoryChanges = 2
	require.NoError(t, config.Save(configPath))
	c.configPath, _ = startRestoredCluster(t, outputDirectory, c.cluster, c.cluster.Nodes)
	opened, err := client.Open(c.configPath)
	require.NoError(t, err)
	defer opened.Close()

	deleteIndex := commitOperations(t, opened, client.OpDelete("owner"))
	logIndex, err := opened.GetLogIndex(t.Context())
	for err == nil { // until the history no longer has the deleted value
		commitOperations(t, opened, client.OpPut("other", nil))
		_, err = opened.List(t.Context(), client.Prefix("other"), client.AtIndex(logIndex))
	}
	require.ErrorIs(t, err, client.ErrCompacted)

	undo := []string{"undo", "owner", "--index", deleteIndex, "--backup"}
	c.requireFailure(exitNotApplied, "is from the cluster", append(undo, laterPath)...)
	c.requireOutput("reverted 1, skipped 0\n", append(undo, foundingPath)...)
	owner, err := opened.Get(t.Context(), "owner")
	require.NoError(t, err)
	require.Equal(t, "restored", string(owner.Value))
}
