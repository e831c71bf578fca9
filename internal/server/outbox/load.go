package outbox

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/storage/disk"
)

var errNoDirectory = errors.New("the outbox has no directory")

// load runs before any other goroutine has the store.
func (s *Store) load() error {
	names, err := s.options.FS.List(s.options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return errNoDirectory
	}
	if err == nil {
		s.directory, err = s.options.FS.Stat(s.options.Directory)
	}
	// A killed process may have left a rejection whose directory entry is not durable.
	if err = cmp.Or(err, disk.SyncDirectory(s.options.FS, s.options.Directory), s.loadProgress()); err != nil {
		return err
	}
	for _, name := range names {
		if err := s.loadFile(name); err != nil {
			return err
		}
	}
	slices.SortFunc(s.segments, func(a, b *segment) int { return a.compareFirst(b.first) })
	slices.SortFunc(s.retained, func(a, b *rejection) int { return a.compareFirst(b.first) })
	confirmed, err := s.loadConfirmed(slices.Contains(names, confirmedName))
	if err != nil {
		return err
	}
	if err := s.loadEpochEnds(slices.Contains(names, epochsName)); err != nil {
		return err
	}
	if err := s.loadRejections(); err != nil {
		return err
	}
	if err := s.loadSegments(confirmed); err != nil {
		return err
	}
	for _, loaded := range s.segments {
		s.pendingCount += loaded.countWritesAfter(s.progress.resolved)
		s.progress.highestEpochNumber = max(s.progress.highestEpochNumber, loaded.first.EpochNumber)
	}
	s.progress.highestEpochNumber = max(
		s.progress.highestEpochNumber, s.progress.resolved.EpochNumber, confirmed.last.EpochNumber)
	if err := s.loadSentPosition(slices.Contains(names, sentName)); err != nil {
		return err
	}
	s.sealEpochsLocked()
	return s.deleteResolvedSegmentsLocked()
}

func (s *Store) loadFile(name string) error {
	first, isSegment := parseFileName(name, segmentSuffix)
	rejected, isRejected := parseRejectionName(name)
	if !isSegment && !isRejected && !strings.HasSuffix(name, damagedSuffix) {
		return nil
	}
	info, err := s.options.FS.Stat(s.getPath(name))
	switch {
	case err != nil:
		return err
	case isRejected && rejected.suffix == retainedSuffix:
		rejected.sizeBytes = info.Size()
		s.retained = append(s.retained, rejected)
		return nil
	case isRejected:
		rejected.sizeBytes = info.Size()
		s.addRejectionLocked(rejected)
		return nil
	case isSegment:
		s.segments = append(s.segments, &segment{first: first, sizeBytes: info.Size()})
	}
	s.usedBytes += info.Size()
	return nil
}

// loadSegments finds the range of each segment, and accounts for each position between the progress and confirmed.
func (s *Store) loadSegments(confirmed confirmation) error {
	var own []*segment
	for index, loaded := range s.segments {
		end := s.selectConfirmation(loaded.first.EpochNumber, confirmed)
		if err := s.loadLastSequence(loaded, s.segments[index+1:], end); err != nil {
			return err
		}
		if isForeign, err := s.setAsideIfForeign(loaded); err != nil {
			return err
		} else if isForeign {
			continue
		}
		if len(own) == 0 || own[len(own)-1].first.EpochNumber != loaded.first.EpochNumber {
			missing, err := s.findMissingBefore(loaded, end)
			if err != nil {
				return err
			}
			own = append(own, missing...)
		}
		own = append(own, loaded)
	}
	for _, end := range slices.Concat([]confirmation{confirmed}, s.epochEnds) {
		hasEpoch := func(loaded *segment) bool { return loaded.first.EpochNumber == end.last.EpochNumber }
		if slices.ContainsFunc(own, hasEpoch) {
			continue
		}
		end = s.selectConfirmation(end.last.EpochNumber, confirmed)
		next := &segment{first: end.last}
		next.first.Sequence++
		missing, err := s.findMissingBefore(next, end)
		if err != nil {
			return err
		}
		index, _ := slices.BinarySearchFunc(own, next.first, (*segment).compareFirst)
		own = slices.Insert(own, index, missing...)
	}
	s.segments = own
	return nil
}

// selectConfirmation returns the end of the epoch with epochNumber if the epochs file has it, and otherwise latest.
func (s *Store) selectConfirmation(epochNumber uint64, latest confirmation) confirmation {
	if end, isFound := s.findEpochEnd(epochNumber); isFound {
		return end
	}
	return latest
}

