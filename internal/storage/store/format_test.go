package store_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

var fixtureOutput = flag.String("write-fixture", "", "directory to write a sample of the current formats to")

// The fixture has a log, a checkpoint, a value file, a staged import and a snapshot chunk.
func TestWriteFixture(t *testing.T) {
	if *fixtureOutput == "" {
		t.Skip("run with -write-fixture DIRECTORY to add a fixture for a new format version")
	}
	model, replica := storetest.NewModel(3, 60, 200), newReplica(t, store.Options{RetentionBytes: 8 << 10})
	replica.LogOptions.SegmentBytes = 4 << 10
	replica.Reopen(t, vfs.NewMem())
	model.Generate(60)
	replica.CatchUp(t, model)
	require.NoError(t, replica.Maintain(t.Context()))
	require.NoError(t, replica.Commit(model.Generate(2)))
	chunk, target := exportChunks(t, replica, nil, fullFilter)[0], openImport(t, replica, fullFilter)
	require.NoError(t, target.Add(chunk))
	require.NoError(t, target.Close())
	t.Log(describeState(t, replica))
	require.NoError(t, replica.Close())
	_, err := vfs.Clone(replica.Options.FS, vfs.Default, "data", filepath.Join(*fixtureOutput, "data"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(*fixtureOutput, "snapshot.chunk"), chunk, 0o644))
}

func describeState(t *testing.T, replica *storetest.Replica) string {
	hash, err := replica.ComputeHash(t.Context(), 0, membership.AllPrefixes)
	require.NoError(t, err)
	return fmt.Sprintf("%v %s %d %x", replica.Position(), replica.Members().Members()[0].Name, hash.KeyCount, hash.Hash)
}

func TestFormatVersion1StaysReadable(t *testing.T) {
	const expected = "{62 2 1099511628265 60ms} voter-57 43 8a55aa5d37d91fa69a9972fa4253cf85"
	fileSystem := vfs.NewMem()
	_, err := vfs.Clone(vfs.Default, fileSystem, "testdata/v1/data", "data")
	require.NoError(t, err)
	replica := newReplica(t, store.Options{FS: fileSystem})
	require.Equal(t, expected, describeState(t, replica))
	require.NoError(t, replica.Scrub(t.Context()))
	doneBytes, _ := openImport(t, replica, fullFilter).Progress()
	require.Positive(t, doneBytes)

	chunk, err := os.ReadFile("testdata/v1/snapshot.chunk")
	require.NoError(t, err)
	info, err := store.InspectChunk(chunk)
	require.NoError(t, err)
	require.True(t, info.IsLast)
	require.Equal(t, replica.Position(), info.Position)
	restored := newReplica(t, store.Options{})
	target := openImport(t, restored, fullFilter)
	require.NoError(t, target.Add(chunk))
	_, err = target.Install()
	require.NoError(t, err)
	require.Equal(t, expected, describeState(t, restored))
}

func TestNewerFormatIsRefusedWithoutClaimingCorruption(t *testing.T) {
	replica := newReplica(t, store.Options{})
	require.NoError(t, replica.Close())
	require.NoError(t, disk.ReplaceFile(replica.Options.FS, "data/state/CHECKPOINT", wire.AppendChecksum([]byte{2}, 0)))
	err := replica.Open()
	require.ErrorContains(t, err, "format version 2")
	require.NotErrorIs(t, err, store.ErrCorrupt)
}
