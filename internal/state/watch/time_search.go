package watch

import (
	"context"
	"errors"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// FindStartIndex returns the lowest log index whose time may be at or after
// request.SinceUnixMillis. If the node lacks that index, the search or a watch from it fails.
// A result above request.EndIndex proves that the request selects nothing.
func (h *Hub) FindStartIndex(ctx context.Context, request *protocol.WatchRequest) (uint64, error) {
	search := timeSearch{hub: h, request: request}
	lastIndex := h.store.Position().LogIndex
	startIndex, err := search.findStartThrough(ctx, lastIndex)
	if err != nil || request.EndIndex == 0 || startIndex <= request.EndIndex || startIndex > lastIndex {
		return startIndex, err
	}
	// A missing index stands for its whole gap, which may begin at or before the end of the request.
	start, err := search.probe(ctx, startIndex)
	if err != nil || !start.isMissing {
		return startIndex, err
	}
	return search.findStartThrough(ctx, request.EndIndex)
}

// findStartThrough searches the log through lastIndex. Its result is lastIndex+1, a held index, or any one of a gap.
//
// Times ascend only within a clock run, so it visits the end of every run that the
// node holds, and searches those that end late enough.
func (s timeSearch) findStartThrough(ctx context.Context, lastIndex uint64) (uint64, error) {
	startIndex := lastIndex + 1
	for lastIndex > record.InitialLogIndex {
		end, err := s.probe(ctx, lastIndex)
		// If the next index is not too early, nothing shows that this one is.
		isUnbounded := startIndex == lastIndex+1
		switch {
		case err != nil:
			return 0, err
		case end.isMissing && end.nextIndex == 0 && isUnbounded:
			// A watch from lastIndex would wait for the backfill, and then skip what that has copied before it.
			return 0, protocol.Errorf(protocol.CodeUnavailable,
				"the start time may be at or before log index %d: %v", lastIndex, store.ErrBackfillPending)
		case end.isMissing:
			if isUnbounded {
				startIndex = lastIndex
			}
			lastIndex, err = s.findIndexBeforeGap(ctx, lastIndex, end.nextIndex)
		case end.UnixMillis == 0 && isUnbounded:
			return 0, newUnknownTimeError(lastIndex)
		case end.UnixMillis == 0:
			return startIndex, nil
		default:
			runBase := min(end.ClockRunBase, lastIndex-1)
			if end.UnixMillis >= s.request.SinceUnixMillis {
				startIndex, err = findFirstIndex(runBase, lastIndex, func(logIndex uint64) (bool, error) {
					return s.mayBeSelected(ctx, logIndex)
				})
			}
			lastIndex = runBase
		}
		if err != nil {
			return 0, err
		}
	}
	return startIndex, nil
}

func newUnknownTimeError(logIndex uint64) error {
	err := protocol.Errorf(protocol.CodeCompacted,
		"log index %d has no time, because protocol version 1 wrote or copied it; start at an index, or at a later time",
		logIndex)
	err.Index = logIndex + 1
	return err
}

type timeSearch struct {
	hub     *Hub
	request *protocol.WatchRequest
}

// probeResult is the span of one log index.
type probeResult struct {
	record.Span
	isMissing bool
	// nextIndex is the first log index after a missing one that the node holds, or 0 during a backfill.
	nextIndex uint64
}

func (s timeSearch) probe(ctx context.Context, logIndex uint64) (result probeResult, err error) {
	err = s.hub.runRead(ctx, func() (err error) {
		result.Span, err = s.readSpan(logIndex)
		return err
	})
	refusal, _ := errors.AsType[*protocol.Error](err)
	switch {
	case errors.Is(err, store.ErrBackfillPending) || store.IsMissingFromLog(err):
		return probeResult{isMissing: true}, nil
	case refusal != nil && refusal.Code == protocol.CodeCompacted:
		return probeResult{isMissing: true, nextIndex: refusal.Index}, nil
	default:
		return result, err
	}
}

func (s timeSearch) readSpan(logIndex uint64) (record.Span, error) {
	state := s.hub.store
	// An entry with only events has times too. If the request needs its puts and deletes, the watch then fails there.
	raftIndex, err := state.FindEventRaftIndex(logIndex)
	if err != nil {
		return record.Span{}, err
	}
	for lastIndex := state.Position().RaftIndex; raftIndex <= lastIndex; {
		entries, _, err := state.ReadHistory(raftIndex, lastIndex, 1)
		if err != nil || len(entries) == 0 {
			return record.Span{}, err
		}
		raftIndex = entries[0].Index + 1
		if len(entries[0].Data) == 0 {
			continue
		}
		batch, _, err := record.DecodeMetadata(entries[0].Data)
		if err != nil {
			return record.Span{}, err
		}
		spans, err := batch.DecodeAttribution()
		return spans.Find(logIndex), err
	}
	return record.Span{}, nil
}

// mayBeSelected reports whether logIndex is not known to be too early. The next held index bounds a missing one.
func (s timeSearch) mayBeSelected(ctx context.Context, logIndex uint64) (bool, error) {
	result, err := s.probe(ctx, logIndex)
	if err == nil && result.nextIndex != 0 {
		result, err = s.probe(ctx, result.nextIndex)
	}
	return result.UnixMillis == 0 || result.UnixMillis >= s.request.SinceUnixMillis, err
}

// findIndexBeforeGap returns the last held index below missingIndex, whose gap ends before
// nextIndex. It returns record.InitialLogIndex if there is none, or if the gap is being filled.
func (s timeSearch) findIndexBeforeGap(ctx context.Context, missingIndex, nextIndex uint64) (uint64, error) {
	if nextIndex == 0 {
		return record.InitialLogIndex, nil
	}
	gapStart, err := findFirstIndex(record.InitialLogIndex, missingIndex, func(logIndex uint64) (bool, error) {
		result, err := s.probe(ctx, logIndex)
		return result.nextIndex == nextIndex, err
	})
	return gapStart - 1, err
}

// findFirstIndex returns the first index in (after, last] that satisfies isMatch, as last and every
// index after the result do. It gallops from last, so it probes nothing far older than the result.
func findFirstIndex(after, last uint64, isMatch func(uint64) (bool, error)) (uint64, error) {
	for step := uint64(1); last-after > 1; {
		probe := last - min(step, (last-after)/2)
		matches, err := isMatch(probe)
		switch {
		case err != nil:
			return 0, err
		case matches:
			last, step = probe, min(2*step, last)
		default:
			after = probe
		}
	}
	return last, nil
}
