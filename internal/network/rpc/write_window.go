package rpc

import (
	"math"
	"time"
)

// The write window bounds the writes that are sent and have no outcome yet, wherever they wait: on a link, in the
// leader's buffers or in its queue. So a backlog stays in the client, which alone can refuse it at no cost. The
// leader sends an outcome before the commit, so its delay is a round trip and those waits. The window is
//
//	the recent rate x (base delay + target delay)
//
// See journal/write-window.md.
const (
	// initialWindowBytes is the least window without congestion. It carries 90,000 writes/s of 1 KB over 30 ms.
	initialWindowBytes = 4 << 20
	// The least window under congestion has minWindowBytes, and minWindowCount writes of any size.
	minWindowBytes = 64 << 10
	minWindowCount = 2

	// The target delay is referenceTargetDelay at referenceBytesPerSecond, and falls with a root of the rate. Clients
	// that share a queue see the same delay, so the slower ones grow and the faster ones shrink until their rates match.
	referenceTargetDelay    = 90 * time.Millisecond
	referenceBytesPerSecond = 1 << 20
	targetDelayRoot         = 7
	minTargetDelay          = 40 * time.Millisecond
	maxTargetDelay          = 200 * time.Millisecond

	// minCongestionDuration is how long every outcome must be late.
	minCongestionDuration = 50 * time.Millisecond
	// congestionMemory without a write that waits for the window ends the congestion.
	congestionMemory = time.Second
	// stepInterval spaces the steps of the base delay. With few writes, a growing queue looks like a series of steps.
	stepInterval = 2 * time.Second
	// A delay of twice the target becomes the base after highDelayDuration. A lower one that exceeds the target does
	// after lowDelayDuration, if it has cut the rate by collapseDivisor.
	highDelayDuration = time.Second
	lowDelayDuration  = 5 * time.Second
	collapseDivisor   = 3
	// minLocalBaseDelay allows for the commit, which the outcomes of the client's own node include.
	minLocalBaseDelay = 100 * time.Millisecond
)

// writeFlight is the attempt of a write from its sending to its first outcome.
type writeFlight struct {
	path      *writePath // nil if there is no such attempt
	sendTime  time.Time
	byteCount int64
}

// writePath is the part of the window's state that belongs to one stream.
type writePath struct {
	inFlightBytes int64
	inFlightCount int
	// baseDelay is the delay of an outcome with no queue, or 0 before the first. It is at least minBaseDelay.
	baseDelay, minBaseDelay time.Duration
	lastDelay               time.Duration
	// delaySum and delayCount cover the outcomes of the current interval.
	delaySum   time.Duration
	delayCount int
	// riseTime, unless it is zero, is when baseDelay rose from previousBaseDelay.
	riseTime          time.Time
	previousBaseDelay time.Duration
	isStep            bool // that rise is from followStep
	// lateSince, unless it is zero, is the time from which every outcome has exceeded the target delay.
	lateSince time.Time
	// highDelay exceeds twice the target delay, and lowDelay once.
	highDelay, lowDelay standingDelay
}

// standingDelay describes an unbroken series of intervals whose mean delay exceeds a threshold. It may be zero.
type standingDelay struct {
	startTime    time.Time
	lowest       time.Duration
	previousRate float64
}

func (s *standingDelay) recordInterval(meanDelay, threshold time.Duration, previousRate float64, now time.Time) {
	switch {
	case meanDelay <= threshold:
		*s = standingDelay{}
	case s.startTime.IsZero(): // this mean may include delays from before a step
		*s = standingDelay{startTime: now, lowest: math.MaxInt64, previousRate: previousRate}
	default:
		s.lowest = min(s.lowest, meanDelay)
	}
}

// hasLasted takes the sendTime of the last write, because a backlog that was sent before the series proves nothing.
func (s *standingDelay) hasLasted(duration time.Duration, sendTime time.Time) bool {
	return !s.startTime.IsZero() && sendTime.Sub(s.startTime) >= duration
}

