package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// A history segment that fails with EIO may have a bad sector, or may be readable again later, and it may be
// the last copy of its entries. So it becomes a gap, but its file stays until other segments cover its range.
// A segment that fails a checksum stays in the same way, but only until its intact entries are copied.

const recoveryReadBytes = 1 << 20

// HistoryAppender is a HistoryWriter of the caller, which also checks the content of the entries.
type HistoryAppender interface {
	Append(entries []Entry) error
	Commit() error
	Close()
}

// NewAppenderFunc takes the arguments of NewHistoryWriter.
type NewAppenderFunc func(afterIndex, afterTerm uint64, isEventsOnly bool) (HistoryAppender, error)

// markUnreadable turns failed into a gap, and keeps its file.
func (k *historyKeeper) markUnreadable(failed *segment, cause error) {
	k.manifestMutex.Lock()
	defer k.manifestMutex.Unlock()
	next := k.current
	position := slices.IndexFunc(next.segments, func(listed historySegment) bool { return listed.segment == failed })
	if position < 0 {
		return
	}
	k.reportUnreadable(failed, cause)
	next.unreadable = append(slices.Clip(next.unreadable), next.segments[position])
	next.segments = slices.Delete(slices.Clone(next.segments), position, position+1)
	_ = k.shrink(next) // the previous manifest lists the file too
}

func (k *historyKeeper) reportUnreadable(failed *segment, cause error) {
	k.options.Logger.Warn("a history segment is damaged or unreadable; keeping its file until its entries are copied",
		"file", failed.historyPath, "error", cause)
	k.metrics.damagedSegments.Inc()
}

