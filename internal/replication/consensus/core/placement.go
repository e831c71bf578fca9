package core

import (
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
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
	*voterGroup
	raft       raftView
	matrix     *roundTripMatrix
	monitor    *monitor
	handover   handoverStarter
	countEvent func(Event)

	// wellPlacedTick is when this voter last tried a handover, or was not a leader with a better placed peer.
	wellPlacedTick int64
	// pinnedTerm is a term for which an operator chose this voter. That choice stands unless the voter is slow.
	pinnedTerm uint64

	// ledSampleCount counts the samples of this leadership. It may next try to hand over at nextAttemptCount.
	ledSampleCount, nextAttemptCount int
	predecessor                      predecessor
	// sampledCommitIndex is the commit index at the last sample that leaveSteal has checked.
	sampledCommitIndex uint64
}

// handoverStarter is the only way in which the placement acts on Raft. The handover checks its target again.
type handoverStarter interface {
	isRunning() bool
	startAutomatic(target identity.Key, reason handoverReason, extraTicks int64, done func(error))
}

// pinTerm records that an operator has chosen this voter to lead term.
func (pl *placement) pinTerm(term uint64) { pl.pinnedTerm = term }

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

func (pl *placement) tick() {
	if pl.now%ElectionTicks == 0 {
		pl.self.quorumRoundTrip = pl.matrix.measureQuorumRoundTrip()
		pl.checkGeometry()
	}
	if pl.config.Clock == nil {
		return
	}
	if pl.monitor.tickSamples() {
		pl.checkSlowness()
	}
	pl.monitor.tickProbes()
}

func (pl *placement) checkGeometry() {
	canMove := pl.raft.isLeader() && pl.raft.getTerm() != pl.pinnedTerm && !pl.handover.isRunning()
	if !canMove || pl.countBetterPlaced(pl.self) == 0 {
		pl.wellPlacedTick = pl.now
		return
	}
	pl.monitor.startSurvey()
	if pl.config.convertTicks(pl.now-pl.wellPlacedTick) < pl.config.PlacementDelay {
		return
	}
	isBetter := func(p *peer) bool { return !pl.isSlower(p) && pl.matrix.isBetterPlaced(p, pl.self) }
	if pl.startAutomaticHandover(isBetter, CausePlacement, 0) {
		pl.wellPlacedTick = pl.now
	}
}

// checkSlowness runs after each sample.
func (pl *placement) checkSlowness() {
	if !pl.raft.isLeader() {
		pl.ledSampleCount, pl.nextAttemptCount = 0, settlingSampleCount
		return
	}
	pl.ledSampleCount++
	pl.updateHold()
	canStart := pl.ledSampleCount >= pl.nextAttemptCount && !pl.handover.isRunning()
	if pl.checkLastingSlowness(canStart) || pl.checkPauses(canStart) || pl.leaveSteal(canStart) {
		pl.nextAttemptCount = pl.ledSampleCount + sampleCount
	}
}

// checkLastingSlowness reports whether it has started a handover.
func (pl *placement) checkLastingSlowness(canStart bool) (hasStarted bool) {
	if pl.monitor.meanSlowness >= minSlownessGain/2 {
		pl.monitor.startSurvey()
	}
	lasting := pl.monitor.computeLastingSlowness()
	ownSlowness := lasting.getTotal()
	if ownSlowness < minSlownessGain/2 && pl.ledSampleCount >= sampleCount {
		pl.predecessor.slowness = 0
	}
	// A fault that has ended is no reason to move. One sample can lack a packet loss by chance, so two count.
	newestSlowness := max(pl.monitor.samples[sampleCount-1].getTotal(), pl.monitor.samples[sampleCount-2].getTotal())
	isStillSlow := min(ownSlowness, newestSlowness) >= minSlownessGain
	if !isStillSlow || !canStart {
		return false
	}
	// Among voters that are equally noisy, one or two are always faster by chance.
	isFaster := func(p *peer) bool { return pl.isMuchFaster(p, ownSlowness) }
	if 2*pl.countOtherVoters(isFaster) < pl.countOtherVoters(pl.isActive) {
		return false
	}
	return pl.startAutomaticHandover(isFaster, lasting.getMainCause(), ownSlowness)
}

