package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestImportedLeaseNeedsGrantsForItsKeys(t *testing.T) {
	const id = 7
	f := newFixture(t)
	position := f.replica.Position()
	logIndex := position.LogIndex + 1
	held := record.KeyValue{Key: []byte("truck/1/lock"), CreateIndex: logIndex, ModIndex: logIndex, Version: 1, Lease: id}
	leases := []ImportedLease{{ID: id, TTL: time.Minute}}
	changes, err := ListImportChanges(f.replica.Store, leases, []record.KeyValue{held})
	require.NoError(t, err)
	batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: logIndex, Changes: changes}
	require.NoError(t, f.replica.Commit([]wal.Entry{{Index: position.RaftIndex + 1, Term: 1, Data: batch.Encode()}}))
	f.changeLeader()

	// A key of truck2 on the lease would keep its holder from renewing it.
	renewal := &protocol.Request{Kind: protocol.KindRenewLease, Lease: id}
	for _, request := range []*protocol.Request{
		makeTxn(makeLeasedPut("truck/2/a", id)), renewal, {Kind: protocol.KindRevokeLease, Lease: id},
	} {
		_, err := f.evaluateAs(truck2Key, request)
		require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
	}
	for _, request := range []*protocol.Request{makeTxn(makeLeasedPut("truck/1/a", id)), renewal} {
		_, err := f.evaluateAs(truckKey, request)
		require.NoError(t, err)
	}
	f.commit()
	_, err = GetLease(f.replica.Store, id, false, f.getAccess(truckKey))
	require.NoError(t, err)
	for caller, expected := range map[*Access][]int64{f.getAccess(adminKey): {id}, f.getAccess(truck2Key): nil} {
		listed, err := ListLeases(f.replica.Store, caller)
		require.NoError(t, err)
		require.Equal(t, expected, listed.Leases, caller.Principal.Name)
	}
}

func TestImportKeepsALeaseAboveTheKeyLimit(t *testing.T) {
	const id, keyCount = 7, DefaultMaxChangedKeys/2 + 10
	f := newFixture(t)
	position := f.replica.Position()
	logIndex := position.LogIndex + 1
	keyValues := make([]record.KeyValue, keyCount)
	for index := range keyValues {
		key := fmt.Appendf(nil, "%064d", index)
		keyValues[index] = record.KeyValue{Key: key, CreateIndex: logIndex, ModIndex: logIndex, Version: 1, Lease: id}
	}
	changes, err := ListImportChanges(f.replica.Store, []ImportedLease{{ID: id, TTL: time.Minute}}, keyValues)
	require.NoError(t, err)
	batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: logIndex, Changes: changes}
	require.NoError(t, f.replica.Commit([]wal.Entry{{Index: position.RaftIndex + 1, Term: 1, Data: batch.Encode()}}))
	f.changeLeader()
	require.Len(t, f.listKeys(store.SpaceUser), keyCount)

	f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: id})
	f.commit()
	require.Empty(t, f.listKeys(store.SpaceUser))
}
