package kv

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// makeLockAttempt returns the transaction of npm's lock, which creates key with the lease id if it is missing.
func makeLockAttempt(key string, id int64) *protocol.Request {
	request := makeTxn(makeLeasedPut(key, id))
	request.Txn.Compares = []protocol.Compare{{KeyRange: makeKey(key), Field: protocol.FieldCreateIndex}}
	return request
}

func (f *fixture) grantWithTTL(ttl time.Duration) int64 {
	return f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, TTL: ttl}).Lease.ID
}

// requireEmbargo returns the ID of the embargo's lease.
func (f *fixture) requireEmbargo(request *protocol.Request) int64 {
	f.t.Helper()
	_, err := f.evaluateAs(adminKey, request)
	refusal, isTyped := errors.AsType[*protocol.Error](err)
	require.True(f.t, isTyped && refusal.IsEmbargo(), "error %v", err)
	return int64(refusal.Index)
}

// requireEmbargoEnd takes a fixture whose last succession was at the cluster time 0.
func (f *fixture) requireEmbargoEnd(expected time.Duration) {
	f.t.Helper()
	id := f.grantWithTTL(MaxLeaseTTL)
	f.advanceClock(expected)
	f.requireEmbargo(makeLockAttempt("new", id))
	f.advanceClock(expected + time.Second)
	require.True(f.t, f.mustEvaluate(makeLockAttempt("new", id)).Txn.Succeeded)
}

func TestEmbargoRefusesEveryFormOfLockAndNoOtherWrite(t *testing.T) {
	f := newFixture(t)
	f.restore(newSuccession(time.Minute), f.replica.Members())
	id := f.grantWithTTL(time.Hour)
	f.mustEvaluate(makeTxn(makePut("job/1", "value"), makeLeasedPut("route", id)))
	guarded := makeTxn(makeLeasedPut("presence", id))
	guarded.Txn.Compares = []protocol.Compare{{KeyRange: makeKey("other"), Field: protocol.FieldVersion}}
	require.True(t, f.mustEvaluate(guarded).Txn.Succeeded)

	ifQueueIsEmpty := makeTxn(protocol.Operation{Kind: protocol.OperationTxn, Txn: makeTxn(makeLeasedPut("a/b", id)).Txn})
	ifQueueIsEmpty.Txn.Compares = []protocol.Compare{
		{KeyRange: protocol.NewPrefixRange([]byte("a/")), Field: protocol.FieldVersion},
	}
	for _, request := range []*protocol.Request{
		makeLockAttempt("dock", id),
		makeLockAttempt("route", id), // whose compare fails
		makeTxn(makeLeasedPut(fmt.Sprintf("dock/%x", id), id)),
		ifQueueIsEmpty,
		makeClaim("job/", "run/", id, 0),
	} {
		f.requireEmbargo(request)
	}
	f.changeLeader()
	f.requireEmbargoEnd(time.Minute)
}

func TestEmbargoLastsForTheLongestTTLOfAnyEarlierLock(t *testing.T) {
	for name, newRequest := range map[string]func(id int64) *protocol.Request{
		"lock":  func(id int64) *protocol.Request { return makeLockAttempt("dock", id) },
		"claim": func(id int64) *protocol.Request { return makeClaim("job/", "run/", id, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.mustEvaluate(makeTxn(makePut("job/1", "value"), makeLeasedPut("route", f.grantWithTTL(24*time.Hour))))
			id := f.grantWithTTL(time.Hour)
			f.mustEvaluate(newRequest(id))
			f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: id})
			f.mustEvaluate(makeLockAttempt("gate", f.grantWithTTL(time.Second)))
			f.commit()
			f.restore(newSuccession(time.Minute), f.replica.Members())
			f.requireEmbargoEnd(time.Hour)
		})
	}
}

func TestEmbargoCoversAContenderOfVersion2(t *testing.T) {
	f := newFixture(t)
	id := f.grantWithTTL(time.Hour)
	f.mustEvaluate(makeLockAttempt(fmt.Sprintf("dock/%x", id), id))
	f.evaluator.deleteSystem([]byte{tagLongestLockTTL})
	f.commit()
	f.restore(newSuccession(time.Minute), f.replica.Members())
	f.requireEmbargoEnd(time.Hour)
}

func TestEmbargoCoversAClaimOfVersion2(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeTxn(makePut("job/1", "value")))
	f.mustEvaluate(makeClaim("job/", "run/", f.grantWithTTL(time.Hour), 0))
	f.evaluator.deleteSystem([]byte{tagLongestLockTTL})
	f.commit()
	f.restore(newSuccession(time.Minute), f.replica.Members())
	f.requireEmbargoEnd(time.Hour)
}

func TestEmbargoOutlastsASecondSuccession(t *testing.T) {
	for _, secondEmbargo := range []time.Duration{0, time.Minute} {
		f := newFixture(t)
		f.restore(newSuccession(time.Hour), f.replica.Members())
		f.restore(newSuccession(secondEmbargo), f.replica.Members())
		f.requireEmbargoEnd(time.Hour)
	}
}

func TestOnlyAnAdminEndsTheEmbargo(t *testing.T) {
	f := newFixture(t)
	f.restore(newSuccession(time.Hour), f.replica.Members())
	attempt := makeLockAttempt("dock", f.grantWithTTL(time.Minute))
	embargoID := f.requireEmbargo(attempt)
	f.requireRefusal(protocol.CodeLeaseNotFound, makeRenewal(embargoID))
	revocation := &protocol.Request{Kind: protocol.KindRevokeLease, Lease: embargoID}
	_, err := f.evaluateAs(truckKey, revocation)
	require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
	f.requireEmbargo(attempt)

	f.mustEvaluate(revocation)
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: embargoID, TTL: time.Hour})
	require.True(t, f.mustEvaluate(attempt).Txn.Succeeded, "a member's lease with that ID is no embargo")
}

func TestLeaseOfTheParentTakesNoLock(t *testing.T) {
	f := newFixture(t)
	id := f.grantWithKeys(adminKey, "dock")
	f.commit()
	f.restore(newSuccession(0), f.replica.Members())
	f.requireRefusal(protocol.CodeLeaseNotFound, makeLockAttempt("dock", id))
	require.True(t, f.mustEvaluate(makeLockAttempt("gate", f.grantWithTTL(time.Minute))).Txn.Succeeded)
}
