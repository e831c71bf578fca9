package mux

import "time"

// The pacer keeps a bulk stream from filling a router's queue. Each
// acknowledgement yields a round trip and a delivery rate, and the window is
//
//	delivery rate x (baseline round trip + target queueing delay)
//
// so the stream fills an idle link, holds the queue near the target, and gives
// up whatever rate other traffic takes. The baseline includes the delay that the stream does not
// cause, and on an erratic path a ceiling also limits the rate. See journal/pacing.md.
const (
	minTargetDelay = 8 * time.Millisecond
	// startGain is the least growth of the window in a round trip, until a queue appears.
	startGain = 1.45
	// One sample raises the window by at most maxGain. Once a queue has appeared, a short round trip
	// more often means a gap in other traffic than a faster link, so maxSteadyGain applies.
	maxGain       = 2
	maxSteadyGain = 1.25

	// The spread of the round trips within a round is added to the target, up to this
	// limit. The baseline is only known that well, and an error must not idle the link.
	maxSpreadAllowance = 16 * time.Millisecond

	minPacedSegmentBytes    = 4 << 10
	minPacedWindowBytes     = 2 * minPacedSegmentBytes
	initialPacedWindowBytes = 32 << 10
	maxPacedWindowBytes     = 32 << 20

	// The window shrinks only if every sample of a round, of at least minRound,
	// exceeds the target. Scheduling noise delays some samples; a queue delays all.
	minRound = 40 * time.Millisecond

	// A lost packet or a busy receiver holds up the acknowledgements of data that has left the queue.
	// On such a path a stream keeps its rate while they are absent, for up to stallWindowFactor windows
	// or maxStall, whichever is more. See journal/packet-loss.md.
	stallWindowFactor = 4
	maxStall          = 100 * time.Millisecond
	// A queue spaces acknowledgements out. So a path is erratic, for lossMemory, once segments
	// that were sent over minBunchSpan are acknowledged in 1/bunchFactor of that time.
	minBunchSpan = 2 * minTargetDelay
	bunchFactor  = 8

	// A stream that becomes paced behind seconds of its own unpaced data measures round trips of
	// seconds. It must not stay silent for that long once the window has room.
	maxPacingInterval = 250 * time.Millisecond

	// maxBurst is how far sending may run ahead of the rate; timers are no finer.
	maxBurst = 2 * time.Millisecond

	// For conservativeDuration a new stream prefers a short queue to the full rate: few calibrations
	// support its baseline, and a short transfer gains little from finding the link's limit.
	conservativeDuration = 16 * time.Second
	// maxConservativeGain replaces maxSteadyGain during conservativeDuration.
	maxConservativeGain = 1.15

	// After idleTimeout without a segment in flight, the window, baseline and ceiling no longer describe the path.
	idleTimeout = time.Second
)

type pacedSegment struct {
	sendTime     time.Time
	size         int
	usedBytes    int // of the window, this segment included
	isSample     bool
	isSlowedDown bool // a calibration, and not the window, limited the rate
}

// round holds the acknowledgements of about one round trip.
type round struct {
	startTime   time.Time
	sampleCount int
	rttSum      time.Duration
	minRTT      time.Duration
	maxBytes    int // the largest window that a sample supports
}

func newRound(now time.Time) round { return round{startTime: now, minRTT: unknownRTT} }

type pacer struct {
	startTime     time.Time
	windowBytes   int
	inFlightBytes int
	segments      []pacedSegment
	nextSendTime  time.Time
	isStarting    bool // no queue has been seen at this baseline, so the window grows faster
	isLossy       bool
	// peakWindowBytes is the largest window since the baseline last rose.
	peakWindowBytes int

	baseline      baseline
	recentMinimum recentMinimum
	ceiling       ceiling
	round         round
	roundRTT      time.Duration // the minimum of the last round
	latestRTT     time.Duration
	smoothedRTT   time.Duration
	spread        time.Duration // smoothed: a round's mean round trip less its minimum

	fullRateRTT       time.Duration // smoothedRTT before the current calibration
	limitedRoundCount int
	settledCount      int // calibrations in a row that found no more noise
	settledEndTime    time.Time

	ackTime, ackedSendTime time.Time // of the latest acknowledgement
	bunchSpan              time.Duration
	erraticEndTime         time.Time
}

func newPacer(now time.Time, stats Stats) *pacer {
	return &pacer{
		startTime: now, windowBytes: initialPacedWindowBytes, isStarting: true,
		baseline: newBaseline(now, stats), round: newRound(now), ceiling: newCeiling(now),
		recentMinimum: newRecentMinimum(),
	}
}

// isExpired reports whether the stream has been idle or unpaced for idleTimeout.
func (p *pacer) isExpired(now time.Time) bool {
	return len(p.segments) == 0 && !p.ackTime.IsZero() && now.Sub(p.ackTime) >= idleTimeout
}

