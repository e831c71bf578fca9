package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
)

func TestUndoOfOneWriterReportsItsDeleteOfAnotherWritersValue(t *testing.T) {
	c, opened := startWithShortHistory(t)
	directory := t.TempDir()
	c.run(0, "member", "add", "planner", "--role=client", "--write=job/", "--write=other", "--dir", directory)
	planner, err := client.Open(filepath.Join(directory, "planner", node.ClientConfigName))
	require.NoError(t, err)
	defer planner.Close()
	firstIndex := commitOperations(t, planner, client.OpPut("job/1", nil), client.OpPut("job/2", nil))
	commitOperations(t, opened, client.OpPut("job/1", []byte("valuable")))
	commitOperations(t, planner, client.OpDeleteRange(client.Prefix("job/")))

	undo := []string{"undo", "--prefix", "job/", "--from-index", firstIndex, "--writer", "planner"}
	stdout, _ := c.run(exitNotApplied, append(undo, "--dry-run")...)
	require.Equal(t, "changed-later\tjob/1\n", stdout)
}
