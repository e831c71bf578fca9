package mux

import "time"

// The pacer keeps a bulk stream from filling a router's queue. Each
// acknowledgement yields a round trip and a delivery rate, and the window is
//
//	delivery rate x (base round trip + target queueing delay)
//
// so the stream fills an idle link, holds the queue near the target, and gives
// up whatever rate other traffic takes. See journal/pacing.md.
const (
	minTargetDelay = 8 * time.Millisecond

	// Jitter, from a radio or a busy CPU, is added to the target up to this limit.
	// Otherwise it would pass for a queue, and the link would idle.
	maxJitterAllowance = 16 * time.Millisecond

	minPacedSegmentBytes    = 4 << 10
	minPacedWindowBytes     = 2 * minPacedSegmentBytes
	initialPacedWindowBytes = 32 << 10
	maxPacedWindowBytes     = 32 << 20

	// The window shrinks only if every sample of a round, of at least minRound,
	// exceeds the target. Scheduling noise delays some samples; a queue delays all.
	minRound = 40 * time.Millisecond

	// The base round trip is the minimum of the last basePeriodCount periods, so
	// that it follows a route change. Every paced stream pauses at the start of a
	// period to empty the queue. Periods are aligned to the wall clock, so streams
	// that share a link pause together, and none takes another's queue for its base.
	basePeriod      = 5 * time.Second
	basePeriodCount = 3

	// A lost packet holds up the acknowledgements of everything behind it, although that
	// has left the queue. So on a lossy path a stream keeps its rate while acknowledgements
	// are absent, up to lossWindowFactor windows. See journal/packet-loss.md.
	lossWindowFactor = 4

	// maxBurst is how far sending may run ahead of the rate; timers are no finer.
	maxBurst = 2 * time.Millisecond
)

type pacedSegment struct {
	sendTime  time.Time
	size      int
	usedBytes int // of the window, this segment included
}

type pacer struct {
	windowBytes   int
	inFlightBytes int
	segments      []pacedSegment
	nextSendTime  time.Time
	isStarting    bool // no queue has been seen yet, so the window grows faster
	isLossy       bool
	ackTime       time.Time

	period   int64
	baseRTTs [basePeriodCount]time.Duration // newest first

	jitter time.Duration // smoothed: a round's mean round trip less its minimum

	roundStart       time.Time
	roundSampleCount int
	roundRTTSum      time.Duration
	roundMinRTT      time.Duration
	roundMaxBytes    int // the largest window that a sample of this round supports
}

const unknownRTT = time.Hour

func newPacer(now time.Time, stats Stats) *pacer {
	p := &pacer{windowBytes: initialPacedWindowBytes, isStarting: true, period: getPeriod(now)}
	for index := range p.baseRTTs {
		p.baseRTTs[index] = unknownRTT
	}
	if stats.AnsweredPing > 0 {
		p.baseRTTs[1] = stats.MinRTT
	}
	p.startRound(now)
	return p
}

func getPeriod(now time.Time) int64 { return now.UnixNano() / int64(basePeriod) }

func (p *pacer) startRound(now time.Time) {
	p.roundStart, p.roundMinRTT, p.roundMaxBytes = now, unknownRTT, 0
	p.roundSampleCount, p.roundRTTSum = 0, 0
}

// getDelays returns the base round trip and the target queueing delay. The
// target grows on long paths, because the window grows by target/base per round trip.
func (p *pacer) getDelays() (base, target time.Duration) {
	base = unknownRTT
	for _, rtt := range p.baseRTTs {
		base = min(base, rtt)
	}
	if base == unknownRTT {
		base = 0
	}
	if p.isLossy { // retransmissions would pass for jitter
		return base, max(minTargetDelay, base/8)
	}
	return base, max(minTargetDelay, base/8) + min(p.jitter, maxJitterAllowance)
}

// getAllowance returns the size of the next segment, or 0 and the time to retry.
// A zero time means that only an acknowledgement will help.
func (p *pacer) getAllowance(now time.Time) (byteCount int, wakeTime time.Time) {
	if period := getPeriod(now); period != p.period {
		p.period = period
		copy(p.baseRTTs[1:], p.baseRTTs[:])
		p.baseRTTs[0] = unknownRTT
		_, target := p.getDelays()
		p.nextSendTime = now.Add(3*target + maxBurst)
	}
	byteCount = min(max(p.windowBytes/16, minPacedSegmentBytes), MaxSegmentBytes)
	if p.inFlightBytes+byteCount > p.windowBytes {
		if !p.isLossy || p.inFlightBytes+byteCount > lossWindowFactor*p.windowBytes {
			return 0, time.Time{}
		}
		// A queue only slows acknowledgements, and each one postpones this.
		base, target := p.getDelays()
		interval := (base + target) * time.Duration(byteCount) / time.Duration(p.windowBytes)
		if wakeTime = p.ackTime.Add(2 * interval); now.Before(wakeTime) {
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
	p.segments = append(p.segments, pacedSegment{now, size, usedBytes})
	// Spreading the window over 7/8 of the base round trip avoids bursts without limiting the rate.
	base, target := p.getDelays()
	spread := base * 7 / 8
	if p.inFlightBytes > p.windowBytes { // no acknowledgement limits the rate
		spread = base + target
	}
	if p.nextSendTime.Before(now) {
		p.nextSendTime = now
	}
	p.nextSendTime = p.nextSendTime.Add(spread * time.Duration(size) / time.Duration(p.windowBytes))
}

// recordAck handles the acknowledgement of the oldest segment, and reports whether there was one.
func (p *pacer) recordAck(now time.Time) bool {
	if len(p.segments) == 0 {
		return false
	}
	segment := p.segments[0]
	p.segments = p.segments[1:]
	p.inFlightBytes -= segment.size
	p.ackTime = now

	rtt := max(now.Sub(segment.sendTime), time.Microsecond)
	p.baseRTTs[0] = min(p.baseRTTs[0], rtt)
	base, target := p.getDelays()
	gain := min(float64(base+target)/float64(rtt), 2)
	if p.isStarting && rtt < base+target/2 {
		gain = max(gain, 1.5)
	}
	// The constant term makes streams that share a link converge on equal rates.
	supportedBytes := min(int(gain*float64(segment.usedBytes))+minPacedSegmentBytes, maxPacedWindowBytes)
	if rtt <= base+target {
		p.windowBytes = max(p.windowBytes, supportedBytes)
	}

	p.roundMinRTT, p.roundMaxBytes = min(p.roundMinRTT, rtt), max(p.roundMaxBytes, supportedBytes)
	p.roundSampleCount++
	p.roundRTTSum += rtt
	if now.Sub(p.roundStart) >= max(base, minRound) {
		if p.roundMinRTT > base+target {
			p.isStarting = false
			p.windowBytes = max(p.roundMaxBytes, minPacedWindowBytes)
		}
		if !p.isStarting {
			p.jitter += (p.roundRTTSum/time.Duration(p.roundSampleCount) - p.roundMinRTT - p.jitter) / 8
		}
		p.startRound(now)
	}
	return true
}
