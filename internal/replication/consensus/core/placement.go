package core

import (
	"slices"
	"time"
)

// The leader hands over when that gains the clients enough, for long enough. A gain by geometry alone can be small,
// and must last for Config.PlacementDelay. A gain by the leader's lasting slowness must be large, and counts at once.
// See journal/leader-placement.md and journal/slow-leader.md.
const (
	// Another voter is better placed if it lowers the clients' latency by both of these.
	minPlacementGain        = 2 * time.Millisecond
	minPlacementGainPercent = 10
	// Another voter is much faster if it lowers that latency by minSlownessGain, and to a half.
	minSlownessGain = 40 * time.Millisecond
	// A voter that has handed over for its slowness goes on reporting it for demotionTicks, because the fault may
	// show only under a leader's load. That time doubles with each such handover, maxDemotionDoublings times.
	demotionTicks        = 1000 * ElectionTicks
	maxDemotionDoublings = 8
	// A leader takes settlingSampleCount samples before its first attempt to hand over, and sampleCount before another.
	settlingSampleCount = 4
)

// HandoverCause is why a leader hands over by itself. The values are part of the wire format.
type HandoverCause uint8

// The causes. Those from CauseSlowSyncs to CausePacketLoss are kinds of slowness.
const (
	CauseNone HandoverCause = iota
	CausePlacement
	CauseSlowSyncs
	CauseStarvedCPU
	CausePathDelay
	CausePacketLoss
	CauseSteal
	handoverCauseCount
)

var handoverCauseNames = [handoverCauseCount]string{
	CausePlacement: "placement", CauseSlowSyncs: "slow_syncs", CauseStarvedCPU: "starved_cpu",
	CausePathDelay: "path_delay", CausePacketLoss: "packet_loss", CauseSteal: "steal",
}

// String returns the name in logs, metrics and the status, which is empty for CauseNone.
func (c HandoverCause) String() string { return handoverCauseNames[c] }

// placement moves the leadership to the voter under which writes are fastest. Elections
// do not: the old leader's site has the longest logs.
type placement struct {
	// wellPlacedTick is when this voter last tried a handover, or was not a leader with a better placed peer.
	wellPlacedTick int64
	// pinnedTerm is a term for which an operator chose this voter. That choice stands unless the voter is slow.
	pinnedTerm uint64

	// ledSampleCount counts the samples of this leadership. It may next try to hand over at nextAttemptCount.
	ledSampleCount, nextAttemptCount int
	predecessor                      predecessor

	// This voter reports at least demotedSlowness and demotedPausedShare until demotionEndTick.
	demotedSlowness    time.Duration
	demotedPausedShare share
	demotionEndTick    int64
	demotionCount      int
}

// predecessor is a leader that has told this voter to campaign for term.
type predecessor struct {
	term  uint64
	name  string
	cause HandoverCause
	// slowness is what it had as the leader. If this voter is slow from the start too, the load is the
	// cause, and every other leader would be as slow. It is 0 once this voter has led without being slow.
	slowness time.Duration
	hold     hold
}

func (m *Machine) tickPlacement() {
	if m.now%ElectionTicks == 0 {
		m.self.quorumRoundTrip = m.measureQuorumRoundTrip()
		m.checkGeometry()
	}
	if m.config.Clock == nil {
		return
	}
	if m.tickMonitor() {
		m.checkSlowness()
	}
	m.tickProbes()
}

func (m *Machine) checkGeometry() {
	state := &m.placement
	canMove := m.isLeader() && m.replica.state.Term != state.pinnedTerm && m.handover == nil
	if !canMove || m.countBetterPlaced(m.self) == 0 {
		state.wellPlacedTick = m.now
		return
	}
	m.startSurvey()
	if m.config.convertTicks(m.now-state.wellPlacedTick) < m.config.PlacementDelay {
		return
	}
	isBetter := func(p *peer) bool { return !m.isSlower(p) && m.isBetterPlaced(p, m.self) }
	if m.startAutomaticHandover(isBetter, CausePlacement, 0) {
		state.wellPlacedTick = m.now
	}
}

