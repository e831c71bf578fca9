package core

import "time"

// A load can starve whichever voter leads, and each leader in turn would then find the others better. So a successor
// at first expects its predecessor's pauses or steal of every other voter. The successor's own fault can also be a
// coincidence, so that hold ends. It doubles for each handover in a row. See journal/paused-voter.md.
const (
	minHoldDuration  = 15 * time.Second
	maxHoldDoublings = 4
)

// hold is what a leader that hands over for pauses or steal tells its successor. The zero value is no hold.
type hold struct {
	pausedShare, stolenShare share
	// doublingCount counts the earlier handovers since a leader last led without the fault.
	doublingCount uint64
}

func (h hold) writeTo(timeoutNow *Message) {
	timeoutNow.Commit, timeoutNow.LogTerm = uint64(h.pausedShare), uint64(h.stolenShare)
	timeoutNow.Sequence = h.doublingCount
}

func readHold(timeoutNow *Message) hold {
	return hold{
		pausedShare: decodeShare(timeoutNow.Commit), stolenShare: decodeShare(timeoutNow.LogTerm),
		doublingCount: min(timeoutNow.Sequence, maxHoldDoublings),
	}
}

func (pl *placement) createHold(cause HandoverCause) (created hold) {
	switch cause {
	case CauseStarvedCPU:
		created.pausedShare = pl.monitor.pauses.getCurrent()
	case CauseSteal:
		created.stolenShare = pl.monitor.steal.shares.getCurrent()
	default:
		return hold{}
	}
	if own := pl.getPredecessor().hold; own != (hold{}) {
		created.doublingCount = own.doublingCount + 1
	}
	return created
}

// updateHold runs after each sample of a leader, and forgets the hold once it has led without the fault.
func (pl *placement) updateHold() {
	own := &pl.predecessor.hold
	hasPauses := own.pausedShare > 0 && quieterFactor*pl.monitor.pauses.getMean() > own.pausedShare
	hasSteal := own.stolenShare > 0 && 2*pl.monitor.steal.shares.getMean() >= severeStolenShare
	if pl.ledSampleCount >= sampleCount && !hasPauses && !hasSteal {
		*own = hold{}
	}
}

// getHold returns the zero value once the hold has ended.
func (pl *placement) getHold() hold {
	own := pl.getPredecessor().hold
	if time.Duration(pl.ledSampleCount)*pl.monitor.getSamplePeriod() >= minHoldDuration<<own.doublingCount {
		return hold{}
	}
	return own
}
