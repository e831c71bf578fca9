package outbox

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// maxUncheckedRejections is the number of files of rejections that may exceed the limits of the outbox. Each takes at
// least a block, and is needed before the later writes can free their space.
const maxUncheckedRejections = 1024

// rejection is one file of consecutive rejected writes. Its content may also have writes that are dismissed.
type rejection struct {
	segment
	name string
	// suffix is rejectedSuffix unless the file is a whole segment. With retainedSuffix its writes are not rejected.
	suffix string
}

func (r *rejection) makeName() string {
	if r.lastSequence == r.first.Sequence {
		return makeFileName(r.first, r.suffix)
	}
	return fmt.Sprintf("%s-%d%s", r.first, r.lastSequence, r.suffix)
}

func parseRejectionName(name string) (_ *rejection, isMatch bool) {
	for _, suffix := range []string{rejectedSuffix, foreignSuffix, lostSuffix, retainedSuffix} {
		firstText, lastText, isRange := strings.Cut(strings.TrimSuffix(name, suffix), "-")
		first, isMatch := parseFileName(firstText, "")
		parsed := &rejection{segment: segment{first: first, lastSequence: first.Sequence}, name: name, suffix: suffix}
		if isRange {
			parsed.lastSequence, _ = strconv.ParseUint(lastText, 10, 63) // the comparison of the names detects an error
		}
		if isMatch && parsed.lastSequence >= first.Sequence && parsed.makeName() == name {
			return parsed, true
		}
	}
	return nil, false
}

func (r *rejection) countWrites() uint64 { return r.countWritesAfter(queued.Position{}) }

func (r *rejection) getUsedBytes() int64 { return max(r.sizeBytes, blockBytes) }

func (s *Store) addRejectionLocked(added *rejection) {
	index, _ := slices.BinarySearchFunc(s.rejections, added.first, (*rejection).compareFirst)
	s.rejections = slices.Insert(s.rejections, index, added)
	s.rejectedCount += added.countWrites()
	s.usedBytes += added.getUsedBytes()
}

func (s *Store) removeRejectionLocked(removed *rejection) {
	index := slices.Index(s.rejections, removed)
	s.rejections = slices.Delete(s.rejections, index, index+1)
	s.rejectedCount -= removed.countWrites()
	s.usedBytes -= removed.getUsedBytes()
}

// loadRejections removes the overlaps that an interrupted dismissal or a repeated upload has left. Writes are resolved
// in order, so a rejection also proves the progress that may not have been saved.
func (s *Store) loadRejections() error {
	var last *rejection
	for _, loaded := range slices.Clone(s.rejections) {
		if loaded.suffix != rejectedSuffix {
			continue
		}
		if last != nil && last.getLastPosition().Compare(loaded.first) >= 0 {
			s.removeRejectionLocked(loaded)
			if loaded.first.Sequence = last.lastSequence + 1; loaded.first.Sequence > loaded.lastSequence {
				if err := s.keepAsDamaged(loaded.name, loaded.name); err != nil {
					return err
				}
				continue
			}
			s.addRejectionLocked(loaded)
		}
		last = loaded
	}
	if last == nil || last.getLastPosition().Compare(s.progress.resolved) <= 0 {
		return nil
	}
	writes, err := s.readRejectionLocked(last, last.lastSequence)
	if err == nil {
		s.advanceLocked(last.getLastPosition(), writes[0].Epoch.Nonce, 0)
	}
	return err
}

// storeRejectionLocked syncs the file of the writes from first through lastSequence. A write that writes lacks is
// listed as damaged.
func (s *Store) storeRejectionLocked(first queued.Position, lastSequence uint64, writes []queued.Entry) error {
	var content []byte
	for index := range writes {
		content = append(content, encodeRecord(&writes[index], int64(len(content)))...)
	}
	stored := &rejection{
		segment: segment{first: first, lastSequence: lastSequence, sizeBytes: int64(len(content))}, suffix: rejectedSuffix,
	}
	stored.name = stored.makeName()
	if len(s.rejections) >= maxUncheckedRejections {
		if err := s.checkRoom(s.getStatusLocked(), stored.getUsedBytes()); err != nil {
			return fmt.Errorf("write %s is rejected, and cannot be kept until others are dismissed: %w", first, err)
		}
	}
	if err := s.saveAppliedLocked(); err != nil {
		return fmt.Errorf("save the progress before the rejected write %s: %w", first, err)
	}
	if err := s.raiseFormatVersion(); err != nil {
		return err
	}
	if err := disk.ReplaceFile(s.options.FS, s.getPath(stored.name), content); err != nil {
		return fmt.Errorf("keep the rejected write %s: %w", first, err)
	}
	s.addRejectionLocked(stored)
	return nil
}

