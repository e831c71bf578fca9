package wal

import (
	"cmp"
	"iter"
)

// copyIntactRecords fills gap with the entries of listed whose records verify. It needs neither the header nor the
// slots of that segment, except for the entry after a damaged one if indexes skip.
func (st *segmentStore) copyIntactRecords(listed historySegment, gap Range, newAppender NewAppenderFunc) error {
	data, readErr := st.readDamagedSegment(listed.segment)
	output := &gapWriter{
		throughIndex: gap.ThroughIndex,
		newAppender:  newAppender,
		isEventsOnly: listed.isEventsOnly,
		last:         entryID{index: gap.AfterIndex, term: gap.AfterTerm},
	}
	defer output.close()
	for afterIndex, entry := range st.scanIntactEntries(listed, data) {
		if afterIndex < gap.AfterIndex && !listed.isEventsOnly { // it would repeat changes that the log holds
			continue
		}
		if err := cmp.Or(st.ctx.Err(), output.appendEntry(max(afterIndex, gap.AfterIndex), entry)); err != nil {
			return err
		}
	}
	return cmp.Or(output.commit(), readErr)
}

// scanIntactEntries yields each intact committed entry in data, with the index after which its range begins.
func (st *segmentStore) scanIntactEntries(listed historySegment, data []byte) iter.Seq2[uint64, Entry] {
	if st.options.Sparse || listed.isEventsOnly {
		return st.newSparseScan(listed.base.index).scanSegment(listed.segment, data)
	}
	return listed.scanDenseEntries(data)
}

func (s historySegment) scanDenseEntries(data []byte) iter.Seq2[uint64, Entry] {
	if s.sequence&copiedSequenceBit != 0 {
		return s.scanCopiedEntries(data)
	}
	return func(yield func(uint64, Entry) bool) {
		var replay commitReplay // a former live segment may also hold replaced entries
		for entry := range replay.scanSegment(s.segment, data) {
			if !yield(entry.Index-1, entry) {
				return
			}
		}
		// The history lists only committed indexes, so an entry that no record has replaced needs no commit record.
		if !replay.isSealed {
			return
		}
		for _, entry := range replay.uncommitted {
			if entry.Index > s.last.index || !yield(entry.Index-1, entry) {
				return
			}
		}
	}
}

// scanCopiedEntries needs no commit record, because a HistoryWriter copies only committed entries.
func (s historySegment) scanCopiedEntries(data []byte) iter.Seq2[uint64, Entry] {
	return func(yield func(uint64, Entry) bool) {
		for offset := int64(firstRecordOffset); offset < int64(len(data)); {
			kind, payload, _ := s.parseRecord(data[offset:], offset)
			offset += getRecordBytes(int64(len(payload)))
			entry, isValid := parseEntryPayload(payload)
			if isValid && kind == kindEntry && !yield(entry.Index-1, entry) {
				return
			}
		}
	}
}
