package recoverer

import (
	"testing"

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
