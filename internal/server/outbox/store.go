package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/storage/disk"
)

const (
	// DefaultLimitBytes holds 14 days of one 1 KB write every 5 s, three times over.
	DefaultLimitBytes = 1 << 30
	// maxUploadBytes takes a 1 Mbit/s link half a second, and the leader's evaluator about 0.2 ms.
	maxUploadBytes = 64 << 10
	// blockBytes is the least space that a file takes.
	blockBytes = 4 << 10
	// maxEpochNumber is the highest number that a leaf adopts, so that its own increments cannot overflow.
	maxEpochNumber = 1 << 62
)

// StoreOptions configure a Store.
type StoreOptions struct {
	FS vfs.FS
	// Directory is created by the first write.
	Directory string
	// LimitBytes defaults to DefaultLimitBytes.
	LimitBytes int64
	// SegmentBytes defaults to defaultSegmentBytes.
	SegmentBytes int64
	// RaiseFormatVersion, if not nil, precedes each new segment and progress file, which version 3 would misread.
	RaiseFormatVersion func() error
	Logger             *slog.Logger
}

// progress is the content of the progress file. Losing it repeats no write, because the cluster evaluates none twice.
type progress struct {
	// resolved is the last write that has applied or is rejected. So has every earlier one.
	resolved queued.Position
	// highestEpochNumber is the highest that this disk has used, or that the cluster has reported.
	highestEpochNumber uint64
	// logIndex covers every resolved write. It is saved before a rejection or the deletion of a segment, because no
	// later start uploads such a write again, and so none would learn its index.
	logIndex uint64
}

// Store has the files of one outbox. It is safe for concurrent use, but only one goroutine may resolve writes.
type Store struct {
	options  StoreOptions
	appender appender

	mutex    syncutil.Mutex // guards the fields below, and is held while files are read or deleted
	segments []*segment     // in ascending order
	// active is the last segment while the appender may extend it, and otherwise nil.
	active        *segment
	rejected      map[queued.Position]int64 // the space of each file
	progress      progress
	savedProgress progress
	pendingCount  uint64
	usedBytes     int64

	// published is read without the mutex, so that a disk which hangs delays no status.
	published atomic.Pointer[publishedStatus]
}

type publishedStatus struct {
	queued.Status
	changed chan struct{} // is closed when the next one replaces this one
}

// OpenStore reads the directory of an outbox, which need not exist.
func OpenStore(options StoreOptions) (*Store, error) {
	options.LimitBytes = cmp.Or(options.LimitBytes, DefaultLimitBytes)
	options.SegmentBytes = cmp.Or(options.SegmentBytes, defaultSegmentBytes)
	s := &Store{options: options, rejected: map[queued.Position]int64{}}
	s.appender = appender{store: s, turn: make(chan struct{}, 1)}
	if err := s.load(); err != nil && !errors.Is(err, errNoDirectory) {
		return nil, fmt.Errorf("open the outbox in %s: %w", options.Directory, err)
	}
	s.publishStatusLocked()
	return s, nil
}

var errNoDirectory = errors.New("the outbox has no directory")

func (s *Store) getPath(name string) string { return s.options.FS.PathJoin(s.options.Directory, name) }

func (s *Store) getSegmentPath(named *segment) string {
	return s.getPath(makeFileName(named.first, segmentSuffix))
}