// RecoverUnreadableHistory copies what it can read of the unreadable segments into the gaps, and drops those
// that are no longer needed. After an error a later call may succeed.
func (l *Log) RecoverUnreadableHistory(newAppender NewAppenderFunc) (firstErr error) {
	l.recoveryMutex.Lock()
	defer l.recoveryMutex.Unlock()
	defer l.recoveringBytes.Store(0)
	for _, listed := range l.history.getCurrent().unreadable {
		l.recoveringBytes.Store(listed.capacity)
		var err error
		for _, gap := range l.history.getCurrent().listGaps(listed) {
			// ErrCorrupt deletes the file, so it must not hide a failure that a later call can overcome.
			if gapErr := l.segments.copyUnreadable(listed, gap, newAppender); err == nil || errors.Is(err, ErrCorrupt) {
				err = cmp.Or(gapErr, err)
			}
		}
		switch {
		case len(l.history.getCurrent().listGaps(listed)) == 0:
			err = l.history.dropSegments(func(other historySegment) bool { return other.segment == listed.segment })
		case errors.Is(err, ErrCorrupt):
			l.history.dropDamaged(listed.segment, err)
			err = nil
		case err != nil:
			err = newUnreadableError(listed.segment, err)
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// GetRecoveringBytes returns the size of the file whose entries RecoverUnreadableHistory is copying, or 0.
// The copy replaces that file, so retention must not free space for both.
func (l *Log) GetRecoveringBytes() int64 { return l.recoveringBytes.Load() }

// VisitUnreadableEntries passes visit the intact entries that only unreadable segments hold, in ascending order, from
// afterIndex to the next readable segment or throughIndex. It writes nothing, and returns only an error of visit.
func (l *Log) VisitUnreadableEntries(afterIndex, throughIndex uint64, visit func([]Entry) error) error {
	l.recoveryMutex.Lock() // a recovery would delete the files
	defer l.recoveryMutex.Unlock()
	current := l.history.getCurrent()
	for _, readable := range current.segments {
		if readable.last.index > afterIndex {
			throughIndex = min(throughIndex, readable.base.index)
		}
	}
	visitor := &entryVisitor{visit: visit, lastIndex: max(afterIndex, current.start.index)}
	newAppender := func(uint64, uint64, bool) (HistoryAppender, error) { return visitor, nil }
	compareBases := func(first, second historySegment) int { return cmp.Compare(first.base.index, second.base.index) }
	for _, listed := range slices.SortedFunc(slices.Values(current.unreadable), compareBases) {
		gap := Range{
			AfterIndex: max(visitor.lastIndex, listed.base.index), ThroughIndex: min(throughIndex, listed.last.index),
		}
		if gap.AfterIndex < gap.ThroughIndex && visitor.err == nil {
			_ = l.segments.copyUnreadable(listed, gap, newAppender) // it reports the damage, which CheckReadable reports too
		}
	}
	return visitor.err
}

// entryVisitor is a HistoryAppender that stores nothing.
type entryVisitor struct {
	visit     func([]Entry) error
	lastIndex uint64
	err       error // the first error of visit
}

func (v *entryVisitor) Append(entries []Entry) error {
	if v.err == nil {
		v.lastIndex, v.err = entries[len(entries)-1].Index, v.visit(entries)
	}
	return v.err
}

func (*entryVisitor) Commit() error { return nil }

func (*entryVisitor) Close() {}

// HasUnreadableEntries reports whether only an unreadable segment holds some entry in (afterIndex, throughIndex].
func (l *Log) HasUnreadableEntries(afterIndex, throughIndex uint64) bool {
	return l.CheckReadable(afterIndex, throughIndex) != nil
}

// CheckReadable names a file for which HasUnreadableEntries holds, or returns nil.
func (l *Log) CheckReadable(afterIndex, throughIndex uint64) error {
	current := l.history.getCurrent()
	for _, listed := range current.unreadable {
		for _, gap := range current.listGaps(listed) {
			if max(gap.AfterIndex, afterIndex) < min(gap.ThroughIndex, throughIndex) {
				return newUnreadableError(listed.segment, errUnreadableSector)
			}
		}
	}
	return nil
}

// newUnreadableError does not wrap cause, because callers take EIO for a failure of the live log.
func newUnreadableError(failed *segment, cause error) error {
	if disk.IsFull(cause) {
		return fmt.Errorf("%s; free disk space for a copy of the intact entries of %s", cause.Error(), failed.historyPath)
	}
	return fmt.Errorf("%s; if %s stays unreadable, delete it to continue without its events",
		cause.Error(), failed.historyPath)
}

func (k *historyKeeper) getCurrent() history {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	return k.current
}

// listGaps returns the parts of the range of listed that are after the start, and that no readable segment covers.
func (h history) listGaps(listed historySegment) (gaps []Range) {
	if !h.hasStart {
		return nil
	}
	afterIndex := max(listed.base.index, h.start.index)
	addGap := func(throughIndex uint64) {
		if throughIndex = min(throughIndex, listed.last.index); afterIndex < throughIndex {
			gaps = append(gaps, Range{AfterIndex: afterIndex, ThroughIndex: throughIndex})
		}
	}
	for _, readable := range h.segments {
		addGap(readable.base.index)
		afterIndex = max(afterIndex, readable.last.index)
	}
	addGap(listed.last.index)
	return gaps
}

// copyUnreadable fills gap with the intact entries of listed.
func (st *segmentStore) copyUnreadable(listed historySegment, gap Range, newAppender NewAppenderFunc) error {
	listed.segment = st.newSegment(listed.sequence, 0) // the remover may close the listed one at any time
	defer st.files.closeSegment(listed.segment)
	if gap.AfterIndex == listed.base.index {
		gap.AfterTerm = listed.base.term
	}
	rest, err := st.copyReadablePrefix(listed, gap, newAppender)
	if errors.Is(err, ErrCorrupt) || errors.Is(err, syscall.EIO) {
		return cmp.Or(st.copyIntactRecords(listed, rest, newAppender), err)
	}
	return err
}

// copyReadablePrefix copies the entries before the first failed read, and returns the rest of gap.
func (st *segmentStore) copyReadablePrefix(
	listed historySegment, gap Range, newAppender NewAppenderFunc,
) (Range, error) {
	if err := st.loadHistorySegment(&listed); err != nil {
		return gap, err
	}
	appender, err := newAppender(gap.AfterIndex, gap.AfterTerm, listed.isEventsOnly)
	if err != nil {
		return gap, err
	}
	defer appender.Close()
	for gap.AfterIndex < gap.ThroughIndex && st.ctx.Err() == nil {
		request := readRequest{next: gap.AfterIndex + 1, through: gap.ThroughIndex, remainingBytes: recoveryReadBytes}
		if err := st.readEntries(&listed.view, &request); err != nil || len(request.entries) == 0 {
			return gap, cmp.Or(appender.Commit(), err)
		}
		if err := appender.Append(request.entries); err != nil {
			return gap, err
		}
		last := request.entries[len(request.entries)-1]
		gap.AfterIndex, gap.AfterTerm = last.Index, last.Term
	}
	return gap, appender.Commit()
}
