package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// HistoryWriter copies consecutive committed entries into new history segments. It keeps no entry in memory,
// and none of its errors latches. After an error only Close is valid. It is not safe for concurrent use.
type HistoryWriter struct {
	log          *Log
	filter       []byte
	isEventsOnly bool
	base         entryID // the entry before the uncommitted ones
	// compactionCount is that of the log when the writer was created.
	compactionCount uint64

	// The uncommitted segment. records.file is nil if there is none.
	records writer
	output  *disk.BulkWriter
}

// NewHistoryWriter returns a writer for the entries after (afterIndex, afterTerm). A term of 0 is unknown.
func (l *Log) NewHistoryWriter(afterIndex, afterTerm uint64, isEventsOnly bool) *HistoryWriter {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	base := entryID{index: afterIndex, term: afterTerm}
	return &HistoryWriter{
		log: l, filter: l.history.current.filter, isEventsOnly: isEventsOnly, base: base, compactionCount: l.compactionCount,
	}
}

// Append writes entry, and commits if that fills a segment. Indexes may skip if the log is sparse or the
// writer is for events only.
func (w *HistoryWriter) Append(entry Entry) error {
	lastIndex := w.base.index
	if w.records.count > 0 {
		lastIndex = w.records.last.index
	}
	isSuccessor := w.log.segments.isValidSuccessor(lastIndex, entry.Index) || (w.isEventsOnly && entry.Index > lastIndex)
	if !isSuccessor {
		return fmt.Errorf("append to history: index %d cannot follow index %d", entry.Index, lastIndex)
	}
	if size := entry.getContentBytes(); size > MaxEntryBytes {
		return fmt.Errorf("append to history: entry %d has %d bytes, above the limit of %d", entry.Index, size, MaxEntryBytes)
	}
	if w.records.file == nil {
		if err := w.createSegment(); err != nil {
			return err
		}
	}
	w.records.bufferEntryRecord(entry)
	if err := w.writeBuffer(); err != nil {
		return err
	}
	if w.records.offset+int64(w.records.count)*slotBytes >= w.log.getMaxSegmentBytes() {
		return w.Commit()
	}
	return nil
}

func (w *HistoryWriter) createSegment() error {
	l := w.log
	if err := l.checkWritable(); err != nil {
		return err
	}
	created := l.segments.newSegment(copiedSequenceBit|l.history.copiedCount.Add(1), 0)
	file, err := l.options.FS.Create(created.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create history segment: %w", err)
	}
	// The header and the summary stay zero until Commit knows the size.
	w.records = writer{view: view{segment: created}, file: file, buffer: make([]byte, firstRecordOffset)}
	w.output = disk.NewBulkWriter(file)
	return nil
}

func (w *HistoryWriter) writeBuffer() error {
	records := &w.records
	if _, err := w.output.Write(records.buffer); err != nil {
		return fmt.Errorf("write %s: %w", records.path, err)
	}
	records.offset, records.buffer = records.getEndOffset(), records.buffer[:0]
	return nil
}

// Commit durably adds the appended entries to the history, which then covers every index through the last of
// them. The error is ErrOverlap if the log holds one of those indexes. More entries may follow.
func (w *HistoryWriter) Commit() error {
	if w.records.file == nil {
		return nil
	}
	sealed, err := w.sealSegment()
	if err != nil {
		return err
	}
	added := historySegment{view: sealed, base: w.base, isEventsOnly: w.isEventsOnly}
	if err := w.log.addHistorySegment(added, w.filter, w.compactionCount); err != nil {
		return err
	}
	w.records.file.Close() // its content is synced
	w.base, w.records, w.output = sealed.last, writer{}, nil
	return nil
}

func (w *HistoryWriter) sealSegment() (view, error) {
	records := &w.records
	sealed := records.bufferSeal()
	if err := errors.Join(w.writeBuffer(), w.output.Flush()); err != nil {
		return view{}, err
	}
	sealed.capacity = records.offset
	if err := w.log.segments.writeHeader(records.file, sealed.segment); err != nil {
		return view{}, err
	}
	if err := w.log.segments.writeSummary(records.file, &sealed); err != nil {
		return view{}, err
	}
	if err := records.file.SyncData(); err != nil {
		return view{}, fmt.Errorf("sync %s: %w", sealed.path, err)
	}
	return sealed, nil
}

// Close discards the uncommitted entries. Later calls do nothing.
func (w *HistoryWriter) Close() {
	if w.records.file == nil {
		return
	}
	w.records.file.Close() // its content is discarded
	w.log.mutex.Lock()
	defer w.log.mutex.Unlock()
	w.log.remover.discardLocked(w.records.segment)
	w.records, w.output = writer{}, nil
}

func (l *Log) addHistorySegment(added historySegment, filter []byte, compactionCount uint64) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if err := l.checkWritable(); err != nil {
		return err
	}
	next := l.history.current
	if !bytes.Equal(filter, next.filter) {
		return errors.New("the log's filter changed while history was copied")
	}
	if compactionCount != l.compactionCount {
		// The segment would turn the compacted entries into a gap, which would be copied only to be dropped again.
		return fmt.Errorf("the log was compacted through index %d while older history was copied", l.base.index)
	}
	position := sort.Search(len(next.segments), func(candidate int) bool {
		return next.segments[candidate].last.index > added.base.index
	})
	limit := l.base.index
	if position < len(next.segments) {
		limit = next.segments[position].base.index
	}
	if added.last.index > limit {
		return fmt.Errorf("%w: copied indexes %d to %d, but the log holds index %d",
			ErrOverlap, added.base.index+1, added.last.index, max(limit, added.base.index)+1)
	}
	if !next.hasStart || added.base.index <= next.start.index {
		next.start, next.hasStart = added.base, true
	}
	next.segments = slices.Insert(slices.Clone(next.segments), position, added)
	// This also syncs the segment's directory entry. A crash before that can lose the file, which is a gap.
	if err := l.manifests.writeHistoryManifest(next); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.history.publishLocked(next)
	return nil
}
