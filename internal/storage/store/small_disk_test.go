package store_test

import (
	"crypto/rand"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

func TestCleaningOfLiveDataFitsInTheFreeSpace(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		// The hook lets the log remove the segments of the previous pass.
		fileSystem := &storetest.SmallDisk{FS: &hookFS{vfs.NewMem(), synctest.Wait}, TotalBytes: 6 << 20}
		replica := newReplica(t, store.Options{FS: fileSystem, RetentionBytes: 512 << 10})
		for index := range 1000 {
			value := make([]byte, 4<<10)
			_, _ = rand.Read(value) // never fails
			require.NoError(t, commitChanges(replica, newPut(strconv.Itoa(index), value)))
		}
		require.NoError(t, replica.Maintain(t.Context()))
		require.LessOrEqual(t, replica.Log.Size(), int64(512<<10))
		require.False(t, fileSystem.HasOverflowed.Load())
	})
}

func TestFullDiskDelaysOnlyALargeAmountOfUnwrittenAppends(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		disk := &sharedDisk{FS: vfs.NewMem()}
		disk.freeBytes.Store(1 << 30)
		replica := newReplica(t, store.Options{FS: disk})
		const freeBytes = 8 << 20
		disk.freeBytes.Store(freeBytes)
		const appendBytes = freeBytes // above the headroom
		require.False(t, replica.MustDelayAppend(appendBytes, 256<<10), "deletes must overlap")
		require.True(t, replica.MustDelayAppend(appendBytes, freeBytes/2))
	})
}
