package wal

import (
	"cmp"
	"iter"
	"slices"
)

// damagedReadBytes is how much of a segment one bad sector costs.
const damagedReadBytes = 64 << 10

// readDamagedSegment returns the content of a segment, with zeros for its unreadable parts, and the first error.
func (st *segmentStore) readDamagedSegment(s *segment) (data []byte, firstErr error) {
	file, err := openSegmentFile(st.options.FS, s)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data = make([]byte, min(info.Size(), maxSegmentBytes))
	for offset := 0; offset < len(data); offset += damagedReadBytes {
		err := s.readAt(file, data[offset:min(offset+damagedReadBytes, len(data))], int64(offset))
		firstErr = cmp.Or(firstErr, err)
	}
	return data, firstErr
}

// commitReplay finds the committed entries in a sequence of records of which any may be missing.
type commitReplay struct {
	uncommitted []Entry
	// firstIndex is the lowest index of an entry record in the last scanned segment, or 0.
	firstIndex uint64
	// hasMissedRecords means that a record which replaced some of uncommitted may be missing.
	hasMissedRecords bool
	// isSealed means that a seal followed the last entry, with no record missing in between.
	isSealed bool
}

// scanSegment yields the entries that the valid records in data commit, in ascending order.
func (r *commitReplay) scanSegment(s *segment, data []byte) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		r.firstIndex, r.isSealed = 0, false
		for offset := int64(firstRecordOffset); offset < int64(len(data)); {
			kind, payload, isValid := s.parseRecord(data[offset:], offset)
			offset += getRecordBytes(int64(len(payload)))
			r.hasMissedRecords = r.hasMissedRecords || !isValid
			if kind == kindSeal {
				r.isSealed = !r.hasMissedRecords
				return
			}
			for _, entry := range r.applyRecord(kind, payload) {
				if !yield(entry) {
					return
				}
			}
		}
		r.hasMissedRecords = true // a reset after this segment leaves no record
	}
}

func (r *commitReplay) applyRecord(kind recordKind, payload []byte) (committed []Entry) {
	if entry, ok := parseEntryPayload(payload); ok && kind == kindEntry {
		r.addEntry(entry)
		r.firstIndex = min(cmp.Or(r.firstIndex, entry.Index), entry.Index)
	}
	if state, ok := parseStatePayload(payload); ok && kind == kindState {
		return r.commitThrough(state.Commit)
	}
	return nil
}

func (r *commitReplay) findPosition(index uint64) int {
	position, _ := slices.BinarySearchFunc(r.uncommitted, index, func(entry Entry, index uint64) int {
		return cmp.Compare(entry.Index, index)
	})
	return position
}

func (r *commitReplay) addEntry(entry Entry) {
	r.uncommitted = r.uncommitted[:r.findPosition(entry.Index)]
	// One leader wrote all entries of a term, so a later one of them confirms the earlier ones and their prefix.
	if count := len(r.uncommitted); r.hasMissedRecords && count > 0 && r.uncommitted[count-1].Term != entry.Term {
		r.uncommitted = nil
	}
	r.uncommitted, r.hasMissedRecords = append(r.uncommitted, entry), false
}

func (r *commitReplay) commitThrough(commitIndex uint64) (committed []Entry) {
	if r.hasMissedRecords {
		return nil
	}
	count := r.findPosition(commitIndex + 1)
	committed, r.uncommitted = r.uncommitted[:count], r.uncommitted[count:]
	return committed
}

// gapWriter appends the entries through throughIndex, with one appender for each run of consecutive indexes.
type gapWriter struct {
	throughIndex uint64
	newAppender  NewAppenderFunc
	isEventsOnly bool
	appender     HistoryAppender
	last         entryID
}

// appendEntry takes an entry that covers the indexes in (afterIndex, entry.Index].
func (w *gapWriter) appendEntry(afterIndex uint64, entry Entry) error {
	if entry.Index > w.throughIndex || entry.Index <= w.last.index {
		return nil
	}
	if afterIndex != w.last.index {
		if err := w.commit(); err != nil {
			return err
		}
		w.last = entryID{index: afterIndex}
	}
	if w.appender == nil {
		appender, err := w.newAppender(w.last.index, w.last.term, w.isEventsOnly)
		if err != nil {
			return err
		}
		w.appender = appender
	}
	w.last = entryID{index: entry.Index, term: entry.Term}
	return w.appender.Append([]Entry{entry})
}

func (w *gapWriter) commit() error {
	if w.appender == nil {
		return nil
	}
	defer w.close()
	return w.appender.Commit()
}

func (w *gapWriter) close() {
	if w.appender != nil {
		w.appender.Close()
		w.appender = nil
	}
}
