package outbox

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/storage/disk"
)

const (
	// defaultSegmentBytes bounds what an upload reads, and the space that resolved writes still take.
	defaultSegmentBytes = 256 << 10
	// freeSpaceReserveBytes is left to the replica, and to the rejections, without which no upload proceeds.
	freeSpaceReserveBytes = 64 << 20
)

// Addition is a request to append writes.
type Addition struct {
	ClusterID identity.ClusterID
	// Outbox and Writer are the member names of the leaf and the caller.
	Outbox, Writer string
	// LogIndex is that of the leaf's replica. A new epoch's number is at least that, so a new or an old disk that has
	// been online starts above the epochs of the disk that it replaces.
	LogIndex uint64
	Writes   []queued.Write
	// Sign gets the writes with their positions. No other addition proceeds meanwhile.
	Sign func(*queued.Batch) error
}

// appender assigns positions and writes the active segment.
type appender struct {
	store *Store
	// turn has a token while one call uses the fields below.
	turn chan struct{}

	// epoch has the number 0 before the first write, and after a failed one.
	epoch        queued.Epoch
	nextSequence uint64
	lineage      queued.Lineage // before nextSequence
	file         vfs.File       // of Store.active, or nil
	fileInfo     vfs.FileInfo
	offset       int64
	confirmed    vfs.File // is open while file is
	isClosed     bool
}

// Append syncs the writes of addition, all or none, and returns the position of the first. The error has
// protocol.CodeUnknownOutcome if they may be queued nevertheless.
func (s *Store) Append(ctx context.Context, addition Addition) (queued.Position, error) {
	a := &s.appender
	select {
	case a.turn <- struct{}{}:
		defer func() { <-a.turn }()
	case <-ctx.Done():
		return queued.Position{}, ctx.Err()
	}
	if a.isClosed {
		return queued.Position{}, protocol.Errorf(protocol.CodeUnavailable, "the outbox is closed")
	}
	entry := queued.Entry{Writer: addition.Writer, Batch: queued.Batch{Writes: addition.Writes}}
	if err := a.checkSpace(int64(entry.GetSize())); err != nil {
		return queued.Position{}, err
	}
	if err := a.prepareSegment(&addition); err != nil {
		a.endEpoch()
		return queued.Position{}, cmp.Or(
			s.Err(), error(protocol.Errorf(protocol.CodeStorageFailure, "prepare the outbox: %v", err)))
	}
	entry.Epoch, entry.FirstSequence = a.epoch, a.nextSequence
	if err := addition.Sign(&entry.Batch); err != nil {
		return queued.Position{}, err
	}
	if err := a.writeRecord(&entry); err != nil {
		a.endEpoch() // the record may be on the disk, so its positions are used up
		return queued.Position{}, protocol.Errorf(protocol.CodeUnknownOutcome, "write to the outbox: %v", err)
	}
	return entry.GetPosition(0), nil
}

func (a *appender) checkSpace(addedBytes int64) error {
	status, _ := a.store.GetStatus()
	isDrained := status.PendingCount == 0 && a.file != nil
	if isDrained && status.UsedBytes+addedBytes > status.LimitBytes {
		a.closeSegment() // it has only resolved writes
		if err := a.store.Resolve(nil, 0); err != nil {
			return protocol.Errorf(protocol.CodeStorageFailure, "%v", err)
		}
		status, _ = a.store.GetStatus()
	}
	if err := a.store.freeRetained(addedBytes); err != nil {
		return protocol.Errorf(protocol.CodeStorageFailure, "%v", err)
	}
	return a.store.checkRoom(status, addedBytes)
}

// checkRoom refuses addedBytes that exceed the limit, or the free space above the reserve.
func (s *Store) checkRoom(status queued.Status, addedBytes int64) error {
	if status.UsedBytes+addedBytes > status.LimitBytes {
		return protocol.Errorf(protocol.CodeQuotaExceeded,
			"the outbox is full: %d pending and %d rejected writes take %d of %d bytes (outbox_bytes), and %d more "+
				"do not fit", status.PendingCount, status.RejectedCount, status.UsedBytes, status.LimitBytes, addedBytes)
	}
	usage, err := disk.GetUsage(s.options.FS, s.options.FS.PathDir(s.options.Directory))
	if err == nil && usage.AvailBytes < uint64(addedBytes+freeSpaceReserveBytes) {
		return protocol.Errorf(protocol.CodeQuotaExceeded,
			"the outbox is full: its disk has %d free bytes, and it leaves %d", usage.AvailBytes, freeSpaceReserveBytes)
	}
	return nil // a file system that reports no usage fails the write if it is full
}

