package kv

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func makeRenewal(id int64) *protocol.Request {
	return &protocol.Request{Kind: protocol.KindRenewLease, Lease: id}
}

// grantWithKeys grants a lease of an hour to owner, and attaches keys to it.
func (f *fixture) grantWithKeys(owner identity.Key, keys ...string) int64 {
	granted, err := f.evaluateAs(owner, &protocol.Request{Kind: protocol.KindGrantLease, TTL: time.Hour})
	require.NoError(f.t, err)
	for _, key := range keys {
		_, err = f.evaluateAs(owner, makeTxn(makeLeasedPut(key, granted.Lease.ID)))
		require.NoError(f.t, err)
	}
	return granted.Lease.ID
}

func (f *fixture) commitMemberChange(change protocol.MemberChange) {
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindChangeMembers, MemberChange: &change})
	f.commit()
}

func (f *fixture) listLeases() []int64 {
	listed, err := ListLeases(f.replica.Store, f.getAccess(adminKey))
	require.NoError(f.t, err)
	return listed.Leases
}

func TestLeaseWithKeyOutsideTheGrantCannotBeRenewedOrRevoked(t *testing.T) {
	for _, remaining := range []string{"inbox/", "truck/1/"} { // the lost prefix sorts last, and then first
		f := newFixture(t)
		mixed := f.grantWithKeys(truckKey, "inbox/a", "inbox/b", "truck/1/a", "truck/1/b")
		unaffected := f.grantWithKeys(truckKey, remaining+"c")
		f.commit()
		_, err := f.evaluateAs(truckKey, makeRenewal(mixed))
		require.NoError(t, err)

		narrowed := *f.replica.Members().FindByKey(truckKey)
		narrowed.Write = []string{remaining}
		f.commitMemberChange(protocol.MemberChange{Update: []membership.Member{narrowed}})
		for _, kind := range []protocol.RequestKind{protocol.KindRenewLease, protocol.KindRevokeLease} {
			_, err = f.evaluateAs(truckKey, &protocol.Request{Kind: kind, Lease: mixed})
			require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
			_, err = f.evaluateAs(truckKey, &protocol.Request{Kind: kind, Lease: unaffected})
			require.NoError(t, err)
		}
		f.commit()
		require.Len(t, f.listKeys(store.SpaceUser), 4)
		f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: mixed})
	}
}

func TestRemovalEndsTheLeasesOfTheMember(t *testing.T) {
	f := newFixture(t)
	f.grantWithKeys(truckKey, "truck/1/lock")
	kept := f.grantWithKeys(truck2Key, "truck/2/lock")
	f.commitMemberChange(protocol.MemberChange{Remove: []string{"truck"}})
	require.Equal(t, []int64{kept}, f.listLeases())
	require.Equal(t, []string{"truck/2/lock"}, f.listKeys(store.SpaceUser))
}

func TestLeaseSweepSurvivesLeaderChangesAndFurtherRemovals(t *testing.T) {
	f := newFixture(t)
	var kept []int64
	for range 2 * maxLeasesPerSweepStep {
		f.grantWithKeys(truckKey)
		f.grantWithKeys(truck2Key)
		kept = append(kept, f.grantWithKeys(adminKey))
	}
	f.commitMemberChange(protocol.MemberChange{Remove: []string{"truck"}})
	require.Greater(t, len(f.listLeases()), 4*maxLeasesPerSweepStep, "one step is bounded")
	f.commitMemberChange(protocol.MemberChange{Remove: []string{"truck2"}})
	for range 6 {
		f.changeLeader()
		f.advanceClock(time.Second)
	}
	require.ElementsMatch(t, kept, f.listLeases())
	require.NotContains(t, f.listKeys(store.SpaceSystem), string(tagLeaseSweep))
}

func TestLoopbackCallerRenewsThroughAnyFollower(t *testing.T) {
	f := newFixture(t)
	first, second, narrow := identity.Key{21}, identity.Key{22}, identity.Key{23}
	f.commitMemberChange(protocol.MemberChange{Add: []membership.Member{
		{Name: "first", Key: first, Role: membership.RoleFollower, Write: []string{"truck/"}},
		{Name: "second", Key: second, Role: membership.RoleFollower, Write: []string{"truck/"}},
		{Name: "narrow", Key: narrow, Role: membership.RoleFollower, Write: []string{"other/"}},
	}})
	evaluateLoopback := func(node identity.Key, request *protocol.Request) protocol.Code {
		request.Origin.Forwarded = true
		access, err := NewAccess(f.replica.Members(), node, request.Origin)
		require.NoError(t, err)
		_, err = f.evaluator.Evaluate(&Write{Request: request, Access: access})
		return protocol.GetCode(err)
	}
	const id = 7
	require.Zero(t, evaluateLoopback(first, &protocol.Request{Kind: protocol.KindGrantLease, Lease: id, TTL: time.Hour}))
	require.Zero(t, evaluateLoopback(second, makeTxn(makeLeasedPut("truck/2/a", id))))
	require.Zero(t, evaluateLoopback(second, makeRenewal(id)))
	require.Equal(t, protocol.CodePermissionDenied, evaluateLoopback(narrow, makeRenewal(id)), "its grants lack the key")
	require.Equal(t, protocol.CodePermissionDenied, evaluateLoopback(truck2Key, makeRenewal(id)), "a leaf")
	clientLease := f.grantWithKeys(truckKey)
	require.Equal(t, protocol.CodePermissionDenied, evaluateLoopback(second, makeRenewal(clientLease)))

	f.commitMemberChange(protocol.MemberChange{Remove: []string{"first", "truck"}})
	require.Zero(t, evaluateLoopback(second, makeRenewal(id)), "replacing a node ends no lease of its callers")
}

