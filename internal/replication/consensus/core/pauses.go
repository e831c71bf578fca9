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

func (m *Machine) getReportedPausedShare() share {
	if m.isDemoted() {
		return max(m.monitor.pauses.getCurrent(), m.placement.demotedPausedShare)
	}
	return m.monitor.pauses.getCurrent()
}

// hasRecentShares goes by the clock, because a paused leader drops ticks.
func (m *Machine) hasRecentShares(p *peer) bool {
	return p.condition.hasPausedShare && m.config.Clock.Now()-p.condition.time <= 2*m.getSamplePeriod()
}

// isAsWellPlaced reports whether neither the position nor the slowness of candidate speaks against it.
func (m *Machine) isAsWellPlaced(candidate *peer) bool {
	return m.estimateLatency(candidate) != 0 && !m.isBetterPlaced(m.self, candidate) && !m.isSlower(candidate)
}

// isQuieter reports whether candidate would be paused much less than ownShare if it led.
func (m *Machine) isQuieter(candidate *peer, ownShare share) bool {
	if !m.hasRecentShares(candidate) || !m.canSucceed(candidate) {
		return false
	}
	return quieterFactor*max(candidate.condition.pausedShare, m.getHold().pausedShare) <= ownShare
}

// isStarvedMore reports whether candidate has told this leader of pauses or steal that are a reason not to choose it.
func (m *Machine) isStarvedMore(candidate *peer) bool {
	hasPauses := candidate.condition.pausedShare >= max(severePausedShare, 2*m.monitor.pauses.getCurrent())
	hasSteal := candidate.condition.stolenShare >= max(severeStolenShare, 2*m.monitor.steal.shares.getCurrent())
	return m.monitor.isMeasured() && m.hasCondition(candidate, storageStallTicks) && (hasPauses || hasSteal)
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
func (m *Machine) checkPauses(canStart bool) (hasStarted bool) {
	meanShare := m.monitor.pauses.getMean()
	for _, p := range m.peers {
		if meanShare >= mildPausedShare && m.isQuieter(p, meanShare) {
			p.quieterDuration += m.getSamplePeriod()
		} else {
			p.quieterDuration = max(0, p.quieterDuration-2*m.getSamplePeriod())
		}
	}
	return canStart && (m.leaveSeverePauses() || m.leaveMildPauses())
}

func (m *Machine) leaveSeverePauses() (hasStarted bool) {
	lastingShare := m.monitor.pauses.getLasting()
	isQuieter := func(p *peer) bool { return m.isQuieter(p, lastingShare) }
	// Among voters that are equally noisy, one or two are always quieter by chance.
	if lastingShare < severePausedShare || 2*m.countOtherVoters(isQuieter) < m.countOtherVoters(m.isActive) {
		return false
	}
	return m.startAutomaticHandover(func(p *peer) bool {
		latency := m.estimateLatency(p)
		return isQuieter(p) && !m.isSlower(p) && latency != 0 && latency <= m.estimateLatency(m.self)+maxSuccessorDelay
	}, CauseStarvedCPU, 0)
}

// leaveMildPauses needs only one quieter voter, because no chance lasts for Config.PlacementDelay.
func (m *Machine) leaveMildPauses() (hasStarted bool) {
	minDuration := max(m.config.PlacementDelay, 2*sampleCount*m.getSamplePeriod())
	return m.startAutomaticHandover(func(p *peer) bool {
		return p.quieterDuration >= minDuration && m.isQuieter(p, m.monitor.pauses.getMean()) && m.isAsWellPlaced(p)
	}, CauseStarvedCPU, 0)
}
