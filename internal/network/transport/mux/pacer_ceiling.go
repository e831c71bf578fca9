package mux

import "time"

// On an erratic path a window cannot keep the queue short: the bytes in flight must cover the
// longest delay, and they wait in the queue whenever the delay is shorter. A ceiling on the rate
// can. It rises slowly until the mean round trip does, and is then cut to below the delivery rate.
// If the round trip does not fall in response, a long calibration finds the cause. See journal/pacing-noise.md.
const (
	// minBlockDuration is long enough for a mean to average out jitter.
	minBlockDuration = 300 * time.Millisecond
	// A block shows a queue if its mean exceeds the usual one by minQueueDelay and twice the deviation.
	minQueueDelay = 12 * time.Millisecond
	cutFactor     = 0.9
	// A cut is judged by the block that ends verdictBlockCount blocks later.
	verdictBlockCount = 2
	// After a cut the ceiling rises by minCeilingStep in each block. Once it
	// has passed the rate of the cut, the step grows by stepGrowth in each block.
	minCeilingStep = 0.007
	maxCeilingStep = 0.1
	stepGrowth     = 1.25
)

// block holds the acknowledgements of at least minBlockDuration.
type block struct {
	startTime   time.Time
	byteCount   int
	sampleCount int
	rttSum      time.Duration
	// isEmptyAtEnd means that a segment in the second half met no queue, whatever the mean says.
	isEmptyAtEnd bool
}

// blockResult describes a finished block. Rates are in bytes per second.
type blockResult struct {
	meanRTT      time.Duration
	deliveryRate float64
}

type ceiling struct {
	rate float64 // 0 without a limit
	step float64

	block    block
	previous blockResult
	peakRate float64 // a decaying maximum of the delivery rate
	usualRTT time.Duration
	// deviation is smoothed: how far the mean falls by chance from one block to the next.
	deviation time.Duration

	cut                blockResult // what caused the last cut
	blocksUntilVerdict int
}

func newCeiling(now time.Time) ceiling { return ceiling{block: block{startTime: now}} }

func (c *ceiling) isSet() bool { return c.rate > 0 }

// hasFilledLink reports whether the stream has met a queue near or above its present rate.
func (c *ceiling) hasFilledLink() bool { return c.cut.deliveryRate > 0 }

func (c *ceiling) getSendInterval(byteCount int) time.Duration {
	if !c.isSet() {
		return 0
	}
	return getTransferTime(byteCount, c.rate)
}

func getTransferTime(byteCount int, rate float64) time.Duration {
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}

// discardBlock leaves out a time in which a calibration set the rate.
func (c *ceiling) discardBlock(now time.Time) { c.block = block{startTime: now} }

// ceilingAdvice is what the pacer must do besides keeping to the rate.
type ceilingAdvice struct {
	// pause drains the queue that has caused a cut.
	pause            time.Duration
	needsCalibration bool
}

func (c *ceiling) recordAck(now time.Time, byteCount int, rtt, minRTT time.Duration) (advice ceilingAdvice) {
	c.block.byteCount += byteCount
	c.block.sampleCount++
	c.block.rttSum += rtt
	if rtt < minRTT+minQueueDelay && now.Sub(c.block.startTime) > minBlockDuration/2 {
		c.block.isEmptyAtEnd = true
	}
	elapsed := now.Sub(c.block.startTime)
	if elapsed < max(minBlockDuration, c.usualRTT) {
		return advice
	}
	result := blockResult{
		meanRTT:      c.block.rttSum / time.Duration(c.block.sampleCount),
		deliveryRate: float64(c.block.byteCount) / elapsed.Seconds(),
	}
	c.peakRate = max(0.95*c.peakRate, result.deliveryRate)
	switch {
	case c.usualRTT == 0:
		c.usualRTT = result.meanRTT
	case c.blocksUntilVerdict > 0:
		advice.needsCalibration = c.judgeCut(result)
	case !c.block.isEmptyAtEnd && c.showsQueue(result):
		advice.pause = min(result.meanRTT-c.usualRTT, maxNoise)
		c.cutRate(result)
	default:
		c.raiseRate(result)
	}
	c.previous = result
	c.discardBlock(now)
	return advice
}

func (c *ceiling) showsQueue(result blockResult) bool {
	threshold := minQueueDelay + 2*c.deviation
	increase, previousIncrease := result.meanRTT-c.usualRTT, c.previous.meanRTT-c.usualRTT
	switch {
	case result.deliveryRate > 1.2*c.previous.deliveryRate:
		// A full link delivers no more. Jitter delays a denser flow more.
		return false
	case c.isSet() && c.rate > 0.97*c.cut.deliveryRate:
		// A queue is expected here.
		return increase > threshold
	default:
		return increase > 3*threshold || min(increase, previousIncrease) > threshold
	}
}

func (c *ceiling) cutRate(result blockResult) {
	// One block's delivery rate is as noisy as the delay at its two ends.
	if c.isSet() {
		result.deliveryRate = min(1.05*max(result.deliveryRate, c.previous.deliveryRate), c.rate)
		result.deliveryRate = max(result.deliveryRate, c.rate/2) // the sender may have stalled
	} else {
		result.deliveryRate = max(result.deliveryRate, 0.85*c.peakRate)
	}
	c.rate, c.step = cutFactor*result.deliveryRate, minCeilingStep
	c.cut, c.blocksUntilVerdict = result, verdictBlockCount
}

// judgeCut reports whether the round trip has failed to fall. Either the delay is not
// the stream's own, or the stream has too small a share of the link to drain it quickly.
func (c *ceiling) judgeCut(result blockResult) (isUnexplained bool) {
	c.blocksUntilVerdict--
	if c.blocksUntilVerdict > 0 || result.meanRTT < (c.cut.meanRTT+c.usualRTT)/2 {
		return false
	}
	c.usualRTT = min(result.meanRTT, c.cut.meanRTT) // recordEmptyQueue lowers it again if this is a queue
	return true
}

func (c *ceiling) raiseRate(result blockResult) {
	c.deviation += (max(0, c.previous.meanRTT-result.meanRTT) - c.deviation) / 8
	if result.meanRTT < c.usualRTT || !c.isSet() {
		c.usualRTT += (result.meanRTT - c.usualRTT) / 4
	} else { // slowly, so that a growing queue does not become usual
		c.usualRTT += (result.meanRTT - c.usualRTT) / 12
	}
	if c.rate > 1.01*c.cut.deliveryRate {
		c.step = min(stepGrowth*c.step, maxCeilingStep)
	}
	c.rate *= 1 + c.step
	switch {
	case min(result.deliveryRate, c.previous.deliveryRate) > 1.3*c.cut.deliveryRate:
		// The last cut was wrong, or the link has more room.
		c.rate, c.cut = 0, blockResult{}
	case c.rate > 2*c.peakRate: // the window or the application limits the rate
		c.rate = 0
	}
}

// recordEmptyQueue takes the mean round trip of a calibration, so that a standing queue cannot become usual.
func (c *ceiling) recordEmptyQueue(meanRTT time.Duration) {
	c.usualRTT = min(c.usualRTT, meanRTT+minQueueDelay+2*c.deviation)
}
