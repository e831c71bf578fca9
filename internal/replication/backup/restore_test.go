package backup

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func makeSingleVoterList(t *testing.T) *membership.List {
	members, err := membership.NewList([]membership.Member{{Name: "a", Key: identity.Key{1}, Role: membership.RoleVoter}})
	require.NoError(t, err)
	return members
}

// joinBySnapshot returns a replica with the state of source and none of its log.
func joinBySnapshot(t *testing.T, source *Replica) *Replica {
	joined := openMemoryReplica(t)
	require.NoError(t, joined.installSnapshot(func(addChunk func([]byte) error) error {
		return exportChunks(t.Context(), source.Store, addChunk)
	}))
	return joined
}

// commitLockLease commits a lease with a lock and keyCount other keys of 4,000 bytes.
func commitLockLease(t *testing.T, replica *Replica, lease int64, keyCount int) {
	requests := []*protocol.Request{{Kind: protocol.KindGrantLease, Lease: lease, TTL: time.Hour}}
	addPut := func(key []byte) {
		put := protocol.Operation{Kind: protocol.OperationPut, KeyRange: protocol.KeyRange{Key: key}, Lease: lease}
		isMissing := protocol.Compare{KeyRange: put.KeyRange, Field: protocol.FieldCreateIndex} // as a lock's join has
		txn := &protocol.Txn{Compares: []protocol.Compare{isMissing}, Then: []protocol.Operation{put}}
		txn.Else = []protocol.Operation{{Kind: protocol.OperationRange, KeyRange: put.KeyRange}}
		requests = append(requests, &protocol.Request{Kind: protocol.KindTxn, Txn: txn})
	}
	addPut(fmt.Appendf(nil, "dock/%x", lease))
	for range keyCount {
		key := make([]byte, 4000)
		_, _ = rand.Read(key)
		addPut(key)
	}
	position := replica.Store.Position()
	raise := record.Batch{
		BaseLogIndex: position.LogIndex,
		LastLogIndex: position.LogIndex,
		Changes:      []record.Change{store.NewClusterVersionChange(version.Current, 0)},
	}
	require.NoError(t, replica.commitEntries(wal.Entry{Index: position.RaftIndex + 1, Term: 1, Data: raise.Encode()}))
	evaluator := kv.NewEvaluator(replica.Store, nil, 1000)
	access, err := kv.NewAccess(replica.Store.Members(), identity.Key{1}, protocol.Origin{})
	require.NoError(t, err)
	for _, request := range requests {
		_, err := evaluator.Evaluate(&kv.Write{Request: request, Access: access})
		require.NoError(t, err)
	}
	data := evaluator.FinishBatch().Encode(record.CompressionNone)
	entry := wal.Entry{Index: replica.Store.Position().RaftIndex + 1, Term: 1, Data: data}
	require.NoError(t, replica.commitEntries(entry))
}

func TestRestoreEndsLargeLeasesInBoundedEntries(t *testing.T) {
	const logIndex, keyCount = 100_000, 1200
	source, voter, members := openMemoryReplica(t), openMemoryReplica(t), makeSingleVoterList(t)
	expectedEvents := appendEvents(t, source, 3, members)
	commitLockLease(t, source, protocol.MinRandomLeaseID, keyCount)
	commitLockLease(t, source, protocol.MinRandomLeaseID+1, keyCount)
	foundingBackup := saveReplica(t, source)
	require.NoError(t, source.Rebase(members, logIndex))
	require.NoError(t, source.CopyRebasedTo(t.Context(), []*Replica{voter}, nil))

	require.Len(t, listPairs(t, voter), 1, "only the key of appendEvents remains")
	lastIndex := voter.Store.Position().RaftIndex
	require.Equal(t, lastIndex, voter.Store.FoundingIndex())
	firstIndex, err := voter.Store.FindRaftIndex(logIndex)
	require.NoError(t, err)
	deleteCount := 0
	for index := firstIndex; index <= lastIndex; index++ {
		entries, _, err := voter.Store.ReadHistory(index, index, 1)
		require.NoError(t, err)
		require.Less(t, len(entries[0].Data), 17<<20)
		batch, err := record.Decode(entries[0].Data)
		require.NoError(t, err)
		for _, change := range batch.Changes {
			if change.Kind == record.KindDelete {
				require.Equal(t, batch.LastLogIndex, change.ModIndex)
				deleteCount++
			}
		}
	}
	require.Equal(t, 2*(keyCount+1), deleteCount)

	copied, survivor := openMemoryReplica(t), joinBySnapshot(t, voter)
	require.NoError(t, copied.CopyWithOlderEvents(t.Context(), survivor, identity.NewClusterID(), foundingBackup))
	require.Equal(t, expectedEvents, listEvents(t, copied))
}

func TestIndexesThatARestoreSkippedAreNotMissingEvents(t *testing.T) {
	source, voter, members := openMemoryReplica(t), openMemoryReplica(t), makeSingleVoterList(t)
	appendEvents(t, source, 3, members)
	require.NoError(t, source.Rebase(members, 1000))
	require.NoError(t, source.CopyRebasedTo(t.Context(), []*Replica{voter}, nil))
	follower := joinBySnapshot(t, voter)
	require.NoError(t, follower.writeHistory(t.Context(), 3, false, func(add func(wal.Entry) error) error {
		return add(source.rebase.historyEntries[0])
	}))

	missing, err := follower.FindMissingEvents()
	require.NoError(t, err)
	for replica, isCovering := range map[*Replica]bool{voter: true, follower: false} {
		events, err := replica.SummarizeEvents(t.Context())
		require.NoError(t, err)
		require.Equal(t, isCovering, missing.IsCoveredBy(events, 2))
	}
}
