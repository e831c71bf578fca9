package kv

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

func makeFencedPut(id, epoch uint64) *protocol.Request {
	return withID(protocol.RequestID{Fence: protocol.Fence{ID: id, Epoch: epoch}}, makeTxn(makePut("a", "")))
}

func TestFenceRefusesOnlyLowerEpochsOfItsOwner(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeFencedPut(5, 0))
	require.Empty(t, f.listKeys(store.SpaceSystem))
	f.mustEvaluate(makeFencedPut(5, 7))
	f.requireRefusal(protocol.CodeUnavailable, makeFencedPut(5, 0))
	f.mustEvaluate(makeFencedPut(6, 0))
	_, err := f.evaluateAs(truckKey, makeFencedPut(5, 100))
	require.NoError(t, err)
	f.mustEvaluate(makeFencedPut(5, 7))

	f.advanceClock(protocol.FenceRetention - time.Minute)
	f.mustEvaluate(makeFencedPut(5, 9))
	f.advanceClock(2 * time.Minute)
	f.changeLeader()
	_, err = f.evaluateAs(adminKey, makeFencedPut(5, 7))
	refusal, isTyped := errors.AsType[*protocol.Error](err)
	require.True(t, isTyped)
	require.EqualValues(t, 9, refusal.GetFenceEpoch())

	f.advanceClock(2 * protocol.FenceRetention)
	f.mustEvaluate(makeFencedPut(5, 0))
	require.Equal(t, []string{"ng"}, f.listKeys(store.SpaceSystem))
}

func TestRenewalRaisesTheFenceAndIsNeverRefusedByIt(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: 3, TTL: time.Minute})
	for _, epoch := range []uint64{7, 6} {
		id := protocol.RequestID{Fence: protocol.Fence{ID: 5, Epoch: epoch}}
		f.mustEvaluate(&protocol.Request{Kind: protocol.KindRenewLease, Lease: 3, ID: id})
		f.requireRefusal(protocol.CodeUnavailable, makeFencedPut(5, 6))
	}
}

func TestInterleavedClientsReadTheirFencesOnce(t *testing.T) {
	f := newFixture(t)
	measureRound := func(firstID, idStep uint64) (work int64) {
		before := f.evaluator.GetWork()
		for number := range uint64(10) {
			f.mustEvaluate(makeFencedPut(firstID+number*idStep, 0))
		}
		return f.evaluator.GetWork() - before
	}
	measureRound(1, 2)
	require.Equal(t, measureRound(1, 0), measureRound(1, 2))
}

func TestSharedFenceExcludesTheLinkedFencesOfItsOwner(t *testing.T) {
	f, linkedID := newFixture(t), protocol.LinkFenceID(5)
	f.mustEvaluate(makeFencedPut(linkedID, 0))
	f.mustEvaluate(makeFencedPut(protocol.SharedFenceID, 3))
	f.requireRefusal(protocol.CodeUnavailable, makeFencedPut(linkedID, 2))
	f.mustEvaluate(makeFencedPut(5, 0))
	f.mustEvaluate(makeFencedPut(linkedID, 3))
	require.EqualValues(t, 1, f.getHeld(tagFence, adminKey), "an adopted epoch needs no record")

	f.mustEvaluate(makeFencedPut(linkedID, 4))
	f.requireRefusal(protocol.CodeUnavailable, makeFencedPut(linkedID, 3))
	f.mustEvaluate(makeFencedPut(protocol.SharedFenceID, 3))
}

func TestLinkedFenceOutlastsTheSharedOneThatItReliesOn(t *testing.T) {
	f, linkedID := newFixture(t), protocol.LinkFenceID(5)
	f.mustEvaluate(makeFencedPut(protocol.SharedFenceID, 3))
	f.advanceClock(protocol.FenceRetention - time.Second)
	f.requireRefusal(protocol.CodeUnavailable, makeFencedPut(linkedID, 1)) // which its sender takes for a raised fence
	f.advanceClock(protocol.FenceRetention + time.Minute)
	f.requireRefusal(protocol.CodeUnavailable, makeFencedPut(linkedID, 0))
}

func TestEtcdCallersOfOneNodeShareItsFence(t *testing.T) {
	for _, clusterVersion := range []version.Protocol{version.V3, version.V4} {
		f := newFixtureAtVersion(t, clusterVersion)
		evaluateForwarded := func(caller identity.Key, epoch uint64) error {
			access, err := NewListenerAccess(f.replica.Members(), identity.Key{1}, caller)
			require.NoError(t, err)
			put := withID(protocol.RequestID{Fence: protocol.Fence{ID: 5, Epoch: epoch}}, makeTxn(makePut("inbox/a", "")))
			_, err = f.evaluator.Evaluate(&Write{Request: put, Access: access})
			return err
		}
		require.NoError(t, evaluateForwarded(adminKey, 1))
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(evaluateForwarded(truckKey, 0)))
		require.NoError(t, evaluateForwarded(truckKey, 1))
	}
}
