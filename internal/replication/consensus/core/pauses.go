package core

import (
	"slices"
	"time"
)

// A write that reaches the leader during a pause of its machine waits for the rest of that pause. Pauses that add
// little to the mean latency, and so to the slowness, still decide the p99. See journal/paused-voter.md.
const (
	// The first toleratedLateness of a tick do not count. A pause begins half a tick before the next tick is due,
	// on average, so the paused share is about that of the writes that wait for over 10 ms.
	toleratedLateness = 5 * time.Millisecond
	// A leader is severely paused from severePausedShare on, in all but quietSampleCount of the steady samples.
	// Faults of up to 2 s never are.
	severePausedShare = 5 * wholeShare / 100
	quietSampleCount  = 2
	// It is mildly paused from a mean of mildPausedShare on. That must last for Config.PlacementDelay.
	mildPausedShare = 2 * wholeShare / 100
	// Another voter is quieter if its share is lower by quieterFactor.
	quieterFactor = 3
	// A severely paused leader accepts a successor whose position adds up to maxSuccessorDelay to the mean latency.
	maxSuccessorDelay = 10 * time.Millisecond
)

// share is a part of the time, in millionths.
type share uint64

const wholeShare share = 1_000_000

func decodeShare(encoded uint64) share { return min(share(encoded), wholeShare) }

func (s share) getPercent() float64 { return 100 * float64(s) / float64(wholeShare) }

// getPausedShare returns the share of period for which the process was paused.
func (s *sample) getPausedShare(period time.Duration) share {
	return share(min(s.pausedTime, period) * time.Duration(wholeShare) / period)
}

func (m *Machine) computeMeanPausedShare() (mean share) {
	for _, taken := range m.monitor.samples {
		mean += taken.getPausedShare(m.getSamplePeriod())
	}
	return mean / sampleCount
}

// listSteadyPausedShares returns the shares of the steady samples in ascending order.
func (m *Machine) listSteadyPausedShares() (shares []share) {
	for _, taken := range m.monitor.getSteadySamples() {
		shares = append(shares, taken.getPausedShare(m.getSamplePeriod()))
	}
	slices.Sort(shares)
	return shares
}

// computeLastingPausedShare returns a low estimate, which is 0 once the pauses have ended.
func (m *Machine) computeLastingPausedShare() share {
	newest := m.monitor.samples[sampleCount-1].getPausedShare(m.getSamplePeriod())
	return min(newest, m.listSteadyPausedShares()[quietSampleCount])
}

// estimateCurrentPausedShare does not wait for a whole window of pauses, as the mean does.
func (m *Machine) estimateCurrentPausedShare() share {
	return max(m.monitor.meanPausedShare, m.listSteadyPausedShares()[steadySampleCount/2])
}

func (m *Machine) getReportedPausedShare() share {
	if m.isDemoted() {
		return max(m.monitor.meanPausedShare, m.placement.demotedPausedShare)
	}
	return m.monitor.meanPausedShare
}

// isQuieter reports whether candidate would be paused much less than ownShare if it led.
func (m *Machine) isQuieter(candidate *peer, ownShare share) bool {
	// The age is by the clock, because a paused leader drops ticks.
	isRecent := m.config.Clock.Now()-candidate.condition.time <= 2*m.getSamplePeriod()
	if !isRecent || !candidate.condition.hasPausedShare || !m.canSucceed(candidate) {
		return false
	}
	// A load that paused the predecessor would do the same to candidate.
	return quieterFactor*max(candidate.condition.pausedShare, m.getPredecessor().pausedShare) <= ownShare
}

// isPausedMore reports whether candidate has told this leader of pauses that are a reason not to choose it.
func (m *Machine) isPausedMore(candidate *peer) bool {
	limit := max(severePausedShare, 2*m.monitor.meanPausedShare)
	return m.hasCondition(candidate, storageStallTicks) && candidate.condition.pausedShare >= limit
}

// isPausedMuchMore compares two other voters by their reports to this leader.
func (c *condition) isPausedMuchMore(other *condition) bool {
	return other.hasPausedShare && c.pausedShare >= max(mildPausedShare, quieterFactor*other.pausedShare)
}

// checkPauses runs after each sample of a leader. It reports whether it has started a handover.
func (m *Machine) checkPauses(canStart bool) (hasStarted bool) {
	state, meanShare := &m.placement, m.monitor.meanPausedShare
	if state.ledSampleCount >= sampleCount && quieterFactor*meanShare <= state.predecessor.pausedShare {
		state.predecessor.pausedShare = 0
	}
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
	lastingShare := m.computeLastingPausedShare()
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
		isAsWellPlaced := m.estimateLatency(p) != 0 && !m.isBetterPlaced(m.self, p)
		return p.quieterDuration >= minDuration && m.isQuieter(p, m.monitor.meanPausedShare) &&
			isAsWellPlaced && !m.isSlower(p)
	}, CauseStarvedCPU, 0)
}
