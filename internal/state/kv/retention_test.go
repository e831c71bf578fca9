package kv

import (
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

func TestForceDoesNotGiveUpTheQuorum(t *testing.T) {
	f := newFixture(t)
	f.inactive[identity.Key{3}] = true
	_, err := f.evaluateAs(adminKey, makeMemberChange(protocol.MemberChange{Remove: []string{"voter2"}, Force: true}))
	require.ErrorContains(t, err, "would lose the quorum")
}

func TestRemovalThatCouldLoseEventsNeedsForce(t *testing.T) {
	f := newFixture(t)
	f.logCopiesErr = errors.New("too few copies")
	_, err := f.evaluateAs(adminKey, makeMemberChange(protocol.MemberChange{Remove: []string{"voter3"}}))
	require.Equal(t, protocol.CodeMembershipRefused, protocol.GetCode(err))
	require.ErrorContains(t, err, "too few copies")
	_, err = f.evaluateAs(adminKey, makeMemberChange(protocol.MemberChange{Remove: []string{"voter3"}, Force: true}))
	require.NoError(t, err)
}

func TestPromotionWaitsForTheCopiesOfTheLog(t *testing.T) {
	f := newFixture(t)
	learner := membership.Member{Name: "voter4", Key: identity.Key{4}, Role: membership.RoleVoter}
	f.mustEvaluate(makeMemberChange(protocol.MemberChange{Add: []membership.Member{learner}}))
	f.commit()
	for _, f.logCopiesErr = range []error{errors.New("too few copies"), nil} {
		f.evaluator.PromoteLearner()
		f.commit()
		require.Equal(t, f.logCopiesErr != nil, f.replica.Members().FindByName("voter4").Learner)
	}
}

func TestRetentionNeedsAnAdminAndClusterVersion3(t *testing.T) {
	request := &protocol.Request{Kind: protocol.KindSetRetention, Index: 1 << 30}
	older := newFixtureAtVersion(t, version.V2)
	_, err := older.evaluateAs(adminKey, request)
	require.Equal(t, protocol.CodeUnsupported, protocol.GetCode(err))
	plan := func(store.RetentionPolicy) store.RetentionPolicy { return store.RetentionPolicy{Bytes: 1} }
	require.NoError(t, older.evaluator.UpdateRetention(plan))
	require.True(t, older.evaluator.IsBatchEmpty(), "a voter of version 2 would ignore the floor")

	f := newFixture(t)
	for _, denied := range []*protocol.Request{request, {Kind: protocol.KindRaiseFloor, Index: 1}} {
		require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(f.getAccess(truckKey).Authorize(denied)))
	}
	f.mustEvaluate(request)
	require.NoError(t, f.evaluator.UpdateRetention(func(current store.RetentionPolicy) store.RetentionPolicy {
		require.EqualValues(t, 1<<30, current.Bytes, "the plan must see an unapplied size")
		return current
	}))
	f.commit()
	policy, _ := f.replica.GetRetentionPolicy()
	require.Equal(t, store.RetentionPolicy{Bytes: 1 << 30, RequestedBytes: math.MaxInt64}, policy)
}
