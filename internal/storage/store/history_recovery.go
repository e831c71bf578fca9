package store

import (
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	minRecoveryDelay = time.Second
	// maxRecoveryDelay is long, because each read of a bad sector can stall the device.
	maxRecoveryDelay = 5 * time.Minute
)

// RecoverUnreadableHistory fills the gaps that read errors have made from the node's own files.
func (s *historyManager) RecoverUnreadableHistory() error {
	newAppender := func(afterIndex, afterTerm uint64, isEventsOnly bool) (wal.HistoryAppender, error) {
		return s.NewHistoryWriter(afterIndex, afterTerm, isEventsOnly)
	}
	return s.log.RecoverUnreadableHistory(newAppender)
}

// VisitUnreadableEntries is wal.Log.VisitUnreadableEntries.
func (s *historyManager) VisitUnreadableEntries(afterIndex, throughIndex uint64, visit func([]wal.Entry) error) error {
	return s.log.VisitUnreadableEntries(afterIndex, throughIndex, visit)
}

// CheckHistoryReadable fails if only an unreadable file holds some Raft index in (afterIndex, throughIndex].
func (s *historyManager) CheckHistoryReadable(afterIndex, throughIndex uint64) error {
	return s.log.CheckReadable(afterIndex, throughIndex)
}

func (s *historyManager) runHistoryRecovery() {
	for delay := minRecoveryDelay; s.lifetime.Err() == nil; {
		changed := s.HistoryChanged()
		if err := s.RecoverUnreadableHistory(); err != nil {
			s.logger.Debug("cannot recover the history", "error", err)
			_ = syncutil.Sleep(s.lifetime, delay) // the loop checks lifetime
			delay = min(2*delay, maxRecoveryDelay)
			continue
		}
		delay = minRecoveryDelay
		select {
		case <-changed:
		case <-s.lifetime.Done():
		}
	}
}
