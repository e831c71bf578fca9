package wal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

const (
	// A log starts with small segments. Their size quadruples while they fill
	// quickly, and otherwise follows the log's size, which bounds unused space.
	initialSegmentBytes = 256 << 10
	fastFillDuration    = 5 * time.Second
	logToSegmentRatio   = 8

	// Overwriting zeros spares each sync a metadata update, but doubles the bytes
	// written. That pays only for small syncs; see journal/log.md.
	maxZeroFillSyncBytes = 64 << 10
	zeroFillStepBytes    = 256 << 10
	maxZeroFillPause     = 10 * time.Millisecond

	// sealReserveBytes covers one more slot, a sync record, and the header and
	// padding of the seal.
	sealReserveBytes = slotBytes + 3*recordHeaderBytes
)

var zeros [zeroFillStepBytes]byte

// getFreeBytes returns the size of the largest record that still fits.
func (w *writer) getFreeBytes() int64 {
	return w.capacity - w.getEndOffset() - int64(w.count)*slotBytes - sealReserveBytes
}

// spare is the next segment, which a goroutine creates ahead of the rotation.
type spare struct {
	segment      *segment
	stopZeroFill context.CancelFunc
	done         chan struct{}
	err          error // valid after done
}

func (s *spare) isReady() bool {
	if s == nil {
		return false
	}
	select {
	case <-s.done:
		return s.err == nil
	default:
		return false
	}
}

// SetDiskCapacity keeps new segments small against capacityBytes, the space that the log and its store can use.
func (l *Log) SetDiskCapacity(capacityBytes int64) {
	l.segmentLimit.Store(disk.MaxFileBytes(capacityBytes) / sectorBytes * sectorBytes)
}

func (l *Log) chooseCapacity() int64 {
	capacity := max(initialSegmentBytes, l.Size()/logToSegmentRatio/sectorBytes*sectorBytes)
	if w := &l.writer; time.Since(w.startTime) < fastFillDuration {
		capacity = max(capacity, 4*w.capacity)
	}
	capacity = min(capacity, l.getMaxSegmentBytes())
	if capacity == l.segmentLimit.Load() {
		return fitCapacity(capacity, l.writer.largestRecordBytes)
	}
	return capacity
}

// fitCapacity shortens limitBytes to a whole number of large records of recordBytes. The unused end of a segment could
// otherwise be half of it, and a voter with a small disk would need twice the leader's space for the same floor.
func fitCapacity(limitBytes, recordBytes int64) int64 {
	const (
		smallRecordsPerSegment = 16
		// The margin is for the small records between the large ones, and for their variation.
		minMarginBytes, recordToMarginRatio = 2 << 10, 32
	)
	paddedBytes := recordBytes + max(recordBytes/recordToMarginRatio, minMarginBytes)
	recordCount := limitBytes / paddedBytes
	if recordCount == 0 || recordCount >= smallRecordsPerSegment {
		return limitBytes
	}
	return recordCount * paddedBytes / sectorBytes * sectorBytes
}

// getMaxSegmentBytes returns Options.SegmentBytes, or the limit from SetDiskCapacity if that is lower.
func (l *Log) getMaxSegmentBytes() int64 {
	if limit := l.segmentLimit.Load(); limit != 0 {
		return min(limit, l.options.SegmentBytes)
	}
	return l.options.SegmentBytes
}

func (l *Log) startSpare() {
	w := &l.writer
	ctx, cancel := context.WithCancel(l.ctx)
	hasLargeSyncs := w.offset-w.startOffset > w.syncCount*maxZeroFillSyncBytes
	if hasLargeSyncs {
		cancel()
	}
	next := &spare{
		segment: l.segments.newSegment(w.sequence+1, l.chooseCapacity()), stopZeroFill: cancel,
		done: make(chan struct{}),
	}
	w.spare = next
	// At full speed the zeros delay concurrent syncs, so they are spread over half
	// of the time that the rest of the active segment is expected to take.
	stepCount := max(next.segment.capacity/zeroFillStepBytes, 1)
	pause := min(time.Since(w.startTime)/2/time.Duration(stepCount), maxZeroFillPause)
	l.goroutines.Go(func() {
		next.err = l.segments.createSegment(next.segment, func() bool {
			select {
			case <-ctx.Done():
			case <-time.After(pause):
			}
			return ctx.Err() == nil
		})
		close(next.done)
		if hasLargeSyncs && next.err == nil && next.segment.capacity >= minPrefaultBytes {
			l.segments.prefault(next.segment)
		}
	})
}