// restart forgets the delays of an earlier stream.
func (p *writePath) restart(roundTrip time.Duration) {
	*p = writePath{
		inFlightBytes: p.inFlightBytes, inFlightCount: p.inFlightCount, baseDelay: roundTrip, lastDelay: roundTrip,
	}
}

func (p *writePath) startFlight(write *call, now time.Time) {
	p.inFlightBytes += write.chargedBytes
	p.inFlightCount++
	write.flight = writeFlight{path: p, sendTime: now, byteCount: write.chargedBytes}
}

// endFlight does nothing unless write is in flight.
func (call *call) endFlight() {
	if path := call.flight.path; path != nil {
		path.inFlightBytes -= call.chargedBytes
		path.inFlightCount--
		call.flight.path = nil
	}
}

// followStep raises the base delay by a step between two outcomes. A queue grows with each write, and a longer route
// or a stall adds its delay at once.
func (p *writePath) followStep(delay, targetDelay time.Duration, now time.Time) {
	if step := delay - p.lastDelay; step >= targetDelay/2 && now.Sub(p.riseTime) >= stepInterval {
		p.raiseBaseDelay(p.baseDelay+step, now)
		p.isStep = true
		p.delaySum, p.delayCount = 0, 0 // the earlier delays would refute the step
	}
}

// undoStep is for an overload, whose start often looks like a step, and whose queue would never refute it.
func (p *writePath) undoStep() {
	if p.isStep {
		p.undoRise()
	}
}

func (p *writePath) undoRise() {
	p.baseDelay, p.riseTime, p.isStep = min(p.baseDelay, p.previousBaseDelay), time.Time{}, false
}

func (p *writePath) raiseBaseDelay(raised time.Duration, now time.Time) {
	p.previousBaseDelay, p.baseDelay, p.riseTime, p.isStep = p.baseDelay, raised, now, false
}

// lowerBaseDelay takes the mean delay of an interval, because under jitter the lowest delay says little about the
// others. A mean that refutes half of the last rise undoes all of it: the rest would be a part of the queue, and give
// this client a larger share than the others.
func (p *writePath) lowerBaseDelay(meanDelay time.Duration) {
	if !p.riseTime.IsZero() && meanDelay < (p.previousBaseDelay+p.baseDelay)/2 {
		p.undoRise()
	}
	p.baseDelay = max(min(p.baseDelay, meanDelay), p.minBaseDelay)
}

// hasStandingQueue takes the delay of each outcome.
func (p *writePath) hasStandingQueue(delay, targetDelay time.Duration, now time.Time) bool {
	switch {
	case delay <= p.baseDelay+targetDelay:
		p.lateSince = time.Time{}
		return false
	case p.lateSince.IsZero():
		p.lateSince = now
	}
	return now.Sub(p.lateSince) >= minCongestionDuration
}

// writeWindow outlives a change of the leader or of the path, so that a backlog does not flood the next one.
// It has no clock and no lock.
type writeWindow struct {
	// rates has the mean rates, in bytes per second, of the last intervals. Outcomes arrive in bursts, so the rate
	// of a single write can be several times the capacity.
	rates         [2]float64
	intervalStart time.Time
	intervalBytes int64
	targetDelay   time.Duration
	isCongested   bool
	// restoreTime is when the rates were last restored. The writes from before it would lower them again.
	restoreTime time.Time
	// limitedTime is when a write last waited for the window, or the leader refused one.
	limitedTime time.Time
}

func newWriteWindow() writeWindow { return writeWindow{targetDelay: referenceTargetDelay} }

// getRate returns the bytes per second that get an outcome.
func (w *writeWindow) getRate() float64 { return (w.rates[0] + w.rates[1]) / 2 }

func (w *writeWindow) getMeasuredBytes(path *writePath) int64 {
	return int64(w.getRate() * (path.baseDelay + w.targetDelay).Seconds())
}

// admitWrite reports whether another write may be sent on path.
func (w *writeWindow) admitWrite(path *writePath, now time.Time) bool {
	windowBytes := int64(initialWindowBytes)
	if w.isCongested {
		windowBytes = minWindowBytes
	}
	windowBytes = max(windowBytes, w.getMeasuredBytes(path))
	if path.inFlightBytes < windowBytes || path.inFlightCount < minWindowCount {
		return true
	}
	w.limitedTime = now
	return false
}

