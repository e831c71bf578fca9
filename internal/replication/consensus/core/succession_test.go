package core_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
)

// startSites returns seven voters in sites, led by voter 1.
func startSites(t *testing.T, sites string) *script {
	s := &script{}
	s.run(t, "cluster 7 0")
	s.GetRoundTrip = newRoundTrips(sites)
	s.run(t, "found 1\nwait 2s\nwrite a")
	return s
}

// showExitOfVoter1 gives the voters with witnessIDs evidence that voter 1 has exited.
func (s *script) showExitOfVoter1(witnessIDs ...int) {
	s.HasExited = func(from, to *coretest.Voter) bool { return to.ID == 1 && slices.Contains(witnessIDs, from.ID) }
}

// tickUntilLeader returns the count of ticks until some voter accepts proposals.
func (s *script) tickUntilLeader(t *testing.T) (tickCount int) {
	for ; s.FindLeader() == nil; tickCount++ {
		require.Less(t, tickCount, 10*core.ElectionTicks)
		s.Tick()
	}
	return tickCount
}

func TestBestPlacedVoterSucceedsLeader(t *testing.T) {
	for _, test := range []struct {
		name              string
		witnessIDs        []int
		expectedTickCount int
	}{
		{name: "crash", witnessIDs: []int{2, 3, 4, 5, 6, 7}, expectedTickCount: 1},
		{name: "silence", expectedTickCount: core.ElectionTicks + 1},
	} {
		s := startSites(t, "ACCBBAA")
		term := s.FindLeader().Status.Term
		s.Voters[0].Kill()
		s.showExitOfVoter1(test.witnessIDs...)
		require.Equal(t, test.expectedTickCount, s.tickUntilLeader(t), test.name)
		require.Equal(t, 6, s.FindLeader().ID, test.name)
		require.Equal(t, term+1, s.FindLeader().Status.Term, test.name)
	}
}

func TestPreVoteThatPrecedesEvidenceIsAnswered(t *testing.T) {
	s := startSites(t, "AAABBCC")
	s.Voters[0].Kill()
	s.showExitOfVoter1(2, 3)
	s.run(t, "wait 30ms")
	require.Nil(t, s.FindLeader())
	s.showExitOfVoter1(2, 3, 4, 5)
	require.Equal(t, 1, s.tickUntilLeader(t))
	require.Equal(t, 2, s.FindLeader().ID)
}

func TestVotersWithShortLogsDelaySuccessorByTheirTurns(t *testing.T) {
	s := startSites(t, "AAABBCC")
	s.run(t, "drop Append 1 2\ndrop Append 1 3\nwrite b\nkill 1")
	s.showExitOfVoter1(2, 3, 4, 5, 6, 7)
	require.Equal(t, 5, s.tickUntilLeader(t))
	require.Equal(t, 4, s.FindLeader().ID)
}

func TestFalseEvidenceOfMinorityCausesNoElection(t *testing.T) {
	s := startSites(t, "AAABBCC")
	term := s.FindLeader().Status.Term
	s.showExitOfVoter1(2, 3, 4)
	require.Contains(t, s.run(t, "wait 5s\nwrite b"), "write b: committed")
	for _, v := range s.Voters {
		require.Equal(t, term, v.Status.Term)
	}
}
