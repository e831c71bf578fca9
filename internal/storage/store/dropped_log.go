package store

import (
	"errors"
	"io/fs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// dropCause is the limit that last cost a voter its oldest entries, or empty. It is stored as the suffix of an empty
// file beside the store's directory, because the loss of that file is no damage.
type dropCause string

const (
	dropCauseRetention dropCause = "-compacted"
	dropCauseDiskSpace dropCause = "-low-space"
)

func (s *Store) getDroppedLogPath(cause dropCause) string { return s.directory.Path + string(cause) }

func (s *Store) loadDroppedLog() {
	s.backfill.dropMutex.Lock()
	defer s.backfill.dropMutex.Unlock()
	// A crash can leave both files. The last cause is the one that makes the voter wait for a silent peer.
	for _, cause := range []dropCause{dropCauseRetention, dropCauseDiskSpace} {
		if _, err := s.directory.FS.Stat(s.getDroppedLogPath(cause)); err == nil {
			s.backfill.dropCause.Store(cause)
		}
	}
}

// recordDroppedLog follows each drop of entries at the retention limit limitBytes.
func (s *Store) recordDroppedLog(limitBytes int64) {
	state := &s.backfill
	state.mutex.Lock()
	isVoter := state.copiesOldest
	state.mutex.Unlock()
	cause, otherCause := dropCauseRetention, dropCauseDiskSpace
	if limitBytes < s.retentionBytes {
		cause, otherCause = otherCause, cause
	}
	state.dropMutex.Lock()
	defer state.dropMutex.Unlock()
	if isVoter {
		s.saveDropCauseLocked(cause, otherCause)
	}
}

// MarkDeniedByAllVoters declares that no voter holds the log through throughIndex. If the log still starts
// there after a drop for disk space, that drop counts as retention, since no peer can undo it.
func (s *Store) MarkDeniedByAllVoters(throughIndex uint64) {
	s.backfill.dropMutex.Lock()
	defer s.backfill.dropMutex.Unlock()
	if s.HasDroppedForDiskSpace() && s.ListStoredRanges()[0].AfterIndex == throughIndex {
		s.saveDropCauseLocked(dropCauseRetention, dropCauseDiskSpace)
	}
}

func (s *Store) saveDropCauseLocked(cause, otherCause dropCause) {
	state := &s.backfill
	if state.savedDropCause == cause {
		return
	}
	state.dropCause.Store(cause)
	state.savedDropCause = ""
	removeErr := s.directory.FS.Remove(s.getDroppedLogPath(otherCause))
	if errors.Is(removeErr, fs.ErrNotExist) {
		removeErr = nil
	}
	if err := errors.Join(removeErr, disk.ReplaceFile(s.directory.FS, s.getDroppedLogPath(cause), nil)); err != nil {
		s.logger.Debug("cannot record that retention has dropped entries; the next drop tries again", "error", err)
		return
	}
	state.savedDropCause = cause
}

// MarkBeyondRetention sets Retention.HasDroppedLog on a voter that lacks the oldest
// entries because of the configured retention, although it has not dropped them itself.
func (s *Store) MarkBeyondRetention() { s.recordDroppedLog(s.retentionBytes) }