// endCongestionIfIdle is for a client that has no unsent write.
func (w *writeWindow) endCongestionIfIdle(now time.Time) {
	w.isCongested = w.isCongested && now.Sub(w.limitedTime) < congestionMemory
}

// recordOutcome adapts the window to the outcome of flight.
func (w *writeWindow) recordOutcome(flight writeFlight, now time.Time) {
	path, delay := flight.path, max(now.Sub(flight.sendTime), time.Microsecond)
	switch {
	case path.baseDelay == 0:
		path.baseDelay = max(delay, path.minBaseDelay)
	case !w.isCongested && flight.sendTime.Sub(w.intervalStart) < stepInterval: // after a pause, any queue is a step
		path.followStep(delay, w.targetDelay, now)
	}
	if path.hasStandingQueue(delay, w.targetDelay, now) {
		w.isCongested = true
	}
	path.lastDelay = delay
	path.delaySum += delay
	path.delayCount++
	if flight.sendTime.Before(w.restoreTime) {
		w.intervalStart = now
		return
	}
	w.intervalBytes += flight.byteCount
	if now.Sub(w.intervalStart) >= path.baseDelay+w.targetDelay {
		w.endInterval(flight, now)
	}
}

// endInterval follows the outcome of last.
func (w *writeWindow) endInterval(last writeFlight, now time.Time) {
	path := last.path
	meanDelay := path.delaySum / time.Duration(path.delayCount)
	path.delaySum, path.delayCount = 0, 0
	path.lowerBaseDelay(meanDelay)

	previousRate := max(w.rates[0], w.rates[1])
	w.rates = [2]float64{float64(w.intervalBytes) / now.Sub(w.intervalStart).Seconds(), w.rates[0]}
	w.intervalStart, w.intervalBytes = now, 0

	// A delay that no window controls would keep this one at its minimum. The conditions are cautious, because two
	// clients that take each other's queue as their base lengthen it in turn.
	high, low := &path.highDelay, &path.lowDelay
	high.recordInterval(meanDelay, path.baseDelay+2*w.targetDelay, previousRate, now)
	low.recordInterval(meanDelay, path.baseDelay+w.targetDelay, previousRate, now)
	switch {
	case high.hasLasted(highDelayDuration, last.sendTime):
		w.followStandingDelay(path, *high, now)
	case low.hasLasted(lowDelayDuration, last.sendTime) && w.getRate() < low.previousRate/collapseDivisor:
		w.followStandingDelay(path, *low, now)
	}
	w.targetDelay = getTargetDelay(w.getRate())
}

// followStandingDelay takes standing as the base delay, and restores the rate from before it.
func (w *writeWindow) followStandingDelay(path *writePath, standing standingDelay, now time.Time) {
	path.raiseBaseDelay(standing.lowest, now)
	path.highDelay, path.lowDelay = standingDelay{}, standingDelay{}
	w.rates = [2]float64{max(w.rates[0], standing.previousRate), max(w.rates[1], standing.previousRate)}
	w.restoreTime = now
}

// recordRefusal follows each refusal of flight as overloaded, so the window ends at about what the leader accepted.
func (w *writeWindow) recordRefusal(flight writeFlight, now time.Time) {
	w.isCongested, w.limitedTime = true, now
	acceptedRate := float64(flight.path.inFlightBytes) / (flight.path.baseDelay + w.targetDelay).Seconds()
	w.rates = [2]float64{min(w.rates[0], acceptedRate), min(w.rates[1], acceptedRate)}
}

func getTargetDelay(bytesPerSecond float64) time.Duration {
	scale := math.Pow(referenceBytesPerSecond/max(bytesPerSecond, 1), 1.0/targetDelayRoot)
	return min(max(time.Duration(scale*float64(referenceTargetDelay)), minTargetDelay), maxTargetDelay)
}
