package mux

import "time"

// See journal/full-uplink.md.
const (
	// A pong is late if its round trip exceeds the lowest by minPongDelay.
	minPongDelay = 10 * time.Millisecond
	// A queue delays every pong. It takes minQueuePongs late ones in a row, whose arrivals span minQueueDuration.
	minQueuePongs    = 3
	minQueueDuration = 80 * time.Millisecond
	// Below minStallRTT only a queue, or a pause of a process, makes pongs late. Those of a pause arrive together.
	minLocalQueueDuration = 30 * time.Millisecond
	// On a path that loses packets, retransmissions can follow each other for longer than minQueueDuration.
	minLossyQueueDuration = 400 * time.Millisecond
	// Below minStallRTT a retransmission does not make a pong late.
	minStallRTT = minPongDelay
)

// delayDetector classifies the delay of pongs, which wait behind the data of their connection. A queue lasts while
// the link is full. A stall, such as a retransmission, lasts for about one round trip. Times are ages of the session.
type delayDetector struct {
	hasQueue bool

	// These describe the late pongs since the last one that was not late.
	lateCount     int
	firstLateTime time.Duration
	maxDelay      time.Duration

	stalls leakyBucket
	// stallExpiryTime is lossMemory after the last delay that may have been a retransmission.
	stallExpiryTime time.Duration
}

func (d *delayDetector) hasStalls(now time.Duration) bool { return d.stalls.isFrequent(now) }

func (d *delayDetector) recordPong(now, rtt, minRTT time.Duration, isLossy bool) {
	delay := rtt - minRTT
	if delay < minPongDelay {
		d.endDelay(now, minRTT)
		return
	}
	if d.lateCount == 0 {
		d.firstLateTime = now
	}
	d.lateCount++
	d.maxDelay = max(d.maxDelay, delay)
	var minDuration time.Duration
	switch {
	case minRTT < minStallRTT:
		minDuration = minLocalQueueDuration
	case isLossy || now < d.stallExpiryTime:
		minDuration = minLossyQueueDuration
	default:
		minDuration = minQueueDuration
	}
	d.hasQueue = d.hasQueue || d.lateCount >= minQueuePongs && now-d.firstLateTime >= minDuration
}

func (d *delayDetector) endDelay(now, minRTT time.Duration) {
	mayBeStall := !d.hasQueue && minRTT >= minStallRTT && d.maxDelay >= minRTT/2
	if mayBeStall {
		d.stallExpiryTime = now + lossMemory
	}
	// A ping may meet only the end of a retransmission, but scheduling causes delays of that length too.
	if mayBeStall && d.maxDelay >= minRTT {
		d.stalls.recordEvent(now)
	}
	d.hasQueue, d.lateCount, d.maxDelay = false, 0, 0
}
