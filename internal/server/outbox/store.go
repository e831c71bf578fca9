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

	"github.com/delvane/peerlog/internal/base/identity"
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
	// ExportPath, if set, is the file of an earlier Export. It is deleted before its writes are uploaded.
	ExportPath string
	// ClusterID and SuccessionNumber are those of the leaf's cluster.
	ClusterID        identity.ClusterID
	SuccessionNumber uint64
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
	// nonce is that of the epoch of resolved, or 0 if it is not known.
	nonce uint64
	// highestEpochNumber is the highest that this disk has used, or that the cluster has reported.
	highestEpochNumber uint64
	// logIndex covers every resolved write. It is saved before a rejection or the deletion of a segment, because no
	// later start uploads such a write again, and so none would learn its index.
	logIndex uint64
	// clusterID and successionNumber are those of the cluster which is known to have the applied writes.
	clusterID        identity.ClusterID
	successionNumber uint64
	// appliedChangeCount is not stored. It stands for Store.applied, which is.
	appliedChangeCount uint64
	// hasSeenVersion4 means that a leader has signed a result at cluster version 4, so that each later one can too.
	hasSeenVersion4 bool
}

// Store has the files of one outbox. It is safe for concurrent use, but only one goroutine may resolve writes.
type Store struct {
	options  StoreOptions
	appender appender

	mutex    syncutil.Mutex // guards the fields below, and is held while files are read or deleted
	segments []*segment     // in ascending order
	// active is the last segment while the appender may extend it, and otherwise nil.
	active     *segment
	rejections []*rejection // in ascending order
	// retained are the last resolved segments, in ascending order. They give way to new writes, and are not in usedBytes.
	retained      []*rejection
	rejectedCount uint64
	// epochEnds is the content of the epochs file.
	epochEnds []confirmation
	// unlistedNames are the foreign segments that could not be renamed.
	unlistedNames []string
	directory     vfs.FileInfo // nil until it exists
	sent          sentState
	progress      progress
	savedProgress progress
	applied       appliedRanges
	pendingCount  uint64
	usedBytes     int64

	failed  chan struct{}
	failure error // is set before failed is closed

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
	s := &Store{options: options, failed: make(chan struct{})}
	s.progress.clusterID, s.progress.successionNumber = options.ClusterID, options.SuccessionNumber
	s.savedProgress = s.progress
	s.appender = appender{store: s, turn: make(chan struct{}, 1)}
	if err := s.load(); err != nil && !errors.Is(err, errNoDirectory) {
		return nil, fmt.Errorf("open the outbox in %s: %w", options.Directory, err)
	}
	s.publishStatusLocked()
	return s, nil
}

func (s *Store) getPath(name string) string { return s.options.FS.PathJoin(s.options.Directory, name) }

func (s *Store) getSegmentPath(named *segment) string { return s.getPath(named.getName()) }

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
	if !last.isMissing {
		file, err := s.options.FS.OpenReadWrite(s.getSegmentPath(last), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(file.SyncData(), file.Close()); err != nil {
			return err
		}
	}
	file, err := s.options.FS.Create(s.getSegmentPath(seal), vfs.WriteCategoryUnspecified)
	if err != nil {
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
	if decoder.Len() > 0 { // version 3 stores neither
		s.progress.logIndex, s.progress.nonce = decoder.ReadUint(), decoder.ReadUint()
	}
	if decoder.Len() > 0 { // a restored cluster starts again at 0
		s.progress.successionNumber = min(decoder.ReadUint(), s.options.SuccessionNumber)
	}
	if decoder.Len() > 0 {
		decoder.ReadFixed(s.progress.clusterID[:])
		s.applied = readAppliedRanges(decoder)
	}
	if decoder.Len() > 0 {
		isSameCluster := s.progress.clusterID == s.options.ClusterID &&
			s.progress.successionNumber == s.options.SuccessionNumber
		s.progress.hasSeenVersion4 = decoder.ReadBool() && isSameCluster
	}
	if len(s.applied.ranges) == 0 { // nothing can be lost, so no flush must wait for a check
		s.progress.clusterID, s.progress.successionNumber = s.options.ClusterID, s.options.SuccessionNumber
	}
	s.savedProgress = s.progress
	return decoder.Finish()
}

// SaveProgress spares the next start the upload of the writes that are resolved.
func (s *Store) SaveProgress() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.saveSentPositionLocked()
	return s.saveProgressLocked()
}

