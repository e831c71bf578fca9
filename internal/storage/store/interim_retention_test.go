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

const smallDiskBytes = 16 << 20

func commitMaintainedEvents(t *testing.T, replica *storetest.Replica, count int) {
	for range count / 8 {
		commitEvents(t, replica, 8)
		require.NoError(t, replica.Maintain(t.Context()))
	}
}

func TestFullDiskDeletesNothingBeforeTheFirstFloor(t *testing.T) {
	fileSystem := &storetest.SmallDisk{FS: vfs.NewMem(), TotalBytes: smallDiskBytes}
	voter := newReplica(t, store.Options{FS: fileSystem, IsVoter: true})
	commitMaintainedEvents(t, voter, 96)
	require.NoError(t, voter.Close())

	fileSystem.TotalBytes = 6 << 20 // another program has taken the rest
	voter.Reopen(t, fileSystem)
	commitMaintainedEvents(t, voter, 32)
	require.EqualValues(t, 2, getOldestAfterMaintenance(t, voter))

	voter.Options.RetentionBytes = 1 << 20 // the way out, below cluster version 3
	voter.Reopen(t, fileSystem)
	require.Greater(t, getOldestAfterMaintenance(t, voter), uint64(2))
}

func TestLogThatTheDiskBoundsKeepsItsSizeBeforeTheFirstFloor(t *testing.T) {
	fileSystem := &storetest.SmallDisk{FS: vfs.NewMem(), TotalBytes: smallDiskBytes}
	// Version 2 deleted as a follower does.
	replica := newReplica(t, store.Options{FS: fileSystem})
	commitMaintainedEvents(t, replica, 2*smallDiskBytes/floorEventBytes)
	oldestIndex, logBytes := getOldestAfterMaintenance(t, replica), replica.Log.Size()
	require.Greater(t, oldestIndex, uint64(2))

	replica.Options.IsVoter = true
	replica.Reopen(t, fileSystem)
	require.Equal(t, oldestIndex, getOldestAfterMaintenance(t, replica))
	for range 2 * smallDiskBytes / floorEventBytes / 8 {
		commitMaintainedEvents(t, replica, 8)
		require.Positive(t, replica.GetDiskSpace().GetHeadroomBytes(), "the leader would refuse puts")
	}
	require.InEpsilon(t, logBytes, replica.Log.Size(), 0.15)
}

func TestSnapshotDeletesNoLogBeforeTheFirstFloor(t *testing.T) {
	const totalBytes, valueBytes, keyCount = 48 << 20, 256 << 10, 88
	runInBubble(t, func(t *testing.T) {
		fileSystem := storetest.NewLimitedDisk(vfs.NewMem(), totalBytes, syscall.ENOSPC)
		source, voter := newReplica(t, store.Options{}), newReplica(t, store.Options{FS: fileSystem, IsVoter: true})
		voter.LogOptions.SegmentBytes = 1 << 20
		voter.Reopen(t, fileSystem)
		const eventCount = totalBytes / floorEventBytes * 5 / 8
		commitMaintainedEvents(t, voter, eventCount)
		for range eventCount + 1 {
			require.NoError(t, commitChanges(source, newPut("position", nil)))
		}
		for number := range keyCount {
			value := make([]byte, valueBytes)
			_, _ = rand.Read(value) // never fails
			require.NoError(t, commitChanges(source, newPut(strconv.Itoa(number), value)))
		}
		oldestIndex := getOldestAfterMaintenance(t, voter)

		target := openImport(t, voter, fullFilter)
		var err error
		for _, chunk := range exportChunks(t, source, target.Cursor(), fullFilter) {
			if err = target.Add(chunk); err != nil {
				break
			}
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.NoError(t, target.Close())
		require.Equal(t, oldestIndex, getOldestAfterMaintenance(t, voter))

		voter.Options.RetentionBytes = 4 << 20
		voter.Reopen(t, fileSystem)
		require.Greater(t, getOldestAfterMaintenance(t, voter), oldestIndex)
		synctest.Wait() // for the removal of the segments
		voter.InstallFrom(t, source, fullFilter, nil)
		require.Equal(t, source.Position(), voter.Position())
	})
}
