package store_test

import (
	"crypto/rand"
	"strconv"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

func TestOldLogMakesRoomForASnapshot(t *testing.T) {
	const totalBytes, valueBytes, keyCount = 48 << 20, 256 << 10, 88
	runInBubble(t, func(t *testing.T) {
		fileSystem := storetest.NewLimitedDisk(vfs.NewMem(), totalBytes, syscall.ENOSPC)
		source, replica := newReplica(t, store.Options{}), newReplica(t, store.Options{FS: fileSystem})
		replica.LogOptions.SegmentBytes = 1 << 20
		replica.Reopen(t, fileSystem)
		putRandom := func(target *storetest.Replica, key string, sizeBytes int) {
			value := make([]byte, sizeBytes)
			_, _ = rand.Read(value) // never fails
			require.NoError(t, commitChanges(target, newPut(key, value)))
		}
		for range totalBytes / valueBytes * 3 / 4 {
			putRandom(replica, "position", valueBytes)
			putRandom(source, "position", 1)
			require.NoError(t, replica.Maintain(t.Context()))
		}
		putRandom(source, "position", 1) // so that the snapshot omits no value
		for number := range keyCount {
			putRandom(source, strconv.Itoa(number), valueBytes)
		}

		target := openImport(t, replica, fullFilter)
		var err error
		for _, chunk := range exportChunks(t, source, target.Cursor(), fullFilter) {
			if err = target.Add(chunk); err != nil {
				break
			}
		}
		require.ErrorIs(t, err, syscall.ENOSPC, "no maintenance has run, so the snapshot cannot fit yet")
		require.Zero(t, fileSystem.RefusalCount.Load(), "the import must leave the working space")
		require.NoError(t, target.Close())

		require.NoError(t, replica.Maintain(t.Context()))
		synctest.Wait() // for the removal of the segments
		replica.InstallFrom(t, source, fullFilter, nil)
		require.Equal(t, source.Position(), replica.Position())
	})
}
