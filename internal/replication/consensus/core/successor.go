package core

import (
	"cmp"
	"slices"
	"time"
)

// getReconnectionTicks returns for how much longer p counts as recently returned.
// Every voter is first heard as the term starts.
func (pl *placement) getReconnectionTicks(p *peer) int64 {
	if p.returnTick <= pl.raft.getTermStartTick()+ElectionTicks/2 {
		return 0
	}
	return max(0, p.returnTick+reconnectionTicks-pl.now)
}

func (pl *placement) chooseSuccessor() *peer {
	return pl.chooseSuccessorAmong(func(*peer) bool { return true })
}

// chooseSuccessorAmong returns the eligible voter with the longest log and, among those, the
// shortest round trip, or nil. Voters that answered the last heartbeats come first,
// and those that have just returned, are slow or are poorly placed come last.
func (pl *placement) chooseSuccessorAmong(isEligible func(*peer) bool) *peer {
	type candidate struct {
		peer              *peer
		missedHeartbeats  int64
		reconnectionTicks int64
		slownessRank      time.Duration
		betterPlacedCount int
		noiseRank         int
		matchIndex        uint64
		roundTrip         time.Duration
	}
	var candidates []candidate
	for _, p := range pl.peers {
		roundTrip, _, isResponsive := p.link.GetRoundTrip()
		if !pl.canSucceed(p) || !isResponsive || !isEligible(p) {
			continue
		}
		candidates = append(candidates, candidate{
			peer:              p,
			missedHeartbeats:  (pl.now - p.lastReceiveTick) / (2 * heartbeatTicks),
			reconnectionTicks: pl.getReconnectionTicks(p),
			slownessRank:      p.condition.slowness / (minSlownessGain / 2),
			betterPlacedCount: pl.countBetterPlaced(p),
			noiseRank:         p.condition.getNoiseRank(),
			matchIndex:        pl.raft.getProgress(p.id).Match,
			roundTrip:         roundTrip,
		})
	}
	if len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(candidates, func(a, b candidate) int {
		return cmp.Or(
			cmp.Compare(a.missedHeartbeats, b.missedHeartbeats),
			cmp.Compare(a.reconnectionTicks, b.reconnectionTicks),
			cmp.Compare(a.slownessRank, b.slownessRank),
			cmp.Compare(a.betterPlacedCount, b.betterPlacedCount),
			cmp.Compare(a.noiseRank, b.noiseRank),
			cmp.Compare(b.matchIndex, a.matchIndex),
			cmp.Compare(a.roundTrip, b.roundTrip),
		)
	}).peer
}
