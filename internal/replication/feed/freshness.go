package feed

import (
	"math"
	"sync"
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

	mutex     sync.Mutex
	clock     suspendAwareClock
	isKnown   bool
	freshTime time.Duration
	changed   chan struct{}
}

func newFreshness() *freshness { return &freshness{origin: time.Now(), changed: make(chan struct{})} }

// getClock includes suspends, during which the monotonic clock stops.
func (f *freshness) getClock() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	// The kernel's total shows a suspend that a backward step of the wall clock hides.
	clock := f.clock.observe(now.Sub(f.origin)+suspend.GetTotal(), now.Round(0).Sub(f.origin.Round(0)))
	// Otherwise enough steps without contact would wrap the staleness, and the store would seem current.
	if clock-f.freshTime > maxStaleness {
		f.freshTime = clock - maxStaleness
	}
	return clock
}

// getJumpTotal returns the part of getClock that is due to jumps of the wall clock, and so may not have elapsed.
func (f *freshness) getJumpTotal() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.clock.suspendedDuration
}

const (
	// minSuspendDuration exceeds the jitter between the two readings of time.Now, which must not accumulate.
	minSuspendDuration = 100 * time.Millisecond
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
	if !f.isKnown || freshTime-f.freshTime > 0 {
		f.isKnown, f.freshTime = true, freshTime
		close(f.changed)
		f.changed = make(chan struct{})
	}
}

// getFreshTime also returns a channel that is closed at the next advance.
func (f *freshness) getFreshTime() (freshTime time.Duration, isKnown bool, changed <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.freshTime, f.isKnown, f.changed
}

func (f *freshness) getStaleness() time.Duration {
	freshTime, isKnown, _ := f.getFreshTime()
	if !isKnown {
		return UnknownStaleness
	}
	return min(max(0, f.getClock()-freshTime), maxStaleness)
}
