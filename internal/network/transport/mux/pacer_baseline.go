package mux

import "time"

// The baseline is the round trip that a paced stream would see without a queue of its own.
// The minimum round trip is too low for that. TCP delivers in order, so jitter and
// retransmissions delay every segment of a dense flow, and look like a standing queue.
//
// A calibration tells the two apart. The stream halves its rate until a queue of its own
// must have drained, and then measures what remains. See journal/pacing-noise.md.
const (
	// A calibration starts each period. Periods are aligned to the wall clock, so streams
	// that share a link slow down together, and none takes another's queue for noise.
	calibrationPeriod = 5 * time.Second
	// The minimum round trip is that of the last minRTTPeriodCount periods, so that it follows a route change.
	minRTTPeriodCount     = 3
	minCalibrationSamples = 4
	// maxNoise bounds what a wrong calibration can add to a queue.
	maxNoise = 200 * time.Millisecond
	// The first initialSampleCount segments of a stream meet no queue of its own, so they set the
	// noise without a calibration, up to maxInitialNoise.
	initialSampleCount = 4
	maxInitialNoise    = 24 * time.Millisecond

	unknownRTT = time.Hour
)

type calibrationState uint8

const (
	calibrationIdle       calibrationState = iota
	calibrationDraining                    // at half the rate
	calibrationSampling                    // at half the rate; these segments are the samples
	calibrationAwaitsAcks                  // at the full rate
)

type baseline struct {
	period  int64
	minRTTs [minRTTPeriodCount]time.Duration // newest first
	// noise is the delay above the minimum that remains at half the rate.
	noise time.Duration

	initialCount  int // of round trips, up to initialSampleCount
	initialMinRTT time.Duration

	state              calibrationState
	stateEndTime       time.Time
	sampleCount        int
	pendingSampleCount int
	sampleRTTSum       time.Duration
	sampleMinRTT       time.Duration
}

func newBaseline(now time.Time, stats Stats) baseline {
	b := baseline{period: getPeriod(now), initialMinRTT: unknownRTT}
	for index := range b.minRTTs {
		b.minRTTs[index] = unknownRTT
	}
	if stats.AnsweredPing > 0 {
		b.minRTTs[1] = stats.MinRTT
	}
	return b
}

func getPeriod(now time.Time) int64 { return now.UnixNano() / int64(calibrationPeriod) }

// advancePeriod reports whether a new period has begun.
func (b *baseline) advancePeriod(now time.Time) bool {
	period := getPeriod(now)
	if period == b.period {
		return false
	}
	b.period = period
	copy(b.minRTTs[1:], b.minRTTs[:])
	b.minRTTs[0] = unknownRTT
	return true
}

// getMinRTT returns 0 before the first sample.
func (b *baseline) getMinRTT() time.Duration {
	minRTT := unknownRTT
	for _, rtt := range b.minRTTs {
		minRTT = min(minRTT, rtt)
	}
	if minRTT == unknownRTT {
		return 0
	}
	return minRTT
}

func (b *baseline) getRTT() time.Duration { return b.getMinRTT() + b.noise }

func (b *baseline) recordRTT(rtt time.Duration) {
	b.minRTTs[0] = min(b.minRTTs[0], rtt)
}

func (b *baseline) recordInitialRTT(rtt time.Duration) {
	if b.initialCount == initialSampleCount {
		return
	}
	b.initialCount++
	b.initialMinRTT = min(b.initialMinRTT, rtt)
	b.noise = min(b.initialMinRTT-b.getMinRTT(), maxInitialNoise)
}

func (b *baseline) isSlowedDown() bool {
	return b.state == calibrationDraining || b.state == calibrationSampling
}

// startCalibration allows for a queue of up to queueDelay.
func (b *baseline) startCalibration(now time.Time, queueDelay time.Duration) {
	if b.state == calibrationIdle {
		b.state, b.stateEndTime = calibrationDraining, now.Add(2*queueDelay)
		b.sampleCount, b.sampleRTTSum, b.sampleMinRTT = 0, 0, unknownRTT
	}
}

// recordSend reports whether the segment that is sent at now is a sample.
func (b *baseline) recordSend(now time.Time, isLossy bool) (isSample bool) {
	hasElapsed := !now.Before(b.stateEndTime)
	if b.state == calibrationDraining && hasElapsed {
		duration := max(minRound, b.noise)
		if isLossy { // one retransmission must not delay every sample
			duration = max(duration, 3*b.getMinRTT()/2)
		}
		b.state, b.stateEndTime = calibrationSampling, now.Add(duration)
		hasElapsed = false
	}
	if b.state != calibrationSampling {
		return false
	}
	b.sampleCount++
	b.pendingSampleCount++
	if hasElapsed && b.sampleCount >= minCalibrationSamples {
		b.state = calibrationAwaitsAcks
	}
	return true
}

// recordSample returns the measured noise with the last sample of a calibration.
func (b *baseline) recordSample(rtt time.Duration) (noise time.Duration, isComplete bool) {
	b.pendingSampleCount--
	b.sampleRTTSum += rtt
	b.sampleMinRTT = min(b.sampleMinRTT, rtt)
	if b.state != calibrationAwaitsAcks || b.pendingSampleCount > 0 {
		return 0, false
	}
	b.state = calibrationIdle
	return min(max(b.sampleMinRTT-b.getMinRTT(), 0), maxNoise), true
}

func (b *baseline) getSampleMeanRTT() time.Duration {
	return b.sampleRTTSum / time.Duration(b.sampleCount)
}
