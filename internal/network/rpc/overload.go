package rpc

import (
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	// backlogSampleInterval spaces the samples of the backlog.
	backlogSampleInterval = 200 * time.Millisecond
	// overloadGrowthCount is the number of samples in a row, each with a new peak, that make a backlog an overload.
	overloadGrowthCount = 4
	// timeoutsPerBurst limits a burst: a backlog that has grown for less than a write's timeout over this may be an
	// import that takes that long to submit, so the write fails early only if it would miss its deadline.
	timeoutsPerBurst = 4
	// overloadEndDelay without a refusal or a new peak ends an overload.
	overloadEndDelay = 500 * time.Millisecond
	// In an overload, a write may wait in the client for its timeout over timeoutsPerWait, and at least minAllowedWait.
	timeoutsPerWait = 25
	minAllowedWait  = 50 * time.Millisecond
	// Below slowBytesPerSecond, the limit is probably the client's own link, and its backlog harms no other client.
	// Unless the leader refuses writes too, a write then fails early only if it would not be sent before its deadline.
	slowBytesPerSecond = 256 << 10
)

var errOverload = protocol.Errorf(protocol.CodeOverloaded,
	"writes arrive faster than the leader, or the link to it, accepts them")

// writeBacklog counts the writes that use the write window. It tells a backlog that will drain, as after a failover,
// a burst or with many blocking callers, from one that grows while writes succeed. Only the second is an overload,
// in which writes fail early. See journal/write-window.md. Its times are on the client's clock.
type writeBacklog struct {
	pendingBytes int64
	// unsentBytes is the part of pendingBytes with no attempt in flight.
	unsentBytes int64

	sampledAt time.Duration
	// peakBytes is the highest sample of pendingBytes since writes began to wait.
	peakBytes   int64
	growthCount int
	// overloadedAt is the start of the overload or its last refusal or peak, whichever is latest.
	overloadedAt time.Duration
	// isSharedLimit is set if, since writes began to wait, the leader has refused one or the rate was not slow.
	isSharedLimit bool
}

func (b *writeBacklog) isOverloaded() bool { return b.growthCount >= overloadGrowthCount }

// mayBeBurst reports whether the backlog has grown for too short a time to refuse a write that has timeout.
func (b *writeBacklog) mayBeBurst(timeout time.Duration) bool {
	return time.Duration(b.growthCount)*backlogSampleInterval < timeout/timeoutsPerBurst
}

// recordTransition must see each change of the state of a write, before it happens.
func (b *writeBacklog) recordTransition(write *call, next callState) {
	switch {
	case write.state == callNew:
		b.pendingBytes += write.chargedBytes
	case next == callFinished:
		b.pendingBytes -= write.chargedBytes
	}
	if write.state.isUnsent() {
		b.unsentBytes -= write.chargedBytes
	}
	if next.isUnsent() {
		b.unsentBytes += write.chargedBytes
	}
}

// sampleGrowth runs on each tick. succeededAt is the time of the last successful write, and isWaiting says whether
// the unsent writes take longer than minAllowedWait.
func (b *writeBacklog) sampleGrowth(succeededAt time.Duration, isWaiting bool, now time.Duration) {
	if now-b.sampledAt < backlogSampleInterval {
		return
	}
	switch {
	case isWaiting && succeededAt > b.sampledAt && b.pendingBytes > b.peakBytes:
		b.growthCount, b.overloadedAt = b.growthCount+1, now
	case b.isOverloaded() && now-b.overloadedAt < overloadEndDelay:
	case b.isOverloaded() || !isWaiting:
		b.peakBytes, b.growthCount, b.isSharedLimit = 0, 0, false
	default:
		b.growthCount = 0
	}
	if isWaiting {
		b.peakBytes = max(b.peakBytes, b.pendingBytes)
	}
	b.sampledAt = now
}

// restartGrowth keeps the ramp of a new leader from counting as the growth that began with the outage before it.
func (b *writeBacklog) restartGrowth() {
	if !b.isOverloaded() {
		b.growthCount = 0
	}
}

// overloadGuard limits the writes in flight, and refuses a write that would wait too long behind the backlog.
type overloadGuard struct {
	*clientState

	window  writeWindow
	backlog writeBacklog
}

// getAllowedWaitLocked returns how long write may wait before it is sent. isLimited is false if it must not fail early.
func (g *overloadGuard) getAllowedWaitLocked(write *call) (wait time.Duration, isLimited bool) {
	isCandidate := write.backlog != nil && write.effect == effectOnce && write.timeout > 0 && !write.retry.isUnknown
	switch {
	case !isCandidate || !g.backlog.isOverloaded():
		return 0, false
	case !g.backlog.isSharedLimit || g.backlog.mayBeBurst(write.timeout):
		return 2 * write.timeout, true
	default:
		return max(write.timeout/timeoutsPerWait, minAllowedWait), true
	}
}

// wouldWaitTooLongLocked reports whether the backlog ahead of started takes over half of its allowed wait.
// The other half is the margin for an error in window.getRate.
func (g *overloadGuard) wouldWaitTooLongLocked(started *call) bool {
	wait, isLimited := g.getAllowedWaitLocked(started)
	aheadBytes := g.backlog.unsentBytes - started.chargedBytes
	return isLimited && float64(aheadBytes) > g.window.getRate()*wait.Seconds()/2
}

// hasWaitedTooLongLocked is for a call that has no attempt in flight.
func (g *overloadGuard) hasWaitedTooLongLocked(waiting *call) bool {
	wait, isLimited := g.getAllowedWaitLocked(waiting)
	return isLimited && g.clock.now-waiting.startedAt >= wait
}

func (g *overloadGuard) refuseLocked(write *call) {
	g.backlog.overloadedAt = g.clock.now
	g.finishLocked(write, nil, errOverload)
}

// recordAnswerLocked passes the first result of the attempt of answered, which may be nil, to the write window.
func (g *overloadGuard) recordAnswerLocked(answered *call, answer result, now time.Time) {
	if answered == nil || answered.flight.path == nil {
		return
	}
	flight := answered.flight
	answered.endFlight()
	if g.backlog.isOverloaded() {
		flight.path.undoStep()
	}
	switch {
	case answer.refusal == nil || answer.entry != protocol.EntryID{}:
		g.window.recordOutcome(flight, now)
	case answer.refusal.Code == protocol.CodeOverloaded:
		g.window.recordRefusal(flight, now)
		g.backlog.isSharedLimit = true
	default: // other refusals do not pass the leader's queue, so they say nothing about it
	}
}

// observeBacklogLocked runs on each tick.
func (g *overloadGuard) observeBacklogLocked() {
	if g.backlog.unsentBytes == 0 {
		g.window.endCongestionIfIdle(time.Now())
	}
	isWaiting := float64(g.backlog.unsentBytes) > g.window.getRate()*minAllowedWait.Seconds()
	if isWaiting && g.window.getRate() >= slowBytesPerSecond {
		g.backlog.isSharedLimit = true
	}
	g.backlog.sampleGrowth(g.writeSucceededAt, isWaiting, g.clock.now)
}

// getRemainingTime returns the MaxWait of an attempt of a write, or 0 if its caller has no deadline. The call waits
// at least that long: the client's clock can only be behind.
func (g *overloadGuard) getRemainingTime(write *call) time.Duration {
	if write.timeout <= 0 {
		return 0
	}
	return max(write.timeout-(g.clock.now-write.startedAt), 0) + tickInterval
}
