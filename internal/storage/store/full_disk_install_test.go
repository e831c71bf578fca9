package store_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

func TestInstallFinishesWithoutSpaceForAnInitialSegment(t *testing.T) {
	const totalBytes, freeBytes = 64 << 20, 32 << 10
	runInBubble(t, func(t *testing.T) {
		source, model := newSource(t, store.Options{}, 10)
		fileSystem := storetest.NewLimitedDisk(vfs.NewMem(), totalBytes, syscall.ENOSPC)
		replica := newReplica(t, store.Options{FS: fileSystem})
		replica.LogOptions.SegmentBytes = 1 << 20
		replica.Reopen(t, fileSystem)
		replica.CatchUp(t, model)
		model.Generate(10)
		source.CatchUp(t, model)
		target := openImport(t, replica, fullFilter)
		for _, chunk := range exportChunks(t, source, target.Cursor(), fullFilter) {
			require.NoError(t, target.Add(chunk))
		}

		fillDisk(t, fileSystem, freeBytes)
		_, err := target.Install()
		require.NoError(t, err)
		require.Positive(t, fileSystem.RefusalCount.Load())
		replica.Reopen(t, fileSystem)
		replica.CheckState(t, model)

		replica.Reopen(t, fileSystem.FS)
		model.Generate(10)
		replica.CatchUp(t, model)
		replica.Reopen(t, fileSystem.FS)
		replica.CheckState(t, model)
	})
}
