package recoverer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

func TestNewVoterThatASeedNamesIsAddedOnlyIfItRuns(t *testing.T) {
	added := membership.Member{Name: "added", Key: identity.Key{201}, Role: membership.RoleVoter}
	survey, options := newSurvey(t, 2)
	survey.SeedVoters, options.NewVoters = []identity.Key{{1}, {2}, added.Key}, []membership.Member{added}
	survey.Failures[added.Key] = transport.ErrUnreachable
	_, err := Propose(survey, options)
	require.ErrorContains(t, err, "does not answer; start it")

	survey.Failures[added.Key] = transport.ErrNotMember // an empty voter knows no admin
	proposal, err := Propose(survey, options)
	require.NoError(t, err)
	require.Equal(t, []string{"voter-1", "voter-2", "added"}, proposal.Voters)
	require.False(t, proposal.plan.RetiredVoters.Contains(added.Key))
}

func TestRepeatedGrowthContinuesItsLosslessPlan(t *testing.T) {
	survey, options := newSurvey(t, 1)
	soleVoter := survey.Reports[identity.Key{1}]
	members, err := membership.NewList(survey.Lists[identity.Key{1}].Members()[:3]) // admin, depot and voter-1
	require.NoError(t, err)
	survey.Lists[identity.Key{1}], survey.Failures, options.StoppedNames = members, nil, nil
	options.NewVoters = []membership.Member{
		{Name: "added-1", Key: identity.Key{201}, Role: membership.RoleVoter},
		{Name: "added-2", Key: identity.Key{202}, Role: membership.RoleVoter},
	}
	proposeAfterRetirement := func(first *Proposal) *Proposal {
		soleVoter.HasLeader, soleVoter.RetiredPlan = false, first.plan.Append(nil)
		soleVoter.RetiredFor, soleVoter.RetiredNumber = first.ID, first.Number
		options.Now = options.Now.Add(time.Minute)
		repeated, err := Propose(survey, options)
		require.NoError(t, err)
		return repeated
	}
	soleVoter.HasLeader = true
	first, err := Propose(survey, options)
	require.NoError(t, err)

	repeated := proposeAfterRetirement(first)
	require.False(t, repeated.MayLoseWrites)
	require.True(t, repeated.HasEveryParentWrite())
	require.Equal(t, first.plan.Append(nil), repeated.plan.Append(nil))
	require.True(t, repeated.plan.HasMembers(repeated.members))

	options.NewVoters[1].Key = identity.Key{203}
	changed := proposeAfterRetirement(first)
	require.Equal(t, []identity.ClusterID{first.ID}, changed.plan.Superseded)
	require.True(t, changed.MayLoseWrites)
	require.True(t, proposeAfterRetirement(changed).MayLoseWrites)
}