// getDelays returns the baseline round trip and the target queueing delay. The
// target grows on long paths, because the window grows by target/base per round trip.
func (p *pacer) getDelays() (base, target time.Duration) {
	base = p.baseline.getRTT()
	allowance := p.spread
	if p.isConservative() { // the whole allowance becomes queue
		allowance /= 2
	}
	return base, max(minTargetDelay, base/8) + min(allowance, maxSpreadAllowance)
}

// isConservative reports whether the stream is within conservativeDuration, with no loss and no ceiling.
func (p *pacer) isConservative() bool {
	return !p.isLossy && !p.ceiling.isSet() && p.ackTime.Sub(p.startTime) < conservativeDuration
}

func (p *pacer) isErratic(now time.Time) bool { return p.isLossy || now.Before(p.erraticEndTime) }

// getSendInterval returns the time for byteCount bytes, at one window in each windowDuration.
func (p *pacer) getSendInterval(byteCount int, windowDuration time.Duration) time.Duration {
	return windowDuration * time.Duration(byteCount) / time.Duration(p.windowBytes)
}

func (p *pacer) getSegmentBytes() int {
	byteCount := p.windowBytes / 16
	if p.ceiling.isSet() { // the window may be far larger than the link holds
		byteCount = min(byteCount, int(p.ceiling.rate*2*maxBurst.Seconds()))
	}
	return min(max(byteCount, minPacedSegmentBytes), MaxSegmentBytes)
}

// getAllowance returns the size of the next segment, or 0 and the time to retry.
// A zero time means that only an acknowledgement will help.
func (p *pacer) getAllowance(now time.Time) (byteCount int, wakeTime time.Time) {
	isNewPeriod := p.baseline.advancePeriod(now)
	if isNewPeriod && (!p.isStarting || p.baseline.noise > 0) {
		p.startCalibration(now)
	}
	byteCount = p.getSegmentBytes()
	if neededBytes := p.inFlightBytes + byteCount; neededBytes > p.windowBytes {
		base, target := p.getDelays()
		isExhausted := neededBytes > stallWindowFactor*p.windowBytes &&
			p.getSendInterval(neededBytes-p.windowBytes, base+target) > maxStall
		// The last acknowledgement of a bunch was held up least, so its delay is that of the queue.
		hasQueue := p.isConservative() && p.latestRTT > base+target
		if isExhausted || hasQueue || !p.isErratic(now) || p.baseline.isSlowedDown() {
			return 0, time.Time{}
		}
		// A queue only slows acknowledgements, and each one postpones this.
		wakeTime = p.ackTime.Add(2 * p.getSendInterval(byteCount, base+target))
		if now.Before(wakeTime) {
			return 0, wakeTime
		}
	}
	if p.nextSendTime.Sub(now) > maxBurst {
		return 0, p.nextSendTime.Add(-maxBurst / 2)
	}
	return byteCount, time.Time{}
}

func (p *pacer) recordSend(now time.Time, size int) {
	p.inFlightBytes += size
	// A window with no room for the smallest segment counts as full. Rounding it down to
	// whole segments would cancel the additive increase, and freeze unequal shares.
	usedBytes := p.inFlightBytes
	if usedBytes+minPacedSegmentBytes > p.windowBytes {
		usedBytes = p.windowBytes
	}
	segment := pacedSegment{sendTime: now, size: size, usedBytes: usedBytes, isSlowedDown: p.baseline.isSlowedDown()}
	segment.isSample = p.baseline.recordSend(now, p.isLossy)
	p.segments = append(p.segments, segment)

	if p.nextSendTime.Before(now) {
		p.nextSendTime = now
	}
	p.nextSendTime = p.nextSendTime.Add(p.getPacingInterval(size))
}

// getPacingInterval returns the time from a segment of size bytes until the next.
func (p *pacer) getPacingInterval(size int) time.Duration {
	base, target := p.getDelays()
	var windowDuration time.Duration
	switch {
	case p.baseline.isSlowedDown():
		windowDuration = 2 * max(base+target, p.roundRTT, p.smoothedRTT)
	case p.inFlightBytes > p.windowBytes: // no acknowledgement limits the rate
		windowDuration = base + target
		if !p.isLossy { // the rate at which the window has been delivered
			windowDuration = max(windowDuration, p.smoothedRTT)
		}
	default: // this avoids bursts without limiting the rate
		windowDuration = base * 7 / 8
	}
	minInterval := p.ceiling.getSendInterval(size)
	if p.baseline.isSlowedDown() {
		minInterval *= 2
	}
	if peakRate := p.ceiling.peakRate; p.inFlightBytes > p.windowBytes && peakRate > 0 {
		// The window may be much larger than the link needs.
		minInterval = max(minInterval, getTransferTime(size, 1.1*peakRate))
	}
	return min(max(p.getSendInterval(size, windowDuration), minInterval), maxPacingInterval)
}

