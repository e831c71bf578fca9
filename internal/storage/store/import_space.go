package store

import (
	"fmt"
	"syscall"
)

// reserveImportSpace makes retention free the space for the rest of the snapshot at next. It fails with ENOSPC if
// the import would take the working space, without which cleaning could never release the log that is due.
func (s *Store) reserveImportSpace(next progress, chunkBytes int) error {
	if next.state.Term > s.retainedTerm.Load() {
		s.retainedTerm.Store(0)
	}
	space := s.GetDiskSpace()
	if space.logSpace != nil { // the log frees nothing for the state
		return nil
	}
	s.diskSpace.importBytes.Store(max(next.totalBytes-next.doneBytes, 0) + int64(chunkBytes))
	if space.getOwnHeadroomBytes() >= int64(chunkBytes) {
		return nil
	}
	if _, heldLimit := s.getRetentionLimits(); findCut(s.log.Segments(), heldLimit) == 0 {
		return nil
	}
	return fmt.Errorf("retention has yet to free the old log: %w", syscall.ENOSPC)
}