// checkSlowness runs after each sample.
func (m *Machine) checkSlowness() {
	state := &m.placement
	if !m.isLeader() {
		state.ledSampleCount, state.nextAttemptCount = 0, settlingSampleCount
		return
	}
	state.ledSampleCount++
	m.updateHold()
	canStart := state.ledSampleCount >= state.nextAttemptCount && m.handover == nil
	if m.checkLastingSlowness(canStart) || m.checkPauses(canStart) || m.leaveSteal(canStart) {
		state.nextAttemptCount = state.ledSampleCount + sampleCount
	}
}

// checkLastingSlowness reports whether it has started a handover.
func (m *Machine) checkLastingSlowness(canStart bool) (hasStarted bool) {
	state := &m.placement
	if m.monitor.meanSlowness >= minSlownessGain/2 {
		m.startSurvey()
	}
	lasting := m.computeLastingSlowness()
	ownSlowness := lasting.getTotal()
	if ownSlowness < minSlownessGain/2 && state.ledSampleCount >= sampleCount {
		state.predecessor.slowness = 0
	}
	// A fault that has ended is no reason to move. One sample can lack a packet loss by chance, so two count.
	newestSlowness := max(m.monitor.samples[sampleCount-1].getTotal(), m.monitor.samples[sampleCount-2].getTotal())
	isStillSlow := min(ownSlowness, newestSlowness) >= minSlownessGain
	if !isStillSlow || !canStart {
		return false
	}
	// Among voters that are equally noisy, one or two are always faster by chance.
	isFaster := func(p *peer) bool { return m.isMuchFaster(p, ownSlowness) }
	if 2*m.countOtherVoters(isFaster) < m.countOtherVoters(m.isActive) {
		return false
	}
	return m.startAutomaticHandover(isFaster, lasting.getMainCause(), ownSlowness)
}

// isMuchFaster compares the clients' latency under candidate with that under this leader, whose lasting slowness
// is ownSlowness. A better geometry adds nothing here, so it cannot overrule an operator's choice.
func (m *Machine) isMuchFaster(candidate *peer, ownSlowness time.Duration) bool {
	ownBase, candidateBase := m.estimateLatency(m.self), m.estimateLatency(candidate)
	if candidateBase == 0 || !m.hasCondition(candidate, reportTicks) || !m.canSucceed(candidate) {
		return false
	}
	if ownBase == 0 || ownBase > candidateBase {
		ownBase = candidateBase
	}
	ownLatency := ownBase + ownSlowness
	// A load that made the predecessor slow would do the same to candidate.
	candidateLatency := candidateBase + max(candidate.condition.slowness, m.getPredecessor().slowness)
	return ownLatency-candidateLatency >= max(minSlownessGain, candidateLatency)
}

// isSlower reports whether p has told this leader of a slowness, pauses or steal clearly above its own.
func (m *Machine) isSlower(p *peer) bool {
	hasMoreSlowness := p.condition.slowness >= m.monitor.meanSlowness+minSlownessGain/2
	return m.hasCondition(p, storageStallTicks) && hasMoreSlowness || m.isStarvedMore(p)
}

// startAutomaticHandover hands over to the best voter that satisfies isBetter, and reports whether it has tried.
func (m *Machine) startAutomaticHandover(isBetter func(*peer) bool, cause HandoverCause, own time.Duration) bool {
	// Writes stop until the successor has the whole log, so it must have what was applied an election timeout ago.
	successor := m.chooseSuccessorAmong(func(p *peer) bool {
		return m.replica.raft.getProgress(p.id).Match >= m.leader.resumeIndexes[0] && isBetter(p)
	})
	if successor == nil {
		return false
	}
	m.config.Logger.Info("handing over to a faster voter", "cause", cause.String(),
		"successor", successor.key.ShortString(), "is_in_leader_site", successor.location.isPreferred,
		"latency", m.estimateLatency(m.self)+own,
		"successor_latency", m.estimateLatency(successor)+successor.condition.slowness,
		"paused_ratio", m.monitor.pauses.getMean().getRatio(),
		"successor_paused_ratio", successor.condition.pausedShare.getRatio(),
		"steal_ratio", m.monitor.steal.shares.getCurrent().getRatio(),
		"successor_steal_ratio", successor.condition.stolenShare.getRatio())
	m.StartHandover(successor.key, func(err error) {
		if err != nil {
			m.config.Logger.Warn("the handover to a faster voter failed", "error", err)
			return
		}
		m.host.CountEvent(HandoverEvent + Event(cause.String()))
		if cause != CausePlacement && cause != CauseSteal { // these show in a follower too
			m.recordDemotion()
		}
	})
	if request := m.handover; request != nil {
		request.isAutomatic, request.cause, request.slowness = true, cause, m.monitor.meanSlowness
		request.hold = m.createHold(cause)
		// The proposals in flight may wait for the rest of one slow sync, and then for another.
		request.deadlineTick += min(2*int64(m.monitor.storageStall/m.config.TickInterval), 2*stallTicks)
	}
	return true
}

