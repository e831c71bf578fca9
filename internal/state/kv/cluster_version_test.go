package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// newUpgradingFixture returns a cluster at version 1 in which only voter3 is not upgraded.
func newUpgradingFixture(t *testing.T) *fixture {
	f := newFixtureAtVersion(t, version.V1)
	f.maxClusterVersions = map[identity.Key]version.Protocol{{1}: version.Current, {2}: version.Current}
	return f
}

func TestClusterVersionRisesOnceEveryVoterAcceptsIt(t *testing.T) {
	f := newUpgradingFixture(t)
	for _, reported := range []version.Protocol{0, version.V1} {
		f.maxClusterVersions[identity.Key{3}] = reported
		f.evaluator.RaiseClusterVersion()
		require.True(t, f.evaluator.IsBatchEmpty())
	}
	f.maxClusterVersions[identity.Key{3}] = version.Current
	f.evaluator.RaiseClusterVersion()
	f.finishBatch()
	require.Equal(t, version.V1, f.evaluator.ClusterVersion(), "the new version is not applied")
	f.evaluator.RaiseClusterVersion()
	require.True(t, f.evaluator.IsBatchEmpty(), "the new version is logged once")
	f.commit()
	require.Equal(t, version.Current, f.evaluator.ClusterVersion())
	require.EqualValues(t, 1, f.replica.Position().LogIndex)
}

func TestOnlyAnOlderVoterCanBeRemovedDuringAnUpgrade(t *testing.T) {
	f := newUpgradingFixture(t)
	added := membership.Member{Name: "voter4", Key: identity.Key{4}, Role: membership.RoleVoter}
	for _, change := range []protocol.MemberChange{{Add: []membership.Member{added}}, {Remove: []string{"voter2"}}} {
		_, err := f.evaluateAs(adminKey, makeMemberChange(change))
		require.ErrorContains(t, err, "wait until the cluster version rises")
	}
	for _, name := range []string{"truck", "voter3"} {
		f.mustEvaluate(makeMemberChange(protocol.MemberChange{Remove: []string{name}}))
		f.commit()
	}
	f.evaluator.RaiseClusterVersion()
	f.commit()
	f.mustEvaluate(makeMemberChange(protocol.MemberChange{Add: []membership.Member{added}}))
}

func TestLearnerCanBeRemovedDuringAnUpgrade(t *testing.T) {
	f := newUpgradingFixture(t)
	learner := membership.Member{Name: "voter4", Key: identity.Key{4}, Role: membership.RoleVoter}
	added, err := applyMemberChange(f.evaluator.members, &protocol.MemberChange{Add: []membership.Member{learner}})
	require.NoError(t, err)
	require.True(t, added.FindByName(learner.Name).Learner)
	f.evaluator.members, f.evaluator.newMembers = added, added // as a leader of version 1 would
	f.maxClusterVersions[learner.Key] = version.Current
	f.commit()
	f.mustEvaluate(makeMemberChange(protocol.MemberChange{Remove: []string{learner.Name}}))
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
