package recoverer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/replication/recovery"
	"github.com/delvane/peerlog/internal/server/fleet"
)

func TestVotersThatOnlyTheClientKnowsMustBeStopped(t *testing.T) {
	replaced := voterchain.Keys{{1}, {201}, {202}}
	for name, addKnowledge := range map[string]func(*Survey){
		"peer cache": func(survey *Survey) { survey.KnownVoters = voterchain.VoterList{Version: 9, Keys: replaced} },
		"seeds":      func(survey *Survey) { survey.SeedVoters = replaced },
	} {
		survey, options := newSurvey(t, 3)
		addKnowledge(survey)
		_, err := Propose(survey, options)
		require.ErrorContains(t, err, replaced[1].ShortString()+","+replaced[2].ShortString(), name)
		options.StoppedNames = append(options.StoppedNames, replaced[1].ShortString(), replaced[2].ShortString())
		proposal, err := Propose(survey, options)
		require.NoError(t, err, name)
		require.True(t, proposal.plan.RetiredVoters.Contains(replaced[2]), name)
	}

	survey, options := newSurvey(t, 3)
	survey.SeedVoters, survey.Reports[identity.Key{1}].FormerVoters = replaced, replaced[1:]
	_, err := Propose(survey, options)
	require.NoError(t, err, "the seeds are older than the nodes' list")
}

// The source led term 2 in a minority, and only 45 of its 50 log indexes are committed.
func TestLeafWithinTheUncommittedTailIsComparedByItsTerm(t *testing.T) {
	leafKey := identity.Key{50}
	propose := func(leafTerm uint64) error {
		survey, options := newSurvey(t, 3)
		survey.Reports[identity.Key{1}].AppliedLogIndex = 45
		survey.View = &fleet.View{Nodes: []*fleet.Node{
			{Name: leafKey.ShortString(), Key: leafKey, Role: membership.RoleLeaf, LogIndex: 46},
			{Name: "voter-7", Role: membership.RoleVoter, Health: fleet.HealthOffline, LogIndex: 47},
		}}
		if leafTerm != 0 {
			end := succession.EntryID{Term: leafTerm, RaftIndex: 8}
			survey.LeafReports = map[identity.Key]*recovery.Report{
				leafKey: {Role: membership.RoleLeaf, LogEnd: end, LogIndex: 46},
			}
		}
		_, err := Propose(survey, options)
		return err
	}
	require.NoError(t, propose(2))
	require.ErrorContains(t, propose(3), "(log index 46)")
	require.ErrorContains(t, propose(0), "(log index 46)", "the leaf has not answered")
}

func TestRelayOfALaterTermOutranksAnUncommittedMemberChange(t *testing.T) {
	survey, options := newSurvey(t, 3)
	committed := survey.Lists[identity.Key{1}]
	added := membership.Member{Name: "added", Key: identity.Key{60}, Role: membership.RoleClient}
	uncommitted, err := committed.Edit(nil, nil, []membership.Member{added})
	require.NoError(t, err)
	later, err := committed.Edit([]string{"voter-3"}, nil, nil)
	require.NoError(t, err)
	survey.Lists[identity.Key{1}] = uncommitted
	addRelayList(survey, options, later)
	survey.Reports[identity.Key{99}].LogEnd.Term = 3
	proposal, err := Propose(survey, options)
	require.NoError(t, err)
	require.NotContains(t, proposal.Voters, "voter-3")

	options.MembersFrom = ""
	_, err = Propose(survey, options)
	require.ErrorContains(t, err, "has a newer member list")
}

func TestNewestLogThatEndsWithItsOwnRemovalIsNotDroppedSilently(t *testing.T) {
	survey, options := newSurvey(t, 3)
	before := survey.Lists[identity.Key{1}]
	after, err := before.Edit([]string{"voter-1"}, nil, nil)
	require.NoError(t, err)
	survey.Lists = map[identity.Key]*membership.List{{1}: after, {2}: before}
	removed := survey.Reports[identity.Key{1}]
	removed.LogEnd.RaftIndex, removed.LogIndex, removed.AppliedLogIndex, removed.MembersVersion = 12, 52, 51, 2
	_, err = Propose(survey, options)
	require.ErrorContains(t, err, "of which 50 is known to be committed, and these nodes have newer data: voter-1")

	options.MembersFrom = "voter-2"
	proposal, err := Propose(survey, options)
	require.NoError(t, err)
	require.Equal(t, "voter-1", proposal.Source)
}

func TestNewVoterOfAnInterruptedGrowthIsAddedOnce(t *testing.T) {
	survey, options := newSurvey(t, 3)
	list := survey.Lists[identity.Key{1}]
	options.NewVoters = []membership.Member{*list.FindByName("voter-3")}
	proposal, err := Propose(survey, options)
	require.NoError(t, err)
	require.Equal(t, []string{"voter-1", "voter-2", "voter-3"}, proposal.Voters)

	options.NewVoters = append(options.NewVoters, *list.FindByName("voter-4"))
	_, err = Propose(survey, options)
	require.ErrorContains(t, err, "the new voter voter-4 is a voter already, and does not answer")
}

func TestRetiredVoterIsNamedForErasureOnlyBesideAWorkingMajority(t *testing.T) {
	survey, _ := newSurvey(t, 7)
	survey.Reports[identity.Key{1}].RetiredNumber = 1
	survey.Reports[depotKey] = &recovery.Report{Role: membership.RoleFollower, HasLeader: true}
	cancellation, err := ProposeCancellation(survey)
	require.NoError(t, err)
	require.Nil(t, cancellation)

	for number := range byte(4) {
		survey.Reports[identity.Key{number + 2}].HasLeader = true
	}
	_, err = ProposeCancellation(survey)
	require.ErrorContains(t, err, "has retired these nodes: voter-1.")
}
