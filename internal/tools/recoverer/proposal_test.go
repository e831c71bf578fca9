package recoverer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/recovery"
	"github.com/delvane/peerlog/internal/server/fleet"
)

var depotKey, standbyKey = identity.Key{100}, identity.Key{101}

// newSurvey describes seven voters and a depot, of which the first runningCount voters have answered.
func newSurvey(t *testing.T, runningCount int) (*Survey, *Options) {
	options := &Options{Signer: identity.GeneratePrivateKey(), Now: time.Unix(1_800_000_000, 0)}
	survey := &Survey{Reports: map[identity.Key]*recovery.Report{}, Failures: map[identity.Key]error{}}
	members := []membership.Member{
		{Name: "admin", Key: options.Signer.Public(), Role: membership.RoleClient, Admin: true},
		{Name: "depot", Key: depotKey, Role: membership.RoleFollower},
	}
	for number := 1; number <= 7; number++ {
		voter := membership.Member{Name: fmt.Sprint("voter-", number), Key: identity.Key{byte(number)}}
		voter.Role = membership.RoleVoter
		members = append(members, voter)
		if number > runningCount {
			survey.Failures[voter.Key] = transport.ErrUnreachable
			options.StoppedNames = append(options.StoppedNames, voter.Name)
			continue
		}
		survey.Reports[voter.Key] = &recovery.Report{
			Role: membership.RoleVoter, HasData: true, MembersVersion: 1,
			LogEnd: succession.EntryID{Term: 2, RaftIndex: 10}, LogIndex: 50, Term: 2,
		}
	}
	list, err := membership.NewList(members)
	require.NoError(t, err)
	survey.Lists = map[identity.Key]*membership.List{{1}: list}
	return survey, options
}

func TestDeclarationNeedsAMajorityPlusOneAndNoNewerFollower(t *testing.T) {
	survey, _ := newSurvey(t, 4)
	require.Nil(t, ProposeDeclaration(survey))

	survey, _ = newSurvey(t, 5)
	declaration := ProposeDeclaration(survey)
	require.Equal(t, []string{"voter-6", "voter-7"}, declaration.LostVoters)
	require.Equal(t, 1, declaration.ToleratedDiskCount)

	survey.Reports[depotKey] = &recovery.Report{
		Role: membership.RoleFollower, LogEnd: succession.EntryID{Term: 2, RaftIndex: 11},
	}
	require.Nil(t, ProposeDeclaration(survey))
}

func TestProposalRefusesNewerDataThatItCannotContinue(t *testing.T) {
	for expected, addNewerNode := range map[string]func(*Survey){
		"depot (log index 51)": func(survey *Survey) {
			survey.Failures[depotKey] = transport.ErrVersion
			survey.OutdatedLogIndexes = map[identity.Key]uint64{depotKey: 51}
		},
		"truck (log index 51)": func(survey *Survey) {
			survey.View = &fleet.View{Nodes: []*fleet.Node{{Name: "truck", LogIndex: 51}}}
		},
	} {
		survey, options := newSurvey(t, 3)
		addNewerNode(survey)
		_, err := Propose(survey, options)
		require.ErrorContains(t, err, "newer data: "+expected)
		options.IgnoresNewerData = true
		proposal, err := Propose(survey, options)
		require.NoError(t, err)
		require.Equal(t, []string{expected}, proposal.NewerNodes)
	}
}

func TestProposalRefusesAClockBehindTheLogIndex(t *testing.T) {
	survey, options := newSurvey(t, 3)
	logIndex := uint64(options.Now.Add(24 * time.Hour).UnixMicro())
	survey.Reports[identity.Key{1}].LogIndex = logIndex
	_, err := Propose(survey, options)
	require.ErrorContains(t, err, "correct the clock")
	options.LogIndex = logIndex + 1
	_, err = Propose(survey, options)
	require.ErrorContains(t, err, "must be from")
	options.LogIndex = logIndex + minLogIndexSkip
	_, err = Propose(survey, options)
	require.NoError(t, err)
}

