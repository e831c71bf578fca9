package outbox

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// A succession can lose writes that had applied, together with their mark. So the store retains its last resolved
// segments, and compares them with the marks after each succession. It lists a lost write and does not upload it again,
// because the segment does not show which of its writes a caller has seen rejected, and has repeated since.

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

// needsSuccessionCheck reports whether the resolved writes are from before the last succession.
func (s *Store) needsSuccessionCheck() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress.successionNumber < s.options.SuccessionNumber
}

// resolvedRange is the resolved writes of one file.
type resolvedRange struct {
	segment
	epoch   queued.Epoch
	content []byte
}

// readResolvedRanges returns the resolved writes that are still on the disk, in order.
func (s *Store) readResolvedRanges() (ranges []resolvedRange, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sources := slices.Clone(s.retained)
	for _, live := range s.segments {
		if live.first.Compare(s.progress.resolved) <= 0 {
			prefix := &rejection{segment: *live, name: live.getName()}
			prefix.lastSequence = live.findSequenceAfter(s.progress.resolved) - 1
			sources = append(sources, prefix)
		}
	}
	for _, source := range sources {
		content, err := s.readFileLocked(source.name)
		if err != nil {
			return nil, err
		}
		if entries, _ := decodeRecords(content); len(entries) > 0 {
			ranges = append(ranges, resolvedRange{segment: source.segment, epoch: entries[0].Epoch, content: content})
		}
	}
	return ranges, nil
}

// rejectLost lists the writes of resolved that are above markSequence.
func (s *Store) rejectLost(resolved *resolvedRange, markSequence uint64) error {
	lost := &rejection{segment: resolved.segment, suffix: lostSuffix}
	if lost.first.Sequence = max(lost.first.Sequence, markSequence+1); lost.first.Sequence > lost.lastSequence {
		return nil
	}
	lost.name, lost.sizeBytes = lost.makeName(), int64(len(resolved.content))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.publishStatusLocked()
	if slices.ContainsFunc(s.rejections, func(other *rejection) bool { return other.name == lost.name }) {
		return nil // an interrupted check has stored it
	}
	s.options.Logger.Error("a succession has lost uploaded writes; `peerlog outbox list` shows them",
		"first_id", lost.first, "last_id", lost.getLastPosition())
	isRetained := func(other *rejection) bool { return other.first == resolved.first }
	if index := slices.IndexFunc(s.retained, isRetained); index >= 0 { // which needs no free space
		if err := s.options.FS.Rename(s.getPath(s.retained[index].name), s.getPath(lost.name)); err != nil {
			return err
		}
		s.retained = slices.Delete(s.retained, index, index+1)
	} else if err := disk.ReplaceFile(s.options.FS, s.getPath(lost.name), resolved.content); err != nil {
		return err
	}
	s.addRejectionLocked(lost)
	return disk.SyncDirectory(s.options.FS, s.options.Directory)
}

func (s *Store) finishSuccessionCheck() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progress.successionNumber = s.options.SuccessionNumber
	if s.directory != nil {
		_ = s.saveProgressLocked() // otherwise the next start repeats the check
	}
	s.publishStatusLocked() // for a flush that waits
}

// checkSuccession precedes every other upload, which could raise a mark past lost writes.
func (u *Uploader) checkSuccession(ctx context.Context, name string) error {
	ranges, err := u.config.Store.readResolvedRanges()
	if err != nil {
		return err
	}
	ranges = slices.DeleteFunc(ranges, func(resolved resolvedRange) bool {
		return resolved.epoch.ClusterID != u.config.ClusterID || name != "" && resolved.epoch.Outbox != name
	})
	for len(ranges) > 0 {
		count := 1
		for count < len(ranges) && ranges[count].epoch == ranges[0].epoch {
			count++
		}
		markSequence, err := u.findMark(ctx, ranges[0].epoch, ranges[0].first.Sequence, ranges[count-1].lastSequence)
		// The last range first: if the check is interrupted, the next one begins with the same query.
		for index := count - 1; index >= 0 && err == nil; index-- {
			err = u.config.Store.rejectLost(&ranges[index], markSequence)
		}
		if err != nil {
			return err
		}
		ranges = ranges[count:]
	}
	u.config.Store.finishSuccessionCheck()
	return nil
}

// findMark returns a sequence through which the cluster has the writes from first through last of epoch. It is exact
// if the mark has lineages.
func (u *Uploader) findMark(ctx context.Context, epoch queued.Epoch, first, last uint64) (uint64, error) {
	result, err := u.queryPosition(ctx, epoch, first, true)
	if err != nil {
		return 0, err
	}
	// A query above the mark uses up its position, so a mark with that refusal may be from an earlier query.
	isRefused := len(result.Refusals) > 0 && result.Refusals[0].Code == protocol.CodePermissionDenied
	switch mark := result.Frontier.Sequence; {
	case mark > first || mark == first && !isRefused:
		return mark, nil
	case mark == first:
		return 0, nil
	}
	if result, err = u.queryPosition(ctx, epoch, last, false); err != nil || len(result.Refusals) > 0 {
		return 0, err
	}
	return last, nil
}
