package kv

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

var standby = membership.Member{
	Name: "standby", Key: identity.Key{4}, Role: membership.RoleFollower, FeedServer: true, StandbyVoter: true,
}

func newFixtureWithStandby(t *testing.T, clusterVersion version.Protocol) *fixture {
	f := newFixtureAtVersion(t, clusterVersion)
	f.mustEvaluate(makeMemberChange(protocol.MemberChange{Add: []membership.Member{standby}}))
	f.commit()
	return f
}

func (f *fixture) getRolePrecondition() RolePrecondition {
	holdDeadline, err := ReadReplacementHold(f.replica.Store)
	require.NoError(f.t, err)
	return RolePrecondition{MembersVersion: f.replica.Members().Version(), HoldDeadline: holdDeadline}
}

func (f *fixture) changeRole(kind membership.RoleChangeKind, name string) error {
	defer f.commit()
	return f.evaluator.ChangeRole(membership.RoleChange{Kind: kind, Name: name}, f.getRolePrecondition())
}

func TestRoleChangePassesTheChecksOfAVoterChange(t *testing.T) {
	f := newFixtureWithStandby(t, version.Current)
	require.ErrorContains(t, f.changeRole(membership.Demote, "voter3"), "fewer than 3 voters")
	require.NoError(t, f.changeRole(membership.AddLearner, standby.Name))
	f.evaluator.PromoteLearner()
	require.True(t, f.evaluator.IsBatchEmpty(), "only the planner promotes a standby")

	f.inactive[standby.Key] = true
	require.ErrorContains(t, f.changeRole(membership.Promote, standby.Name), "has not caught up")
	f.inactive = map[identity.Key]bool{{2}: true, {3}: true}
	require.ErrorContains(t, f.changeRole(membership.Promote, standby.Name), "would lose the quorum")
	f.inactive, f.logCopiesErr = nil, errors.New("incomplete voters")
	require.ErrorIs(t, f.changeRole(membership.Promote, standby.Name), f.logCopiesErr)
	f.logCopiesErr = nil
	require.NoError(t, f.changeRole(membership.Promote, standby.Name))
	f.isLinkIncomplete = true
	require.ErrorContains(t, f.changeRole(membership.Demote, "voter3"), "must first sign")
	require.Equal(t, 4, f.replica.Members().CountVoters())
}

func TestRoleChangeNeedsVersion3(t *testing.T) {
	f := newFixtureWithStandby(t, version.V2)
	require.Equal(t, protocol.CodeUnsupported, protocol.GetCode(f.changeRole(membership.AddLearner, standby.Name)))
	f.requireRefusal(protocol.CodeUnsupported, &protocol.Request{Kind: protocol.KindHoldVoters, Index: 1})
}

func TestEarlierWriteVoidsAPlannedRoleChange(t *testing.T) {
	for _, request := range []*protocol.Request{
		{Kind: protocol.KindHoldVoters, Index: uint64(time.Hour.Milliseconds())},
		makeMemberChange(protocol.MemberChange{Remove: []string{"truck"}}),
	} {
		f := newFixtureWithStandby(t, version.Current)
		precondition := f.getRolePrecondition()
		f.mustEvaluate(request)
		change := membership.RoleChange{Kind: membership.AddLearner, Name: standby.Name}
		require.ErrorIs(t, f.evaluator.ChangeRole(change, precondition), errOutdatedPlan)
	}
}

func TestHoldNeedsAdminAndIsBounded(t *testing.T) {
	f := newFixture(t)
	hold := &protocol.Request{Kind: protocol.KindHoldVoters, Index: uint64(MaxReplacementHold.Milliseconds()) + 1}
	require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(f.getAccess(truckKey).Authorize(hold)))
	f.requireRefusal(protocol.CodeInvalidArgument, hold)
}

func TestUpdateInConfiguredRoleKeepsThePresentOne(t *testing.T) {
	f := newFixtureWithStandby(t, version.Current)
	require.NoError(t, f.changeRole(membership.AddLearner, standby.Name))
	updated := standby
	updated.Site = "B"
	members := f.mustEvaluate(makeMemberChange(protocol.MemberChange{Update: []membership.Member{updated}})).Members
	require.Equal(t, "learner", members.FindByName(standby.Name).FormatRole())
	require.Equal(t, "B", members.FindByName(standby.Name).Site)
	f.commit()

	marked := membership.Member{Name: "voter3", Key: identity.Key{3}, Role: membership.RoleVoter, StandbyVoter: true}
	f.requireRefusal(protocol.CodeMembershipRefused,
		makeMemberChange(protocol.MemberChange{Update: []membership.Member{marked}}))
	marked.Name, marked.Key = "voter5", identity.Key{5}
	f.requireRefusal(protocol.CodeMembershipRefused,
		makeMemberChange(protocol.MemberChange{Add: []membership.Member{marked}}))
}
