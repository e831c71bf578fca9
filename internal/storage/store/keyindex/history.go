package keyindex

import "unsafe"

const (
	undoPageSize = 1024
	// An entry's skip link leads to its key's last entry in an earlier run of
	// skipRunSize sequence numbers, which bounds the walk for a hot key.
	skipRunSize = 1024
)

// undoEntry records what one change replaced. Entries are named by 32-bit
// sequence numbers that wrap; the window is far smaller than that.
type undoEntry struct {
	replaced            version
	logIndex, raftIndex uint64 // of the change
	// previous is the entry of the change that made the replaced version. It is
	// valid only while that version's modIndex is inside the window.
	previous uint32
	skip     uint32 // an earlier entry of this key, or this entry
	slot     slotID
	wasLive  bool
	isDelete bool
}

type undoPage [undoPageSize]undoEntry

// history is a queue of undo entries, oldest first.
type history struct {
	pages        []*undoPage
	sparePage    *undoPage
	first, count uint32
	// oldestIndex is the lowest readable log index: every change above it has an entry.
	oldestIndex uint64
}

func (h *history) contains(sequence uint32) bool { return sequence-h.first < h.count }

func (h *history) get(sequence uint32) *undoEntry {
	return &h.pages[(sequence-h.first+h.first%undoPageSize)/undoPageSize][sequence%undoPageSize]
}

// record saves the version in s, which a change is about to replace.
func (h *history) record(id slotID, s *slot, logIndex, raftIndex uint64, isDelete bool) {
	sequence := h.first + h.count
	if int(h.first%undoPageSize+h.count) == len(h.pages)*undoPageSize {
		if h.sparePage == nil {
			h.sparePage = new(undoPage)
		}
		h.pages, h.sparePage = append(h.pages, h.sparePage), nil
	}
	skip := sequence
	if s.modIndex > h.oldestIndex {
		if skip = s.undo; skip/skipRunSize == sequence/skipRunSize {
			skip = h.get(skip).skip
		}
	}
	*h.get(sequence) = undoEntry{s.version, logIndex, raftIndex, s.undo, skip, id, s.isLive, isDelete}
	s.undo = sequence
	h.count++
}

func (h *history) removeFirst() {
	h.oldestIndex = max(h.oldestIndex, h.get(h.first).logIndex)
	h.count--
	if h.first++; h.first%undoPageSize == 0 {
		h.sparePage, h.pages[0] = h.pages[0], nil
		h.pages = h.pages[1:]
	}
}

// findVersion returns the version of s at atIndex, which is at least
// oldestIndex, or nil if the key did not exist then.
func (h *history) findVersion(s *slot, atIndex uint64) *version {
	found, isLive := &s.version, s.isLive
	for sequence := s.undo; found.modIndex > atIndex; {
		entry := h.get(sequence)
		if entry.skip != sequence && h.contains(entry.skip) && h.get(entry.skip).logIndex > atIndex {
			sequence = entry.skip
		} else {
			found, isLive, sequence = &entry.replaced, entry.wasLive, entry.previous
		}
	}
	if !isLive {
		return nil
	}
	return found
}

func (h *history) getUsedBytes() int64 { return int64(len(h.pages)) * int64(unsafe.Sizeof(undoPage{})) }
