package wal

import (
	"errors"
	"fmt"
	"sort"
	"syscall"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/storage/disk"
)

const (
	// diskProbeCount is 2, so that one failed read lies between two probes that worked.
	diskProbeCount        = 2
	historyReadRetryDelay = time.Second
)

var errUnreadableSector = errors.New("the disk works, but a sector is unreadable")

// ReadHistory is like Read, and also reads at and below the base. The entries come from one segment there, and
// isEventsOnly describes all of them. The error is ErrGap if from is in a gap, and ErrCompacted if it is before
// the history. Damage in the history does not latch: it turns that segment into a gap.
func (l *Log) ReadHistory(from, through uint64, maxBytes int) (entries []Entry, isEventsOnly bool, err error) {
	entries, err = l.Read(from, through, maxBytes)
	if !errors.Is(err, ErrCompacted) {
		return entries, false, err
	}
	listed, err := l.history.pinSegment(from)
	if err != nil {
		return nil, false, err
	}
	var request readRequest
	if from <= through {
		err = l.segments.retryHistoryRead(func() error {
			request = readRequest{next: from, through: through, remainingBytes: int64(max(maxBytes, 0))}
			return l.segments.readEntries(&listed.view, &request)
		})
	}
	listed.readers.Done()
	switch {
	case errors.Is(err, ErrCorrupt):
		l.history.markUnreadable(listed.segment, err)
		return nil, false, fmt.Errorf("%w: the segment with index %d was damaged", ErrGap, from)
	case errors.Is(err, errUnreadableSector) && l.options.FailsOnUnreadableHistory:
		return nil, false, newUnreadableError(listed.segment, err)
	case errors.Is(err, errUnreadableSector):
		l.history.markUnreadable(listed.segment, err)
		return nil, false, fmt.Errorf("%w: the segment with index %d is unreadable", ErrGap, from)
	case errors.Is(err, syscall.EIO):
		// err is not wrapped, because callers take EIO for a failure of the live log.
		return nil, false, fmt.Errorf("read the history at index %d: %s", from, err.Error())
	case err != nil:
		return nil, false, err
	case len(request.entries) == 0:
		return nil, listed.isEventsOnly, fmt.Errorf("%w: indexes %d to %d", ErrUnavailable, from, through)
	}
	return request.entries, listed.isEventsOnly, nil
}

// pinSegment returns the history segment that covers index. The file stays until the caller calls readers.Done.
func (k *historyKeeper) pinSegment(index uint64) (historySegment, error) {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	segments := k.current.segments
	position := sort.Search(len(segments), func(candidate int) bool { return segments[candidate].last.index >= index })
	switch {
	case k.isClosed:
		return historySegment{}, ErrClosed
	case !k.current.hasStart || index <= k.current.start.index:
		return historySegment{}, fmt.Errorf("%w: index %d is before the history", ErrCompacted, index)
	case position == len(segments) || index <= segments[position].base.index:
		return historySegment{}, fmt.Errorf("%w at index %d", ErrGap, index)
	}
	segments[position].readers.Add(1)
	return segments[position], nil
}

// retryHistoryRead repeats read after EIO. It returns errUnreadableSector if read fails again after each of
// diskProbeCount probes. An outage of the device must not count, as it may hit every voter at once.
func (st *segmentStore) retryHistoryRead(read func() error) error {
	for probeCount := 0; ; probeCount++ {
		err := read()
		if !errors.Is(err, syscall.EIO) {
			return err
		}
		if probeCount == diskProbeCount {
			return fmt.Errorf("%w: %w", errUnreadableSector, err)
		}
		if probeErr := st.probeDisk(); probeErr != nil {
			return fmt.Errorf("%w; the disk also fails a probe: %w", err, probeErr)
		}
		if syncutil.Sleep(st.ctx, historyReadRetryDelay) != nil {
			return ErrClosed
		}
	}
}

func (st *segmentStore) probeDisk() error {
	st.probeMutex.Lock()
	defer st.probeMutex.Unlock()
	if st.ctx.Err() != nil {
		return ErrClosed
	}
	return disk.ProbeDirectory(st.options.FS, st.options.Directory)
}

func (k *historyKeeper) dropDamaged(damaged *segment, cause error) {
	k.options.Logger.Warn("dropping the rest of a damaged history segment", "file", damaged.path, "error", cause)
	err := k.dropSegments(func(listed historySegment) bool { return listed.segment == damaged })
	if err != nil && !errors.Is(err, ErrClosed) {
		k.options.Logger.Warn("the history manifest still lists a dropped segment", "file", damaged.path, "error", err)
	}
}
