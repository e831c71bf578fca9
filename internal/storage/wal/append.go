package wal

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// maxBufferBytes is the size at which Append writes its buffer.
const maxBufferBytes = 1 << 20

// writer is the writer's private state, which runs ahead of what readers see.
type writer struct {
	view
	file     vfs.File
	fileInfo vfs.FileInfo
	state    HardState
	buffer   []byte  // records that belong at offset
	pending  []Entry // the entries that readers cannot see yet
	offset   int64
	isDirty  bool // a record other than a sync record is unsynced

	syncedOffset int64
	syncCount    int64 // in this segment
	startOffset  int64
	startTime    time.Time
	spare        *spare
	// largestRecordBytes is that of this segment.
	largestRecordBytes int64
}

func (w *writer) getEndOffset() int64 { return w.offset + int64(len(w.buffer)) }

func (w *writer) beginRecord() (start int) {
	w.buffer = append(w.buffer, make([]byte, recordHeaderBytes)...)
	return len(w.buffer) - recordHeaderBytes
}

func (w *writer) endRecord(start int, kind recordKind) {
	w.buffer = w.finishRecord(w.buffer, start, w.offset+int64(start), kind)
	w.isDirty = w.isDirty || kind != kindSync
}

func (w *writer) bufferEntry(entry Entry) {
	w.pending = append(w.pending, entry)
	w.bufferEntryRecord(entry)
}

func (w *writer) bufferEntryRecord(entry Entry) {
	w.addSlot(newSlot(entry, w.getEndOffset()))
	start := w.beginRecord()
	w.buffer = appendEntryPayload(w.buffer, entry)
	w.endRecord(start, kindEntry)
}

// bufferSeal adds the last record of the segment, and returns the segment's view once that is written.
func (w *writer) bufferSeal() view {
	start := w.beginRecord()
	slotsOffset := w.getEndOffset()
	for _, value := range w.slots {
		w.buffer = w.appendSlot(w.buffer, w.getEndOffset(), value)
	}
	w.endRecord(start, kindSeal)
	sealed := w.view
	sealed.slots, sealed.slotsOffset, sealed.sealState = nil, slotsOffset, w.state
	return sealed
}

// Append writes entries and then state; both are durable only after Sync. If the
// first index is at or below the last one, the entries replace that suffix, which
// must not be committed. A zero state means unchanged. The log keeps the entries'
// slices. Invalid arguments change nothing and do not latch.
func (l *Log) Append(entries []Entry, state HardState) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.checkWritable(); err != nil {
		return err
	}
	if state == (HardState{}) {
		state = l.writer.state
	}
	if err := l.validateAppend(entries, state); err != nil {
		return fmt.Errorf("append to log: %w", err)
	}
	return l.latch(l.appendRecords(entries, state))
}

func (l *Log) validateAppend(entries []Entry, state HardState) error {
	lastIndex := l.writer.last.index
	if len(entries) > 0 && entries[0].Index <= lastIndex {
		index := entries[0].Index
		if baseIndex, _ := l.Base(); index <= baseIndex {
			return fmt.Errorf("%w: index %d is not above the base index %d", ErrCompacted, index, baseIndex)
		}
		if commit := l.writer.state.Commit; index <= commit {
			return fmt.Errorf("index %d would replace a committed entry: the commit index is %d", index, commit)
		}
		lastIndex = index - 1
	}
	for _, entry := range entries {
		if !l.segments.isValidSuccessor(lastIndex, entry.Index) {
			return fmt.Errorf("index %d cannot follow index %d", entry.Index, lastIndex)
		}
		if size := entry.getContentBytes(); size > MaxEntryBytes {
			return fmt.Errorf("entry %d has %d bytes, above the limit of %d", entry.Index, size, MaxEntryBytes)
		}
		lastIndex = entry.Index
	}
	if state.Commit > lastIndex && !l.options.Sparse {
		return fmt.Errorf("commit index %d is above the last index %d", state.Commit, lastIndex)
	}
	return nil
}

func (st *segmentStore) isValidSuccessor(previous, index uint64) bool {
	return index > previous && index < math.MaxUint64 && (st.options.Sparse || index == previous+1)
}

// appendRecords orders the records so that every prefix is a valid Raft state:
// the term precedes the entries of that term, and the commit index follows them.
func (l *Log) appendRecords(entries []Entry, state HardState) error {
	w := &l.writer
	if len(entries) > 0 {
		if err := l.addState(HardState{state.Term, state.Vote, w.state.Commit}); err != nil {
			return err
		}
	}
	for _, entry := range entries {
		err := l.reserve(getRecordBytes(entryPrefixBytes + entry.getContentBytes()))
		if err == nil && entry.Index <= w.last.index {
			err = l.replaceSuffix(entry)
		} else if err == nil {
			w.bufferEntry(entry)
		}
		if err != nil {
			return err
		}
	}
	if err := l.addState(state); err != nil {
		return err
	}
	return l.flush()
}

