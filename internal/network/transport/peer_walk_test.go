package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func newIdlePeers(count int) map[peerID]*peer {
	peers := map[peerID]*peer{}
	for number := range count {
		id := peerID{key: identity.Key{byte(number), byte(number >> 8)}}
		peers[id] = &peer{id: id}
	}
	return peers
}

func TestFastTicksSkipMostPeersOfAFleet(t *testing.T) {
	peers, coreID, urgentID := newIdlePeers(3000), peerID{key: identity.Key{1}}, peerID{key: identity.Key{2}}
	var walk peerWalk
	visitCounts, tickCount := map[peerID]int{}, 0
	for now := time.Duration(0); now < time.Second; now += minTickInterval {
		first, batches := walk.selectPeers(now, peers, []identity.Key{coreID.key})
		for _, batch := range append(batches, first) {
			visitedPeers := slices.Collect(batch)
			require.LessOrEqual(t, len(visitedPeers), batchPeerCount, "the visits under one hold of the mutex")
			for _, visited := range visitedPeers {
				if visitCounts[visited.id]++; visited.id == urgentID {
					walk.markUrgent(visited.id)
				}
			}
		}
		tickCount++
		if walk.isPartial {
			require.LessOrEqual(t, walk.limitDelay(now, tickInterval), 60*time.Millisecond)
		}
	}
	require.Equal(t, tickCount, visitCounts[coreID])
	require.Equal(t, tickCount, visitCounts[urgentID])
	require.Equal(t, 17, visitCounts[peerID{key: identity.Key{3}}], "one visit in each 60 ms")
}

func TestEveryTickVisitsAllOfFewPeers(t *testing.T) {
	peers := newIdlePeers(maxPeersOfEveryTick)
	var walk peerWalk
	for range 2 {
		first, batches := walk.selectPeers(0, peers)
		require.Len(t, slices.Collect(first), len(peers))
		require.Empty(t, batches)
		require.Equal(t, tickInterval, walk.limitDelay(0, tickInterval))
	}
}