// takeSpare returns the next segment, durably created and with at least
// minCapacity bytes. It retries a failed creation, as the disk may have been full
// only briefly, and fallbackCapacity is the size that it then uses.
func (l *Log) takeSpare(minCapacity, fallbackCapacity int64) (*segment, error) {
	next := l.writer.spare
	l.writer.spare = nil
	if next != nil {
		next.stopZeroFill()
		if <-next.done; next.err == nil && next.segment.capacity >= minCapacity {
			return next.segment, nil
		}
	}
	created := l.segments.newSegment(l.writer.sequence+1, max(minCapacity, fallbackCapacity))
	err := l.segments.createSegment(created, nil)
	if smallest := max(minCapacity, initialSegmentBytes); disk.IsFull(err) && smallest < created.capacity {
		created = l.segments.newSegment(created.sequence, smallest)
		err = l.segments.createSegment(created, nil)
	}
	return created, err
}

// createSegment gives the file its name only once its header and size are
// durable. It writes zeros for as long as shouldZeroFill, which may be nil, agrees.
func (st *segmentStore) createSegment(s *segment, shouldZeroFill func() bool) error {
	return disk.ReplaceFileWith(st.options.FS, s.path, func(file vfs.File) error {
		if err := disk.Allocate(file, s.capacity); err != nil {
			return err
		}
		if shouldZeroFill != nil {
			if err := writeZeros(file, 0, s.capacity, shouldZeroFill); err != nil {
				return err
			}
		}
		return st.writeHeader(file, s)
	})
}

func (st *segmentStore) writeHeader(file vfs.File, s *segment) error {
	header := segmentHeader{LogID: st.id, Sequence: s.sequence, Capacity: s.capacity}
	if _, err := file.WriteAt(encodeBlock(headerMagic, header), 0); err != nil {
		return fmt.Errorf("write header of %s: %w", s.path, err)
	}
	return nil
}

// writeZeros overwrites [offset, end) in steps, and starts the writeback of each.
// It stops early if shouldContinue, which it calls before each step, says so.
func writeZeros(file vfs.File, offset, end int64, shouldContinue func() bool) error {
	for offset < end && shouldContinue() {
		size := min(end-offset, zeroFillStepBytes-offset%zeroFillStepBytes)
		if _, err := file.WriteAt(zeros[:size], offset); err != nil {
			return err
		}
		offset += size
		if _, err := file.SyncTo(offset); err != nil {
			return err
		}
	}
	return nil
}

// rotate seals the active segment and starts one that has room for recordBytes.
// Recovery relies on the order: the successor exists before the seal is written,
// and gets its first record after the seal is durable.
func (l *Log) rotate(recordBytes int64) error { return l.rotateWith(recordBytes, l.chooseCapacity()) }

// rotateWith is rotate with the capacity of the next segment, in case no spare exists.
func (l *Log) rotateWith(recordBytes, fallbackCapacity int64) error {
	if err := l.flush(); err != nil {
		return err
	}
	next, err := l.takeSpare(firstRecordOffset+recordBytes+sealReserveBytes, fallbackCapacity)
	if err != nil {
		return err
	}
	w := &l.writer
	sealed := w.bufferSeal()
	if err := l.segments.writeSummary(w.file, &sealed); err != nil {
		return err
	}
	if err := l.writeAndSync(); err != nil {
		return err
	}
	if err := l.activate(view{segment: next, last: sealed.last}, firstRecordOffset); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	*l.getActiveLocked() = sealed
	l.views = append(l.views, w.view)
	l.sizeBytes += next.capacity
	return nil
}

func (st *segmentStore) writeSummary(file vfs.File, v *view) error {
	summary := segmentSummary{
		st.id, v.sequence, v.slotsOffset, int64(v.count), v.firstIndex, v.last.index,
		v.last.term, v.commonTerm, v.sealState,
	}
	if _, err := file.WriteAt(encodeBlock(summaryMagic, summary), summaryOffset); err != nil {
		return fmt.Errorf("write summary of %s: %w", v.path, err)
	}
	return nil
}

// activate points the writer at offset in the segment of v.
func (l *Log) activate(v view, offset int64) error {
	file, err := l.options.FS.OpenReadWrite(v.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("open segment for writing: %w", err)
	}
	w := &l.writer
	if w.fileInfo, err = file.Stat(); err != nil {
		return errors.Join(err, file.Close())
	}
	if w.file != nil {
		w.file.Close() // its content is synced or discarded
	}
	w.view, w.file, w.isDirty = v, file, false
	w.offset, w.syncedOffset, w.startOffset = offset, offset, offset
	w.startTime, w.syncCount, w.largestRecordBytes = time.Now(), 0, 0
	return nil
}
