package wal

import (
	"errors"
	"fmt"
	"sort"
)

const (
	// One disk read covers at most this many entries, and skips at most this many
	// bytes of other records between two of them.
	maxSlotsPerRead = 512
	maxGapBytes     = 16 << 10
)

// readRequest accumulates the result of Read.
type readRequest struct {
	next, through  uint64
	remainingBytes int64
	isComplete     bool
	acceptedCount  int
	generation     uint64
	entries        []Entry
}

// accept reports whether the next entry belongs to the result, and counts it.
func (r *readRequest) accept(index uint64, contentBytes int64) bool {
	if r.isComplete || index > r.through || (r.acceptedCount > 0 && contentBytes > r.remainingBytes) {
		r.isComplete = true
		return false
	}
	r.acceptedCount++
	r.next, r.remainingBytes, r.isComplete = index+1, r.remainingBytes-contentBytes, index == r.through
	return true
}

// Read returns the first entries with from <= Index <= through whose Control and
// Data total at most maxBytes, and at least one. It may stop early if the log
// changes meanwhile. The error is ErrCompacted if from is at or below the base,
// and ErrUnavailable if the range holds no entry.
func (l *Log) Read(from, through uint64, maxBytes int) ([]Entry, error) {
	request := readRequest{next: from, through: through, remainingBytes: int64(max(maxBytes, 0))}
	for !request.isComplete {
		v, err := l.readCacheOrPin(&request)
		if err != nil {
			return nil, err
		}
		if v.segment != nil {
			err = l.segments.readEntries(&v, &request)
			v.readers.Done()
			if err != nil {
				return nil, l.latchCorruption(err)
			}
		}
	}
	if len(request.entries) == 0 {
		return nil, fmt.Errorf("%w: indexes %d to %d", ErrUnavailable, from, through)
	}
	return request.entries, nil
}

// readCacheOrPin completes request, or pins the segment that has its next entry.
func (l *Log) readCacheOrPin(request *readRequest) (view, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	err := l.checkIndexLocked(request.next)
	if len(request.entries) > 0 && (err != nil || request.generation != l.generation) {
		request.isComplete = true
		return view{}, nil
	} else if err != nil {
		return view{}, err
	}
	request.generation, request.through = l.generation, min(request.through, l.getActiveLocked().last.index)
	cached := l.cache.getSuffix(request.next)
	if cached == nil {
		return l.pinLocked(request.next), nil
	}
	count := 0
	for count < len(cached) && request.accept(cached[count].Index, cached[count].getContentBytes()) {
		count++
	}
	request.entries, request.isComplete = append(request.entries, cached[:count]...), true
	return view{}, nil
}

// readEntries adds entries of v to request with one read of their records.
func (st *segmentStore) readEntries(v *view, request *readRequest) error {
	position, err := st.findPosition(v, request.next)
	if err != nil {
		return err
	}
	if position == v.count {
		return newCorruptionError(v.path, "no slot at or above index %d", request.next)
	}
	slotCount := int(min(uint64(v.count-position), maxSlotsPerRead, request.through-request.next+1))
	slots, err := st.readSlots(v, position, slotCount)
	if err != nil {
		return err
	}
	for count, candidate := range slots {
		if candidate.index < request.next {
			return newCorruptionError(v.path, "slot has index %d, expected at least %d", candidate.index, request.next)
		}
		isAdjacent := count == 0 || uint64(int64(candidate.offset)-slots[count-1].getEndOffset()) <= maxGapBytes
		if !isAdjacent || !request.accept(candidate.index, candidate.getContentBytes()) {
			slots = slots[:count]
			break
		}
	}
	if len(slots) == 0 {
		request.isComplete = true
		return nil
	}
	start := int64(slots[0].offset)
	data := make([]byte, slots[len(slots)-1].getEndOffset()-start)
	if err := st.files.readAt(v.segment, data, start); err != nil {
		return err
	}
	for _, expected := range slots {
		offset := int64(expected.offset)
		kind, payload, _ := v.parseRecord(data[offset-start:], offset)
		entry, ok := parseEntryPayload(payload)
		if !ok || kind != kindEntry || newSlot(entry, offset) != expected {
			return newCorruptionError(v.path, "invalid record for index %d at offset %d", expected.index, offset)
		}
		request.entries = append(request.entries, entry)
	}
	return nil
}

// Term returns the term of an entry or of the base. It reads the disk only for
// an uncached entry whose sealed segment is sparse or spans a term change.
func (l *Log) Term(index uint64) (uint64, error) {
	entry, v, err := l.findEntry(index)
	if err != nil {
		if baseIndex, baseTerm := l.Base(); index == baseIndex {
			return baseTerm, nil
		}
		return 0, err
	}
	if v.segment == nil {
		return entry.Term, nil
	}
	defer v.readers.Done()
	if v.commonTerm != 0 && v.isDense() && index >= v.firstIndex {
		return v.commonTerm, nil
	}
	found, err := l.segments.findSlot(&v, index)
	return found.term, l.latchCorruption(err)
}

// ReadData fills destination from an entry's Data, starting at offset. It does
// not verify those bytes, because the record's checksum covers the whole entry:
// the caller must read a range that has its own, such as a value block.
func (l *Log) ReadData(index uint64, offset uint32, destination []byte) error {
	entry, v, err := l.findEntry(index)
	if err != nil {
		return err
	}
	found := newSlot(entry, 0)
	if v.segment != nil {
		defer v.readers.Done()
		if found, err = l.segments.findSlot(&v, index); err != nil {
			return l.latchCorruption(err)
		}
	}
	if int64(offset)+int64(len(destination)) > int64(found.dataBytes) {
		return fmt.Errorf("read of %d bytes at offset %d exceeds the %d data bytes of entry %d", len(destination), offset, found.dataBytes, index)
	}
	if v.segment == nil {
		copy(destination, entry.Data[offset:])
		return nil
	}
	dataOffset := int64(found.offset) + recordHeaderBytes + entryPrefixBytes + int64(found.controlBytes)
	return l.latchCorruption(l.segments.files.readAt(v.segment, destination, dataOffset+int64(offset)))
}

// findEntry returns the cached entry, or else pins the segment that covers index.
func (l *Log) findEntry(index uint64) (Entry, view, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if err := l.checkIndexLocked(index); err != nil {
		return Entry{}, view{}, err
	}
	if cached := l.cache.getSuffix(index); len(cached) > 0 && cached[0].Index == index {
		return cached[0], view{}, nil
	}
	return Entry{}, l.pinLocked(index), nil
}

func (l *Log) checkIndexLocked(index uint64) error {
	switch lastIndex := l.getActiveLocked().last.index; {
	case l.isClosed:
		return ErrClosed
	case index <= l.base.index:
		return fmt.Errorf("%w: index %d is not above the base index %d", ErrCompacted, index, l.base.index)
	case index > lastIndex:
		return fmt.Errorf("%w: index %d is above the last index %d", ErrUnavailable, index, lastIndex)
	}
	return nil
}

// pinLocked returns the view that covers a checked index. The file stays until
// the caller calls readers.Done.
func (l *Log) pinLocked(index uint64) view {
	v := l.views[sort.Search(len(l.views), func(position int) bool { return l.views[position].last.index >= index })]
	v.readers.Add(1)
	return v
}

// latchCorruption returns the first failure instead of err if err is ErrCorrupt.
// After a failed sync unsynced entries may be unreadable, which is not damage.
func (l *Log) latchCorruption(err error) error {
	if errors.Is(err, ErrCorrupt) {
		return l.latch(err)
	}
	return err
}
