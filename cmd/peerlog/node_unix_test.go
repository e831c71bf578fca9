//go:build unix

package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSIGHUPDoesNotEndANodeThatReadsItsConfig(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	command := commandLine{t: t}.newCommand(t.Context(), "node", "--config", path)
	require.NoError(t, command.Start())
	config, err := os.OpenFile(path, os.O_WRONLY, 0) // returns once the node has opened it
	require.NoError(t, err)
	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	require.NoError(t, config.Close())
	require.EqualError(t, command.Wait(), "exit status 1", "the node should reject the empty file")
}
