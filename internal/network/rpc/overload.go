package rpc

import (
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	// overloadCheckInterval spaces the samples of the backlog.
	overloadCheckInterval = 200 * time.Millisecond
	// sheddingGrowthCount is the number of samples in a row with a larger backlog that starts the shedding.
	sheddingGrowthCount = 2
	// overloadEndDelay without a refusal ends an overload. It exceeds the time in which a window doubles.
	overloadEndDelay = 500 * time.Millisecond
	// While it sheds, a client lets a write wait for its timeout over timeoutsPerWait, and at least minShedWait.
	timeoutsPerWait = 25
	minShedWait     = 50 * time.Millisecond
)

// overloadState tells a backlog that will drain, as after a failover, a burst or with many blocking callers, from one
// that grows although the leader works at its capacity. Only the second makes writes fail early. See
// journal/write-queue.md.
type overloadState struct {
	isActive    bool
	refusedAt   time.Duration // when the leader or this client last refused a write
	succeededAt time.Duration
	checkAt     time.Duration
	// hasProgress means that a write succeeded since the last sample.
	hasProgress  bool
	pendingCount int // at the last sample
	growthCount  int
}

func (o *overloadState) recordSuccess(now time.Duration) { o.hasProgress, o.succeededAt = true, now }

func (o *overloadState) recordRefusal(refused *call, now time.Duration) {
	o.isActive, o.refusedAt = true, now
	if o.succeededAt > refused.retry.failingSince {
		refused.retry.isFailing = false // the leader serves this client, and the write only waits for its turn
	}
}

func (o *overloadState) isShedding() bool { return o.isActive && o.growthCount >= sheddingGrowthCount }

func (o *overloadState) sampleBacklog(pendingCount int, now time.Duration) {
	switch {
	case !o.isActive || now < o.checkAt:
		return
	case now-o.refusedAt >= overloadEndDelay:
		*o = overloadState{}
		return
	case o.isShedding():
	case o.hasProgress && o.pendingCount > 0 && pendingCount > o.pendingCount:
		o.growthCount++
	default:
		o.growthCount = 0
	}
	o.checkAt, o.pendingCount, o.hasProgress = now+overloadCheckInterval, pendingCount, false
}

var errShed = protocol.Errorf(protocol.CodeOverloaded,
	"the leader is overloaded, and writes arrive faster than it accepts them")

// shouldShedLocked reports whether call has waited too long for an overloaded leader. It has no attempt in flight.
func (c *Client) shouldShedLocked(call *call) bool {
	isCandidate := call.effect == effectOnce && call.kind != protocol.KindChangeMembers && call.timeout > 0
	if !c.overload.isShedding() || !isCandidate || call.retry.isUnknown {
		return false
	}
	return c.clock.now-call.startedAt >= max(call.timeout/timeoutsPerWait, minShedWait)
}

func (c *Client) shedLocked(call *call) {
	c.overload.refusedAt = c.clock.now
	c.finishLocked(call, nil, errShed)
}

// getRemainingTime returns the MaxWait of an attempt of a write, or 0 if its caller has no deadline. The call waits
// at least that long: the client's clock can only be behind.
func (c *Client) getRemainingTime(write *call) time.Duration {
	if write.timeout <= 0 {
		return 0
	}
	return max(write.timeout-(c.clock.now-write.startedAt), 0) + tickInterval
}
