package kv

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestStateWithoutOneBatchExpiresItsLeasesAfterTheReconciliation(t *testing.T) {
	original := newFixture(t)
	for step, request := range []*protocol.Request{
		{Kind: protocol.KindGrantLease, Lease: 1, TTL: time.Hour},
		{Kind: protocol.KindGrantLease, Lease: 2, TTL: time.Hour},
		makeTxn(makeLeasedPut("leased", 1), makeLeasedPut("detached", 1)),
		{Kind: protocol.KindRenewLease, Lease: 1},
		makeTxn(makeLeasedPut("revoked", 2)),
		makeTxn(makePut("detached", "")),
		{Kind: protocol.KindRenewLease, Lease: 2},
		makeTxn(makePut("detached", "permanent")),
		{Kind: protocol.KindRevokeLease, Lease: 2},
		{Kind: protocol.KindRenewLease, Lease: 1},
	} {
		original.evaluator.SetClusterTime(time.Duration(step+1) * time.Minute)
		original.mustEvaluate(request)
		original.commit()
	}
	entries, err := original.replica.Log.Read(1, original.replica.Position().RaftIndex, 1<<20)
	require.NoError(t, err)

	for lostPosition := range entries {
		f, incomplete := newFixture(t), slices.Clone(entries)
		header, err := record.DecodeHeader(entries[lostPosition].Data)
		require.NoError(t, err)
		skip := record.Batch{BaseLogIndex: header.BaseLogIndex, LastLogIndex: header.LastLogIndex}
		incomplete[lostPosition].Data = skip.Encode()
		require.NoError(t, f.replica.Commit(incomplete))

		changes, expiredKeys, err := ListReconciliation(f.replica.Store)
		require.NoError(t, err)
		require.Empty(t, expiredKeys, "each later change of a lease writes its whole record")
		position := f.replica.Position()
		batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex, Changes: changes}
		require.NoError(t, f.replica.Commit([]wal.Entry{{Index: position.RaftIndex + 1, Term: 1, Data: batch.Encode()}}))
		f.changeLeader()
		f.advanceClock(2 * time.Hour)
		require.Equal(t, []string{"detached"}, f.listKeys(store.SpaceUser), "without batch %d", lostPosition)
		for _, key := range f.listKeys(store.SpaceSystem) {
			require.NotContains(t, []byte{tagLease, tagAttachment, tagExpiry}, key[0], "without batch %d", lostPosition)
		}
	}
}

func TestKeyWhoseLeaseHasNoRecordExpiresAfterTheReconciliation(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: 1, TTL: time.Hour})
	f.mustEvaluate(makeTxn(makeLeasedPut("leased", 1)))
	f.evaluator.deleteSystem(makeLeaseKey(1))
	f.commit()

	changes, expiredKeys, err := ListReconciliation(f.replica.Store)
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("leased")}, expiredKeys)
	for _, change := range changes {
		f.evaluator.addChange(change.Kind, change.KeyValue)
	}
	f.advanceClock(time.Second)
	require.Empty(t, f.listKeys(store.SpaceUser))
}
