package store_test

import (
	"crypto/rand"
	"strconv"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

func newRandomPut(key string, valueBytes int) record.Change {
	value := make([]byte, valueBytes)
	_, _ = rand.Read(value) // never fails
	return newPut(key, value)
}

func TestFullDiskFreesItsOverwrittenLog(t *testing.T) {
	for _, fullError := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		runInBubble(t, func(t *testing.T) {
			fileSystem := storetest.NewLimitedDisk(vfs.NewMem(), 256<<20, fullError)
			replica := newReplica(t, store.Options{FS: fileSystem})
			var last record.Change
			for index := range 2000 {
				last = newRandomPut("key"+strconv.Itoa(index%10), 4<<10)
				require.NoError(t, commitChanges(replica, last))
			}
			time.Sleep(time.Second)
			synctest.Wait()
			logBytes := replica.Log.Size()

			fileSystem.FillUp()
			if fullError == syscall.EDQUOT { //nolint:errorlint // only a failed write shows a quota
				require.NoError(t, replica.RecoverFromFullDisk(t.Context(), fullError))
			}
			time.Sleep(10 * time.Second)
			require.Less(t, replica.Log.Size(), logBytes*3/4, "log bytes after %v", fullError)
			require.Positive(t, replica.GetDiskSpace().GetHeadroomBytes())
			require.NoError(t, commitChanges(replica, newRandomPut("other", 1<<20)))
			replica.Reopen(t, fileSystem)
			stored, _, err := replica.Get(last.Key, store.Query{})
			require.NoError(t, err)
			require.Equal(t, last.Value, stored.Value)
		})
	}
}

func TestDeletesFreeADiskThatLiveDataHasFilled(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const totalBytes, valueBytes = 32 << 20, 16 << 10
		fileSystem := storetest.NewLimitedDisk(vfs.NewMem(), totalBytes, syscall.ENOSPC)
		replica := newReplica(t, store.Options{FS: fileSystem})
		keyCount := 0
		for ; replica.GetDiskSpace().GetHeadroomBytes() > 0; keyCount++ {
			require.NoError(t, commitChanges(replica, newRandomPut(strconv.Itoa(keyCount), valueBytes)))
			time.Sleep(10 * time.Millisecond)
		}
		require.Greater(t, keyCount*valueBytes, totalBytes/2)
		time.Sleep(time.Minute)
		checkpointCount := replica.GetStatistics().CheckpointCount
		time.Sleep(time.Minute)
		require.Equal(t, checkpointCount, replica.GetStatistics().CheckpointCount, "a full, idle store must rest")

		// No file becomes half empty, which is what the usual cleaning waits for.
		var deletes []record.Change
		for index := 0; index < keyCount; index += 3 {
			key := []byte(strconv.Itoa(index))
			deletes = append(deletes, record.Change{Kind: record.KindDelete, KeyValue: record.KeyValue{Key: key}})
		}
		require.NoError(t, commitChanges(replica, deletes...))
		time.Sleep(time.Minute)
		require.Greater(t, replica.GetDiskSpace().GetHeadroomBytes(), int64(len(deletes)*valueBytes/2))
		require.Zero(t, fileSystem.RefusalCount.Load())
	})
}