// loadLastSequence reads only the end of an epoch with no seal, so that a long backlog does not delay the start.
func (s *Store) loadLastSequence(loaded *segment, later []*segment, confirmed confirmation) error {
	if len(later) > 0 && later[0].first.EpochNumber == loaded.first.EpochNumber {
		loaded.lastSequence = later[0].first.Sequence - 1
		return nil
	}
	content, err := s.readFileLocked(loaded.getName())
	entries, trailingBytes := decodeRecords(content)
	loaded.lastSequence = max(loaded.first.Sequence-1, findLastSequence(entries))
	switch {
	case confirmed.last.EpochNumber == loaded.first.EpochNumber && confirmed.last.Sequence > loaded.lastSequence:
		loaded.lastSequence = confirmed.last.Sequence // the upload rejects the damaged writes
	case trailingBytes > 0 && confirmed.isLost:
		loaded.lastSequence++ // nothing shows that the end is torn, so one rejection stands for all of its writes
	case trailingBytes > 0:
		s.options.Logger.Warn("a segment of the outbox ends with an unconfirmed record, as after a power loss",
			"file", s.getSegmentPath(loaded), "bytes", trailingBytes)
	}
	return err
}

// setAsideIfForeign turns loaded into a rejection if the progress has passed it, and is not that of its epoch. The
// store deletes the segments of an epoch before it resolves a write of the next, so loaded is from another directory.
// It cannot be uploaded, because it would apply after writes that were queued later. The same holds for a segment that
// has returned after its writes were rejected as missing.
func (s *Store) setAsideIfForeign(loaded *segment) (isForeign bool, _ error) {
	resolved := s.progress.resolved
	if loaded.first.Compare(resolved) > 0 || loaded.sizeBytes == 0 {
		return false, nil
	}
	content, err := s.readFileLocked(loaded.getName())
	if err != nil {
		return false, err
	}
	entries, _ := decodeRecords(content)
	if len(entries) == 0 {
		return false, nil // it is kept as damaged
	}
	hasNonce := s.progress.nonce == 0 || s.progress.nonce == entries[0].Epoch.Nonce
	if loaded.first.EpochNumber == resolved.EpochNumber && hasNonce {
		if loaded.isDamaged, err = s.isRejectedAsMissing(entries); !loaded.isDamaged || err != nil {
			return false, err
		}
		if loaded.countWritesAfter(resolved) > 0 {
			return false, nil // it is kept as damaged
		}
		loaded.lastSequence = findLastSequence(entries)
	}
	foreign := &rejection{segment: *loaded, suffix: foreignSuffix}
	foreign.lastSequence = max(foreign.lastSequence, findLastSequence(entries))
	foreign.name = foreign.makeName()
	s.options.Logger.Error("a segment of the outbox is older than its progress, so its writes are rejected as unknown",
		"file", s.getSegmentPath(loaded))
	if _, err = s.options.FS.Stat(s.getPath(foreign.name)); errors.Is(err, fs.ErrNotExist) {
		err = s.options.FS.Rename(s.getSegmentPath(loaded), s.getPath(foreign.name))
	} else if err == nil {
		err = fs.ErrExist
	}
	if err != nil { // the next start tries again
		s.options.Logger.Error("cannot list the writes of a segment", "file", s.getSegmentPath(loaded), "error", err)
		s.unlistedNames = append(s.unlistedNames, loaded.getName())
		return true, nil
	}
	s.usedBytes -= loaded.sizeBytes
	s.addRejectionLocked(foreign)
	return true, nil
}

// isRejectedAsMissing reports whether entries have a write whose rejection lacks its content.
func (s *Store) isRejectedAsMissing(entries []queued.Entry) (bool, error) {
	for _, entry := range entries {
		position := entry.GetPosition(0)
		source, err := s.findRejectionLocked(position)
		if err != nil { // the write is not rejected
			continue
		}
		writes, err := s.readRejectionLocked(source, position.Sequence)
		if err != nil || len(writes[0].Writes[0].Body) == 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// findMissingBefore returns the unresolved range of the epoch of next, if any, that precedes next and has no file.
func (s *Store) findMissingBefore(next *segment, confirmed confirmation) ([]*segment, error) {
	missing := &segment{
		first:        queued.Position{EpochNumber: next.first.EpochNumber, Sequence: 1},
		lastSequence: next.first.Sequence - 1, isMissing: true,
	}
	if missing.countWritesAfter(s.progress.resolved) == 0 {
		return nil, nil
	}
	missing.first.Sequence = missing.findSequenceAfter(s.progress.resolved)
	if s.progress.resolved.EpochNumber == next.first.EpochNumber {
		missing.nonce = s.progress.nonce
	}
	if confirmed.last.EpochNumber == next.first.EpochNumber {
		missing.nonce = confirmed.nonce
	}
	nonce, err := s.readNonceLocked(next)
	missing.nonce = cmp.Or(nonce, missing.nonce)
	return []*segment{missing}, err
}
