package core

import "time"

// A write that reaches the leader during a pause of its machine waits for the rest of that pause. Pauses that add
// little to the mean latency, and so to the slowness, still decide the p99. See journal/paused-voter.md.
const (
	// The first toleratedLateness of a tick do not count. A pause begins half a tick before the next tick is due,
	// on average, so the paused share is about that of the writes that wait for over 10 ms.
	toleratedLateness = 5 * time.Millisecond
	// A leader is severely paused from a lasting share of severePausedShare on.
	severePausedShare = 5 * wholeShare / 100
	// It is mildly paused from a mean of mildPausedShare on. That must last for Config.PlacementDelay.
	mildPausedShare = 2 * wholeShare / 100
	// Another voter is quieter if its share is lower by quieterFactor.
	quieterFactor = 3
	// A severely paused leader accepts a successor whose position adds up to maxSuccessorDelay to the mean latency.
	maxSuccessorDelay = 10 * time.Millisecond
)

// hasRecentShares measures the age of p.condition with Config.Clock and not in ticks, which a paused leader drops.
func (pl *placement) hasRecentShares(p *peer) bool {
	return p.condition.hasPausedShare && pl.config.Clock.Now()-p.condition.time <= 2*pl.monitor.getSamplePeriod()
}

// isAsWellPlaced reports whether candidate has a known latency, and is neither worse placed nor slower than self.
func (pl *placement) isAsWellPlaced(candidate *peer) bool {
	isLocated := pl.matrix.estimateLatency(candidate) != 0
	return isLocated && !pl.matrix.isBetterPlaced(pl.self, candidate) && !pl.isSlower(candidate)
}

// isQuieter reports whether candidate would be paused much less than ownShare if it led.
func (pl *placement) isQuieter(candidate *peer, ownShare share) bool {
	if !pl.hasRecentShares(candidate) || !pl.canSucceed(candidate) {
		return false
	}
	return quieterFactor*max(candidate.condition.pausedShare, pl.getHold().pausedShare) <= ownShare
}

// isStarvedMore reports whether candidate has told this leader of pauses or steal that are a reason not to choose it.
func (pl *placement) isStarvedMore(candidate *peer) bool {
	hasPauses := candidate.condition.pausedShare >= max(severePausedShare, 2*pl.monitor.pauses.getCurrent())
	hasSteal := candidate.condition.stolenShare >= max(severeStolenShare, 2*pl.monitor.steal.shares.getCurrent())
	return pl.monitor.isMeasured() && pl.hasCondition(candidate, storageStallTicks) && (hasPauses || hasSteal)
}

// getNoise returns the greater of a voter's two shares, each relative to the level at which a leader hands over.
func (c *condition) getNoise() float64 {
	return max(c.pausedShare.getRatio()/mildPausedShare.getRatio(), c.stolenShare.getRatio()/severeStolenShare.getRatio())
}

func (c *condition) isNoisy() bool { return c.getNoise() >= 1 }

// getNoiseRank orders successors. One that has reported no shares does not count as quiet.
func (c *condition) getNoiseRank() int {
	if c.hasPausedShare && !c.isNoisy() {
		return 0
	}
	return 1
}

// isNoisierThan never holds in both directions.
func (c *condition) isNoisierThan(other *condition) bool {
	return c.isNoisy() && other.hasPausedShare && c.getNoise() >= 2*other.getNoise()
}

// checkPauses runs after each sample of a leader. It reports whether it has started a handover.
func (pl *placement) checkPauses(canStart bool) (hasStarted bool) {
	meanShare := pl.monitor.pauses.getMean()
	for _, p := range pl.peers {
		if meanShare >= mildPausedShare && pl.isQuieter(p, meanShare) {
			p.quieterDuration += pl.monitor.getSamplePeriod()
		} else {
			p.quieterDuration = max(0, p.quieterDuration-2*pl.monitor.getSamplePeriod())
		}
	}
	return canStart && (pl.leaveSeverePauses() || pl.leaveMildPauses())
}

func (pl *placement) leaveSeverePauses() (hasStarted bool) {
	lastingShare := pl.monitor.pauses.getLasting()
	isQuieter := func(p *peer) bool { return pl.isQuieter(p, lastingShare) }
	// Among voters that are equally noisy, one or two are always quieter by chance.
	if lastingShare < severePausedShare || 2*pl.countOtherVoters(isQuieter) < pl.countOtherVoters(pl.isActive) {
		return false
	}
	return pl.startAutomaticHandover(func(p *peer) bool {
		latency := pl.matrix.estimateLatency(p)
		isNear := latency != 0 && latency <= pl.matrix.estimateLatency(pl.self)+maxSuccessorDelay
		return isQuieter(p) && !pl.isSlower(p) && isNear
	}, CauseStarvedCPU, 0)
}

// leaveMildPauses needs only one quieter voter: a random difference does not persist for Config.PlacementDelay.
func (pl *placement) leaveMildPauses() (hasStarted bool) {
	minDuration := max(pl.config.PlacementDelay, 2*sampleCount*pl.monitor.getSamplePeriod())
	return pl.startAutomaticHandover(func(p *peer) bool {
		return p.quieterDuration >= minDuration && pl.isQuieter(p, pl.monitor.pauses.getMean()) && pl.isAsWellPlaced(p)
	}, CauseStarvedCPU, 0)
}
