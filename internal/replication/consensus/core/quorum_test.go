package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// listSmallestQuorums returns, for 1 to 9 voters, how many responses with diskStatus R6 needs if areOthersLost or not.
func listSmallestQuorums(diskStatus DiskStatus, areOthersLost bool) (sizes []int) {
	for voterCount := 1; voterCount <= 9; voterCount++ {
		for responseCount := 0; responseCount <= voterCount; responseCount++ {
			var responses tally
			for range responseCount {
				responses.add(diskStatus, false)
			}
			for range voterCount - responseCount {
				responses.add(diskAbsent, areOthersLost)
			}
			if responses.isQuorum() {
				sizes = append(sizes, responseCount)
				break
			}
		}
	}
	return sizes
}

func TestQuorumSizes(t *testing.T) {
	majorities, wholeLists := []int{1, 2, 2, 3, 3, 4, 4, 5, 5}, []int{1, 2, 3, 4, 5, 6, 7, 8, 9}
	require.Equal(t, majorities, listSmallestQuorums(DiskVerified, false))
	require.Equal(t, wholeLists, listSmallestQuorums(DiskUnverified, false))
	require.Equal(t, []int{1, 2, 3, 4, 4, 5, 5, 6, 6}, listSmallestQuorums(DiskUnverified, true))
	require.Equal(t, wholeLists, listSmallestQuorums(DiskFounding, true))
}

// forEachTally calls check with every tally of 1 to 9 voters.
func forEachTally(check func(responses tally)) {
	for voterCount := 1; voterCount <= 9; voterCount++ {
		for verifiedCount := range voterCount + 1 {
			for unverifiedCount := range voterCount - verifiedCount + 1 {
				for foundingCount := range voterCount - verifiedCount - unverifiedCount + 1 {
					for lostCount := range voterCount - verifiedCount - unverifiedCount - foundingCount + 1 {
						check(tally{
							voterCount: voterCount, verifiedCount: verifiedCount, unverifiedCount: unverifiedCount,
							foundingCount: foundingCount, lostCount: lostCount,
						})
					}
				}
			}
		}
	}
}

func TestLostVotersCompleteNoQuorum(t *testing.T) {
	forEachTally(func(responses tally) {
		if responses.countResponses() < countMajority(responses.voterCount) {
			require.False(t, responses.isQuorum(), "%+v", responses)
		}
	})
}

// So a list with voters of both versions keeps the promise of protocol version 2.
func TestEveryQuorumIsOneOfProtocolVersion2(t *testing.T) {
	forEachTally(func(responses tally) {
		majority := responses.voterCount/2 + 1
		wasQuorum := responses.verifiedCount >= majority || responses.countWithData() > majority ||
			responses.countResponses() == responses.voterCount
		require.True(t, wasQuorum || !responses.isQuorum(), "%+v", responses)
	})
}

func TestQuorumIndexCountsEachResponseWithItsOwnTrust(t *testing.T) {
	voters := []*peer{{id: 1}, {id: 2}, {id: 3}, {id: 4}, {id: 5}}
	findIndex := func(lostIDs ...uint64) uint64 {
		return quorumRule{lostIDs: lostIDs}.findQuorumIndex(voters, func(p *peer) *position { return &p.acks })
	}
	for _, voter := range voters[:3] {
		voter.acks.record(5, DiskVerified)
		voter.acks.record(9, DiskUnverified)
	}
	require.EqualValues(t, 5, findIndex())
	voters[3].acks.record(8, DiskFounding)
	require.EqualValues(t, 5, findIndex(5))
	voters[3].acks.record(8, DiskUnverified)
	require.EqualValues(t, 5, findIndex())
	require.EqualValues(t, 8, findIndex(5))
	voters[4].acks.record(7, DiskUnverified)
	require.EqualValues(t, 7, findIndex())
}
