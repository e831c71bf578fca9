package feed

import (
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
)

// The upstream's side of an idle leaf; see idle.go.
const (
	maxPollInterval = time.Minute
	// Every idleCheckInterval the upstream compares its cost with the last one that it sent, and skips the entries
	// that the router has passed, long before that drops its matches.
	idleCheckInterval = time.Second
	// A log index without changes costs the leaf a write to its device. It is sent with every pollsPerIndex-th
	// heartbeat, or after minIdleIndexInterval if the leaf would have to replay maxIdleBacklogBytes on a reconnection.
	pollsPerIndex        = 12
	minIdleIndexInterval = 45 * time.Second
	maxIdleBacklogBytes  = DefaultLongReplayBytes / 2
)

// Poll is what an idle leaf says about itself.
type Poll struct {
	Leaf     identity.Key
	LogIndex uint64
	// Interval is the time until its next poll.
	Interval time.Duration
	// Staleness may be UnknownStaleness.
	Staleness time.Duration
}

// pollState passes the polls of a child from its reader to its sender.
type pollState struct {
	interval atomic.Int64 // in nanoseconds; 0 unless the child is idle
	// replyDue makes the sender bring its fresh time up to date, and then cause a heartbeat.
	replyDue chan struct{}
}

func (p *pollState) getInterval() time.Duration { return time.Duration(p.interval.Load()) }

func (p *pollState) isIdle() bool { return p.interval.Load() > 0 }

// endIdle follows each ping.
func (p *pollState) endIdle() {
	if p.interval.Swap(0) > 0 {
		syncutil.Notify(p.replyDue)
	}
}

func (c *child) handlePoll(payload []byte) error {
	request, err := wire.Decode(payload, readPoll)
	if err != nil {
		return err
	}
	c.observeClock(request.clock)
	c.appliedIndex.Store(request.raftIndex)
	c.isLagging.Store(false) // the leaf polls only while it is current
	c.sentAtPings = [len(c.sentAtPings)]uint64{}
	c.polls.interval.Store(int64(request.interval))
	syncutil.Notify(c.polls.replyDue)
	if onPoll := c.server.config.OnPoll; onPoll != nil {
		onPoll(Poll{Leaf: c.key, LogIndex: request.logIndex, Interval: request.interval, Staleness: request.staleness})
	}
	return nil
}

// computeCurrentCost is the cost for a heartbeat. An idle leaf lacks nothing, however old its index is.
func (c *child) computeCurrentCost() int {
	if c.polls.isIdle() && !c.isBehind.Load() {
		return c.server.computeCost(c, c.server.config.Store.Position().RaftIndex)
	}
	return c.server.computeCost(c, c.appliedIndex.Load())
}

// skipsHeartbeat is asked when the heartbeat timer fires. It reports whether the child is idle and needs none. A cost
// that calls for a move, or no longer does, is sent at once, after the sender has caught up.
func (c *child) skipsHeartbeat(sentCost int) bool {
	if !c.polls.isIdle() || c.isBehind.Load() {
		return false
	}
	if c.computeCurrentCost()/costFallback != sentCost/costFallback {
		syncutil.Notify(c.polls.replyDue)
	}
	return true
}

// isIndexDueWithHeartbeat reports whether the next heartbeat should move the leaf's log index.
func (s *logSender) isIndexDueWithHeartbeat() bool {
	if !s.polls.isIdle() {
		return s.sendsIndexWithHeartbeat() && !s.pending.IsEmpty()
	}
	age := time.Since(s.sendTime)
	return age >= pollsPerIndex*s.polls.getInterval() ||
		age >= minIdleIndexInterval && s.log.EstimateBytesAfter(s.sentIndex.Load()) >= maxIdleBacklogBytes
}

// isIndexExpiring reports whether the index of an idle leaf is in the older half of the log. Such a leaf holds back no
// log, so it gets the index without a poll, or it would need a snapshot after a reconnection.
func (s *logSender) isIndexExpiring() bool {
	if !s.polls.isIdle() {
		return false
	}
	baseIndex, _ := s.log.Base()
	return 2*s.log.EstimateBytesAfter(s.sentIndex.Load()) > s.log.EstimateBytesAfter(baseIndex)
}

// getHoldIndex returns the raft index after which the child needs the log.
func (s *logSender) getHoldIndex() uint64 {
	if s.polls.isIdle() && !s.isBehind.Load() {
		return s.scannedIndex
	}
	return min(s.appliedIndex.Load(), s.scannedIndex)
}

// replyToPoll follows the pass for pollState.replyDue. The heartbeat flushes the index, so that both share a packet.
func (s *logSender) replyToPoll() error {
	defer syncutil.Notify(s.heartbeatDue)
	if s.pending == nil || s.scannedIndex <= s.sentIndex.Load() || !s.isIndexDueWithHeartbeat() {
		return nil
	}
	s.defersFlush = true
	defer func() { s.defersFlush = false }()
	return s.sendCoalesced(s.pending.TakeEntry())
}
