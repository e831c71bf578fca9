package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestRecoverRefusesABackupThatItCannotReadTwice(t *testing.T) {
	c, path := startCommandLine(t, devcluster.Options{Voters: 1}), filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.Write(make([]byte, 4096))
	require.NoError(t, err)
	c.requireFailure(exitUsage, "must be a regular file", "recover", "--yes", "--from", path)
}
