package store

import "github.com/delvane/peerlog/internal/storage/disk"

// getDroppedLogPath returns the empty file that stores Retention.HasDroppedLog of a voter.
// It is outside the store's directory, because its loss is no damage: the voter only waits for a silent peer.
func (s *Store) getDroppedLogPath() string { return s.directory.Path + "-compacted" }

func (s *Store) loadDroppedLog() {
	_, err := s.directory.FS.Stat(s.getDroppedLogPath())
	s.backfill.hasDroppedLog.Store(err == nil)
}

// recordDroppedLog follows each drop of entries by retention. After a failure, the next drop tries again.
func (s *Store) recordDroppedLog() {
	s.backfill.mutex.Lock()
	isNeeded := s.backfill.copiesOldest && !s.backfill.hasDroppedLog.Load()
	s.backfill.mutex.Unlock()
	if !isNeeded {
		return
	}
	if err := disk.ReplaceFile(s.directory.FS, s.getDroppedLogPath(), nil); err != nil {
		s.logger.Debug("cannot record that retention has dropped entries", "error", err)
		return
	}
	s.backfill.hasDroppedLog.Store(true)
}