func (l *Log) addState(state HardState) error {
	w := &l.writer
	if state == w.state {
		return nil
	}
	if err := l.reserve(getRecordBytes(statePayloadBytes)); err != nil {
		return err
	}
	start := w.beginRecord()
	w.buffer, w.state = appendStatePayload(w.buffer, state), state
	w.endRecord(start, kindState)
	return nil
}

// reserve makes room in the buffer and the active segment for one record.
func (l *Log) reserve(recordBytes int64) error {
	w := &l.writer
	defer func() { w.largestRecordBytes = max(w.largestRecordBytes, recordBytes) }() // after any rotation
	if w.getFreeBytes() < recordBytes {
		return l.rotate(recordBytes)
	}
	if len(w.buffer) >= maxBufferBytes {
		return l.flush()
	}
	return nil
}

// replaceSuffix syncs entry before it publishes the replacement. Otherwise Compact
// could drop a segment whose entries a crash then makes part of the log again.
func (l *Log) replaceSuffix(entry Entry) error {
	if err := l.flush(); err != nil {
		return err
	}
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if entry.Index <= l.base.index {
		return fmt.Errorf("index %d was compacted during its replacement", entry.Index)
	}
	views := slices.Clone(l.views)
	if err := l.segments.truncateViews(views, l.base, entry.Index); err != nil {
		return err
	}
	l.writer.view = views[len(views)-1]
	l.writer.bufferEntry(entry)
	if err := l.syncActive(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.views = views
	l.generation++
	l.publishLocked()
	return nil
}

// flush writes the buffered records and shows them to readers.
func (l *Log) flush() error {
	if len(l.writer.buffer) == 0 {
		return nil
	}
	if err := l.writeBuffer(); err != nil {
		return err
	}
	l.mutex.Lock()
	l.publishLocked()
	l.mutex.Unlock()
	if w := &l.writer; w.spare == nil && w.getFreeBytes() < w.capacity/2 {
		l.startSpare()
	}
	return nil
}

func (l *Log) publishLocked() {
	w := &l.writer
	*l.getActiveLocked(), l.state = w.view, w.state
	l.cache.add(w.pending)
	clear(w.pending)
	w.pending = w.pending[:0]
}

func (l *Log) writeBuffer() error {
	w := &l.writer
	if len(w.buffer) == 0 {
		return nil
	}
	if _, err := w.file.WriteAt(w.buffer, w.offset); err != nil {
		return fmt.Errorf("write %d bytes to %s at offset %d: %w", len(w.buffer), w.path, w.offset, err)
	}
	l.metrics.writtenBytes.Add(float64(len(w.buffer)))
	w.offset, w.buffer = w.getEndOffset(), w.buffer[:0]
	if cap(w.buffer) > 4*maxBufferBytes {
		w.buffer = nil
	}
	return nil
}

// Sync makes everything appended so far durable.
func (l *Log) Sync() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	w := &l.writer
	if err := l.checkWritable(); err != nil || !w.isDirty {
		return err
	}
	// If the next write is unlikely to fit, the seal shares this sync.
	if w.getFreeBytes() < min(2*(w.offset-w.syncedOffset), w.capacity/16) && w.spare.isReady() {
		return l.latch(l.rotate(0))
	}
	return l.latch(l.syncActive())
}

// syncActive syncs the active segment and then writes a sync record, which
// becomes durable with the next sync or the kernel's writeback.
func (l *Log) syncActive() error {
	w := &l.writer
	if !w.isDirty {
		return nil
	}
	if err := l.writeAndSync(); err != nil {
		return err
	}
	w.endRecord(w.beginRecord(), kindSync)
	return l.writeBuffer()
}

func (l *Log) writeAndSync() error {
	if err := l.writeBuffer(); err != nil {
		return err
	}
	w, startTime := &l.writer, time.Now()
	if err := w.file.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", w.path, err)
	}
	if err := disk.CheckAttached(l.options.FS, w.path, w.fileInfo); err != nil {
		return err
	}
	l.metrics.syncSeconds.Observe(time.Since(startTime).Seconds())
	w.isDirty, w.syncedOffset = false, w.offset
	l.syncedCommit.Store(w.state.Commit)
	w.syncCount++
	return nil
}