func (s *Store) load() error {
	names, err := s.options.FS.List(s.options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return errNoDirectory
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
	slices.SortFunc(s.segments, func(a, b *segment) int { return a.first.Compare(b.first) })
	confirmed, err := readConfirmed(s.options.FS, s.getPath(confirmedName))
	if err != nil {
		return err
	}
	for index, loaded := range s.segments {
		if err := s.loadLastSequence(loaded, s.segments[index+1:], confirmed); err != nil {
			return err
		}
		s.pendingCount += loaded.countWritesAfter(s.progress.resolved)
		s.progress.highestEpochNumber = max(s.progress.highestEpochNumber, loaded.first.EpochNumber)
	}
	s.progress.highestEpochNumber = max(
		s.progress.highestEpochNumber, s.progress.resolved.EpochNumber, confirmed.EpochNumber)
	s.sealEpochsLocked()
	return s.deleteResolvedSegmentsLocked()
}

func (s *Store) loadFile(name string) error {
	first, isSegment := parseFileName(name, segmentSuffix)
	position, isRejected := parseFileName(name, rejectedSuffix)
	if !isSegment && !isRejected {
		return nil
	}
	info, err := s.options.FS.Stat(s.getPath(name))
	if err != nil {
		return err
	}
	if isSegment {
		s.segments = append(s.segments, &segment{first: first, sizeBytes: info.Size()})
		s.usedBytes += info.Size()
		return nil
	}
	s.addRejectedLocked(position, info.Size())
	// Writes are resolved in order, so a rejection proves the progress that may not have been saved.
	if position.Compare(s.progress.resolved) > 0 {
		s.progress.resolved = position
	}
	return nil
}

// loadLastSequence reads only the end of an epoch with no seal, so that a long backlog does not delay the start.
func (s *Store) loadLastSequence(loaded *segment, later []*segment, confirmed queued.Position) error {
	if len(later) > 0 && later[0].first.EpochNumber == loaded.first.EpochNumber {
		loaded.lastSequence = later[0].first.Sequence - 1
		return nil
	}
	content, err := disk.ReadFile(s.options.FS, s.getSegmentPath(loaded))
	entries, trailingBytes := decodeRecords(content)
	loaded.lastSequence = loaded.first.Sequence - 1
	for _, entry := range entries {
		loaded.lastSequence = max(loaded.lastSequence, entry.GetPosition(len(entry.Writes)-1).Sequence)
	}
	if confirmed.EpochNumber == loaded.first.EpochNumber && confirmed.Sequence > loaded.lastSequence {
		loaded.lastSequence = confirmed.Sequence // the upload rejects the damaged writes
	} else if trailingBytes > 0 {
		s.options.Logger.Warn("a segment of the outbox ends with an unconfirmed record, as after a power loss",
			"file", s.getSegmentPath(loaded), "bytes", trailingBytes)
	}
	return err
}

// sealEpochsLocked ends each epoch that has pending writes with an empty segment. Its name records the last sequence,
// so later damage to the last record is not taken for a torn write. No segment may be active.
func (s *Store) sealEpochsLocked() {
	for index := 0; index < len(s.segments); index++ {
		last := s.segments[index]
		hasSuccessor := index+1 < len(s.segments) && s.segments[index+1].first.EpochNumber == last.first.EpochNumber
		if hasSuccessor || last.countWritesAfter(s.progress.resolved) == 0 {
			continue
		}
		seal := &segment{first: last.getLastPosition(), lastSequence: last.lastSequence}
		seal.first.Sequence++
		if err := s.writeSeal(last, seal); err != nil { // as on a full disk, which must not keep the uploads from freeing it
			s.options.Logger.Warn("cannot seal an epoch of the outbox", "error", err)
			return
		}
		s.segments = slices.Insert(s.segments, index+1, seal)
	}
}

// writeSeal syncs last first, because a killed process may have left a record that is not durable.
func (s *Store) writeSeal(last, seal *segment) error {
	file, err := s.options.FS.OpenReadWrite(s.getSegmentPath(last), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.SyncData(), file.Close()); err != nil {
		return err
	}
	if file, err = s.options.FS.Create(s.getSegmentPath(seal), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	return errors.Join(file.Close(), disk.SyncDirectory(s.options.FS, s.options.Directory))
}

func (s *Store) loadProgress() error {
	content, err := disk.ReadFile(s.options.FS, s.getPath(progressName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	encoded, isIntact := wire.StripChecksum(content)
	if !isIntact {
		s.options.Logger.Warn("the progress of the outbox is unreadable, so it is uploaded from its start", "error", err)
		return nil
	}
	decoder := wire.NewDecoder(encoded)
	s.progress.resolved = queued.Position{EpochNumber: decoder.ReadUint(), Sequence: decoder.ReadUint()}
	s.progress.highestEpochNumber = decoder.ReadUint()
	if decoder.Len() > 0 { // version 3 stores no log index
		s.progress.logIndex = decoder.ReadUint()
	}
	s.savedProgress = s.progress
	return decoder.Finish()
}

// SaveProgress spares the next start the upload of the writes that are resolved.
func (s *Store) SaveProgress() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.saveProgressLocked()
}

func (s *Store) saveProgressLocked() error {
	if s.progress.resolved == s.savedProgress.resolved && s.progress.logIndex == s.savedProgress.logIndex {
		return nil
	}
	if err := s.raiseFormatVersion(); err != nil {
		return err
	}
	encoded := wire.AppendUint(wire.AppendUint(nil, s.progress.resolved.EpochNumber), s.progress.resolved.Sequence)
	encoded = wire.AppendUint(wire.AppendUint(encoded, s.progress.highestEpochNumber), s.progress.logIndex)
	encoded = wire.AppendChecksum(encoded, 0)
	if err := disk.ReplaceFile(s.options.FS, s.getPath(progressName), encoded); err != nil {
		return err
	}
	s.savedProgress = s.progress
	return nil
}

func (s *Store) raiseFormatVersion() error {
	if s.options.RaiseFormatVersion == nil {
		return nil
	}
	return s.options.RaiseFormatVersion()
}

// setLogIndex precedes the Resolve of the writes that logIndex covers. A logIndex of 0 changes nothing.
func (s *Store) setLogIndex(logIndex uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progress.logIndex = cmp.Or(logIndex, s.progress.logIndex)
	s.publishStatusLocked() // before a flush can see those writes resolved
}

func (s *Store) saveLogIndexLocked() error {
	if s.progress.logIndex == s.savedProgress.logIndex {
		return nil
	}
	return s.saveProgressLocked()
}

// Close must follow the end of every other call.
func (s *Store) Close() error {
	s.appender.closeSegment()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sealEpochsLocked()
	return errors.Join(s.deleteResolvedSegmentsLocked(), s.saveProgressLocked())
}

// GetStatus sets the fields that describe the disk. The channel is closed when they next change.
func (s *Store) GetStatus() (_ queued.Status, changed <-chan struct{}) {
	published := s.published.Load()
	return published.Status, published.changed
}

func (s *Store) publishStatusLocked() {
	status := queued.Status{
		PendingCount: s.pendingCount, RejectedCount: uint64(len(s.rejected)),
		UsedBytes: s.usedBytes, LimitBytes: s.options.LimitBytes, LogIndex: s.progress.logIndex,
	}
	if previous := s.published.Swap(&publishedStatus{Status: status, changed: make(chan struct{})}); previous != nil {
		close(previous.changed)
	}
}

// GetPositions returns the last write that is resolved, and the last that is queued.
func (s *Store) GetPositions() (resolved, last queued.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range slices.Backward(s.segments) {
		if candidate.countWritesAfter(s.progress.resolved) > 0 {
			return s.progress.resolved, candidate.getLastPosition()
		}
	}
	return s.progress.resolved, s.progress.resolved
}

// readPending returns the pending writes after position that the first segment with any holds, one in each entry.
func (s *Store) readPending(position queued.Position) ([]queued.Entry, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if position.Compare(s.progress.resolved) < 0 {
		position = s.progress.resolved
	}
	for _, source := range s.segments {
		if source.countWritesAfter(position) == 0 {
			continue
		}
		content, err := disk.ReadFile(s.options.FS, s.getSegmentPath(source))
		if err != nil {
			return nil, fmt.Errorf("read the outbox: %w", err)
		}
		writes := source.listWrites(content, source.findSequenceAfter(position))
		source.isDamaged = source.isDamaged || slices.ContainsFunc(writes, isRejected)
		return writes, nil
	}
	return nil, nil
}

func isRejected(entry queued.Entry) bool { return entry.IsRejected() }

// ReadUpload returns the next pending writes of one epoch, one in each entry. It rejects the damaged ones before them.
func (s *Store) ReadUpload() ([]queued.Entry, error) {
	for {
		writes, err := s.readPending(queued.Position{})
		if len(writes) == 0 {
			return nil, err
		}
		if !writes[0].IsRejected() {
			return writes[:countUploadWrites(writes)], nil
		}
		s.options.Logger.Error("a queued write is damaged; its segment is kept", "id", writes[0].GetPosition(0))
		if err := s.Resolve(writes[:1], 0); err != nil {
			return nil, err
		}
	}
}

func countUploadWrites(writes []queued.Entry) (count int) {
	for size := 0; count < min(len(writes), queued.MaxBatchWrites); count++ {
		size += writes[count].GetSize()
		if count > 0 && (size > maxUploadBytes || writes[count].IsRejected()) {
			break
		}
	}
	return count
}

// Resolve ends the first writes that ReadUpload has returned. It keeps those to which the caller has added a refusal.
// highestEpochNumber is that of the cluster, or 0.
func (s *Store) Resolve(writes []queued.Entry, highestEpochNumber uint64) error {
	var err error
	for index := 0; index < len(writes) && err == nil; index++ {
		err = s.resolveWrite(&writes[index]) // callers can append between the syncs of two rejections
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.publishStatusLocked()
	if highestEpochNumber <= maxEpochNumber {
		s.progress.highestEpochNumber = max(s.progress.highestEpochNumber, highestEpochNumber)
	}
	return errors.Join(err, s.deleteResolvedSegmentsLocked())
}

func (s *Store) resolveWrite(write *queued.Entry) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position := write.GetPosition(0)
	invariants.Assert(s.pendingCount > 0 && position.Compare(s.progress.resolved) > 0, "a write is resolved twice")
	if write.IsRejected() {
		if err := s.saveLogIndexLocked(); err != nil {
			return fmt.Errorf("save the progress before the rejected write %s: %w", position, err)
		}
		record := encodeRecord(write, 0)
		if err := disk.ReplaceFile(s.options.FS, s.getPath(makeFileName(position, rejectedSuffix)), record); err != nil {
			return fmt.Errorf("keep the rejected write %s: %w", position, err)
		}
		s.addRejectedLocked(position, int64(len(record)))
		defer s.publishStatusLocked() // before a flush can see the write resolved
	}
	s.progress.resolved = position
	s.pendingCount--
	return nil
}

// deleteResolvedSegmentsLocked needs no free space. It syncs each deletion, because a segment that returned without
// its successor would seem to have lost that successor's writes.
func (s *Store) deleteResolvedSegmentsLocked() error {
	for len(s.segments) > 0 && s.segments[0] != s.active && s.segments[0].countWritesAfter(s.progress.resolved) == 0 {
		oldest := s.segments[0]
		path := s.getSegmentPath(oldest)
		_ = s.saveLogIndexLocked() // a full disk must be freed anyway, and the uploader saves the progress later
		var err error
		if oldest.isDamaged {
			err = s.options.FS.Rename(path, s.getPath(makeFileName(oldest.first, damagedSuffix)))
		} else {
			err = s.options.FS.Remove(path)
		}
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			err = disk.SyncDirectory(s.options.FS, s.options.Directory)
		}
		if err != nil {
			return fmt.Errorf("delete a segment of the outbox: %w", err)
		}
		s.segments = s.segments[1:]
		s.usedBytes -= oldest.sizeBytes
	}
	return nil
}

func newUnknownOutcome(reason string) queued.Refusal {
	return queued.Refusal{Code: protocol.CodeUnknownOutcome, Message: reason + ", and may have applied before"}
}