func TestWorkingClusterIsSucceededOnlyWithAllOfItsVoters(t *testing.T) {
	survey, options := newSurvey(t, 6)
	survey.Reports[identity.Key{1}].HasLeader = true
	options.Superseded = []identity.ClusterID{{1}}
	_, err := Propose(survey, options)
	require.ErrorContains(t, err, "every voter must take part")
}

// addStandby returns the list of survey with a standby, and the later one in which it has replaced voter-7.
func addStandby(t *testing.T, survey *Survey) (before, after *membership.List) {
	standby := membership.Member{
		Name: "standby", Key: standbyKey, Role: membership.RoleFollower, FeedServer: true, StandbyVoter: true,
	}
	before, err := survey.Lists[identity.Key{1}].Edit(nil, nil, []membership.Member{standby})
	require.NoError(t, err)
	after = before
	for _, change := range []membership.RoleChange{
		{Kind: membership.AddLearner, Name: "standby"},
		{Kind: membership.Demote, Name: "voter-7"},
		{Kind: membership.Promote, Name: "standby"},
	} {
		after, err = after.ApplyRoleChange(change)
		require.NoError(t, err)
	}
	return before, after
}

func TestAbsentStandbyMustBeStoppedBecauseItMayHaveBeenPromoted(t *testing.T) {
	survey, options := newSurvey(t, 3)
	survey.Lists[identity.Key{1}], _ = addStandby(t, survey)
	survey.Failures[standbyKey] = transport.ErrUnreachable
	_, err := Propose(survey, options)
	require.ErrorContains(t, err, "--stopped voter-4,voter-5,voter-6,voter-7,standby")

	options.StoppedNames = append(options.StoppedNames, "standby")
	proposal, err := Propose(survey, options)
	require.NoError(t, err)
	require.NotContains(t, proposal.RemovedVoters, "standby")
	require.True(t, proposal.plan.Candidates.Contains(standbyKey))
}

func TestProposalCombinesListsFromBeforeAndAfterAReplacement(t *testing.T) {
	for _, isStandbyRunning := range []bool{false, true} {
		survey, options := newSurvey(t, 3)
		survey.Lists[depotKey], survey.Lists[identity.Key{1}] = addStandby(t, survey)
		survey.Reports[depotKey] = &recovery.Report{Role: membership.RoleFollower, MembersVersion: 2}
		options.MembersFrom = "depot"
		expectedVoters := []string{"voter-1", "voter-2", "voter-3"}
		if isStandbyRunning {
			survey.Reports[standbyKey] = survey.Reports[identity.Key{1}]
			expectedVoters = append(expectedVoters, "standby")
		} else {
			options.StoppedNames = append(options.StoppedNames, "standby")
		}
		proposal, err := Propose(survey, options)
		require.NoError(t, err)
		require.Equal(t, expectedVoters, proposal.Voters)
		for _, name := range proposal.RemovedVoters {
			require.Nil(t, proposal.members.FindByName(name), name)
		}
	}
}

// voter-1 led term 2 in a minority. The absent voters may have acknowledged other writes at the indexes of its tail.
func TestProposalDoesNotCountAnUncommittedTailAsKept(t *testing.T) {
	survey, options := newSurvey(t, 3)
	formerLeader := survey.Reports[identity.Key{1}]
	formerLeader.LogEnd.RaftIndex, formerLeader.LogIndex, formerLeader.AppliedLogIndex = 14, 70, 45
	survey.Reports[identity.Key{2}].AppliedLogIndex = 48
	survey.Reports[identity.Key{99}] = &recovery.Report{
		Role: membership.RoleRelay, LogEnd: succession.EntryID{Term: 2}, AppliedLogIndex: 60, // is not trusted
	}
	proposal, err := Propose(survey, options)
	require.NoError(t, err)
	require.EqualValues(t, 70, proposal.OldLogIndex)
	require.EqualValues(t, 48, proposal.CommittedLogIndex)
}
