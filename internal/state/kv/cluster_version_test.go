package kv

import (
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
