package store

import (
	"time"

	"github.com/delvane/peerlog/internal/storage/background"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

const (
	// idleDelay is the time without a write after which background work makes no pauses.
	idleDelay = 250 * time.Millisecond
	// maxExportLagBytes is the backlog of the log at which a backup is overdue.
	maxExportLagBytes = 256 << 20
)

// GetBudget returns the budget of the node's background work.
func (s *Store) GetBudget() *background.Budget { return s.budget }

// isIdle is false while an entry waits for its commit, which background work may be delaying.
// An applied entry with no write does not count, because the leader logs its time in each idleDelay
// while any lease exists.
func (s *storeCore) isIdle() bool {
	if time.Since(s.published.Load().writtenAt) < idleDelay {
		return false
	}
	lastIndex, _ := s.log.Last()
	return lastIndex <= s.Position().RaftIndex
}

// measureCleaningPriority returns how much of its slack the log has taken while it waits for cleaning.
// The slack ends well before heldLimit, at which a leader slows writes.
func (s *maintainer) measureCleaningPriority(limit, heldLimit int64) background.Priority {
	if space := s.space.GetDiskSpace(); space.isLow() || space.needsEarlyRelease() {
		return background.PriorityHigh
	}
	if s.log.Size() <= limit {
		return background.PriorityLow
	}
	excessBytes := s.log.EstimateBytesAfter(s.getStatistics().ReleasedIndex) - limit
	slackBytes := max(min(limit, heldLimit-limit)/2, 1)
	return background.Priority(float64(excessBytes) / float64(slackBytes))
}

// getStatistics returns zero values once the store is closed.
func (s *storeCore) getStatistics() engine.Statistics {
	s.engineMutex.RLock()
	defer s.engineMutex.RUnlock()
	if s.checkOpen() != nil {
		return engine.Statistics{}
	}
	return s.engine.GetStatistics()
}

// newScanSchedule returns the priority of a pinned scan that starts now, by the number of keys that it has read.
// The scan fails once its index leaves the history window, so it has to advance faster than that fills.
func (s *Store) newScanSchedule() func(scannedCount uint64) background.Priority {
	const (
		// The scan aims to end when it has used this share of the window.
		targetShare = 0.6
		// It is overdue when it lacks this share of the keys that it should have read.
		maxLagShare = 0.1
	)
	limit, _ := s.getRetentionLimits()
	startIndex := s.Position().RaftIndex
	return func(scannedCount uint64) background.Priority {
		statistics := s.getStatistics()
		// Cleaning can end the window at half of the retention.
		logShare := float64(s.log.EstimateBytesAfter(startIndex)) / float64(max(limit/2, 1))
		usedShare := max(statistics.PinnedHistoryShare, logShare)
		lagShare := usedShare/targetShare - float64(scannedCount)/float64(max(statistics.KeyCount, 1))
		return max(background.PriorityNormal, background.Priority(lagShare/maxLagShare))
	}
}

// getPriority rises with the part of the log that the export has yet to send, and so holds.
func (e *Export) getPriority() background.Priority {
	limit, _ := e.store.getRetentionLimits()
	lagBytes := e.store.log.EstimateBytesAfter(e.progress.tailIndex)
	slackBytes := max(min(limit/2, maxExportLagBytes), 1)
	return max(background.PriorityNormal, background.Priority(float64(lagBytes)/float64(slackBytes)))
}
