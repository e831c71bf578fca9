package main

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
)

func TestUndoOfOneWriterKeepsTheOtherWrites(t *testing.T) {
	c, opened := startWithShortHistory(t)
	directory := t.TempDir()
	c.run(0, "member", "add", "planner", "--role=client", "--read=job/", "--write=job/", "--dir", directory)
	planner, err := client.Open(filepath.Join(directory, "planner", node.ClientConfigName))
	require.NoError(t, err)
	defer planner.Close()
	putValue := func(writer *client.Client, key, value string) {
		_, err := writer.Put(t.Context(), key, []byte(value))
		require.NoError(t, err)
	}
	putValue(opened, "job/claimed/1", "job")
	_, err = opened.Claim(t.Context(), "job/claimed/", "running/", time.Hour)
	require.NoError(t, err)
	putValue(opened, "job/before", "replaced")
	firstIndex := commitOperations(t, opened, client.OpPut("job/other", []byte("kept")))

	putValue(opened, "job/before", "kept") // within the selected range, and before the planner's write
	putValue(opened, "job/claimed/1", "superseding")
	for _, key := range []string{"job/before", "job/created", "job/between", "job/after", "job/claimed/1"} {
		putValue(planner, key, "mistake")
	}
	putValue(opened, "job/between", "lost")
	putValue(planner, "job/between", "second mistake")
	commitOperations(t, opened, client.OpPut("job/after", []byte("kept")))
	expected := listValues(t, opened)

	undo := []string{"undo", "--prefix", "job/", "--from-index", firstIndex, "--writer"}
	c.requireFailure(exitUsage, "--writer is empty", append(undo, "")...)
	c.requireOutput("reverted 0, skipped 0\n", append(undo, "nobody")...)
	c.requireFailure(exitNotApplied, `a later write has changed key "job/after"`, append(undo, "planner")...)
	c.requireOutput("reverted 2, skipped 3\n", append(undo, "planner", "--skip-changed")...)
	delete(expected, "job/created")
	expected["job/before"] = expected["job/other"]
	require.Equal(t, expected, listValues(t, opened))
}
