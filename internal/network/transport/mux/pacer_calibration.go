package mux

import "time"

const (
	// A calibration follows after this many rounds in which the delay kept the window from growing.
	maxLimitedRounds = 2
	// One that finds no more noise is not repeated for settledDuration, unless the delay is large.
	// That time doubles with each further one.
	settledDuration  = time.Second
	maxNoiseIncrease = 48 * time.Millisecond
	// Jitter above minGrowingNoise grows with the rate. Smaller noise is usually a busy host's, and does not.
	minGrowingNoise = 2 * minTargetDelay
	// A stream is starved once its window has fallen to 1/starvationFactor of its peak.
	starvationFactor = 6
	// A calibration of a conservative stream raises the noise to at most
	// minNoiseLimit + persistentDelayFactor x the delay that all recent round trips share.
	minNoiseLimit         = 6 * time.Millisecond
	persistentDelayFactor = 3
)

// isStarved reports whether the window is too small for a fair share among a few paced streams.
func (p *pacer) isStarved() bool {
	return p.windowBytes <= p.peakWindowBytes/starvationFactor
}

func (p *pacer) startCalibration(now time.Time) {
	_, target := p.getDelays()
	excess := min(max(p.roundRTT-p.baseline.getMinRTT(), 0), maxNoise)
	// The margin is for a stream that has only a part of the link, and so drains the queue slowly.
	p.baseline.startCalibration(now, excess+max(target, 2*minTargetDelay))
}

// calibrateIfLimited takes the queueing delays of the last two rounds.
func (p *pacer) calibrateIfLimited(now time.Time, queueDelay, previousDelay, target time.Duration) {
	// A queue of paced streams stays near their target, so only a larger delay is suspect on a smooth path.
	isLarge := queueDelay > 2*target
	isSeekingRate := p.isStarved() || p.isErratic(now) && !p.ceiling.hasFilledLink()
	mayBeNoise := isLarge || isSeekingRate && now.After(p.settledEndTime) && queueDelay > target/2
	isQueueGrowing := p.ceiling.hasFilledLink() && queueDelay > previousDelay+target
	if !mayBeNoise || isQueueGrowing {
		p.limitedRoundCount = 0
		return
	}
	p.limitedRoundCount++
	roundLimit := maxLimitedRounds
	if p.ceiling.hasFilledLink() { // the link has been full, so a queue is the likelier cause
		roundLimit *= 2
	}
	if p.limitedRoundCount >= roundLimit {
		p.startCalibration(now)
	}
}

// getNoiseLimit returns the most noise that recent round trips support. One host stall can delay
// every sample of a calibration, but only jitter or a constant delay also raises the recent minimum.
func (p *pacer) getNoiseLimit() time.Duration {
	persistentDelay := max(0, p.recentMinimum.getRTT()-p.baseline.getMinRTT())
	return minNoiseLimit + persistentDelayFactor*persistentDelay
}

func (p *pacer) finishCalibration(now time.Time, noise time.Duration) {
	_, target := p.getDelays()
	meanRTT := p.baseline.getSampleMeanRTT()
	change := meanRTT - p.fullRateRTT
	p.ceiling.recordEmptyQueue(meanRTT)
	p.limitedRoundCount, p.round = 0, newRound(now)

	// The queue may not have drained in time. Small steps let the window shrink in between.
	maxIncrease := maxNoiseIncrease
	switch {
	case p.ceiling.hasFilledLink() && change.Abs() > max(minQueueDelay, p.spread): // a queue is draining or growing
		maxIncrease = 0
	case p.ceiling.hasFilledLink(): // the link has been full at the present baseline
		maxIncrease /= 2
	case p.isErratic(now) && !p.isLossy && noise > minGrowingNoise: // the rate is still to rise
		noise += min(p.spread, noise)
	}
	increase := min(noise-p.baseline.noise, maxIncrease)
	if increase > 0 && increase <= 2*target && !p.isErratic(now) && !p.isStarved() {
		// Streams with unaligned clocks would each adopt the other's queue, and add their own to it.
		increase = 0
	}
	if p.isConservative() {
		increase = min(increase, max(0, p.getNoiseLimit()-p.baseline.noise))
	}
	p.baseline.noise += increase
	if increase < target/2 {
		p.settledEndTime = now.Add(settledDuration << min(p.settledCount, 3))
		p.settledCount++
	} else {
		p.isStarting, p.settledCount, p.peakWindowBytes = true, 0, 0
	}

	// A stream with a small share of the link drains the queue slowly.
	if p.ceiling.hasFilledLink() && change < -minQueueDelay && meanRTT > p.baseline.getMinRTT()+2*minQueueDelay {
		p.fullRateRTT = meanRTT
		p.nextSendTime = now.Add(min(meanRTT-p.baseline.getRTT(), maxNoise))
		p.startCalibration(now)
	}
}
