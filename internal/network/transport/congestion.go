package transport

import (
	"sync/atomic"
	"time"
)

// congestion is what the pings of a data connection between voters show. While it sends bulk data or has a
// queue, it is pinged on each fast tick. See journal/full-uplink.md. Times are on the run clock.
type congestion struct {
	sendingEndTime time.Duration // trafficDuration after it last sent bulk data
	queueEndTime   time.Duration // holdDown after its pongs last showed a queue
	pongTime       time.Duration

	// Streams read these without the mutex.
	hasQueue, hasStalls atomic.Bool
}

// HasQueue reports whether what this end sends has been waiting for bandwidth. It is only measured between voters.
func (s *Stream) HasQueue() bool { return s.conn.hasQueue.Load() }

// HasStalls reports whether the path often loses packets, or holds up data for a round trip.
// It is only measured between voters.
func (s *Stream) HasStalls() bool { return s.conn.hasStalls.Load() }

// observeCongestion runs on each tick, with the changes since the last one.
func (c *connection) observeCongestion(now time.Duration, sentBytes uint64, hasNewPong bool) {
	if !c.isBetweenVoters || c.lane != laneData {
		return
	}
	if sentBytes >= bulkBytesPerTick {
		c.sendingEndTime = now + trafficDuration
	}
	if hasNewPong {
		c.pongTime = now
	}
	if c.stats.HasQueue {
		c.queueEndTime = now + holdDown
	}
	c.hasQueue.Store(c.stats.HasQueue)
	c.hasStalls.Store(c.stats.HasStalls || c.stats.HasFrequentLoss)
}

func (c *connection) needsQueuePings(now time.Duration) bool {
	return now < c.sendingEndTime || now < c.queueEndTime
}

// isDelivering reports whether pings behind the data of the connection are still answered, however late.
func (c *connection) isDelivering(now time.Duration) bool {
	return now-c.pongTime <= stallTimeout+2*c.stats.RTT
}
