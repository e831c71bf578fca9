package simnet

import (
	"math"
	"time"
)

// ipPayloadBytes is what one IP packet of 1,500 bytes carries.
const ipPayloadBytes = 1448

// queue is a bottleneck with an unbounded FIFO buffer. A rate of 0 is unlimited.
type queue struct {
	bytesPerSecond int
	busyUntil      time.Time
}

// enqueue returns when byteCount bytes that enter at entryTime have left.
func (q *queue) enqueue(entryTime time.Time, byteCount int) time.Time {
	if q.bytesPerSecond == 0 {
		return entryTime
	}
	if q.busyUntil.Before(entryTime) {
		q.busyUntil = entryTime
	}
	q.busyUntil = q.busyUntil.Add(time.Duration(byteCount) * time.Second / time.Duration(q.bytesPerSecond))
	return q.busyUntil
}

// scheduleLocked returns when byteCount bytes that are sent now arrive, and whether they are retransmitted.
func (n *Network) scheduleLocked(from, to *Host, byteCount int) (arrivalTime time.Time, isLost bool) {
	link, now := n.getLinkLocked(from, to), time.Now()
	departureTime := now
	// Each queue counts from now. A packet that waits in one must not reserve the next for the future.
	for _, bottleneck := range []*queue{&from.uplink, &link.queue, &to.downlink} {
		if exitTime := bottleneck.enqueue(now, byteCount); exitTime.After(departureTime) {
			departureTime = exitTime
		}
	}
	delay := n.getDelayLocked(from, to)
	if link.jitter > 0 {
		delay += time.Duration(n.random.Int64N(int64(link.jitter)))
	}
	if link.lossRatio > 0 {
		ipPacketCount := math.Ceil(float64(byteCount) / ipPayloadBytes)
		roundTrip := n.getDelayLocked(from, to) + n.getDelayLocked(to, from)
		for chance := 1 - math.Pow(1-link.lossRatio, ipPacketCount); n.random.Float64() < chance; {
			// The sender waits a quarter of the round trip for reordering. The copy can be lost too.
			delay += roundTrip * 5 / 4
			chance, isLost = min(link.lossRatio, 0.5), true
		}
	}
	return departureTime.Add(delay), isLost
}

// GetQueueDelay returns how long a byte that from sent to to now would wait for bandwidth.
func (n *Network) GetQueueDelay(from, to string) (delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	source, destination := n.getHostLocked(from), n.getHostLocked(to)
	link := n.getLinkLocked(source, destination)
	for _, bottleneck := range []*queue{&source.uplink, &link.queue, &destination.downlink} {
		delay = max(delay, time.Until(bottleneck.busyUntil))
	}
	return delay
}
