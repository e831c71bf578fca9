// Package background limits the work that competes with a node's writes: cleaning, checkpoints, state hashes,
// backups and backfill. It measures the duration of each step, which covers both its CPU and its disk time,
// so the work slows down when either is busy. See journal/background-work.md.
package background

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

// Urgency says how near a job is to its deadline. The pauses shrink in proportion, from Relaxed to Overdue.
type Urgency float64

const (
	// Relaxed work takes a quarter of the time.
	Relaxed Urgency = 0
	// Awaited work, for which an operator or a peer waits, takes half of the time.
	Awaited Urgency = 2.0 / 3
	// Overdue work, and any above this value, never pauses and uses MaxWorkers goroutines.
	Overdue Urgency = 1
)

// MaxWorkers is the most goroutines that one step uses.
const MaxWorkers = 8

const (
	relaxedPauseToWorkRatio = 3
	// Pauses below minPause accumulate, because a timer is accurate to about a millisecond.
	minPause = 2 * time.Millisecond
	// maxChargedDuration bounds the pause after a step that a stalled disk or a stopped process has held up.
	maxChargedDuration = 100 * time.Millisecond
	// coresPerIdleWorker leaves room for reads, and for other nodes on the same disk, while nothing is written.
	coresPerIdleWorker = 4
)

// Budget is shared by all background work of one node. It is safe for concurrent use.
type Budget struct {
	isIdle func() bool
	turn   *semaphore.Weighted

	mutex      sync.Mutex
	resumeTime time.Time // when the pauses for all steps so far end
}

// NewBudget returns a budget that makes no pause while isIdle reports that the node has no writes.
func NewBudget(isIdle func() bool) *Budget {
	return &Budget{isIdle: isIdle, turn: semaphore.NewWeighted(1)}
}

// CountWorkers returns the number of goroutines that a step may use.
func (b *Budget) CountWorkers(urgency Urgency) int {
	switch {
	case urgency >= Overdue:
		return MaxWorkers
	case b.isIdle():
		return min(max(runtime.GOMAXPROCS(0)/coresPerIdleWorker, 1), MaxWorkers)
	default:
		return 1
	}
}

// RunStep calls step, one at a time and in order of arrival unless it is overdue, and then pauses.
// A step should take a few milliseconds, and must not wait for the network.
func (b *Budget) RunStep(ctx context.Context, urgency Urgency, step func() error) error {
	if urgency < Overdue {
		if err := b.turn.Acquire(ctx, 1); err != nil {
			return err
		}
		defer b.turn.Release(1)
	}
	startTime := time.Now()
	if err := step(); err != nil {
		return err
	}
	return b.Pause(ctx, urgency, startTime)
}

// Pause charges the work since startTime, and waits until the budget covers it. It returns the error of ctx.
func (b *Budget) Pause(ctx context.Context, urgency Urgency, startTime time.Time) error {
	if urgency >= Overdue || b.isIdle() {
		return ctx.Err()
	}
	now := time.Now()
	charged := min(now.Sub(startTime), maxChargedDuration)
	pause := time.Duration(float64(charged) * relaxedPauseToWorkRatio * float64(Overdue-max(urgency, Relaxed)))
	b.mutex.Lock()
	// Steps that overlap are charged as if one had followed the other.
	if chargedStart := now.Add(-charged); b.resumeTime.Before(chargedStart) {
		b.resumeTime = chargedStart
	}
	b.resumeTime = b.resumeTime.Add(charged + pause)
	delay := b.resumeTime.Sub(now)
	b.mutex.Unlock()
	if delay < minPause {
		return ctx.Err()
	}
	return syncutil.Sleep(ctx, delay)
}
