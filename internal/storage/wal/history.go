package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/invariants"
)

// history holds committed entries at or below the base, in sealed segments. Raft, recovery and value
// locations never use it, so it may have gaps, and losing a part of it harms nothing else. A value is immutable.
//
//	compacted | start | segment | gap | segment | segment | gap | base | live log
type history struct {
	// filter is the caller's name for the subset of changes that the entries hold.
	filter []byte
	// start is the entry before the oldest that the log is meant to hold. It is valid if hasStart is set,
	// and is stored because a gap may precede the first segment.
	start    entryID
	hasStart bool
	segments []historySegment // ascending and disjoint
	// unreadable has the segments that failed with EIO. They count as gaps, and may overlap any other segment.
	unreadable []historySegment
}

// historySegment covers the indexes in (base.index, last.index], and has an entry at last.index.
type historySegment struct {
	view
	base         entryID
	isEventsOnly bool
}

// Range is the indexes in (AfterIndex, ThroughIndex]. A term of 0 is unknown.
type Range struct {
	AfterIndex, AfterTerm     uint64
	ThroughIndex, ThroughTerm uint64
	// IsEventsOnly is set if the entries have lost their puts and deletes.
	IsEventsOnly bool
}

// ListRanges returns what the log holds, oldest first, with adjacent ranges of one kind merged. The last
// range includes the live log. A range is empty if it is an empty live log, or the start of a leading gap.
func (l *Log) ListRanges() (ranges []Range) {
	add := func(after, through entryID, isEventsOnly bool) {
		if count := len(ranges); count > 0 && ranges[count-1].ThroughIndex == after.index {
			previous := &ranges[count-1]
			if previous.IsEventsOnly == isEventsOnly || previous.AfterIndex == previous.ThroughIndex {
				previous.ThroughIndex, previous.ThroughTerm, previous.IsEventsOnly = through.index, through.term, isEventsOnly
				return
			}
		}
		ranges = append(ranges, Range{
			AfterIndex: after.index, AfterTerm: after.term,
			ThroughIndex: through.index, ThroughTerm: through.term, IsEventsOnly: isEventsOnly,
		})
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if l.history.hasStart {
		add(l.history.start, l.history.start, false)
	}
	for _, listed := range l.history.segments {
		add(listed.base, listed.last, listed.isEventsOnly)
	}
	add(l.base, l.getActiveLocked().last, false)
	return ranges
}

// HasHistory reports whether the log holds entries at or below its base, or has a gap there.
func (l *Log) HasHistory() bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.history.hasStart
}

// GetHistoryBytes returns the sum of the file sizes of the history segments, which Size does not count.
func (l *Log) GetHistoryBytes() (sizeBytes int64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for position := range l.history.segments {
		sizeBytes += l.history.segments[position].capacity
	}
	return sizeBytes
}

// ListHistorySegments returns the readable segments of the history, oldest first. Gaps may separate them.
func (l *Log) ListHistorySegments() []Segment {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	segments := make([]Segment, len(l.history.segments))
	for position := range segments {
		listed := &l.history.segments[position]
		segments[position] = Segment{FirstIndex: listed.base.index + 1, LastIndex: listed.last.index, Bytes: listed.capacity}
	}
	return segments
}

// HistoryChanged returns a channel that is closed at the next change of the history.
func (l *Log) HistoryChanged() <-chan struct{} {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.historyChanged
}

// NotifyHistoryChanged closes the channel of HistoryChanged, for a caller that keeps more state about the gaps.
func (l *Log) NotifyHistoryChanged() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.notifyHistoryChangedLocked()
}

// notifyHistoryChangedLocked does not write l.history, which a holder of manifestMutex reads without the mutex.
func (l *Log) notifyHistoryChangedLocked() {
	close(l.historyChanged)
	l.historyChanged = make(chan struct{})
}

// publishHistoryLocked replaces the history, and schedules the removal of the segments that next omits.
func (l *Log) publishHistoryLocked(next history) {
	l.discardOmittedLocked(l.history, next)
	if invariants.IsEnabled {
		previousIndex := next.start.index
		for _, listed := range next.segments {
			isOrdered := next.hasStart && previousIndex <= listed.base.index && listed.base.index < listed.last.index
			invariants.Assert(isOrdered, "history segment after index %d follows index %d", listed.base.index, previousIndex)
			previousIndex = listed.last.index
		}
		invariants.Assert(previousIndex <= l.base.index, "history ends at %d, above the base %d", previousIndex, l.base.index)
	}
	l.history = next
	l.notifyHistoryChangedLocked()
}

func (l *Log) discardOmittedLocked(previous, next history) {
	kept := next.getSegmentSet()
	for _, listed := range previous.listAllSegments() {
		if !kept[listed.segment] {
			l.discardLocked(listed.segment)
		}
	}
}

