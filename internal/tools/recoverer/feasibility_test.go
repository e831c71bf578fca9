package recoverer

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/replication/recovery"
)

const megabyte = 1_000_000

func newStorage(dataBytes, stateBytes, logBytes int64) *recovery.Storage {
	return &recovery.Storage{
		DataVolume:  recovery.Volume{ID: "data", FreeBytes: dataBytes},
		StateVolume: recovery.Volume{ID: "state", FreeBytes: stateBytes},
		LogVolume:   recovery.Volume{ID: "log", FreeBytes: logBytes},
	}
}

func TestProposalNeedsSpaceForThePeakOfEachParticipant(t *testing.T) {
	addSourceFollower := func(survey *Survey) {
		held := recovery.IndexRange{ThroughIndex: 20}
		storage := newStorage(-1, -1, -1)
		storage.Segments = []recovery.Segment{{IndexRange: held, Bytes: 600 * megabyte}}
		survey.Reports[depotKey] = &recovery.Report{
			Role: membership.RoleFollower, LogEnd: succession.EntryID{Term: 2, RaftIndex: 20},
			SnapshotBytes: 100 * megabyte, HeldRanges: []recovery.IndexRange{held}, Storage: storage,
		}
	}
	for name, test := range map[string]struct {
		prepare                     func(survey *Survey, report *recovery.Report, freeBytes int64)
		directory                   string
		refusedBytes, acceptedBytes int64
	}{
		"a source holds two copies": {
			prepare:   func(_ *Survey, report *recovery.Report, freeBytes int64) { report.FreeBytes = freeBytes },
			directory: "data_dir", refusedBytes: 200 * megabyte, acceptedBytes: 230 * megabyte,
		},
		"another voter holds one": {
			prepare: func(_ *Survey, report *recovery.Report, freeBytes int64) {
				report.LogEnd.RaftIndex, report.FreeBytes = 9, freeBytes
			},
			directory: "data_dir", refusedBytes: 100 * megabyte, acceptedBytes: 115 * megabyte,
		},
		"the state has its own volume": {
			prepare: func(_ *Survey, report *recovery.Report, freeBytes int64) {
				report.Storage = newStorage(115*megabyte, freeBytes, 0)
			},
			directory: "state volume", refusedBytes: 100 * megabyte, acceptedBytes: 115 * megabyte,
		},
		"leased keys are logged again": {
			prepare: func(_ *Survey, report *recovery.Report, freeBytes int64) {
				report.Storage = newStorage(freeBytes, -1, -1)
				report.Storage.LeasedBytes = 50 * megabyte
			},
			directory: "data_dir", refusedBytes: 200 * megabyte, acceptedBytes: 230 * megabyte,
		},
		"a voter copies half of a follower's log": {
			prepare: func(survey *Survey, report *recovery.Report, freeBytes int64) {
				addSourceFollower(survey)
				report.Storage, report.HeldRanges = newStorage(0, -1, freeBytes), []recovery.IndexRange{{ThroughIndex: 10}}
			},
			directory: "log volume", refusedBytes: 300 * megabyte, acceptedBytes: 340 * megabyte,
		},
	} {
		propose := func(freeBytes int64) error {
			survey, options := newSurvey(t, 3)
			for _, report := range survey.Reports {
				report.SnapshotBytes, report.FreeBytes = 100*megabyte, -1
			}
			test.prepare(survey, survey.Reports[identity.Key{3}], freeBytes)
			survey.Lists[depotKey] = survey.Lists[identity.Key{1}]
			if survey.Reports[depotKey] == nil {
				delete(survey.Lists, depotKey)
			}
			_, err := Propose(survey, options)
			return err
		}
		require.Regexp(t, "^voter-3 needs about .* in its "+test.directory, propose(test.refusedBytes), name)
		require.NoError(t, propose(test.acceptedBytes), name)
	}
}

func TestSupersessionStatesALossAndSetsTheEmbargo(t *testing.T) {
	survey, options := newSurvey(t, 7)
	for _, report := range survey.Reports {
		report.HasLeader = true
	}
	options.Superseded = []identity.ClusterID{{1}}
	proposal, err := Propose(survey, options)
	require.NoError(t, err)
	require.True(t, proposal.MayLoseWrites)
	require.True(t, proposal.HasEveryParentWrite())
	require.Equal(t, DefaultLockTTL, proposal.plan.MinLockEmbargo)
}

// addRelayList lets the operator choose list, as that of a relay.
func addRelayList(survey *Survey, options *Options, list *membership.List) {
	relayKey := identity.Key{99}
	survey.Reports[relayKey] = &recovery.Report{Role: membership.RoleRelay, MembersVersion: list.Version()}
	survey.Lists[relayKey], options.MembersFrom = list, survey.getName(relayKey)
}

func TestProposalOmitsKeysThatANewerListHasRevoked(t *testing.T) {
	survey, options := newSurvey(t, 3)
	list, err := survey.Lists[identity.Key{1}].Edit([]string{"voter-3", "depot"}, nil, nil)
	require.NoError(t, err)
	addRelayList(survey, options, list)
	proposal, err := Propose(survey, options)
	require.NoError(t, err)
	require.Equal(t, []string{"voter-1", "voter-2"}, proposal.Voters)
	require.Nil(t, proposal.members.FindByName("voter-3"))
	require.True(t, proposal.plan.RetiredVoters.Contains(identity.Key{3}))

	// A revoked key is no source either, and its newer writes are a stated loss.
	survey.Reports[depotKey] = &recovery.Report{
		Role: membership.RoleFollower, LogEnd: succession.EntryID{Term: 2, RaftIndex: 11}, LogIndex: 51,
	}
	_, err = Propose(survey, options)
	require.ErrorContains(t, err, "newer data: depot (log index 51)")
}