// prepareSegment makes sure that there is an epoch, and a durable segment with room.
func (a *appender) prepareSegment(addition *Addition) error {
	if a.file != nil && a.checkAttached() != nil {
		a.endEpoch()
	}
	if a.file != nil && a.offset < a.store.options.SegmentBytes && a.isEpochCurrent(addition.Outbox) {
		return a.store.Err()
	}
	a.closeSegment()
	if err := a.store.CheckDirectory(); err != nil {
		return err
	}
	if !a.isEpochCurrent(addition.Outbox) {
		// A resolved segment gets no seal, so a restart would upload its failed record after the new epoch's writes.
		if err := a.store.Resolve(nil, 0); err != nil {
			return err
		}
		a.startEpoch(addition)
	}
	return a.createSegment()
}

// checkAttached fails if the path of the active segment no longer leads to the open file.
func (a *appender) checkAttached() error {
	return disk.CheckAttached(a.store.options.FS, a.store.getSegmentPath(a.store.active), a.fileInfo)
}

// isEpochCurrent is false once the cluster has reported a higher number, which shows that the disk is an old copy.
func (a *appender) isEpochCurrent(outbox string) bool {
	a.store.mutex.Lock()
	defer a.store.mutex.Unlock()
	return a.epoch.Number == a.store.progress.highestEpochNumber && a.epoch.Outbox == outbox
}

func (a *appender) startEpoch(addition *Addition) {
	a.store.mutex.Lock()
	defer a.store.mutex.Unlock()
	a.store.sealEpochsLocked() // the confirmed file is about to describe the new one
	number := max(a.store.progress.highestEpochNumber+1, min(addition.LogIndex, maxEpochNumber))
	a.store.progress.highestEpochNumber = number
	a.epoch = queued.Epoch{ClusterID: addition.ClusterID, Outbox: addition.Outbox, Number: number, Nonce: generateNonce()}
	a.nextSequence, a.lineage = 1, 0
}

func generateNonce() uint64 {
	var nonce [8]byte
	rand.Read(nonce[:])
	return binary.BigEndian.Uint64(nonce[:])
}

func (a *appender) createSegment() error {
	s := a.store
	if err := s.raiseFormatVersion(); err != nil {
		return err
	}
	s.mutex.Lock() // so that no check of the directory finds a segment that it does not know
	defer s.mutex.Unlock()
	if a.nextSequence == 1 {
		if err := s.createDirectoryLocked(); err != nil {
			return err
		}
		if err := s.saveEpochEndsLocked(); err != nil {
			return err
		}
		s.saveSentPositionLocked()
	}
	confirmed, err := s.options.FS.OpenReadWrite(s.getPath(confirmedName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	created := &segment{
		first: queued.Position{EpochNumber: a.epoch.Number, Sequence: a.nextSequence}, lastSequence: a.nextSequence - 1,
	}
	file, err := s.options.FS.Create(s.getSegmentPath(created), vfs.WriteCategoryUnspecified)
	if err != nil {
		return errors.Join(err, confirmed.Close())
	}
	a.file, a.offset, a.confirmed = file, 0, confirmed
	s.active, s.segments = created, append(s.segments, created)
	if a.fileInfo, err = file.Stat(); err != nil {
		return err
	}
	return disk.SyncDirectory(s.options.FS, s.options.Directory)
}

func (a *appender) writeRecord(entry *queued.Entry) error {
	nextLineage := entry.SetLineages(a.lineage)
	record := encodeRecord(entry, a.offset)
	_, err := a.file.WriteAt(record, a.offset)
	if err = cmp.Or(err, a.file.SyncData()); err != nil {
		return err
	}
	// The record counts after an error too, because the confirmed file may name it, and a seal must then follow it.
	err = cmp.Or(writeConfirmed(a.confirmed, entry), a.checkAttached())
	writeCount := uint64(len(entry.Writes))
	a.offset += int64(len(record))
	a.nextSequence, a.lineage = a.nextSequence+writeCount, nextLineage

	s := a.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.active.lastSequence, s.active.sizeBytes = a.nextSequence-1, a.offset
	s.pendingCount += writeCount
	s.usedBytes += int64(len(record))
	s.publishStatusLocked()
	return err
}

func (a *appender) endEpoch() {
	a.closeSegment()
	a.epoch = queued.Epoch{}
}

// closeSegment lets the store delete the active segment once its writes are resolved. A segment without a write must
// end its epoch, because the next one would have the same name.
func (a *appender) closeSegment() {
	if a.file == nil {
		return
	}
	_ = errors.Join(a.file.Close(), a.confirmed.Close()) // each record that counts is synced
	if a.offset == 0 {
		a.epoch = queued.Epoch{}
	}
	a.file = nil
	a.store.mutex.Lock()
	defer a.store.mutex.Unlock()
	a.store.active = nil
}
