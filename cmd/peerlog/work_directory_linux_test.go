package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestRestoreDeletesOnlyTheAbandonedWorkDirectoryOfItsDestination(t *testing.T) {
	c, directory := startCommandLine(t, devcluster.Options{Voters: 1}), t.TempDir()
	backupPath, destination := filepath.Join(directory, "file.backup"), filepath.Join(directory, "restored")
	c.run(0, "backup", backupPath)
	inUse, remove, err := createWorkDirectory(destination)
	require.NoError(t, err)
	defer remove()
	abandoned := destination + ".peerlog-work-123.tmp"
	kept := []string{inUse, destination + ".20270110.tmp", destination + "-2.peerlog-work-123.tmp"}
	for _, path := range append(kept, abandoned) {
		require.NoError(t, os.MkdirAll(filepath.Join(path, "log"), 0o700))
	}
	c.run(0, "restore", "--from", backupPath, "--dir", destination, "--ignore-other-survivors")
	require.NoDirExists(t, abandoned)
	for _, path := range kept {
		require.DirExists(t, path)
	}
}
