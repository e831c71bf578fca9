package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func (f *fixture) promoteStandby() {
	require.NoError(f.t, f.changeRole(membership.AddLearner, standby.Name))
	require.NoError(f.t, f.changeRole(membership.Promote, standby.Name))
}

func TestDemotedVoterKeepsTheClusterVersionUntilItIsRemoved(t *testing.T) {
	f := newFixtureWithStandby(t, version.V3)
	f.maxClusterVersions = map[identity.Key]version.Protocol{
		{1}: version.Current, {2}: version.Current, standby.Key: version.Current,
	}
	f.promoteStandby()
	require.NoError(t, f.changeRole(membership.Demote, "voter3"))
	f.evaluator.RaiseClusterVersion()
	require.True(t, f.evaluator.IsBatchEmpty())

	f.commitMemberChange(protocol.MemberChange{Remove: []string{"voter3"}})
	f.evaluator.RaiseClusterVersion()
	f.commit()
	require.Equal(t, version.Current, f.evaluator.ClusterVersion())
}

func TestTargetSizeLastsFromAPromotionUntilTheSurplusHasLeft(t *testing.T) {
	f := newFixtureWithStandby(t, version.Current)
	requireTargetSize := func(expected int) {
		t.Helper()
		targetSize, err := ReadTargetSize(f.replica.Store)
		require.NoError(t, err)
		require.Equal(t, expected, targetSize)
	}
	f.promoteStandby()
	requireTargetSize(3)
	f.changeLeader()
	f.commitMemberChange(protocol.MemberChange{Remove: []string{"truck"}})
	requireTargetSize(3)
	f.commitMemberChange(protocol.MemberChange{Remove: []string{"voter3"}})
	requireTargetSize(0)

	added := membership.Member{Name: "voter5", Key: identity.Key{5}, Role: membership.RoleVoter}
	f.commitMemberChange(protocol.MemberChange{Add: []membership.Member{added}})
	f.evaluator.PromoteLearner()
	f.commit()
	requireTargetSize(3)
	require.NoError(t, f.changeRole(membership.Demote, standby.Name))
	requireTargetSize(0)
}
