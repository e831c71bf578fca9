package watch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func newGap(afterIndex, throughIndex uint64) store.Gap {
	return store.Gap{
		After: store.HistoryBound{RaftIndex: afterIndex}, Through: store.HistoryBound{RaftIndex: throughIndex},
	}
}

func (r *replica) commitFloor(raftIndex uint64) {
	policy := store.RetentionPolicy{Bytes: 1 << 30, Floor: store.Floor{RaftIndex: raftIndex, LogIndex: raftIndex + 1}}
	position := r.Position()
	batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex}
	batch.Changes = []record.Change{store.NewRetentionPolicyChange(policy, 0)}
	require.NoError(r.t, r.Commit([]wal.Entry{{Index: position.RaftIndex + 1, Term: 1, Data: batch.Encode()}}))
}

// newReplicaWithPendingGap returns a replica that lacks the entries 6 to 10 of source: log indexes 7 to 11.
func newReplicaWithPendingGap(t *testing.T, source *replica, options store.Options) *replica {
	r := newReplicaWithOptions(t, options)
	r.EnableBackfill(false)
	require.NoError(t, r.Commit(source.readEntries(0, 5)))
	r.InstallFrom(t, source.Replica, storetest.FullFilter, nil)
	require.NoError(t, r.CopyHistory(10, false, source.readEntries(10, source.Position().RaftIndex)))
	return r
}

func newOldestRequest(startIndex uint64) *protocol.WatchRequest {
	return &protocol.WatchRequest{
		KeyRange: allKeys, StartIndex: startIndex, IncludeEvents: true, StartsAtOldest: true, ProgressInterval: time.Second,
	}
}

func TestStartAtOldestIsAfterTheLastGapBelowTheFloor(t *testing.T) {
	for floorIndex, expectedStart := range map[uint64]uint64{5: 0, 8: 10, 10: 12, 15: 12} {
		for _, isVoter := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				source := newSourceReplica(t)
				source.commitFloor(floorIndex)
				r := newReplicaWithPendingGap(t, source, store.Options{IsVoter: isVoter})
				w, confirmation := r.startWatch(t.Context(), newOldestRequest(2))
				if expectedStart == 0 {
					require.Equal(t, &protocol.WatchResponse{LogIndex: 1}, confirmation)
					require.Len(t, w.collect(6), 10)
					return
				}
				require.Nil(t, confirmation)
				require.Equal(t, protocol.NewCompactedError(2, expectedStart), w.err)
			})
		}
	}
}

func TestLeafConfirmsNoOldestStartUntilItKnowsWhetherItsGapHasExpired(t *testing.T) {
	for _, isExpired := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			source, leaf := newSourceReplica(t), newReplica(t)
			filter := store.Filter{Prefixes: membership.AllPrefixes}
			older := newReplica(t)
			require.NoError(t, older.Commit(source.readEntries(0, 2)))
			leaf.InstallFrom(t, older.Replica, filter, nil)
			require.NoError(t, leaf.Commit(source.readEntries(2, 5)))
			leaf.EnableBackfill(false)
			leaf.InstallFrom(t, source.Replica, filter, nil)

			w, first := leaf.startWatch(t.Context(), newOldestRequest(4))
			require.Equal(t, &protocol.WatchResponse{}, first)
			w.expectSilence(0)
			if isExpired {
				leaf.MarkExpired(newGap(5, 20))
				require.Empty(t, w.collect(21))
				require.Equal(t, protocol.NewCompactedError(4, 22), w.err)
			} else {
				require.NoError(t, leaf.CopyHistory(5, false, source.readEntries(5, 20)))
				require.Len(t, w.collect(21), 36)
			}
		})
	}
}

func TestWatchEndsAtALostRangeAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicaWithPendingGap(t, newSourceReplica(t), store.Options{})
		r.SetLost(newGap(5, 10), true)
		start := time.Now()
		w, _ := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: allKeys, StartIndex: 2})
		require.Len(t, w.collect(21), 5)
		require.Zero(t, time.Since(start))
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(w.err))
		require.EqualValues(t, 12, protocol.ConvertError(w.err, 0).Index)
	})
}

func TestOnlyReadersOfTheLogPassALosslessJump(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, r := newSourceReplica(t), newReplica(t)
		r.InstallFrom(t, source.Replica, storetest.FullFilter, nil)
		jump := store.NewLosslessJump(store.Position{LogIndex: 6}, record.Span{LastIndex: 16, ClockRunBase: 6})
		require.NoError(t, r.CopyHistory(0, false, source.readEntries(0, 5)))
		require.NoError(t, r.CopyHistory(5, true, []wal.Entry{{Index: 15, Term: 1, Data: jump.Encode()}}))
		require.NoError(t, r.CopyHistory(15, false, source.readEntries(15, 20)))
		for startIndex, eventCount := range map[uint64]int{2: 20, 7: 10, 12: 10} {
			request := &protocol.WatchRequest{KeyRange: allKeys, StartIndex: startIndex, IncludeEvents: true}
			w, _ := r.startWatch(t.Context(), request)
			require.Len(t, w.collect(21), eventCount)
		}
		w, _ := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: allKeys, StartIndex: 2})
		require.Len(t, w.collect(21), 5)
		require.Equal(t, protocol.NewCompactedError(7, 17), w.err)
	})
}
