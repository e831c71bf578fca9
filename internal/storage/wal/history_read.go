package wal

import (
	"errors"
	"fmt"
	"sort"
	"syscall"
)

// ReadHistory is like Read, and also reads at and below the base. The entries come from one segment there, and
// isEventsOnly describes all of them. The error is ErrGap if from is in a gap, and ErrCompacted if it is before
// the history. Damage in the history does not latch: it turns that segment into a gap.
func (l *Log) ReadHistory(from, through uint64, maxBytes int) (entries []Entry, isEventsOnly bool, err error) {
	entries, err = l.Read(from, through, maxBytes)
	if !errors.Is(err, ErrCompacted) {
		return entries, false, err
	}
	listed, err := l.pinHistory(from)
	if err != nil {
		return nil, false, err
	}
	request := readRequest{next: from, through: through, remainingBytes: int64(max(maxBytes, 0))}
	if from <= through {
		err = l.readEntries(&listed.view, &request)
	}
	listed.readers.Done()
	switch {
	case isDamage(err):
		l.dropDamaged(listed.segment, err)
		return nil, false, fmt.Errorf("%w: the segment with index %d was damaged", ErrGap, from)
	case err != nil:
		return nil, false, err
	case len(request.entries) == 0:
		return nil, listed.isEventsOnly, fmt.Errorf("%w: indexes %d to %d", ErrUnavailable, from, through)
	}
	return request.entries, listed.isEventsOnly, nil
}

// pinHistory returns the history segment that covers index. The file stays until the caller calls readers.Done.
func (l *Log) pinHistory(index uint64) (historySegment, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	segments := l.history.segments
	position := sort.Search(len(segments), func(candidate int) bool { return segments[candidate].last.index >= index })
	switch {
	case l.isClosed:
		return historySegment{}, ErrClosed
	case !l.history.hasStart || index <= l.history.start.index:
		return historySegment{}, fmt.Errorf("%w: index %d is before the history", ErrCompacted, index)
	case position == len(segments) || index <= segments[position].base.index:
		return historySegment{}, fmt.Errorf("%w at index %d", ErrGap, index)
	}
	segments[position].readers.Add(1)
	return segments[position], nil
}

// isDamage distinguishes a bad file from a passing failure, such as a lack of descriptors.
func isDamage(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, syscall.EIO) }

func (l *Log) dropDamaged(damaged *segment, cause error) {
	l.options.Logger.Warn("dropping a damaged history segment", "file", damaged.path, "error", cause)
	l.metrics.damagedSegments.Inc()
	err := l.dropHistorySegments(func(listed historySegment) bool { return listed.segment == damaged })
	if err != nil && !errors.Is(err, ErrClosed) {
		l.options.Logger.Warn("the history manifest still lists a dropped segment", "file", damaged.path, "error", err)
	}
}
