package wal

// MeasureBytesAfter is EstimateBytesAfter for a caller that needs the exact size within a sealed segment too.
// It reads that segment's slots, and omits that segment if it cannot.
func (l *Log) MeasureBytesAfter(index uint64) int64 {
	containing, isFound := l.pinSealedView(index)
	if !isFound {
		return l.EstimateBytesAfter(index)
	}
	defer containing.readers.Done()
	laterBytes := l.EstimateBytesAfter(containing.last.index)
	position, err := l.segments.findPosition(&containing, index+1)
	if err != nil {
		return laterBytes
	}
	slots, err := l.segments.readSlots(&containing, position, 1)
	if err != nil {
		return laterBytes
	}
	return laterBytes + containing.slotsOffset - int64(slots[0].offset)
}

// pinSealedView returns the sealed segment that has entries both at or below index and above it.
// The file stays until the caller calls readers.Done.
func (l *Log) pinSealedView(index uint64) (_ view, isFound bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if l.isClosed {
		return view{}, false
	}
	tryPin := func(candidate *view) bool {
		hasIndex := candidate.count > 0 && candidate.firstIndex <= index && index < candidate.last.index
		if candidate.slotsOffset == 0 || !hasIndex {
			return false
		}
		candidate.readers.Add(1)
		return true
	}
	for position := range l.views {
		if candidate := &l.views[position]; tryPin(candidate) {
			return *candidate, true
		}
	}
	for position := range l.history.current.segments {
		if candidate := &l.history.current.segments[position].view; tryPin(candidate) {
			return *candidate, true
		}
	}
	return view{}, false
}
