package node

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

func TestFailureToleranceCountsOnlyWorkingVoters(t *testing.T) {
	working := core.PeerProgress{IsActive: true}
	computeForPeers := func(peers ...core.PeerProgress) float64 {
		return computeFailureTolerance(consensus.Status{IsLeader: true, Peers: peers})
	}
	require.EqualValues(t, 2, computeForPeers(working, working, working, working))
	require.EqualValues(t, 1, computeForPeers(working, working, working, core.PeerProgress{}))
	require.Zero(t, computeForPeers(working, core.PeerProgress{IsActive: true, IsStalled: true}))
	require.Zero(t, computeForPeers(working, core.PeerProgress{}, core.PeerProgress{IsActive: true, IsLearner: true}))
	require.True(t, math.IsNaN(computeForPeers()), "a sole voter never has any tolerance")
	require.True(t, math.IsNaN(computeFailureTolerance(consensus.Status{})))
}
