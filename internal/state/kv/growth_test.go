package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

func makeKeyDeletion(key string, returnsValue bool) *protocol.Request {
	return makeTxn(protocol.Operation{Kind: protocol.OperationDelete, KeyRange: makeKey(key), PreviousValue: returnsValue})
}

func TestWriteBelowTheSpaceLimitLogsNothingAndKeepsItsID(t *testing.T) {
	opening := protocol.RequestID{
		Session: 5, Sequence: 1, FirstPending: 1, SessionTime: uint64(time.Now().UnixMilli()),
		Fence: protocol.Fence{ID: 3, Epoch: 1},
	}
	named := protocol.RequestID{Name: "name", Fence: opening.Fence}
	for _, test := range []struct {
		name     string
		caller   identity.Key
		request  *protocol.Request
		priority SpacePriority
	}{
		{"put", adminKey, makeTxn(makePut("inbox/new", "1")), PriorityGrowth},
		{"delete with a large result", adminKey, makeKeyDeletion("inbox/large", true), PriorityGrowth},
		{"delete of a missing key", adminKey, makeKeyDeletion("inbox/missing", false), PriorityNeutral},
		{"grant", adminKey, &protocol.Request{Kind: protocol.KindGrantLease, TTL: time.Minute}, PriorityNeutral},
		{"delete", truckKey, makeKeyDeletion("inbox/large", false), PriorityCleanup},
		{"delete by an admin", adminKey, makeKeyDeletion("inbox/large", false), PriorityAdminCleanup},
		{"retention", adminKey, &protocol.Request{Kind: protocol.KindSetRetention, Index: 1 << 20}, PriorityControl},
	} {
		for _, id := range []protocol.RequestID{opening, named} {
			f := newFixture(t)
			f.mustEvaluate(makeTxn(makePut("inbox/large", string(make([]byte, 2*maxStoredResultBytes)))))
			f.commit()
			refusal, request := protocol.NewDiskFullError("voter1"), withID(id, test.request)
			for minPriority := PriorityControl; minPriority > test.priority; minPriority-- {
				f.evaluator.RefuseBelow(minPriority, refusal)
				_, err := f.evaluateAs(test.caller, request)
				require.ErrorIs(t, err, refusal, test.name)
				require.False(t, f.evaluator.HasChanges(), test.name)
			}
			f.evaluator.RefuseBelow(test.priority, refusal)
			first, err := f.evaluateAs(test.caller, request)
			require.NoError(t, err, test.name)
			f.commit()

			// The retry finds its session, outcome and fence in the log, whatever the limit is.
			f.changeLeader()
			f.evaluator.RefuseBelow(PriorityControl, refusal)
			retried, err := f.evaluateAs(test.caller, request)
			require.NoError(t, err, test.name)
			require.Equal(t, first.LogIndex, retried.LogIndex, test.name)
			require.False(t, f.evaluator.HasChanges(), test.name)
		}
	}
}

func TestOrderedWriteFollowsOneThatWasRefusedForSpace(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeTxn(makePut("key", "1")))
	session := f.mustEvaluate(&protocol.Request{Kind: protocol.KindOpenSession}).Session
	makeID := func(sequence uint64) protocol.RequestID {
		return protocol.RequestID{
			Session: session, Sequence: sequence, FirstPending: 1, IsOrdered: true, Predecessor: sequence - 1,
		}
	}
	f.evaluator.RefuseGrowth(protocol.NewDiskFullError("voter1"))
	put := withID(makeID(1), makeTxn(makePut("key", "2")))
	f.requireRefusal(protocol.CodeQuotaExceeded, put)
	f.mustEvaluate(withID(makeID(2), makeKeyDeletion("key", false)))
	f.evaluator.RefuseGrowth(nil)
	f.requireRefusal(protocol.CodeRequestIDExpired, put)
}

func TestLeaseEndsOnFullDisksAndItsJobsReturnOnceThereIsSpace(t *testing.T) {
	f := newFixture(t)
	largeValue := string(make([]byte, 2*maxStoredResultBytes))
	revoked, expired, removed := f.grantMany(adminKey, 1, 1, time.Hour), f.grantMany(adminKey, 2, 1, time.Minute),
		f.grantMany(truckKey, 3, 1, time.Hour)
	ids := slices.Concat(revoked, expired, removed)
	for index, value := range []string{largeValue, "small", largeValue} {
		f.mustEvaluate(makeTxn(makePut(fmt.Sprint("job/", index), value)))
		f.mustEvaluate(makeClaim("job/", "run/", ids[index], 0))
		presence := makePut(fmt.Sprint("online/", index, strings.Repeat("x", maxStoredResultBytes/2)), "")
		presence.Lease = ids[index]
		f.mustEvaluate(makeTxn(presence))
	}
	f.grantMany(adminKey, 4, 1, time.Minute+time.Second)

	refusal := protocol.NewDiskFullError("voter1")
	f.evaluator.RefuseBelow(PriorityCleanup, refusal)
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: revoked[0]})
	f.commitMemberChange(protocol.MemberChange{Remove: []string{"truck"}})
	f.advanceClock(2 * time.Minute)
	f.advanceClock(3 * time.Minute)
	require.Equal(t, []string{"run/0", "run/1", "run/2"}, f.listKeys(store.SpaceUser))
	require.Empty(t, f.listLeases())

	f.evaluator.RefuseBelow(PriorityNeutral, refusal)
	for _, id := range ids {
		f.requireRefusal(protocol.CodeLeaseNotFound, &protocol.Request{Kind: protocol.KindRenewLease, Lease: id})
		f.requireRefusal(protocol.CodeQuotaExceeded,
			&protocol.Request{Kind: protocol.KindGrantLease, Lease: id, TTL: time.Hour})
	}
	f.advanceClock(4 * time.Minute)
	require.Equal(t, []string{"job/1", "run/0", "run/2"}, f.listKeys(store.SpaceUser))

	f.changeLeader()
	f.evaluator.RefuseGrowth(nil)
	f.advanceClock(5 * time.Minute)
	require.Equal(t, []string{"job/0", "job/1", "job/2"}, f.listKeys(store.SpaceUser))
	hasLeases, err := f.evaluator.HasLeases()
	require.NoError(t, err)
	require.False(t, hasLeases)
}

func TestPostponedLeaseIsDeletedWithItsJob(t *testing.T) {
	largeValue := string(make([]byte, 2*maxStoredResultBytes))
	for _, key := range []string{"run/a", protocol.DelayedJobPrefix + "job/a"} {
		f := newFixture(t)
		if key == "run/a" {
			f.mustEvaluate(makeTxn(makePut("job/a", largeValue)))
			f.mustEvaluate(makeClaim("job/", "run/", f.grantMany(adminKey, 1, 1, time.Minute)[0], 0))
		} else {
			delay := makeTxn(makePut(key, largeValue))
			delay.Kind, delay.Name, delay.TTL = protocol.KindDelayJob, "job/a", time.Minute
			f.mustEvaluate(delay)
		}
		f.evaluator.RefuseGrowth(protocol.NewDiskFullError("voter1"))
		f.advanceClock(2 * time.Minute)
		f.advanceClock(3 * time.Minute)
		require.Equal(t, []string{key}, f.listKeys(store.SpaceUser))

		f.mustEvaluate(makeKeyDeletion(key, false))
		f.advanceClock(4 * time.Minute)
		hasLeases, err := f.evaluator.HasLeases()
		require.NoError(t, err)
		require.False(t, hasLeases, key)
	}
}