func (s *Store) saveProgressLocked() error {
	compared := s.progress
	compared.highestEpochNumber = s.savedProgress.highestEpochNumber // which the names of the segments have too
	if compared == s.savedProgress {
		return nil
	}
	if err := s.checkDirectoryLocked(); err != nil {
		return err
	}
	if err := s.raiseFormatVersion(); err != nil {
		return err
	}
	encoded := wire.AppendUint(wire.AppendUint(nil, s.progress.resolved.EpochNumber), s.progress.resolved.Sequence)
	encoded = wire.AppendUint(wire.AppendUint(encoded, s.progress.highestEpochNumber), s.progress.logIndex)
	encoded = wire.AppendUint(wire.AppendUint(encoded, s.progress.nonce), s.progress.successionNumber)
	encoded = s.applied.append(append(encoded, s.progress.clusterID[:]...))
	encoded = wire.AppendChecksum(wire.AppendBool(encoded, s.progress.hasSeenVersion4), 0)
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

// saveAppliedLocked saves what a start cannot derive from a later rejection.
func (s *Store) saveAppliedLocked() error {
	saved := &s.savedProgress
	if s.progress.logIndex == saved.logIndex && s.progress.appliedChangeCount == saved.appliedChangeCount {
		return nil
	}
	return s.saveProgressLocked()
}

// Close waits for an Append in progress, and refuses later ones. It must follow the end of every other call.
func (s *Store) Close() error {
	s.appender.turn <- struct{}{}
	defer func() { <-s.appender.turn }()
	s.appender.closeSegment()
	s.appender.isClosed = true
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.directory == nil {
		return nil
	}
	if err := s.checkDirectoryLocked(); err != nil {
		return err
	}
	s.sealEpochsLocked()
	err := errors.Join(s.deleteResolvedSegmentsLocked(), s.saveProgressLocked())
	if s.pendingCount > 0 {
		s.saveSentPositionLocked()
	}
	return err
}

// GetStatus sets the fields that describe the disk. The channel is closed when they next change.
func (s *Store) GetStatus() (_ queued.Status, changed <-chan struct{}) {
	published := s.published.Load()
	return published.Status, published.changed
}

func (s *Store) getStatusLocked() queued.Status {
	return queued.Status{
		PendingCount: s.pendingCount, RejectedCount: s.rejectedCount,
		UsedBytes: s.usedBytes, LimitBytes: s.options.LimitBytes, LogIndex: s.progress.logIndex,
	}
}

func (s *Store) publishStatusLocked() {
	status := s.getStatusLocked()
	if previous := s.published.Swap(&publishedStatus{Status: status, changed: make(chan struct{})}); previous != nil {
		close(previous.changed)
	}
}

// GetPositions returns the last write that is resolved, and the last that is queued.
func (s *Store) GetPositions() (resolved, last queued.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress.resolved, s.getLastPositionLocked()
}

func (s *Store) getLastPositionLocked() queued.Position {
	for _, candidate := range slices.Backward(s.segments) {
		if candidate.countWritesAfter(s.progress.resolved) > 0 {
			return candidate.getLastPosition()
		}
	}
	return s.progress.resolved
}

// findPendingSegmentLocked returns the first segment with a write after position, or nil.
func (s *Store) findPendingSegmentLocked(position queued.Position) *segment {
	for _, source := range s.segments {
		if source.countWritesAfter(position) > 0 {
			return source
		}
	}
	return nil
}

// readPending returns the pending writes after position that the first segment with any holds, one in each entry.
func (s *Store) readPending(position queued.Position) ([]queued.Entry, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.readPendingLocked(position)
}

func (s *Store) readPendingLocked(position queued.Position) ([]queued.Entry, error) {
	if position.Compare(s.progress.resolved) < 0 {
		position = s.progress.resolved
	}
	source := s.findPendingSegmentLocked(position)
	if source == nil {
		return nil, nil
	}
	entries, err := s.readSegmentLocked(source)
	if err != nil {
		return nil, err
	}
	return source.listWrites(entries, source.findSequenceAfter(position)), nil
}

// readSegmentLocked returns the intact records of source, and finds out whether its file must be kept.
func (s *Store) readSegmentLocked(source *segment) ([]queued.Entry, error) {
	content, err := s.readFileLocked(source.getName())
	if err != nil {
		return nil, fmt.Errorf("read the outbox: %w", err)
	}
	entries, _ := decodeRecords(content)
	var writeCount uint64
	for _, entry := range entries {
		if source != s.active || entry.FirstSequence <= source.lastSequence { // the appender may be ahead
			writeCount += uint64(len(entry.Writes))
		}
	}
	source.isRead = true
	source.isDamaged = source.isDamaged || writeCount != source.countWritesAfter(queued.Position{})
	return entries, nil
}

// ReadUpload returns the next pending writes of one epoch, one in each entry. It rejects the damaged ones before them.
// It returns none if the next writes are a missing range.
func (s *Store) ReadUpload() ([]queued.Entry, error) {
	for {
		// No write is resolved while a segment of an earlier epoch is left, which the next start would take for foreign.
		if err := s.Resolve(nil, 0); err != nil || s.findMissingRange() != nil {
			return nil, err
		}
		writes, err := s.readPending(queued.Position{})
		if len(writes) == 0 {
			return nil, err
		}
		if !writes[0].IsRejected() {
			return writes[:countUploadWrites(writes)], nil
		}
		damaged := writes[:countEqualOutcomes(writes)]
		s.options.Logger.Error("queued writes are damaged; their segment is kept",
			"first_id", damaged[0].GetPosition(0), "count", len(damaged))
		if err := s.Resolve(damaged, 0); err != nil {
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
	for len(writes) > 0 && err == nil {
		count := countEqualOutcomes(writes)
		err = s.resolveWrites(writes[:count]) // callers can append between the syncs of two rejections
		writes = writes[count:]
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.publishStatusLocked()
	if highestEpochNumber <= maxEpochNumber {
		s.progress.highestEpochNumber = max(s.progress.highestEpochNumber, highestEpochNumber)
	}
	return errors.Join(err, s.deleteResolvedSegmentsLocked())
}

// countEqualOutcomes returns how many of the first writes are all rejected, or all not.
func countEqualOutcomes(writes []queued.Entry) (count int) {
	for count < len(writes) && writes[count].IsRejected() == writes[0].IsRejected() {
		count++
	}
	return count
}

func (s *Store) resolveWrites(writes []queued.Entry) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	first, last, writeCount := writes[0].GetPosition(0), writes[len(writes)-1].GetPosition(0), uint64(len(writes))
	invariants.Assert(s.pendingCount >= writeCount && first.Compare(s.progress.resolved) > 0, "a write is resolved twice")
	if writes[0].IsRejected() {
		if err := s.storeRejectionLocked(first, last.Sequence, writes); err != nil {
			return err
		}
		defer s.publishStatusLocked() // before a flush can see the writes resolved
	} else {
		s.recordAppliedLocked(&writes[0].Epoch, first.Sequence, last.Sequence)
	}
	s.advanceLocked(last, writes[0].Epoch.Nonce, writeCount)
	return nil
}

// advanceLocked resolves writeCount pending writes through last. nonce is 0 if it is not known.
func (s *Store) advanceLocked(last queued.Position, nonce, writeCount uint64) {
	if nonce != 0 || last.EpochNumber != s.progress.resolved.EpochNumber {
		s.progress.nonce = nonce
	}
	s.progress.resolved = last
	s.pendingCount -= writeCount
}

// deleteResolvedSegmentsLocked needs no free space. It syncs each deletion, because a segment that returned without
// its successor would seem to have lost that successor's writes.
func (s *Store) deleteResolvedSegmentsLocked() error {
	for len(s.segments) > 0 && s.segments[0] != s.active && s.segments[0].countWritesAfter(s.progress.resolved) == 0 {
		oldest := s.segments[0]
		// A full disk must be freed anyway. The next start then finds a missing range, and asks the cluster about it.
		if err := cmp.Or(s.Err(), s.saveProgressLocked()); err != nil && !disk.IsFull(err) {
			return fmt.Errorf("save the progress of the outbox: %w", err)
		}
		if err := s.deleteSegmentLocked(oldest); err != nil {
			return fmt.Errorf("delete a segment of the outbox: %w", err)
		}
		s.segments = s.segments[1:]
		if !oldest.isDamaged {
			s.usedBytes -= oldest.sizeBytes
		}
	}
	return nil
}

func (s *Store) deleteSegmentLocked(resolved *segment) (err error) {
	if resolved.isMissing { // a file with its name has returned since, and is not resolved
		return nil
	}
	if !resolved.isRead && resolved.sizeBytes > 0 { // an earlier start may have rejected its damaged writes
		if _, err := s.readSegmentLocked(resolved); err != nil {
			return err
		}
	}
	switch {
	case resolved.isDamaged:
		err = s.keepAsDamaged(resolved.getName(), resolved.first.String())
	case resolved.sizeBytes > 0:
		err = s.retainSegmentLocked(resolved)
	default:
		err = s.options.FS.Remove(s.getSegmentPath(resolved))
	}
	if errors.Is(err, fs.ErrNotExist) {
		resolved.isDamaged, err = false, s.checkDirectoryLocked()
	}
	return cmp.Or(err, disk.SyncDirectory(s.options.FS, s.options.Directory))
}

func newUnknownOutcome(reason string) queued.Refusal {
	return queued.Refusal{Code: protocol.CodeUnknownOutcome, Message: reason + ", and may have applied before"}
}
