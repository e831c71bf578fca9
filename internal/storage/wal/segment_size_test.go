package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLargeEntriesFillTheSegmentsOfASmallDisk(t *testing.T) {
	const capacityBytes, entryCount = 24 << 20, 64
	for _, entryBytes := range []int{40 << 10, 86 << 10, 128 << 10, 180 << 10} {
		log := openLog(t, Options{FS: vfs.NewMem(), Directory: testDirectory, SegmentBytes: 64 << 20})
		log.SetDiskCapacity(capacityBytes)
		for index := uint64(1); index <= entryCount; index++ {
			appendEntries(t, log, index, index, entryBytes)
			require.NoError(t, log.Sync())
		}
		require.Less(t, log.Size(), int64(entryCount*entryBytes*9/8), "entries of %d bytes", entryBytes)
		requireEntries(t, log, 1, entryCount, entryBytes)
	}
}
