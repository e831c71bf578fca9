package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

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
	if l.history.current.hasStart {
		add(l.history.current.start, l.history.current.start, false)
	}
	for _, listed := range l.history.current.segments {
		add(listed.base, listed.last, listed.isEventsOnly)
	}
	add(l.base, l.getActiveLocked().last, false)
	return ranges
}

// HasHistory reports whether the log holds entries at or below its base, or has a gap there.
func (l *Log) HasHistory() bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.history.current.hasStart
}

// GetHistoryBytes returns the sum of the file sizes of the history segments, which Size does not count.
func (l *Log) GetHistoryBytes() (sizeBytes int64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for position := range l.history.current.segments {
		sizeBytes += l.history.current.segments[position].capacity
	}
	return sizeBytes
}

// ListHistorySegments returns the readable segments of the history, oldest first. Gaps may separate them.
func (l *Log) ListHistorySegments() []Segment {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	segments := make([]Segment, len(l.history.current.segments))
	for position := range segments {
		listed := &l.history.current.segments[position]
		segments[position] = Segment{FirstIndex: listed.base.index + 1, LastIndex: listed.last.index, Bytes: listed.capacity}
	}
	return segments
}

// HistoryChanged returns a channel that is closed at the next change of the history.
func (l *Log) HistoryChanged() <-chan struct{} {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.history.changed
}

// NotifyHistoryChanged closes the channel of HistoryChanged, for a caller that keeps more state about the gaps.
func (l *Log) NotifyHistoryChanged() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.history.notifyLocked()
}

// historyKeeper lists the segments of the history and of the former log.
type historyKeeper struct {
	*logConfig
	segments  *segmentStore
	manifests *manifestStore
	remover   *segmentRemover
	*sharedState

	current     history // changed only under manifestMutex too
	changed     chan struct{}
	former      history       // changed only under manifestMutex too; see former.go
	formerLast  Entry         // the result of the last cutFormerLog, if its index is not 0; guarded by manifestMutex
	copiedCount atomic.Uint64 // numbers the copied segments; no existing file has a higher number
}

// notifyLocked does not write k.current, which a holder of manifestMutex reads without the mutex.
func (k *historyKeeper) notifyLocked() {
	close(k.changed)
	k.changed = make(chan struct{})
}

// publishLocked replaces the history, and schedules the removal of the segments that next omits.
func (k *historyKeeper) publishLocked(next history) {
	k.remover.discardOmittedLocked(k.current, next)
	if invariants.IsEnabled {
		previousIndex := next.start.index
		for _, listed := range next.segments {
			isOrdered := next.hasStart && previousIndex <= listed.base.index && listed.base.index < listed.last.index
			invariants.Assert(isOrdered, "history segment after index %d follows index %d", listed.base.index, previousIndex)
			previousIndex = listed.last.index
		}
		invariants.Assert(previousIndex <= k.base.index, "history ends at %d, above the base %d", previousIndex, k.base.index)
	}
	k.current = next
	k.notifyLocked()
}

func (h history) listAllSegments() []historySegment { return slices.Concat(h.segments, h.unreadable) }

func (h history) getSegmentSet() map[*segment]bool {
	set := make(map[*segment]bool, len(h.segments))
	for _, listed := range h.listAllSegments() {
		set[listed.segment] = true
	}
	return set
}

// shrink replaces the history by next, which has no new segment. The caller holds manifestMutex.
// The segments go even if the manifest cannot be written, as on a full disk: a missing file is a gap.
func (k *historyKeeper) shrink(next history) error {
	if k.ctx.Err() != nil {
		return ErrClosed
	}
	err := k.manifests.writeHistoryManifest(next)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.publishLocked(next)
	return err
}

// SetHistoryFilter durably records which changes the log's entries hold. If that differs from the recorded
// filter the history becomes a gap, because a reader would take the changes that it lacks for ones that never happened.
func (l *Log) SetHistoryFilter(filter []byte) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	// Beside a former log, the live one has no entry.
	if bytes.Equal(l.history.current.filter, filter) || l.history.former.hasStart {
		return nil
	}
	next := history{filter: bytes.Clone(filter), start: l.history.current.start, hasStart: l.history.current.hasStart}
	if err := l.history.shrink(next); err != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.history.current.filter = nil // so that a retry writes the manifest
		return err
	}
	return nil
}

// TrimHistory drops the oldest history segments until the rest have at most maxBytes.
// It keeps every segment with an entry above throughIndex.
func (l *Log) TrimHistory(maxBytes int64, throughIndex uint64) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	next := l.history.current
	for sizeBytes := l.GetHistoryBytes(); sizeBytes > maxBytes && len(next.segments) > 0; {
		oldest := next.segments[0]
		if oldest.last.index > throughIndex {
			break
		}
		next.start, next.segments = oldest.last, next.segments[1:]
		sizeBytes -= oldest.capacity
	}
	if len(next.segments) == len(l.history.current.segments) {
		return nil
	}
	return l.history.shrink(next.removeEmptyStart(l.base))
}

// DropHistory drops each history segment that has an index at or below through. That leaves a gap.
func (l *Log) DropHistory(through uint64) error {
	return l.history.dropSegments(func(listed historySegment) bool { return listed.base.index < through })
}

func (k *historyKeeper) dropSegments(shouldDrop func(historySegment) bool) error {
	k.manifestMutex.Lock()
	defer k.manifestMutex.Unlock()
	next := k.current
	next.segments = slices.DeleteFunc(slices.Clone(next.segments), shouldDrop)
	next.unreadable = slices.DeleteFunc(slices.Clone(next.unreadable), shouldDrop)
	if len(next.listAllSegments()) == len(k.current.listAllSegments()) {
		return nil
	}
	next.start.term = 0 // the term may be what the caller found to be wrong
	return k.shrink(next)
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
	if l.history.current.hasStart {
		next.start = l.history.current.start
	}
	return next.removeEmptyStart(entryID{index: index})
}

// retainCommitted returns the history for a reset to index: the current one, and the committed entries of
// the live log. It seals the active segment. The caller holds writeMutex and manifestMutex.
func (l *Log) retainCommitted(index uint64) (history, error) {
	next, through := l.retainStart(index), min(index, l.writer.state.Commit)
	next.filter = l.history.current.filter
	if !next.hasStart {
		return next, nil
	}
	next.segments, next.unreadable = l.history.current.segments, l.history.current.unreadable
	if l.writer.count > 0 {
		// The next segment stays empty, and a large one might not fit before retention has run.
		if err := l.rotateWith(0, minSegmentBytes); err != nil {
			return history{}, err
		}
	}
	views := slices.Clone(l.views)
	// Damage only shortens the history: the segment that has it then stays above through.
	if err := l.segments.truncateViews(views, l.base, through+1); err != nil && !errors.Is(err, ErrCorrupt) {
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
