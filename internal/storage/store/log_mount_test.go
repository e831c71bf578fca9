package store_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// mountedDisks reports each directory of totalBytes as a file system of that size.
type mountedDisks struct {
	vfs.FS
	totalBytes map[string]int64
}

func (d mountedDisks) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	names, err := d.List(path)
	freeBytes := d.totalBytes[path]
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(path, name)); err == nil {
			freeBytes -= info.Size()
		}
	}
	return vfs.DiskUsage{TotalBytes: uint64(d.totalBytes[path]), AvailBytes: uint64(max(freeBytes, 0))}, err
}

func TestRetentionMeasuresTheFileSystemOfTheLog(t *testing.T) {
	const smallBytes, writtenBytes, largeBytes, valueBytes = 8 << 20, 12 << 20, 1 << 30, 32 << 10
	for logBytes, stateBytes := range map[int64]int64{smallBytes: largeBytes, largeBytes: smallBytes} {
		runInBubble(t, func(t *testing.T) {
			disks := &mountedDisks{vfs.NewMem(), map[string]int64{"data/log": logBytes, "data/state": stateBytes}}
			replica := newReplica(t, store.Options{FS: disks})
			for index := range writtenBytes / valueBytes {
				require.NoError(t, commitChanges(replica, newRandomPut(strconv.Itoa(index%10), valueBytes)))
				time.Sleep(20 * time.Millisecond)
			}
			time.Sleep(10 * time.Second)
			require.Equal(t, logBytes > writtenBytes, replica.Log.Size() > writtenBytes, "log disk of %d bytes", logBytes)
			headroomBytes := replica.GetDiskSpace().GetHeadroomBytes()
			require.Positive(t, headroomBytes)
			require.Less(t, headroomBytes, int64(smallBytes))
		})
	}
}

func TestLogOnItsOwnFileSystemHasAReserveUntilThatIsFull(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const logBytes = 16 << 20
		disks := &mountedDisks{vfs.NewMem(), map[string]int64{"data/log": logBytes, "data/state": 1 << 30}}
		replica := newReplica(t, store.Options{FS: disks})
		require.NoError(t, commitChanges(replica, newRandomPut("key", 1<<10)))
		require.NoError(t, replica.Maintain(t.Context()))
		_, err := disks.Stat("data/log/RESERVE")
		require.NoError(t, err)

		filler, err := disks.Create("data/log/filler", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = filler.Write(make([]byte, logBytes))
		require.NoError(t, err)
		require.NoError(t, filler.Close())
		require.NoError(t, replica.Maintain(t.Context()))
		names, err := disks.List("data/log")
		require.NoError(t, err)
		require.NotContains(t, names, "RESERVE")
	})
}

func TestHeadroomCountsValuesThatMustMoveToTheStateDisk(t *testing.T) {
	const stateBytes, valueBytes = 8 << 20, 32 << 10
	const maxPutCount = 2 * stateBytes / valueBytes
	for keyCount, expectsRefusal := range map[int]bool{10: false, maxPutCount: true} {
		runInBubble(t, func(t *testing.T) {
			disks := &mountedDisks{vfs.NewMem(), map[string]int64{"data/log": 1 << 30, "data/state": stateBytes}}
			replica := newReplica(t, store.Options{FS: disks})
			putCount := 0
			for ; putCount < maxPutCount && replica.GetDiskSpace().GetHeadroomBytes() > valueBytes; putCount++ {
				require.NoError(t, commitChanges(replica, newRandomPut(strconv.Itoa(putCount%keyCount), valueBytes)))
				time.Sleep(20 * time.Millisecond)
			}
			if expectsRefusal {
				require.Less(t, putCount*valueBytes, stateBytes)
				require.Greater(t, putCount*valueBytes, stateBytes/2)
			} else {
				require.Equal(t, maxPutCount, putCount)
			}
		})
	}
}

const (
	smallStateDiskBytes = 16 << 20
	mountValueBytes     = 32 << 10
	// valuesPerStateDisk is the number of values that fill the state disk of newSmallStateDisks.
	valuesPerStateDisk = smallStateDiskBytes / mountValueBytes
)

func newSmallStateDisks() *mountedDisks {
	return &mountedDisks{vfs.NewMem(), map[string]int64{"data/log": 1 << 30, "data/state": smallStateDiskBytes}}
}

