package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

func TestLeaseExpiresWithItsKeysAndNeverEarly(t *testing.T) {
	f := newFixture(t)
	id := f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, TTL: 5 * time.Second}).Lease.ID
	f.mustEvaluate(makeTxn(makeLeasedPut("a", id), makeLeasedPut("b", id), makeLeasedPut("detached", id)))
	f.mustEvaluate(makeTxn(makePut("detached", "")))
	f.advanceClock(4 * time.Second)
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindRenewLease, Lease: id})
	f.commit()
	f.changeLeader()
	f.advanceClock(9*time.Second + LeaseSlack)
	described, err := GetLease(f.replica.Store, id, true, f.getAccess(adminKey))
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("a"), []byte("b")}, described.Lease.Keys)

	f.changeLeader()
	f.advanceClock(9*time.Second + LeaseSlack + 1)
	require.Equal(t, []string{"detached"}, f.listKeys(store.SpaceUser))
	require.EqualValues(t, 4, f.replica.Position().LogIndex, "both keys are deleted at one index")
	require.Equal(t, []string{"nl"}, f.listKeys(store.SpaceSystem))
	f.requireRefusal(protocol.CodeLeaseNotFound, &protocol.Request{Kind: protocol.KindRenewLease, Lease: id})
}

func TestLeaseRecordsStayCurrentWhileBatchesAreApplied(t *testing.T) {
	f := newFixture(t)
	id := f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, TTL: time.Minute}).Lease.ID
	renewal := &protocol.Request{Kind: protocol.KindRenewLease, Lease: id}
	f.finishBatch()
	f.evaluator.SetClusterTime(time.Second)
	f.mustEvaluate(renewal)
	f.commit()
	f.evaluator.SetClusterTime(2 * time.Second)
	f.mustEvaluate(renewal)
	f.finishBatch()
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: id})
	f.applyOldestBatch()
	f.requireRefusal(protocol.CodeLeaseNotFound, renewal)
	f.commit()
	f.requireRefusal(protocol.CodeLeaseNotFound, renewal)
	require.Equal(t, []string{"nl"}, f.listKeys(store.SpaceSystem), "a stale deadline leaves its expiry key behind")
}

func TestMassExpirySpansBatches(t *testing.T) {
	f := newFixture(t)
	for range 2*maxExpiriesPerCall + 1 {
		f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease})
	}
	f.advanceClock(2 * protocol.MinLeaseTTL)
	hasLeases, err := f.evaluator.leases.hasLeases()
	require.NoError(t, err)
	require.False(t, hasLeases)
}

func TestLeaseBelongsToItsOwner(t *testing.T) {
	f := newFixture(t)
	granted, err := f.evaluateAs(truckKey, &protocol.Request{Kind: protocol.KindGrantLease, TTL: time.Minute})
	require.NoError(t, err)
	id := granted.Lease.ID
	f.commit()
	for _, request := range []*protocol.Request{
		{Kind: protocol.KindRenewLease, Lease: id}, {Kind: protocol.KindRevokeLease, Lease: id}, makeTxn(makeLeasedPut("truck/2/a", id)),
	} {
		_, err := f.evaluateAs(truck2Key, request)
		require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
	}
	for caller, expected := range map[*Access][]int64{f.getAccess(truckKey): {id}, f.getAccess(adminKey): {id}, f.getAccess(truck2Key): nil} {
		listed, err := ListLeases(f.replica.Store, caller)
		require.NoError(t, err)
		require.Equal(t, expected, listed.Leases, caller.Principal.Name)
	}
}

func TestExpiryOfManyLeasesFillsABatchByItsChanges(t *testing.T) {
	const keysPerLease = 100
	f := newFixture(t)
	for range 2 * maxExpiredChanges / keysPerLease {
		lease := f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease}).Lease.ID
		for index := range keysPerLease {
			f.mustEvaluate(makeTxn(makeLeasedPut(fmt.Sprint(lease, "/", index), lease)))
		}
	}
	f.commit()
	hasMore, err := f.evaluator.Expire(2 * protocol.MinLeaseTTL)
	require.NoError(t, err)
	require.True(t, hasMore)
	require.True(t, f.evaluator.IsBatchFull())
	require.InDelta(t, maxExpiredChanges, f.evaluator.GetChangeCount(), 3*keysPerLease)
	f.commit()
	require.False(t, f.evaluator.IsBatchFull())
}