// isMuchFaster compares the clients' latency under candidate with that under this leader, whose lasting slowness
// is ownSlowness. A better geometry adds nothing here, so it cannot overrule an operator's choice.
func (pl *placement) isMuchFaster(candidate *peer, ownSlowness time.Duration) bool {
	ownBase, candidateBase := pl.matrix.estimateLatency(pl.self), pl.matrix.estimateLatency(candidate)
	if candidateBase == 0 || !pl.hasCondition(candidate, reportTicks) || !pl.canSucceed(candidate) {
		return false
	}
	if ownBase == 0 || ownBase > candidateBase {
		ownBase = candidateBase
	}
	ownLatency := ownBase + ownSlowness
	// A load that made the predecessor slow would do the same to candidate.
	candidateLatency := candidateBase + max(candidate.condition.slowness, pl.getPredecessor().slowness)
	return ownLatency-candidateLatency >= max(minSlownessGain, candidateLatency)
}

// isSlower reports whether p has told this leader of a slowness, pauses or steal clearly above its own.
func (pl *placement) isSlower(p *peer) bool {
	hasMoreSlowness := p.condition.slowness >= pl.monitor.meanSlowness+minSlownessGain/2
	return pl.hasCondition(p, storageStallTicks) && hasMoreSlowness || pl.isStarvedMore(p)
}

// startAutomaticHandover hands over to the best voter that satisfies isBetter, and reports whether it has tried.
func (pl *placement) startAutomaticHandover(isBetter func(*peer) bool, cause HandoverCause, own time.Duration) bool {
	// Writes stop until the successor has the whole log, so it must have what was applied an election timeout ago.
	successor := pl.chooseSuccessorAmong(func(p *peer) bool {
		return pl.raft.getProgress(p.id).Match >= pl.raft.getResumeIndex() && isBetter(p)
	})
	if successor == nil {
		return false
	}
	pl.config.Logger.Info("handing over to a faster voter", "cause", cause.String(),
		"successor", successor.key.ShortString(), "is_in_leader_site", successor.location.isPreferred,
		"latency", pl.matrix.estimateLatency(pl.self)+own,
		"successor_latency", pl.matrix.estimateLatency(successor)+successor.condition.slowness,
		"paused_ratio", pl.monitor.pauses.getMean().getRatio(),
		"successor_paused_ratio", successor.condition.pausedShare.getRatio(),
		"steal_ratio", pl.monitor.steal.shares.getCurrent().getRatio(),
		"successor_steal_ratio", successor.condition.stolenShare.getRatio())
	reason := handoverReason{cause: cause, slowness: pl.monitor.meanSlowness, hold: pl.createHold(cause)}
	// The proposals in flight may wait for the rest of one slow sync, and then for another.
	extraTicks := min(2*int64(pl.monitor.storageStall/pl.config.TickInterval), 2*stallTicks)
	pl.handover.startAutomatic(successor.key, reason, extraTicks, func(err error) {
		if err != nil {
			pl.config.Logger.Warn("the handover to a faster voter failed", "error", err)
			return
		}
		pl.countEvent(HandoverEvent + Event(cause.String()))
		// A follower still measures its position and its steal, so these two causes need no demotion.
		if cause != CausePlacement && cause != CauseSteal {
			pl.monitor.recordDemotion()
		}
	})
	return true
}

// HandoverEvent, followed by the name of a HandoverCause, is the Event of a completed handover.
const HandoverEvent Event = "handover_"

// recordPredecessor takes the cause of a handover from the leader's request to campaign.
func (pl *placement) recordPredecessor(sender *peer, timeoutNow *Message) {
	if timeoutNow.Term != pl.raft.getTerm() || timeoutNow.Hint >= uint64(handoverCauseCount) {
		return
	}
	pl.predecessor = predecessor{
		term: timeoutNow.Term + 1, name: pl.members.FindByKey(sender.key).Name,
		cause: HandoverCause(timeoutNow.Hint), slowness: decodeDuration(timeoutNow.Index),
		hold: readHold(timeoutNow),
	}
}

// getPredecessor returns the voter that handed the current term to this leader, or the zero value.
func (pl *placement) getPredecessor() predecessor {
	if pl.predecessor.term != pl.raft.getTerm() {
		return predecessor{}
	}
	return pl.predecessor
}

// countBetterPlaced counts the possible successors that improve on other.
func (pl *placement) countBetterPlaced(other *peer) int {
	return pl.countOtherVoters(func(p *peer) bool {
		return pl.canSucceed(p) && !pl.isSlower(p) && pl.matrix.isBetterPlaced(p, other)
	})
}
