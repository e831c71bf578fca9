package background

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

// Priority says how near a job is to its deadline. The pauses shrink linearly as it rises to PriorityHigh.
type Priority float64

const (
	// PriorityLow work takes a quarter of the time.
	PriorityLow Priority = 0
	// PriorityNormal work, for which an operator or a peer waits, takes half of the time.
	PriorityNormal Priority = 2.0 / 3
	// PriorityHigh work, and any above this value, never pauses and uses MaxWorkers goroutines.
	PriorityHigh Priority = 1
)

// MaxWorkers is the most goroutines that one step uses.
const MaxWorkers = 8

const (
	lowPriorityPauseToWorkRatio = 3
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
func (b *Budget) CountWorkers(priority Priority) int {
	switch {
	case priority >= PriorityHigh:
		return MaxWorkers
	case b.isIdle():
		return min(max(runtime.GOMAXPROCS(0)/coresPerIdleWorker, 1), MaxWorkers)
	default:
		return 1
	}
}

// RunStep calls step, one at a time and in order of arrival unless it is overdue, and then pauses.
// A step should take a few milliseconds, and must not wait for the network.
func (b *Budget) RunStep(ctx context.Context, priority Priority, step func() error) error {
	if priority < PriorityHigh {
		if err := b.turn.Acquire(ctx, 1); err != nil {
			return err
		}
		defer b.turn.Release(1)
	}
	startTime := time.Now()
	if err := step(); err != nil {
		return err
	}
	return b.Pause(ctx, priority, startTime)
}

// Pause charges the work since startTime, and waits until the budget covers it. It returns the error of ctx.
func (b *Budget) Pause(ctx context.Context, priority Priority, startTime time.Time) error {
	if priority >= PriorityHigh || b.isIdle() {
		return ctx.Err()
	}
	now := time.Now()
	charged := min(now.Sub(startTime), maxChargedDuration)
	slack := float64(PriorityHigh - max(priority, PriorityLow))
	pause := time.Duration(float64(charged) * lowPriorityPauseToWorkRatio * slack)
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
