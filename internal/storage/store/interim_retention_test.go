package store_test

import (
	"testing"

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