// HandoverEvent, followed by the name of a HandoverCause, is the Event of a completed handover.
const HandoverEvent Event = "handover_"

func (m *Machine) recordDemotion() {
	state := &m.placement
	state.demotedSlowness, state.demotedPausedShare = m.monitor.meanSlowness, m.monitor.pauses.getCurrent()
	state.demotionEndTick = m.now + demotionTicks<<min(state.demotionCount, maxDemotionDoublings)
	state.demotionCount++
}

func (m *Machine) isDemoted() bool { return m.now < m.placement.demotionEndTick }

func (m *Machine) getReportedSlowness() time.Duration {
	if m.isDemoted() {
		return max(m.monitor.meanSlowness, m.placement.demotedSlowness)
	}
	return m.monitor.meanSlowness
}

// recordPredecessor takes the cause of a handover from the leader's request to campaign.
func (m *Machine) recordPredecessor(sender *peer, timeoutNow *Message) {
	if timeoutNow.Term != m.replica.state.Term || timeoutNow.Hint >= uint64(handoverCauseCount) {
		return
	}
	m.placement.predecessor = predecessor{
		term: timeoutNow.Term + 1, name: m.members.FindByKey(sender.key).Name,
		cause: HandoverCause(timeoutNow.Hint), slowness: decodeDuration(timeoutNow.Index),
		hold: readHold(timeoutNow),
	}
}

// getPredecessor returns the voter that handed the current term to this leader, or the zero value.
func (m *Machine) getPredecessor() predecessor {
	if m.placement.predecessor.term != m.replica.state.Term {
		return predecessor{}
	}
	return m.placement.predecessor
}

func (m *Machine) measureQuorumRoundTrip() time.Duration {
	roundTrips := []time.Duration{0} // to itself
	for _, p := range m.peers {
		_, base, isResponsive := p.link.GetRoundTrip()
		if !p.isLearner && isResponsive && base > 0 {
			roundTrips = append(roundTrips, base)
		}
	}
	if len(roundTrips) < m.getMajority() {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[m.getMajority()-1]
}

// estimateLatency returns the figure by which leaders are compared, or 0 if it is unknown.
func (m *Machine) estimateLatency(leader *peer) time.Duration {
	if !m.replica.hasEarlyCommits() {
		return leader.quorumRoundTrip // voters of version 1 report nothing else
	}
	return m.estimateWriteLatency(leader)
}

// isBetterPlaced reports whether candidate should lead instead of other.
func (m *Machine) isBetterPlaced(candidate, other *peer) bool {
	candidateLatency, otherLatency := m.estimateLatency(candidate), m.estimateLatency(other)
	switch {
	case candidateLatency == 0:
		return false
	case otherLatency == 0 && other != m.self:
		return true // some voter does not reach it
	case candidate.location.isPreferred != other.location.isPreferred:
		return candidate.location.isPreferred
	default:
		return otherLatency-candidateLatency >= max(minPlacementGain, otherLatency/100*minPlacementGainPercent)
	}
}

// countBetterPlaced counts the possible successors that improve on other.
func (m *Machine) countBetterPlaced(other *peer) int {
	return m.countOtherVoters(func(p *peer) bool {
		return m.canSucceed(p) && !m.isSlower(p) && m.isBetterPlaced(p, other)
	})
}
