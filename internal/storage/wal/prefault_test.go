package wal

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSegmentWithoutZerosIsReadBeforeUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount, entryBytes = 8, 1 << 20 // enough for the segments to grow to minPrefaultBytes
		fileSystem := &countingFS{FS: vfs.NewMem()}
		log := openLog(t, Options{FS: fileSystem})
		for index := range uint64(entryCount) {
			appendEntries(t, log, index+1, index+1, entryBytes)
			require.NoError(t, log.Sync())
			synctest.Wait()
		}
		require.GreaterOrEqual(t, fileSystem.readBytes.Load(), int64(minPrefaultBytes))
		require.Zero(t, fileSystem.openCount.Load())
		requireEntries(t, log, 1, entryCount, entryBytes)
	})
}
