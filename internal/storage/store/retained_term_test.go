package store_test

import (
	"crypto/rand"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestLogIsRetainedOnALowDiskUntilALaterTerm(t *testing.T) {
	const totalBytes, valueBytes, putCount = 48 << 20, 256 << 10, 150
	for _, isImported := range []bool{false, true} {
		runInBubble(t, func(t *testing.T) {
			fileSystem := storetest.NewLimitedDisk(vfs.NewMem(), totalBytes, syscall.ENOSPC)
			replica := newReplica(t, store.Options{FS: fileSystem, RetainsLogThroughTerm: 1})
			replica.LogOptions.SegmentBytes = 1 << 20
			replica.Reopen(t, fileSystem)
			source := newReplica(t, store.Options{})
			for range putCount {
				value := make([]byte, valueBytes)
				_, _ = rand.Read(value) // never fails
				require.NoError(t, commitChanges(replica, newPut("position", value)))
				require.NoError(t, commitChanges(source, newPut("position", nil)))
			}
			require.NoError(t, commitChanges(source, newPut("position", nil))) // so that a snapshot omits no value
			findLogStart := func() uint64 {
				require.NoError(t, replica.Maintain(t.Context()))
				synctest.Wait() // for the removal of the segments
				return replica.ListRanges()[0].AfterIndex
			}
			require.Zero(t, findLogStart())

			if isImported {
				require.NoError(t, source.Commit([]wal.Entry{{Index: putCount + 2, Term: 2}}))
				target := openImport(t, replica, fullFilter)
				require.NoError(t, target.Add(exportChunks(t, source, target.Cursor(), fullFilter)[0]))
				require.NoError(t, target.Close())
			} else {
				require.NoError(t, replica.Commit([]wal.Entry{{Index: putCount + 1, Term: 2}}))
			}
			require.NotZero(t, findLogStart())
		})
	}
}