func (h history) listAllSegments() []historySegment { return slices.Concat(h.segments, h.unreadable) }

func (h history) getSegmentSet() map[*segment]bool {
	set := make(map[*segment]bool, len(h.segments))
	for _, listed := range h.listAllSegments() {
		set[listed.segment] = true
	}
	return set
}

// shrinkHistory replaces the history by next, which has no new segment. The caller holds manifestMutex.
// The segments go even if the manifest cannot be written, as on a full disk: a missing file is a gap.
func (l *Log) shrinkHistory(next history) error {
	if l.ctx.Err() != nil {
		return ErrClosed
	}
	err := l.writeHistoryManifest(next)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.publishHistoryLocked(next)
	return err
}

// SetHistoryFilter durably records which changes the log's entries hold. If that differs from the recorded
// filter the history becomes a gap, because a reader would take the changes that it lacks for ones that never happened.
func (l *Log) SetHistoryFilter(filter []byte) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if bytes.Equal(l.history.filter, filter) || l.former.hasStart { // beside a former log, the live one has no entry
		return nil
	}
	next := history{filter: bytes.Clone(filter), start: l.history.start, hasStart: l.history.hasStart}
	if err := l.shrinkHistory(next); err != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.history.filter = nil // so that a retry writes the manifest
		return err
	}
	return nil
}

// TrimHistory drops the oldest history segments until the rest have at most maxBytes.
// It keeps every segment with an entry above throughIndex.
func (l *Log) TrimHistory(maxBytes int64, throughIndex uint64) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	next := l.history
	for sizeBytes := l.GetHistoryBytes(); sizeBytes > maxBytes && len(next.segments) > 0; {
		oldest := next.segments[0]
		if oldest.last.index > throughIndex {
			break
		}
		next.start, next.segments = oldest.last, next.segments[1:]
		sizeBytes -= oldest.capacity
	}
	if len(next.segments) == len(l.history.segments) {
		return nil
	}
	return l.shrinkHistory(next.removeEmptyStart(l.base))
}

// DropHistory drops each history segment that has an index at or below through. That leaves a gap.
func (l *Log) DropHistory(through uint64) error {
	return l.dropHistorySegments(func(listed historySegment) bool { return listed.base.index < through })
}

func (l *Log) dropHistorySegments(shouldDrop func(historySegment) bool) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	next := l.history
	next.segments = slices.DeleteFunc(slices.Clone(next.segments), shouldDrop)
	next.unreadable = slices.DeleteFunc(slices.Clone(next.unreadable), shouldDrop)
	if len(next.listAllSegments()) == len(l.history.listAllSegments()) {
		return nil
	}
	next.start.term = 0 // the term may be what the caller found to be wrong
	return l.shrinkHistory(next)
}

// removeEmptyStart returns h without its start if nothing lies between that and base.
func (h history) removeEmptyStart(base entryID) history {
	if h.start.index >= base.index {
		return history{filter: h.filter}
	}
	return h
}

// retainStart returns the history for a reset to index that keeps no entry, so that all of it is a gap.
// The caller holds writeMutex and manifestMutex.
func (l *Log) retainStart(index uint64) history {
	// A log that never held an entry belongs to a new node, which misses nothing.
	if isNew := min(index, l.writer.state.Commit) == 0; isNew || index < l.base.index {
		return history{}
	}
	next := history{start: l.base, hasStart: true}
	if l.history.hasStart {
		next.start = l.history.start
	}
	return next.removeEmptyStart(entryID{index: index})
}

// retainCommitted returns the history for a reset to index: the current one, and the committed entries of
// the live log. It seals the active segment. The caller holds writeMutex and manifestMutex.
func (l *Log) retainCommitted(index uint64) (history, error) {
	next, through := l.retainStart(index), min(index, l.writer.state.Commit)
	next.filter = l.history.filter
	if !next.hasStart {
		return next, nil
	}
	next.segments, next.unreadable = l.history.segments, l.history.unreadable
	if l.writer.count > 0 {
		// The next segment stays empty, and a large one might not fit before retention has run.
		if err := l.rotateWith(0, minSegmentBytes); err != nil {
			return history{}, err
		}
	}
	views := slices.Clone(l.views)
	// Damage only shortens the history: the segment that has it then stays above through.
	if err := l.truncateViews(views, l.base, through+1); err != nil && !errors.Is(err, ErrCorrupt) {
		return history{}, fmt.Errorf("find the last committed entry: %w", err)
	}
	next.segments = slices.Clip(next.segments)
	base := l.base
	for _, retained := range views {
		if retained.count > 0 && retained.last.index <= through {
			next.segments = append(next.segments, historySegment{view: retained, base: base})
		}
		base = retained.last
	}
	return next, nil
}
