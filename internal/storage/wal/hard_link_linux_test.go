package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHardLinkedCopyOfAClosedLogStaysUnchanged(t *testing.T) {
	const entryCount = 12
	options, copyPath := Options{Directory: t.TempDir()}, t.TempDir()
	appendLarge := func(log *Log, index uint64) {
		require.NoError(t, log.Append([]Entry{{Index: index, Term: 1, Data: make([]byte, 1<<20)}}, HardState{Term: 1}))
		require.NoError(t, log.Sync())
	}
	log, err := Open(options)
	require.NoError(t, err)
	for index := range uint64(entryCount) {
		appendLarge(log, index+1)
	}
	require.NoError(t, log.Close())
	files, err := os.ReadDir(options.Directory)
	require.NoError(t, err)
	contents := map[string]string{}
	for _, file := range files {
		path := filepath.Join(copyPath, file.Name())
		require.NoError(t, os.Link(filepath.Join(options.Directory, file.Name()), path))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		contents[path] = string(content)
	}

	log, err = Open(options)
	require.NoError(t, err)
	appendLarge(log, entryCount+1)
	require.NoError(t, log.Reset(100, 1))
	appendLarge(log, 101)
	require.NoError(t, log.Close())
	for path, expected := range contents {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, expected == string(content), "%s changed", path)
	}
}
