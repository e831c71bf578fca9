package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestBackupWaitsForTheSalvageOfAReadyVoter(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	voter := c.cluster.Nodes[0]
	c.run(0, "log", "append", "topic", "event")
	require.NoError(t, voter.Stop())
	// The salvage blocks in the open of this FIFO until it has a writer.
	manifestPath := filepath.Join(filepath.Dir(voter.ConfigPath), node.DataDirectoryName, "damaged", "log", "manifest")
	require.NoError(t, os.MkdirAll(filepath.Dir(manifestPath), 0o700))
	require.NoError(t, syscall.Mkfifo(manifestPath, 0o600))
	require.NoError(t, voter.Start())
	c.run(0, "wait")

	backupPath := filepath.Join(t.TempDir(), "file.backup")
	command, _ := c.start("backup", backupPath)
	time.Sleep(time.Second)
	assert.NoFileExists(t, backupPath)

	manifest, err := os.OpenFile(manifestPath, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(manifestPath))
	require.NoError(t, manifest.Close())
	require.NoError(t, command.Wait())
	require.FileExists(t, backupPath)
}
