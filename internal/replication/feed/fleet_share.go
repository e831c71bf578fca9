package feed

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Thousands of leaves lose their feed servers together, or see them go stale together during an election. What they
// then do must have a bound that does not grow with their number. See journal/large-fleet.md.
const (
	// fallbackLeafCount is about what the voters feed. The other leaves wait for a feed server.
	fallbackLeafCount = 1000
	// Those ask a voter at leafProbeSpacing in all, and so learn of a list that has other feed servers or none.
	leafProbeSpacing = 10 * time.Millisecond
	// The leaves of stale or lagging feed servers look for another at leafSearchSpacing in all.
	leafSearchSpacing = 150 * time.Microsecond
	// These replace maxImprovementJoins, joinStagger, joinDelayStep and maxJoinDelay for a leaf that may not fall back.
	maxFleetImprovementJoins = 2
	fleetJoinStagger         = 1500 * time.Millisecond
	fleetJoinDelayStep       = 200 * time.Millisecond
	maxFleetJoinDelay        = 2 * time.Second
)

// fleetShare is one leaf's part in those bounds. It has no effect on another role, or in a small fleet.
type fleetShare struct {
	// leafCount is that of the whole member list, as the last upstream has reported it.
	leafCount atomic.Int64
	// rank is uniform in [0, 1).
	rank float64
}

func newFleetShare() *fleetShare { return &fleetShare{rank: rand.Float64()} }

func (s *fleetShare) isLarge() bool { return s.leafCount.Load() > fallbackLeafCount }

// mayFallBack reports whether the node may use voters and depots while the list has feed servers.
func (s *fleetShare) mayFallBack() bool {
	return s.rank*float64(s.leafCount.Load()) < fallbackLeafCount
}

func (r *receiver) isLimitedToFeedServers() bool {
	return !r.fleetShare.mayFallBack() && len(r.getMembers().FeedServers()) > 0
}

// drawProbeDelay returns the time until the next probe of a node that may not fall back.
func (s *fleetShare) drawProbeDelay() time.Duration {
	return relayedProbeDelay + rand.N(2*time.Duration(s.leafCount.Load())*leafProbeSpacing+1)
}

// getSearchDelay returns what the node adds to the mean delay before it looks for a better upstream.
func (s *fleetShare) getSearchDelay() time.Duration {
	if !s.isLarge() {
		return 0
	}
	return time.Duration(s.leafCount.Load()) * leafSearchSpacing / 2
}
