package store_test

import (
	"crypto/rand"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const floorEventBytes = 32 << 10

func commitSystemChange(t *testing.T, replica *storetest.Replica, change record.Change) {
	position := replica.Position()
	batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex}
	batch.Changes = []record.Change{change}
	require.NoError(t, replica.Commit([]wal.Entry{{Index: position.RaftIndex + 1, Term: 1, Data: batch.Encode()}}))
}

func commitPolicy(t *testing.T, replica *storetest.Replica, retentionBytes int64, floor store.Floor) {
	policy := store.RetentionPolicy{Bytes: retentionBytes, Floor: floor, IsSettled: true}
	commitSystemChange(t, replica, store.NewRetentionPolicyChange(policy, replica.FoundingIndex()))
}

func commitEvents(t *testing.T, replica *storetest.Replica, count int) {
	for range count {
		event := newPut("topic", make([]byte, floorEventBytes))
		event.Kind = record.KindEvent
		_, _ = rand.Read(event.Value) // never fails
		require.NoError(t, commitChanges(replica, event))
	}
}

func getOldestAfterMaintenance(t *testing.T, replica *storetest.Replica) uint64 {
	require.NoError(t, replica.Maintain(t.Context()))
	oldestIndex, err := replica.GetOldestLogIndex()
	require.NoError(t, err)
	return oldestIndex
}

// newFullVoter returns a voter with a policy and 200 events, which exceed its disk and its RetentionBytes.
func newFullVoter(t *testing.T, isVoter bool) *storetest.Replica {
	fileSystem := &storetest.SmallDisk{FS: vfs.NewMem(), TotalBytes: 4 << 20}
	replica := newReplica(t, store.Options{FS: fileSystem, RetentionBytes: 1 << 20, IsVoter: isVoter})
	commitPolicy(t, replica, 1<<30, store.Floor{})
	commitEvents(t, replica, 200)
	return replica
}

func TestVoterDeletesNothingAboveTheFloor(t *testing.T) {
	voter := newFullVoter(t, true)
	require.EqualValues(t, 2, getOldestAfterMaintenance(t, voter))
	require.True(t, voter.IsFloorFillingDisk())
	voter.Reopen(t, voter.Options.FS)
	require.EqualValues(t, 2, getOldestAfterMaintenance(t, voter))

	floor, err := voter.FindFloorBefore(101)
	require.NoError(t, err)
	require.EqualValues(t, 100, floor.LogIndex)
	commitPolicy(t, voter, 1<<20, floor)
	require.InDelta(t, 96, getOldestAfterMaintenance(t, voter), 5)
}

func TestFollowerKeepsItsOwnRetention(t *testing.T) {
	require.Greater(t, getOldestAfterMaintenance(t, newFullVoter(t, false)), uint64(100))
}

func TestVoterDeletesThroughAnAdoptedFloor(t *testing.T) {
	voter := newFullVoter(t, true)
	floor, err := voter.FindFloorBefore(101)
	require.NoError(t, err)
	voter.AdoptFloor(floor)
	voter.AdoptFloor(store.Floor{RaftIndex: 1, LogIndex: 1}) // from a peer that lags
	require.InDelta(t, 96, getOldestAfterMaintenance(t, voter), 5)
}

func TestHistoryAboveTheFloorSurvivesAFullDisk(t *testing.T) {
	source, voter := newReplica(t, store.Options{}), newFullVoter(t, true)
	entries, _, err := voter.ReadHistory(1, voter.Position().RaftIndex, 1<<30)
	for ; err == nil; entries, _, err = voter.ReadHistory(source.Position().RaftIndex+1, 1<<30, 1<<30) {
		require.NoError(t, source.Commit(entries))
		if source.Position().RaftIndex == voter.Position().RaftIndex {
			break
		}
	}
	require.NoError(t, err)
	commitEvents(t, source, 3)
	voter.InstallFrom(t, source, fullFilter, nil)
	require.Positive(t, voter.Log.GetHistoryBytes())
	require.EqualValues(t, 2, getOldestAfterMaintenance(t, voter))
}

// A new voter with no space for the older log must not tell a watcher that it is compacted.
func TestVoterReportsOnlyExpiredIndexesAsCompacted(t *testing.T) {
	source := newReplica(t, store.Options{})
	commitEvents(t, source, 20)
	floor, err := source.FindFloorBefore(11)
	require.NoError(t, err)
	commitPolicy(t, source, 1<<30, floor)
	fileSystem := &storetest.SmallDisk{FS: vfs.NewMem(), TotalBytes: 1 << 30}
	voter := newReplica(t, store.Options{FS: fileSystem, RetentionBytes: 1, IsVoter: true})
	voter.InstallFrom(t, source, fullFilter, nil)
	voter.EnableBackfill(true)
	voter.MarkUnavailable(0, voter.Position().RaftIndex)

	_, err = voter.FindRaftIndex(11)
	require.ErrorIs(t, err, store.ErrBackfillPending)
	_, err = voter.FindRaftIndex(10)
	require.Equal(t, protocol.NewCompactedError(10, 11), err)
	gaps, err := voter.ListGaps()
	require.NoError(t, err)
	require.Len(t, gaps, 1)
	require.Equal(t, floor.RaftIndex, gaps[0].After.RaftIndex)

	changed := voter.HistoryChanged()
	commitPolicy(t, voter, 1<<30, store.Floor{RaftIndex: source.Position().RaftIndex, LogIndex: 21})
	<-changed
	gaps, err = voter.ListGaps()
	require.NoError(t, err)
	require.Empty(t, gaps)
}

func TestImpliedFloorKeepsAtLeastHalfOfTheRetention(t *testing.T) {
	const eventCount = 200
	replica := newReplica(t, store.Options{})
	commitEvents(t, replica, eventCount)
	for _, retainedCount := range []int64{2, 10, 50, 150} {
		floor, err := replica.FindImpliedFloor(retainedCount * floorEventBytes)
		require.NoError(t, err)
		keptCount := int64(replica.Position().LogIndex - floor.LogIndex)
		require.GreaterOrEqual(t, keptCount, retainedCount*9/20, "half of it, with the padding of the segments")
		require.LessOrEqual(t, keptCount, retainedCount+8, "one segment may exceed it")
	}
	floor, err := replica.FindImpliedFloor(replica.Log.Size()) // with the padding of the segments
	require.NoError(t, err)
	require.Zero(t, floor)
}

func TestRestoreWithdrawsTheFloorAndKeepsTheSize(t *testing.T) {
	replica := newReplica(t, store.Options{IsVoter: true})
	commitEvents(t, replica, 5)
	commitPolicy(t, replica, 1<<30, store.Floor{RaftIndex: 3, LogIndex: 4})
	commitSystemChange(t, replica, store.NewClusterVersionChange(version.Current, 7))
	policy, isLogged := replica.GetRetentionPolicy()
	require.True(t, isLogged)
	require.Equal(t, store.RetentionPolicy{Bytes: 1 << 30}, policy)
}
