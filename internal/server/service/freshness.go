package service

import (
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/suspend"
)

// freshness records that the store reflects every write acknowledged before a time.
type freshness struct {
	mutex     sync.Mutex
	confirmed time.Time
	// pendingTime, unless it is zero, becomes confirmed once the store has applied pendingIndex. Without it, a node
	// whose lag exceeds the timeout of a read would never confirm anything: each new read index is as far ahead.
	pendingTime  time.Time
	pendingIndex uint64
}

func (f *freshness) advance(to time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.advanceLocked(to)
}

func (f *freshness) advanceLocked(to time.Time) {
	if to.After(f.confirmed) {
		f.confirmed = to
	}
}

// recordReadIndex takes a readIndex that was requested at requestTime. It keeps an earlier, lower one until
// appliedIndex has reached that.
func (f *freshness) recordReadIndex(requestTime time.Time, readIndex, appliedIndex uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.settleLocked(appliedIndex)
	if f.pendingTime.IsZero() || readIndex <= f.pendingIndex && requestTime.After(f.pendingTime) {
		f.pendingTime, f.pendingIndex = requestTime, readIndex
	}
}

func (f *freshness) settleLocked(appliedIndex uint64) {
	if !f.pendingTime.IsZero() && appliedIndex >= f.pendingIndex {
		f.advanceLocked(f.pendingTime)
		f.pendingTime = time.Time{}
	}
}

// isWithin reports whether a store at appliedIndex reflects every write acknowledged at least bound ago.
func (f *freshness) isWithin(bound time.Duration, appliedIndex uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.settleLocked(appliedIndex)
	return suspend.Since(f.confirmed) <= bound
}