func TestOverwritesKeepTheHistoryWindowOnASmallStateDisk(t *testing.T) {
	const putCount = 2 * valuesPerStateDisk
	for keyCount, minWindowSize := range map[int]int{10: putCount, valuesPerStateDisk * 2 / 5: 50} {
		runInBubble(t, func(t *testing.T) {
			replica := newReplica(t, store.Options{FS: newSmallStateDisks(), HistoryChanges: putCount})
			for index := range putCount {
				key := strconv.Itoa(min(index, keyCount))
				require.NoError(t, commitChanges(replica, newRandomPut(key, mountValueBytes)))
				time.Sleep(20 * time.Millisecond)
				windowSize := int(replica.Position().LogIndex - replica.GetStatistics().OldestIndex)
				require.GreaterOrEqual(t, windowSize, min(index, minWindowSize), "%d keys", keyCount)
				require.Positive(t, replica.GetDiskSpace().GetHeadroomBytes())
			}
		})
	}
}

func TestDeletesFreeAStateDiskThatCannotHoldTheValuesOfTheLog(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const keyCount = valuesPerStateDisk / 4
		disks := newSmallStateDisks()
		replica := newReplica(t, store.Options{FS: disks})
		for index := range keyCount {
			require.NoError(t, commitChanges(replica, newRandomPut(strconv.Itoa(index), mountValueBytes)))
		}
		require.EqualValues(t, keyCount*mountValueBytes, replica.GetStatistics().LogValueBytes)
		filler, err := disks.Create("data/state/filler", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = filler.Write(make([]byte, replica.GetDiskSpace().FreeBytes-keyCount*mountValueBytes/2))
		require.NoError(t, err)
		require.NoError(t, filler.Close())
		time.Sleep(5 * time.Second)
		require.Negative(t, replica.GetDiskSpace().GetHeadroomBytes())
		require.Positive(t, replica.GetDiskSpace().FreeBytes, "cleaning must leave space for a checkpoint")
		copiedBytes := replica.GetStatistics().RelocatedValueBytes
		require.Equal(t, keyCount*mountValueBytes-copiedBytes, replica.GetStatistics().LogValueBytes)

		for index := range keyCount {
			change := newPut(strconv.Itoa(index), nil)
			change.Kind = record.KindDelete
			require.NoError(t, commitChanges(replica, change))
		}
		time.Sleep(5 * time.Second)
		require.Positive(t, replica.GetDiskSpace().GetHeadroomBytes())
		require.Zero(t, replica.GetStatistics().LogValueBytes)
		require.Equal(t, copiedBytes, replica.GetStatistics().RelocatedValueBytes, "cleaning copied deleted values")
	})
}

func TestRetentionContinuesOnALowStateDiskIfTheDueValuesFit(t *testing.T) {
	const (
		retentionBytes = 16 << 20
		freeBytes      = 2 << 20
		hotKeyCount    = freeBytes / mountValueBytes
	)
	for coldKeyCount, expectsRelease := range map[int]bool{hotKeyCount / 3: true, 3 * hotKeyCount: false} {
		runInBubble(t, func(t *testing.T) {
			disks := &mountedDisks{vfs.NewMem(), map[string]int64{"data/log": 128 << 20, "data/state": 64 << 20}}
			replica := newReplica(t, store.Options{FS: disks, RetentionBytes: retentionBytes})
			putValues := func(prefix string, putCount, keyCount int) {
				for index := range putCount {
					key := prefix + strconv.Itoa(index%keyCount)
					require.NoError(t, commitChanges(replica, newRandomPut(key, mountValueBytes)))
					time.Sleep(20 * time.Millisecond)
				}
			}
			const retainedCount = retentionBytes / mountValueBytes
			putValues("copied", retainedCount, retainedCount) // the working space grows with the value files
			putValues("hot", retainedCount, 1)
			putValues("cold", coldKeyCount, coldKeyCount)
			filler, err := disks.Create("data/state/filler", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = filler.Write(make([]byte, replica.GetDiskSpace().FreeBytes-freeBytes))
			require.NoError(t, err)
			require.NoError(t, filler.Close())
			require.Greater(t, replica.GetDiskSpace().WorkingBytes, int64(freeBytes))

			fillIndex := replica.Position().RaftIndex
			putValues("hot", retainedCount, hotKeyCount)
			isReleased := replica.GetStatistics().ReleasedIndex > fillIndex
			require.Equal(t, expectsRelease, isReleased, "%d cold keys", coldKeyCount)
			require.Greater(t, replica.GetDiskSpace().FreeBytes, int64(freeBytes/8), "a checkpoint needs free space")
		})
	}
}