func TestDemotedVoterThatRunsAsAVoterIsAHistoryHolder(t *testing.T) {
	survey, options := newSurvey(t, 3)
	demotion := membership.RoleChange{Kind: membership.Demote, Name: "voter-3"}
	list, err := survey.Lists[identity.Key{1}].ApplyRoleChange(demotion)
	require.NoError(t, err)
	survey.Lists[identity.Key{1}] = list
	demoted := survey.Reports[identity.Key{3}]
	demoted.LogEnd.RaftIndex, demoted.HeldRanges = 8, []recovery.IndexRange{{ThroughIndex: 8}}
	proposal, err := Propose(survey, options)
	require.NoError(t, err)
	require.Equal(t, []string{"voter-1", "voter-2"}, proposal.Voters)
	require.True(t, proposal.plan.HistoryHolders.Contains(identity.Key{3}))
}

// cutOff records that isolated and each other voter of survey have failed to reach each other.
func cutOff(survey *Survey, isolated identity.Key) connectivity {
	paths := connectivity{}
	for from := range survey.Reports {
		paths[from] = map[identity.Key]bool{}
		for to := range survey.Reports {
			paths[from][to] = from != isolated && to != isolated
		}
	}
	return paths
}

func TestDeclarationNamesOnlyTheVoterThatIsCutOff(t *testing.T) {
	survey, _ := newSurvey(t, 7)
	for number := 2; number <= 7; number++ {
		isolated := survey.Reports[identity.Key{1}]
		isolated.AwaitedVoters = append(isolated.AwaitedVoters, fmt.Sprint("voter-", number))
		survey.Reports[identity.Key{byte(number)}].AwaitedVoters = []string{"voter-1"}
	}
	require.Equal(t, []string{"voter-1"}, ProposeDeclaration(survey).LostVoters)

	survey, _ = newSurvey(t, 7) // the voters name none for their first 3 s
	survey.connectivity = cutOff(survey, identity.Key{1})
	require.Equal(t, []string{"voter-1"}, ProposeDeclaration(survey).LostVoters)
}

func TestDeclarationWaitsForACopyingVoterThatItNeeds(t *testing.T) {
	survey, _ := newSurvey(t, 5)
	for number := range byte(4) {
		survey.Reports[identity.Key{number + 1}].AwaitedVoters = []string{"voter-5", "voter-6", "voter-7"}
	}
	require.Equal(t, []string{"voter-6", "voter-7"}, ProposeDeclaration(survey).LostVoters)
}

func TestDeclarationNamesAVoterWhoseDemotionIsUncommitted(t *testing.T) {
	for _, reportsAppliedList := range []bool{false, true} {
		survey, _ := newSurvey(t, 6)
		applied := survey.Lists[identity.Key{1}]
		logged, err := applied.ApplyRoleChange(membership.RoleChange{Kind: membership.Demote, Name: "voter-7"})
		require.NoError(t, err)
		survey.Lists[identity.Key{1}] = logged
		for _, report := range survey.Reports {
			if report.MembersVersion = logged.Version(); reportsAppliedList {
				report.AppliedVoters, report.AppliedMembersVersion = recovery.ListVotingMembers(applied), applied.Version()
			} else {
				report.AwaitedVoters = []string{"voter-7"}
			}
		}
		declaration := ProposeDeclaration(survey)
		require.Equal(t, []string{"voter-7"}, declaration.LostVoters)
		require.Equal(t, 2, declaration.ToleratedDiskCount)
	}
}

func TestSuccessorNeedsOneVoterThatReachesAllOthers(t *testing.T) {
	survey, options := newSurvey(t, 3)
	proposal, err := Propose(survey, options)
	require.NoError(t, err)
	voters := proposal.members.FilterByRole(membership.RoleVoter)
	paths := cutOff(survey, identity.Key{3})
	require.ErrorContains(t, proposal.checkPaths(voters, paths), ": voter-1 and voter-3; voter-2 and voter-3.")
	paths[identity.Key{3}][identity.Key{2}] = true
	require.NoError(t, proposal.checkPaths(voters, paths))

	paths = cutOff(survey, identity.Key{3})
	delete(paths, identity.Key{3})
	require.NoError(t, proposal.checkPaths(voters, paths), "voter-3 may dial the others")
	proposal.newVoters = slices.Clone(proposal.plan.Participants[2:])
	require.Error(t, proposal.checkPaths(voters, paths))
}

func TestExecutionWaitsUntilTheClockPassesTheFirstLogIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		survey, options := newSurvey(t, 3)
		options.Now = time.Now()
		survey.Reports[identity.Key{1}].LogIndex = uint64(options.Now.UnixMicro()) // the parent has just started
		proposal, err := Propose(survey, options)
		require.NoError(t, err)
		execution := Execution{SetStage: func(string, ...any) {}}
		require.Error(t, execution.Run(t.Context(), proposal), "it has no key, and so fails at the retirement")
		require.GreaterOrEqual(t, uint64(time.Now().UnixMicro()), proposal.LogIndex)
	})
}
