package indexstore

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/storage/background"
)

// Maintain sleeps for exclusivePause once it has held the mutex exclusively for maxExclusiveDuration.
const (
	maxExclusiveDuration = 250 * time.Microsecond
	exclusivePause       = 500 * time.Microsecond
)

// pacing is owned by Maintain.
type pacing struct {
	stepStartTime     time.Time
	exclusiveDuration time.Duration // since the last exclusivePause
}

// getPriority is the higher of two: that of the log's size, and that of the replay at a restart,
// which is overdue at maxReplayFactor times the cost at which a checkpoint is due.
func (e *indexEngine) getPriority() background.Priority {
	e.mutex.RLock()
	replayFactor := float64(e.replayCost) / float64(e.getDueReplayCostLocked())
	e.mutex.RUnlock()
	return max(e.GetCleaningPriority(), background.Priority((replayFactor-1)/(maxReplayFactor-1)))
}

// pause ends a step of Maintain, which must hold no mutex of the engine.
func (e *indexEngine) pause(ctx context.Context) error {
	err := e.Budget.Pause(ctx, e.getPriority(), e.pacing.stepStartTime)
	e.pacing.stepStartTime = time.Now()
	return err
}

// runExclusively calls step with the mutex held. Between consecutive calls of Lock, sync.RWMutex admits each
// waiting reader only once, so the leader would evaluate one key per step. The sleep applies at any priority.
func (e *indexEngine) runExclusively(step func()) {
	e.mutex.Lock()
	startTime := time.Now()
	step()
	e.mutex.Unlock()
	e.pacing.exclusiveDuration += time.Since(startTime)
	if e.pacing.exclusiveDuration >= maxExclusiveDuration {
		time.Sleep(exclusivePause)
		e.pacing = pacing{stepStartTime: time.Now()}
	}
}
