package outbox

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// The store retains its last resolved segments, so that it can list the content of the writes that the cluster loses.

const (
	maxRetainedCount = 16
	maxRetainedBytes = 4 << 20
)

// retainSegmentLocked renames resolved. The caller syncs the directory.
func (s *Store) retainSegmentLocked(resolved *segment) error {
	retained := &rejection{segment: *resolved, suffix: retainedSuffix}
	retained.name = retained.makeName()
	if err := s.options.FS.Rename(s.getSegmentPath(resolved), s.getPath(retained.name)); err != nil {
		if disk.IsFull(err) {
			return s.options.FS.Remove(s.getSegmentPath(resolved))
		}
		return err
	}
	s.retained = append(s.retained, retained)
	return s.trimRetainedLocked(0)
}

// trimRetainedLocked deletes the oldest retained segments until the others fit beside addedBytes of new writes.
func (s *Store) trimRetainedLocked(addedBytes int64) error {
	for len(s.retained) > 0 {
		var retainedBytes int64
		for _, retained := range s.retained {
			retainedBytes += retained.sizeBytes
		}
		isBounded := len(s.retained) <= maxRetainedCount && retainedBytes <= maxRetainedBytes
		if isBounded && s.checkRoom(s.getStatusLocked(), retainedBytes+addedBytes) == nil {
			return nil
		}
		if err := s.deleteRetainedLocked(s.retained[0]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) deleteRetainedLocked(deleted *rejection) error {
	if err := s.options.FS.Remove(s.getPath(deleted.name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.retained = slices.DeleteFunc(s.retained, func(other *rejection) bool { return other == deleted })
	return nil
}

// freeRetained makes room for addedBytes as far as the retained segments can.
func (s *Store) freeRetained(addedBytes int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.trimRetainedLocked(addedBytes)
}
