package feed

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/suspend"
)

// UnknownStaleness is the staleness of a node that has not been in contact with
// a quorum, through any chain of upstreams, since its start.
const UnknownStaleness = time.Duration(math.MaxInt64)

// freshness tracks the fresh time of a store: the store reflects every write
// that was acknowledged before it. Times are readings of getClock, so no two
// nodes' clocks need to agree.
//
// Each forward step of the wall clock adds to getClock, so its readings can wrap around. Only their differences have
// a meaning, and those stay valid because maxStaleness and maxSuspendDuration add up to less than math.MaxInt64.
type freshness struct {
	origin time.Time

	// mutex orders the replacements of state. Readers do not take it: each leaf's sender and heartbeats read the state,
	// and the apply loop must not queue behind them.
	mutex sync.Mutex
	state atomic.Pointer[freshnessState]
}

// freshnessState is immutable once it is stored.
type freshnessState struct {
	clock     suspendAwareClock
	isKnown   bool
	freshTime time.Duration
	changed   chan struct{}
}

func newFreshness() *freshness {
	f := &freshness{origin: time.Now()}
	f.state.Store(&freshnessState{changed: make(chan struct{})})
	return f
}

// getClock includes suspends, during which the monotonic clock stops.
func (f *freshness) getClock() time.Duration {
	stored := f.state.Load()
	clock, next := f.readClock(stored)
	if (next.clock.wallOffset-stored.clock.wallOffset).Abs() < maxUnstoredDrift && next.freshTime == stored.freshTime {
		return clock
	}
	return f.storeClock()
}

func (f *freshness) storeClock() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clock, next := f.readClock(f.state.Load())
	f.state.Store(&next)
	return clock
}

// readClock also returns what stored must become after that reading.
func (f *freshness) readClock(stored *freshnessState) (clock time.Duration, next freshnessState) {
	now, next := time.Now(), *stored
	// The kernel's total shows a suspend that a backward step of the wall clock hides.
	clock = next.clock.observe(now.Sub(f.origin)+suspend.GetTotal(), now.Round(0).Sub(f.origin.Round(0)))
	// Otherwise enough steps without contact would wrap the staleness, and the store would seem current.
	if clock-next.freshTime > maxStaleness {
		next.freshTime = clock - maxStaleness
	}
	return clock, next
}

// getJumpTotal returns the part of getClock that is due to jumps of the wall clock, and so may not have elapsed.
func (f *freshness) getJumpTotal() time.Duration { return f.state.Load().clock.suspendedDuration }

const (
	// minSuspendDuration exceeds the jitter between the two readings of time.Now, which must not accumulate.
	minSuspendDuration = 100 * time.Millisecond
	// maxUnstoredDrift, of the wall clock from the monotonic one, needs no new state.
	maxUnstoredDrift = minSuspendDuration / 10
	// maxSuspendDuration is the most that one step of the wall clock adds to getClock.
	maxSuspendDuration = 10 * 365 * 24 * time.Hour
	// maxStaleness is the value at which a known staleness stops growing.
	maxStaleness = maxSuspendDuration
)

// suspendAwareClock is the monotonic clock plus each forward jump of the wall clock,
// which it takes for a suspend. It ignores a backward jump, so it only moves forward.
type suspendAwareClock struct{ wallOffset, suspendedDuration time.Duration }

func (c *suspendAwareClock) observe(monotonicTime, wallTime time.Duration) time.Duration {
	wallOffset := wallTime - monotonicTime
	if jump := wallOffset - c.wallOffset; jump >= minSuspendDuration {
		c.suspendedDuration += min(jump, maxSuspendDuration)
	}
	c.wallOffset = wallOffset
	return monotonicTime + c.suspendedDuration
}

func (f *freshness) advance(freshTime time.Duration) {
	if clock := f.getClock(); freshTime-clock > 0 {
		freshTime = clock
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if stored := f.state.Load(); !stored.isKnown || freshTime-stored.freshTime > 0 {
		f.state.Store(&freshnessState{
			clock: stored.clock, isKnown: true, freshTime: freshTime, changed: make(chan struct{}),
		})
		close(stored.changed)
	}
}

// getFreshTime also returns a channel that is closed at the next advance.
func (f *freshness) getFreshTime() (freshTime time.Duration, isKnown bool, changed <-chan struct{}) {
	stored := f.state.Load()
	return stored.freshTime, stored.isKnown, stored.changed
}

func (f *freshness) getStaleness() time.Duration {
	freshTime, isKnown, _ := f.getFreshTime()
	if !isKnown {
		return UnknownStaleness
	}
	return min(max(0, f.getClock()-freshTime), maxStaleness)
}
