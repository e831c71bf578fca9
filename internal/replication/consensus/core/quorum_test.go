package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuorumSizes(t *testing.T) {
	findSmallest := func(trust Trust, isForced bool) (sizes []int) {
		for voterCount := 1; voterCount <= 9; voterCount++ {
			responses := tally{voterCount: voterCount}
			for !responses.isQuorum(isForced) {
				responses.byTrust[trust]++
			}
			sizes = append(sizes, responses.byTrust[trust])
		}
		return sizes
	}
	require.Equal(t, []int{1, 2, 2, 3, 3, 4, 4, 5, 5}, findSmallest(TrustVerified, false))
	require.Equal(t, []int{1, 2, 3, 4, 4, 5, 5, 6, 6}, findSmallest(TrustUnverified, false))
	require.Equal(t, []int{1, 2, 2, 3, 3, 4, 4, 5, 5}, findSmallest(TrustUnverified, true))
	require.Equal(t, []int{1, 2, 3, 4, 5, 6, 7, 8, 9}, findSmallest(TrustFounding, true))
}

func TestLostVotersCompleteNoQuorum(t *testing.T) {
	for voterCount := 1; voterCount <= 9; voterCount++ {
		responses := tally{voterCount: voterCount}
		responses.byTrust[TrustVerified] = voterCount / 2
		responses.byTrust[TrustLost] = voterCount - voterCount/2
		require.False(t, responses.isQuorum(true), "%d voters", voterCount)
	}
}

func TestQuorumIndexCountsEachResponseWithItsOwnTrust(t *testing.T) {
	m := &Machine{voters: []*peer{{}, {}, {}, {}, {}}}
	find := func() uint64 { return m.findQuorumIndex(func(p *peer) *position { return &p.acks }, false) }
	for _, voter := range m.voters[:3] {
		voter.acks.record(5, TrustVerified)
		voter.acks.record(9, TrustUnverified)
	}
	require.EqualValues(t, 5, find())
	m.voters[3].acks.record(8, TrustFounding)
	require.EqualValues(t, 5, find())
	m.voters[4].acks.record(7, TrustUnverified)
	require.EqualValues(t, 7, find())
}
