package wal

// Hold asks retention to keep the entries above an index. It is advisory: whoever
// calls Compact decides how long to honour it. It is safe for concurrent use.
type Hold struct {
	log   *Log
	index uint64 // guarded by log.mutex
}

// Hold registers a hold on the entries above index. They may be compacted already.
func (l *Log) Hold(index uint64) *Hold {
	hold := &Hold{log: l, index: index}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.holds[hold] = struct{}{}
	return hold
}

// Advance raises the hold to index. It never lowers it.
func (h *Hold) Advance(index uint64) {
	h.log.mutex.Lock()
	defer h.log.mutex.Unlock()
	h.index = max(h.index, index)
}

// Release ends the hold. Later calls do nothing.
func (h *Hold) Release() {
	h.log.mutex.Lock()
	defer h.log.mutex.Unlock()
	delete(h.log.holds, h)
}

// GetOldestHold returns the lowest index of any hold, if there is one.
func (l *Log) GetOldestHold() (index uint64, ok bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for hold := range l.holds {
		if !ok || hold.index < index {
			index, ok = hold.index, true
		}
	}
	return index, ok
}
