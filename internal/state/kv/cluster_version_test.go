package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// newUpgradingFixture returns a cluster at version 2 in which only voter3 is not upgraded.
func newUpgradingFixture(t *testing.T) *fixture {
	f := newFixtureAtVersion(t, version.V2)
	f.maxClusterVersions = map[identity.Key]version.Protocol{{1}: version.Current, {2}: version.Current}
	return f
}

func TestClusterVersionRisesOnceEveryVoterAcceptsIt(t *testing.T) {
	f := newUpgradingFixture(t)
	for _, reported := range []version.Protocol{0, version.V2} {
		f.maxClusterVersions[identity.Key{3}] = reported
		f.evaluator.RaiseClusterVersion()
		require.True(t, f.evaluator.IsBatchEmpty())
	}
	f.maxClusterVersions[identity.Key{3}] = version.Current
	f.evaluator.RaiseClusterVersion()
	f.finishBatch()
	require.Equal(t, version.V2, f.evaluator.ClusterVersion(), "the new version is not applied")
	f.evaluator.RaiseClusterVersion()
	require.True(t, f.evaluator.IsBatchEmpty(), "the new version is logged once")
	f.commit()
	require.Equal(t, version.Current, f.evaluator.ClusterVersion())
	require.EqualValues(t, 1, f.replica.Position().LogIndex)
}

func TestLearnerIsPromotedDuringAnUpgradeUnlessTheVersionIsRising(t *testing.T) {
	for _, isRising := range []bool{false, true} {
		f := newUpgradingFixture(t)
		learner := membership.Member{Name: "voter4", Key: identity.Key{4}, Role: membership.RoleVoter}
		added, err := applyMemberChange(f.evaluator.members, &protocol.MemberChange{Add: []membership.Member{learner}})
		require.NoError(t, err)
		f.evaluator.members, f.evaluator.newMembers = added, added // as a leader of version 1 would
		f.commit()
		f.maxClusterVersions[learner.Key] = version.Current
		if isRising {
			f.maxClusterVersions[identity.Key{3}] = version.Current
		}
		f.evaluator.RaiseClusterVersion()
		f.evaluator.PromoteLearner()
		f.commit()
		require.Equal(t, isRising, f.replica.Members().FindByName(learner.Name).Learner)
	}
}

func TestVotersChangeDuringAnUpgrade(t *testing.T) {
	f := newUpgradingFixture(t)
	added := membership.Member{Name: "voter4", Key: identity.Key{4}, Role: membership.RoleVoter}
	f.mustEvaluate(makeMemberChange(protocol.MemberChange{Add: []membership.Member{added}}))
}

func TestWritesWaitUntilAMajorityHasRaisedVersion1(t *testing.T) {
	f := newFixtureAtVersion(t, version.V1)
	write := makeMemberChange(protocol.MemberChange{Remove: []string{"truck"}})
	// A voter of version 2 accepts those of version 1, so it does not count.
	f.maxClusterVersions = map[identity.Key]version.Protocol{{1}: version.V3, {2}: version.V2}
	f.evaluator.RaiseClusterVersion()
	require.True(t, f.evaluator.IsBatchEmpty())
	_, err := f.evaluateAs(adminKey, write)
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))

	f.maxClusterVersions[identity.Key{2}] = version.V3
	f.evaluator.RaiseClusterVersion()
	f.commit()
	require.Equal(t, version.V2, f.evaluator.ClusterVersion())
	f.mustEvaluate(write)
}

// voterState is what runs on one voter, and what a leader of this build sees of it.
type voterState struct {
	build version.Protocol
	limit version.Limit
}

var voterStates = []voterState{
	{build: version.V1}, // refused or down; it may start at any time
	{build: version.V2, limit: version.Limit{Build: version.V2, Accepted: version.V1}},
	{build: version.V2, limit: version.Limit{Build: version.V2, Accepted: version.V2}},
	{build: version.V3, limit: version.Limit{Build: version.V3, Accepted: version.V2}},
	{build: version.V3, limit: version.Limit{Build: version.V3, Accepted: version.V3, HasOtherMembers: true}},
	{build: version.V3, limit: version.Limit{Build: version.V3, Accepted: version.V3}},
}

// visitVoterStates calls visit with every assignment of voterStates to the voters after those in assigned.
func visitVoterStates(assigned []voterState, voterCount int, visit func([]voterState)) {
	if len(assigned) == voterCount {
		visit(assigned)
		return
	}
	for _, state := range voterStates {
		visitVoterStates(append(assigned, state), voterCount, visit)
	}
}

func TestPermittedVersionInEveryMixOfVoters(t *testing.T) {
	var voters []membership.Member
	for number := range byte(7) {
		voters = append(voters, membership.Member{
			Name: fmt.Sprint("voter", number),
			Key:  identity.Key{number + 1},
			Role: membership.RoleVoter,
		})
		members, err := membership.NewList(voters)
		require.NoError(t, err)
		quorum := len(voters)/2 + 1
		visitVoterStates(nil, len(voters), func(states []voterState) {
			permitted := getPermittedVersion(members, func(key identity.Key) version.Limit { return states[key[0]-1].limit })
			countByBuild := map[version.Protocol]int{}
			readyCount := 0
			for _, state := range states {
				countByBuild[state.build]++
				if state.limit == (version.Limit{Build: version.V3, Accepted: version.V3}) {
					readyCount++
				}
			}
			// A voter of version 2 votes for one of version 1 until it has applied the rise.
			canVersion1Lead := countByBuild[version.V1] > 0 && countByBuild[version.V1]+countByBuild[version.V2] >= quorum
			switch {
			case permitted >= version.V2 && canVersion1Lead:
				t.Fatalf("a voter of version 1 can lead at cluster version %d with %+v", permitted, states)
			case permitted < version.V2 && countByBuild[version.V3] >= quorum:
				t.Fatalf("writes wait although a majority is upgraded in %+v", states)
			case (permitted == version.V3) != (readyCount == len(states)):
				t.Fatalf("the permitted version is %d, and %d voters are ready in %+v", permitted, readyCount, states)
			}
		})
	}
}
