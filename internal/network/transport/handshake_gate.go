package transport

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A client dials every voter at once, and each connection starts with about 4 KB in each direction. Seven of them
// overflow the queue of a slow link, and then lose packets together with the first request. So a client starts few
// handshakes, and more while their replies arrive at once. See journal/send-window.md.
const (
	initialHandshakeLimit = 2
	// slowReplyDuration is how long the acceptor's first flight, of about 2 KB, takes to arrive at 400 kbit/s.
	slowReplyDuration = 40 * time.Millisecond
	// A handshake holds up others for two round trips and minHandshakeHold, or slowHandshakeHold on a slow link.
	// Its peer may be paused.
	minHandshakeHold  = 250 * time.Millisecond
	slowHandshakeHold = 1500 * time.Millisecond
	// A slow reply lengthens the timeouts of every connection by slowHandshakeHold, for slowHandshakeMemory.
	slowHandshakeMemory = 3 * time.Second
)

// handshakeGate limits the concurrent handshakes of a client. It is safe for concurrent use.
type handshakeGate struct {
	mutex         sync.Mutex
	limit         int
	holdEndTimes  []time.Time   // of the handshakes in progress
	released      chan struct{} // closed and replaced when one ends
	slowReplyTime time.Time     // when the last slow reply arrived
}

func newHandshakeGate() *handshakeGate {
	return &handshakeGate{limit: initialHandshakeLimit, released: make(chan struct{})}
}

// acquire waits until a handshake may start, and calls onWait at each waitInterval meanwhile.
// release takes the result of the handshake, which is nil after a failure.
func (g *handshakeGate) acquire(
	ctx context.Context, roundTrip, waitInterval time.Duration, onWait func(),
) (release func(dialed *link), err error) {
	for {
		holdEndTime, released := g.tryAcquire(roundTrip)
		if released == nil {
			return func(dialed *link) { g.release(holdEndTime, dialed) }, nil
		}
		onWait()
		select {
		case <-released:
		case <-time.After(min(waitInterval, time.Until(holdEndTime))):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// tryAcquire returns the end of the caller's hold and nil, or else the earliest end of another and g.released.
func (g *handshakeGate) tryAcquire(roundTrip time.Duration) (holdEndTime time.Time, released <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	g.holdEndTimes = slices.DeleteFunc(g.holdEndTimes, func(endTime time.Time) bool { return !endTime.After(now) })
	if len(g.holdEndTimes) >= g.limit {
		return slices.MinFunc(g.holdEndTimes, time.Time.Compare), g.released
	}
	holdEndTime = now.Add(2*roundTrip + max(minHandshakeHold, g.getQueueAllowanceLocked()))
	g.holdEndTimes = append(g.holdEndTimes, holdEndTime)
	return holdEndTime, nil
}

func (g *handshakeGate) release(holdEndTime time.Time, dialed *link) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if index := slices.Index(g.holdEndTimes, holdEndTime); index >= 0 {
		g.holdEndTimes = slices.Delete(g.holdEndTimes, index, index+1)
	}
	switch {
	case dialed == nil:
	case dialed.hasSlowReply:
		g.limit, g.slowReplyTime = 1, time.Now()
	default:
		g.limit++
	}
	close(g.released)
	g.released = make(chan struct{})
}

// getQueueAllowance returns how much later than usual a reply may arrive, as far as handshakes show.
func (g *handshakeGate) getQueueAllowance() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.getQueueAllowanceLocked()
}

func (g *handshakeGate) getQueueAllowanceLocked() time.Duration {
	if !g.slowReplyTime.IsZero() && time.Since(g.slowReplyTime) < slowHandshakeMemory {
		return slowHandshakeHold
	}
	return 0
}