// readRejectionLocked returns the writes of source from the sequence start on, or as many as listWrites does.
func (s *Store) readRejectionLocked(source *rejection, start uint64) ([]queued.Entry, error) {
	content, err := s.readFileLocked(source.name)
	if err != nil {
		return nil, fmt.Errorf("read the rejected writes in %s: %w", source.name, err)
	}
	entries, _ := decodeRecords(content)
	writes := source.listWrites(entries, start)
	refusal := newUnknownOutcome("the write was added to an outbox that had uploaded later ones")
	if source.suffix == lostSuffix {
		refusal = newUnknownOutcome("the write was uploaded before a succession or a restore that has no record of it")
	}
	for index := range writes {
		if !writes[index].IsRejected() || source.suffix == lostSuffix {
			writes[index].Refusal = refusal
		}
	}
	return writes, nil
}

func (s *Store) findRejectionLocked(position queued.Position) (*rejection, error) {
	for _, candidate := range s.rejections {
		if candidate.contains(position) {
			return candidate, nil
		}
	}
	return nil, protocol.Errorf(protocol.CodeKeyNotFound, "the outbox has no rejected write with ID %s", position)
}

// ReadRejected returns the rejected write at position. Its error has protocol.CodeKeyNotFound if there is none.
func (s *Store) ReadRejected(position queued.Position) (queued.Entry, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	source, err := s.findRejectionLocked(position)
	if err != nil {
		return queued.Entry{}, err
	}
	writes, err := s.readRejectionLocked(source, position.Sequence)
	if err != nil {
		return queued.Entry{}, err
	}
	return writes[0], nil
}

// Dismiss durably deletes the rejected write at position. It needs free space only to split a file in two.
func (s *Store) Dismiss(position queued.Position) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.publishStatusLocked()
	source, err := s.findRejectionLocked(position)
	if err != nil {
		return err
	}
	// Without the progress, a restart would upload the write again and bring its rejection back. That is better than a
	// full disk from which nothing can be dismissed.
	if err := s.saveProgressLocked(); err != nil && !disk.IsFull(err) {
		return err
	}
	remainder, tail := *source, *source
	remainder.lastSequence, tail.first.Sequence = position.Sequence-1, position.Sequence+1
	if remainder.countWrites() == 0 {
		remainder, tail = tail, remainder
	}
	if tail.countWrites() > 0 {
		content, err := s.readFileLocked(source.name)
		if tail.name = tail.makeName(); err == nil {
			err = disk.ReplaceFile(s.options.FS, s.getPath(tail.name), content)
		}
		if err != nil {
			return err
		}
	}
	if remainder.name = remainder.makeName(); remainder.countWrites() > 0 {
		err = s.options.FS.Rename(s.getPath(source.name), s.getPath(remainder.name))
	} else {
		err = s.options.FS.Remove(s.getPath(source.name))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.removeRejectionLocked(source)
	for _, kept := range []*rejection{&remainder, &tail} {
		if kept.countWrites() > 0 {
			s.addRejectionLocked(kept)
		}
	}
	return disk.SyncDirectory(s.options.FS, s.options.Directory)
}

// readNextWrites returns the first rejected or pending writes after position that one file has, among the files
// with suffix. The pending writes follow those of rejectedSuffix.
func (s *Store) readNextWrites(position queued.Position, suffix string) ([]queued.Entry, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, source := range s.rejections {
		if source.suffix == suffix && source.countWritesAfter(position) > 0 {
			return s.readRejectionLocked(source, source.findSequenceAfter(position))
		}
	}
	if suffix != rejectedSuffix {
		return nil, nil
	}
	writes, err := s.readPendingLocked(position)
	if len(writes) > 0 {
		before := writes[0].GetPosition(0)
		before.Sequence--
		if s.findPendingSegmentLocked(before).isMissing { // the cluster may yet report these writes as applied
			for index := range writes {
				writes[index].Refusal = queued.Refusal{}
			}
		}
	}
	return writes, err
}

// VisitWrites calls visit for each rejected and each pending write, in order, and returns its first error.
// It omits no write that is rejected meanwhile.
func (s *Store) VisitWrites(visit func(*queued.Entry) error) error {
	for _, suffix := range []string{foreignSuffix, lostSuffix, rejectedSuffix} { // their positions can be equal
		var visited queued.Position
		for {
			writes, err := s.readNextWrites(visited, suffix)
			if err != nil {
				return err
			}
			if len(writes) == 0 {
				break
			}
			for index := range writes {
				if err := visit(&writes[index]); err != nil {
					return err
				}
			}
			visited = writes[len(writes)-1].GetPosition(0)
		}
	}
	return nil
}
