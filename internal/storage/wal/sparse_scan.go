package wal

import (
	"iter"
)

// sparseScan finds the range of each intact entry in segments whose indexes skip. Such entries are all committed,
// and each covers the indexes after its predecessor, whose record may be damaged.
type sparseScan struct {
	segments *segmentStore
	// afterIndex precedes the range of the next entry, if isAfterIndexKnown is set.
	afterIndex        uint64
	isAfterIndexKnown bool
	// coveredIndex is the end of the last range, or the index after which the scan began.
	coveredIndex uint64
}

func (st *segmentStore) newSparseScan(baseIndex uint64) *sparseScan {
	return &sparseScan{segments: st, afterIndex: baseIndex, isAfterIndexKnown: true, coveredIndex: baseIndex}
}

// scanSegment yields each intact entry in data, with the index after which its range begins. It omits an entry
// whose predecessor is unknown, because that range may begin at any lost index.
func (r *sparseScan) scanSegment(s *segment, data []byte) iter.Seq2[uint64, Entry] {
	return func(yield func(uint64, Entry) bool) {
		for offset := int64(firstRecordOffset); offset < int64(len(data)); {
			kind, payload, isValid := s.parseRecord(data[offset:], offset)
			offset += getRecordBytes(int64(len(payload)))
			if !isValid {
				r.isAfterIndexKnown = false
				continue
			}
			if kind == kindSeal {
				return
			}
			// A leaf's append ends with the commit index of its last entry.
			if state, ok := parseStatePayload(payload); ok && kind == kindState && !r.isAfterIndexKnown {
				r.afterIndex, r.isAfterIndexKnown = state.Commit, true
			}
			if entry, ok := parseEntryPayload(payload); ok && kind == kindEntry {
				if afterIndex, isNewRange := r.advanceTo(s, entry.Index); isNewRange && !yield(afterIndex, entry) {
					return
				}
			}
		}
		r.isAfterIndexKnown = false // the seal is missing, and perhaps entries before it
	}
}

// advanceTo returns the start of the range that ends at index, if that is known and follows the earlier ranges.
func (r *sparseScan) advanceTo(s *segment, index uint64) (afterIndex uint64, isNewRange bool) {
	afterIndex, isKnown := r.afterIndex, r.isAfterIndexKnown
	if !isKnown {
		afterIndex, isKnown = r.segments.findPrecedingIndex(s, index)
	}
	r.afterIndex, r.isAfterIndexKnown = index, true
	if !isKnown || afterIndex < r.coveredIndex || index <= afterIndex {
		return 0, false
	}
	r.coveredIndex = index
	return afterIndex, true
}

// findPrecedingIndex returns the index in the slot before that of index, if s is sealed and those slots are intact.
func (st *segmentStore) findPrecedingIndex(s *segment, index uint64) (precedingIndex uint64, isFound bool) {
	s = st.newSegment(s.sequence, 0) // the caller may still read its own
	defer st.files.closeSegment(s)
	sealed, err := st.loadSealed(s)
	if err != nil {
		return 0, false
	}
	position, err := st.findPosition(&sealed, index)
	if err != nil || position == 0 || position == sealed.count {
		return 0, false
	}
	slots, err := st.readSlots(&sealed, position-1, 2)
	if err != nil || slots[1].index != index {
		return 0, false
	}
	return slots[0].index, true
}
