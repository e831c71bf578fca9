package recoverer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/replication/recovery"
)

func TestFollowerThatAnswersLaterIsNoSourceOfAWorkingCluster(t *testing.T) {
	survey, options := newSurvey(t, 7)
	for _, report := range survey.Reports {
		report.HasLeader = true
	}
	survey.Reports[depotKey] = &recovery.Report{
		Role: membership.RoleFollower, HasData: true, HasLeader: true, MembersVersion: 1,
		LogEnd: succession.EntryID{Term: 2, RaftIndex: 11}, LogIndex: 51,
	}
	options.Superseded = []identity.ClusterID{{1}}
	proposal, err := Propose(survey, options)
	require.NoError(t, err)
	require.Equal(t, "voter-1", proposal.Source)
	require.False(t, proposal.plan.Participants.Contains(depotKey))
}