// recordAck handles the acknowledgement of the oldest segment, and reports whether there was one.
func (p *pacer) recordAck(now time.Time) bool {
	if len(p.segments) == 0 {
		return false
	}
	segment := p.segments[0]
	p.segments = p.segments[1:]
	p.inFlightBytes -= segment.size
	p.detectBunching(now, segment.sendTime)

	rtt := max(now.Sub(segment.sendTime), time.Microsecond)
	p.latestRTT = rtt
	p.recentMinimum.recordRTT(now, rtt)
	p.baseline.recordRTT(rtt)
	p.baseline.recordInitialRTT(rtt)
	p.smoothedRTT += (rtt - p.smoothedRTT) / 8
	switch {
	case !p.isErratic(now):
		p.ceiling = newCeiling(now)
	case p.baseline.state != calibrationIdle:
		p.ceiling.discardBlock(now)
	default:
		p.followAdvice(now, p.ceiling.recordAck(now, segment.size, rtt, p.baseline.getMinRTT()))
	}
	switch {
	case segment.isSample:
		noise, isComplete := p.baseline.recordSample(rtt)
		if isComplete {
			p.finishCalibration(now, noise)
		}
	case !segment.isSlowedDown:
		if p.baseline.state == calibrationIdle {
			p.fullRateRTT = p.smoothedRTT
		}
		p.adjustWindow(now, rtt, segment.usedBytes)
	}
	return true
}

func (p *pacer) followAdvice(now time.Time, advice ceilingAdvice) {
	if advice.pause > 0 {
		p.nextSendTime, p.isStarting = now.Add(advice.pause), false
	}
	if advice.needsCalibration {
		p.baseline.startCalibration(now, maxNoise)
	}
}

func (p *pacer) detectBunching(now, sendTime time.Time) {
	sendGap := sendTime.Sub(p.ackedSendTime)
	if p.ackTime.IsZero() || bunchFactor*now.Sub(p.ackTime) > sendGap {
		p.bunchSpan = 0
	} else {
		p.bunchSpan += min(sendGap, minBunchSpan/2) // one gap may be a pause that drained a queue
	}
	isStillErratic := p.isErratic(now) && p.bunchSpan > minBunchSpan/2
	if isStillErratic || p.bunchSpan >= minBunchSpan {
		p.erraticEndTime = now.Add(lossMemory)
	}
	p.ackTime, p.ackedSendTime = now, sendTime
}

func (p *pacer) adjustWindow(now time.Time, rtt time.Duration, usedBytes int) {
	base, target := p.getDelays()
	gain := min(float64(base+target)/float64(rtt), maxGain)
	if !p.isStarting && !p.isLossy {
		gain = min(gain, maxSteadyGain)
	}
	if !p.isStarting && p.isConservative() {
		gain = min(gain, maxConservativeGain)
	}
	if p.isStarting && rtt < base+target/2 {
		gain = max(gain, startGain)
	}
	// The constant term makes streams that share a link converge on equal rates.
	supportedBytes := min(int(gain*float64(usedBytes))+minPacedSegmentBytes, maxPacedWindowBytes)
	if rtt <= base+target {
		p.windowBytes = max(p.windowBytes, supportedBytes)
	}

	p.round.minRTT = min(p.round.minRTT, rtt)
	p.round.maxBytes = max(p.round.maxBytes, supportedBytes)
	p.round.sampleCount++
	p.round.rttSum += rtt
	if now.Sub(p.round.startTime) >= max(base, minRound) {
		p.finishRound(now)
	}
}

func (p *pacer) finishRound(now time.Time) {
	base, target := p.getDelays()
	previousDelay := p.roundRTT - base
	p.roundRTT = p.round.minRTT
	queueDelay := p.roundRTT - base
	// On an erratic path, a small excess in one round may be chance.
	isConfirmed := !p.isErratic(now) || previousDelay > target || queueDelay > 3*target
	if queueDelay > target && isConfirmed {
		p.isStarting = false
		p.windowBytes = max(p.round.maxBytes, minPacedWindowBytes)
	}
	if !p.isStarting || p.isErratic(now) {
		meanRTT := p.round.rttSum / time.Duration(p.round.sampleCount)
		p.spread += (meanRTT - p.roundRTT - p.spread) / 8
	}
	if p.isConservative() && queueDelay < 0 { // a calibration has taken a stall for noise
		p.baseline.noise = max(0, p.baseline.noise+queueDelay)
	}
	p.round = newRound(now)
	p.peakWindowBytes = max(p.peakWindowBytes, p.windowBytes)
	p.calibrateIfLimited(now, queueDelay, previousDelay, target)
}
