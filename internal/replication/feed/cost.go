package feed

import (
	"math/bits"
	"time"
)

// A cost ranks an upstream for one child; lower is better. It is the sum of the
// upstream's depth and of the terms below. From costFallback upward, each
// term outweighs all the smaller ones together.
const (
	costCrowded   = 2 // the upstream has more than its share of the children of that role
	costOtherSite = 4
	// costOverloaded replaces costCrowded on a feed server with twice its share, whose children then use other sites.
	costOverloaded = costOtherSite + costCrowded
	// costWeakPath makes a follower prefer a voter in another site to a follower that feeds it through a relay,
	// or whose uplink may be too small.
	costWeakPath = costOtherSite + 2
	maxDepthCost = 9
	// costFallback means that the child belongs on another upstream, that it has no slot, or that the feed server lags.
	costFallback  = 16
	costRelayed   = 32  // the upstream is itself fed through a relay
	costLeader    = 64  // and there is another voter
	costStale     = 128 // the upstream cannot confirm that it is current
	costExhausted = 256 // stale, and it has nothing that the child lacks
	maxCost       = 2*costExhausted - 1
	// overflowMaxCost, in a join, asks for a slot beyond MaxChildren: the follower has reached no free one.
	overflowMaxCost = maxCost + 1
)

// addMinorCost adds a term below costFallback to cost, without letting such terms add up to a larger one.
func addMinorCost(cost, term int) int { return min(cost+term, cost|(costFallback-1)) }

// getStalenessLimit returns the staleness above which the children of an
// upstream at depth look for another. It grows with depth, so that only the top
// of a stale subtree moves, and the rest recovers through it.
func getStalenessLimit(depth int) time.Duration {
	return time.Duration(depth+1) * 1500 * time.Millisecond
}

// getImprovementPolicy returns the highest cost for which a child at cost would
// move, and the mean delay before it looks. A delay of 0 means never.
func getImprovementPolicy(cost int) (limit int, delay time.Duration) {
	switch {
	case cost < 2:
		return 0, 0
	case cost < costFallback:
		return cost - 1, 20 * time.Second
	}
	limit = 1<<(bits.Len(uint(cost))-1) - 1 // the move must remove the largest term
	if cost < costStale {
		return limit, 3 * time.Second
	}
	return limit, 200 * time.Millisecond
}