func TestPutWithoutLeaseKeepsTheLeaseOfALockKey(t *testing.T) {
	f := newFixture(t)
	id := f.grantWithKeys(adminKey, "claim")
	lockKey := fmt.Sprintf("dock/%x", id)
	f.mustEvaluate(makeTxn(makeLeasedPut(lockKey, id)))
	f.mustEvaluate(makeTxn(makePut(lockKey, "address"), makePut("claim", "done")))
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: 1})
	f.mustEvaluate(makeTxn(makeLeasedPut("job/1", 1)))
	f.mustEvaluate(makeTxn(makePut("job/1", "done")))
	f.advanceClock(2 * time.Hour)
	require.Equal(t, []string{"claim", "job/1"}, f.listKeys(store.SpaceUser))
}

func TestRemainingTimeFallsWhileNothingIsApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		id := f.grantWithKeys(adminKey)
		f.commit()
		time.Sleep(time.Minute)
		described, err := GetLease(f.replica.Store, id, false, f.getAccess(adminKey))
		require.NoError(t, err)
		require.Equal(t, 59*time.Minute, described.Lease.Remaining)
	})
}

func TestRestoredLeaseIsNeverRenewed(t *testing.T) {
	f := newFixture(t)
	holder := f.grantWithKeys(adminKey, "presence/holder")
	f.mustEvaluate(makeTxn(makeLeasedPut(fmt.Sprintf("a/%x", holder), holder)))
	f.mustEvaluate(makeTxn(makeLeasedPut(fmt.Sprintf("b/%x", holder), holder)))
	renewed := f.grantWithKeys(adminKey, "presence/renewed")
	f.grantWithKeys(adminKey, "cache/entry")
	f.grantWithKeys(truckKey, "truck/1/removed")
	f.commit()

	const logIndex = 1000
	members, err := applyMemberChange(f.replica.Members(), &protocol.MemberChange{Remove: []string{"truck"}})
	require.NoError(t, err)
	changes, err := ListRestoreChanges(f.replica.Store, members, logIndex)
	require.NoError(t, err)
	old := f.replica.Position()
	batch := record.Batch{BaseLogIndex: old.LogIndex, LastLogIndex: logIndex, Members: members, Changes: changes}
	require.NoError(t, f.replica.Commit([]wal.Entry{{Index: old.RaftIndex + 1, Term: 1, Data: batch.Encode()}}))
	f.changeLeader()
	f.mustEvaluate(makeRenewal(f.grantWithKeys(adminKey))) // granted before the clock has advanced
	f.advanceClock(time.Second)
	require.Equal(t, []string{"cache/entry", "presence/renewed"}, f.listKeys(store.SpaceUser))

	f.requireRefusal(protocol.CodeLeaseNotFound, makeRenewal(holder))
	f.requireRefusal(protocol.CodeLeaseNotFound, makeRenewal(renewed))
	f.commit()
	require.Equal(t, []string{"cache/entry"}, f.listKeys(store.SpaceUser))
	f.advanceClock(2 * time.Hour)
	require.Equal(t, []string{"Xtruck", "b", "m", "nl"}, f.listKeys(store.SpaceSystem))
}

func BenchmarkRenewalWithNarrowGrant(b *testing.B) {
	for _, keyCount := range []int{0, 1, 10_000} {
		b.Run(fmt.Sprint("keys=", keyCount), func(b *testing.B) {
			f := newFixture(b)
			keys := make([]string, keyCount)
			for index := range keys {
				keys[index] = fmt.Sprint("truck/1/", index)
			}
			write := &Write{Request: makeRenewal(f.grantWithKeys(truckKey, keys...)), Access: *f.getAccess(truckKey)}
			f.commit()
			for b.Loop() {
				_, err := f.evaluator.Evaluate(write)
				require.NoError(b, err)
				f.evaluator.Release(f.evaluator.FinishBatch())
			}
		})
	}
}
