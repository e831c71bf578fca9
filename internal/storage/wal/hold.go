package wal

import "sync"

// holdSet has the holds of a Log. A feed server advances thousands each second, so they do not share the mutex that
// appends and reads need. The zero value is empty.
type holdSet struct {
	mutex   sync.Mutex
	indexes map[*Hold]uint64
}

// Hold asks retention to keep the entries above an index. It is advisory: whoever
// calls Compact decides how long to honour it. It is safe for concurrent use.
type Hold struct{ set *holdSet }

// Hold registers a hold on the entries above index. They may be compacted already.
func (l *Log) Hold(index uint64) *Hold {
	hold := &Hold{set: &l.holds}
	l.holds.mutex.Lock()
	defer l.holds.mutex.Unlock()
	if l.holds.indexes == nil {
		l.holds.indexes = map[*Hold]uint64{}
	}
	l.holds.indexes[hold] = index
	return hold
}

// Advance raises the hold to index. It never lowers it.
func (h *Hold) Advance(index uint64) {
	h.set.mutex.Lock()
	defer h.set.mutex.Unlock()
	if heldIndex, isHeld := h.set.indexes[h]; isHeld && index > heldIndex {
		h.set.indexes[h] = index
	}
}

// Release ends the hold. Later calls do nothing.
func (h *Hold) Release() {
	h.set.mutex.Lock()
	defer h.set.mutex.Unlock()
	delete(h.set.indexes, h)
}

// GetOldestHold returns the lowest index of any hold, if there is one.
func (l *Log) GetOldestHold() (index uint64, ok bool) {
	l.holds.mutex.Lock()
	defer l.holds.mutex.Unlock()
	for _, heldIndex := range l.holds.indexes {
		if !ok || heldIndex < index {
			index, ok = heldIndex, true
		}
	}
	return index, ok
}
