package wal

import (
	"cmp"
	"slices"
)

// The former log is what BeginRepair has kept: the history of a log whose base is still 0. The history manifest lists
// it. No reader sees it, and retention does not trim it. The next reset makes it the history, so its files never move.

// isFormerLog reports whether loaded is the former log, and not the list of a first reset that was interrupted.
func (k *historyKeeper) isFormerLog(loaded history, firstSequence uint64) bool {
	isLive := func(listed historySegment) bool {
		return listed.sequence >= firstSequence && listed.sequence&copiedSequenceBit == 0
	}
	all := loaded.listAllSegments()
	return k.base.index == 0 && len(all) > 0 && !slices.ContainsFunc(all, isLive)
}

// HasFormerLog reports whether the log keeps entries from before BeginRepair for its next reset.
func (l *Log) HasFormerLog() bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.history.former.hasStart
}

// GetFormerBytes returns the size of the readable segments of the former log.
func (l *Log) GetFormerBytes() (sizeBytes int64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for position := range l.history.former.segments {
		sizeBytes += l.history.former.segments[position].capacity
	}
	return sizeBytes
}

// DropOldestFormerSegment frees the space of one segment of the former log.
func (l *Log) DropOldestFormerSegment() {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	all := l.history.former.listAllSegments()
	if len(all) == 0 || l.ctx.Err() != nil {
		return
	}
	oldest := slices.MinFunc(all, compareLastIndexes)
	isOldest := func(listed historySegment) bool { return listed.segment == oldest.segment }
	next := l.history.former
	next.segments = slices.DeleteFunc(slices.Clone(next.segments), isOldest)
	next.unreadable = slices.DeleteFunc(slices.Clone(next.unreadable), isOldest)
	next.start = oldest.last
	if len(next.segments) > 0 && next.segments[0].base.index < next.start.index {
		next.start = next.segments[0].base
	}
	_ = l.manifests.writeFormerManifest(next) // the disk may be full, and a missing file is a gap
	l.history.replaceFormerLog(next)
}

func compareLastIndexes(first, second historySegment) int {
	return cmp.Compare(first.last.index, second.last.index)
}

// replaceFormerLog schedules the removal of the segments that next omits. The caller holds manifestMutex.
func (k *historyKeeper) replaceFormerLog(next history) {
	if len(next.listAllSegments()) == 0 {
		next = history{}
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.remover.discardOmittedLocked(k.former, next)
	k.former, k.formerLast = next, Entry{}
}

// CutFormerLog durably drops the entries of the former log for which isDropped holds, which must be a suffix.
// It returns the last entry that remains, or one with index 0.
func (l *Log) CutFormerLog(isDropped func(index, term uint64) bool) (last Entry, err error) {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if err := l.checkWritable(); err != nil {
		return Entry{}, err
	}
	return l.history.cutFormerLog(isDropped)
}

// cutFormerLog needs manifestMutex.
func (k *historyKeeper) cutFormerLog(isDropped func(index, term uint64) bool) (last Entry, err error) {
	if last := k.formerLast; !k.former.hasStart || (last.Index != 0 && !isDropped(last.Index, last.Term)) {
		return last, nil
	}
	next := history{filter: k.former.filter, start: k.former.start, hasStart: true}
	descending := slices.SortedFunc(slices.Values(k.former.listAllSegments()), compareLastIndexes)
	slices.Reverse(descending)
	for _, listed := range descending {
		isReadable := listed.slotsOffset != 0
		if listed.last.index > last.Index {
			kept, err := k.segments.findLastKeptEntry(listed, isDropped)
			if err != nil {
				return Entry{}, err
			}
			if kept.Index == 0 {
				continue
			}
			if kept.Index > last.Index {
				last = kept
			}
			listed.last = entryID{index: kept.Index, term: kept.Term}
			isReadable = isReadable && k.segments.loadHistorySegment(&listed) == nil
		}
		if isReadable {
			next.segments = append(next.segments, listed)
		} else {
			listed.slotsOffset = 0
			next.unreadable = append(next.unreadable, listed)
		}
	}
	slices.Reverse(next.segments)
	if err := k.manifests.writeFormerManifest(next); err != nil {
		return Entry{}, err
	}
	k.replaceFormerLog(next)
	k.formerLast = last
	return last, nil
}

// findLastKeptEntry returns the last intact entry of listed for which isDropped does not hold, or one with index 0.
func (st *segmentStore) findLastKeptEntry(
	listed historySegment, isDropped func(index, term uint64) bool,
) (Entry, error) {
	if listed.slotsOffset != 0 {
		first, err := st.readSlots(&listed.view, 0, 1)
		if err == nil && isDropped(first[0].index, first[0].term) {
			return Entry{}, nil
		}
	}
	data, err := st.readIntactSectors(listed.segment)
	if err != nil {
		return Entry{}, err
	}
	var kept Entry
	for _, entry := range st.scanIntactEntries(listed, data) {
		if entry.Index > listed.last.index || isDropped(entry.Index, entry.Term) {
			break
		}
		if entry.Index > listed.base.index {
			kept = entry
		}
	}
	// The slices would keep the whole segment in memory.
	kept.Control, kept.Data = slices.Clone(kept.Control), slices.Clone(kept.Data)
	return kept, nil
}

// VisitFormerLog passes visit the intact entries of the former log in descending order, for as long as it returns
// true. It omits those that hold only events. An entry is valid only during the call.
func (l *Log) VisitFormerLog(visit func(Entry) bool) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	ascending := slices.SortedFunc(slices.Values(l.history.former.listAllSegments()), compareLastIndexes)
	for _, listed := range slices.Backward(ascending) {
		if listed.isEventsOnly {
			continue
		}
		data, err := l.segments.readIntactSectors(listed.segment)
		if err != nil {
			return err
		}
		var entries []Entry
		for _, entry := range l.segments.scanIntactEntries(listed, data) {
			if listed.base.index < entry.Index && entry.Index <= listed.last.index {
				entries = append(entries, entry)
			}
		}
		for _, entry := range slices.Backward(entries) {
			if !visit(entry) {
				return nil
			}
		}
	}
	return nil
}

// retainFormerLog returns the history for a reset to index. The caller holds manifestMutex.
func (k *historyKeeper) retainFormerLog(index uint64, filter []byte) (history, error) {
	base := entryID{index: index}
	if !slices.Equal(filter, k.former.filter) {
		return history{start: k.former.start, hasStart: true}.removeEmptyStart(base), nil
	}
	_, err := k.cutFormerLog(func(entryIndex, _ uint64) bool { return entryIndex > index })
	return k.former.removeEmptyStart(base), err
}
