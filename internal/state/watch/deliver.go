package watch

import (
	"context"
	"sort"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

const (
	// partialBytes is the size at which a response ends within a log index, if the watch allows that.
	partialBytes = 4 << 20
	// firstChunkBytes takes 2 s at 128 kbit/s.
	firstChunkBytes = 32 << 10
	// maxWholeIndexBytes bounds one log index for a receiver that needs it in one response. The rest of the
	// message limit is for the chunk before that index and the last event.
	maxWholeIndexBytes = protocol.MaxResponseMessageBytes / 16 * 15
	// encodedOverheadBytes is an upper estimate of the encoding of a version besides its key and value.
	encodedOverheadBytes = 32
)

// deliver sends those events that are after the cursor, and moves the cursor to throughIndex.
func (w *watcher) deliver(ctx context.Context, events []*event, throughIndex uint64, isIdle bool) error {
	for len(events) > 0 && events[0].ModIndex <= w.cursor {
		events = events[1:]
	}
	for len(events) > 0 && events[len(events)-1].ModIndex > w.endIndex {
		events = events[:len(events)-1]
	}
	throughIndex = max(w.cursor, min(throughIndex, w.endIndex))
	if len(events) > 0 {
		// Watchers of one entry share its events, so those count for at most half a share.
		w.pinnedBytes = min(int64(getTotalSize(events)), w.hub.memory.GetMaxAmount()/2)
		defer w.memory.Release()
	}
	for len(events) > 0 {
		converted, err := w.convertResponse(ctx, events)
		if err != nil {
			return err
		}
		if err := w.checkCredit(converted); err != nil {
			return err
		}
		if events = events[len(converted):]; len(events) > 0 {
			w.cursor = events[0].ModIndex - 1
		} else {
			w.cursor = throughIndex
		}
		w.isWithinIndex = converted[len(converted)-1].ModIndex > w.cursor
		if err := w.sendResponse(converted); err != nil {
			return err
		}
		isIdle = false
	}
	w.cursor = throughIndex
	if w.progressIndex != 0 && w.cursor >= w.progressIndex {
		w.progressIndex, isIdle = 0, true
	}
	if isIdle {
		return w.sendProgress()
	}
	return nil
}

// convertResponse converts the first events, about chunkBytes of them and then the rest of that log index.
func (w *watcher) convertResponse(ctx context.Context, events []*event) ([]protocol.WatchEvent, error) {
	initialCount := min(len(events), chunkBytes/eventOverheadBytes)
	if err := w.reserveMemory(w.getResponseCost(initialCount, 0)); err != nil {
		return nil, err
	}
	converted := make([]protocol.WatchEvent, 0, initialCount)
	converted, totalBytes, err := w.convertChunk(ctx, converted, events)
	if err != nil {
		return nil, err
	}
	logIndex := converted[len(converted)-1].ModIndex
	end := sort.Search(len(events), func(index int) bool { return events[index].ModIndex > logIndex })
	for {
		cost := w.getResponseCost(len(converted), totalBytes)
		if err := w.reserveMemory(cost); err != nil {
			return nil, err
		}
		if len(converted) == end {
			return converted, nil
		}
		if w.request.AllowsPartial {
			if totalBytes >= partialBytes || cost >= w.hub.memory.GetMaxAmount()/2 {
				return converted, nil
			}
		} else if w.isProgressDue() { // the client would take a long silence for a failed node
			if err := w.sendProgress(); err != nil {
				return nil, err
			}
		}
		var chunkSize int
		if converted, chunkSize, err = w.convertChunk(ctx, converted, events[len(converted):end]); err != nil {
			return nil, err
		}
		if totalBytes += chunkSize; totalBytes > w.hub.maxWholeIndexBytes {
			return w.refuseLogIndex(converted, logIndex)
		}
	}
}

// refuseLogIndex returns the events of converted before logIndex, or if there is none, the error for logIndex.
func (w *watcher) refuseLogIndex(converted []protocol.WatchEvent, logIndex uint64) ([]protocol.WatchEvent, error) {
	if count := countEventsThrough(converted, logIndex-1); count > 0 {
		return converted[:count], nil
	}
	return nil, w.newTooLargeError(logIndex)
}

// countEventsThrough returns the number of events, which are in order, that are not after logIndex.
func countEventsThrough(events []protocol.WatchEvent, logIndex uint64) int {
	return sort.Search(len(events), func(index int) bool { return events[index].ModIndex > logIndex })
}

func (w *watcher) newTooLargeError(logIndex uint64) error {
	err := protocol.Errorf(protocol.CodeTooLarge, "the events of log index %d exceed the %d bytes of one response; "+
		"watch fewer keys, omit previous values, or use a client that accepts fragments", logIndex, w.hub.maxWholeIndexBytes)
	err.Index = logIndex + 1
	return err
}

// estimateEncodedBytes is an upper estimate of the encoding of events.
func estimateEncodedBytes(events []protocol.WatchEvent) (byteCount int) {
	for index := range events {
		event := &events[index]
		byteCount += encodedOverheadBytes + len(event.Key) + len(event.Value) + len(event.Stamp.Writer)
		if previous := event.Previous; previous != nil {
			byteCount += encodedOverheadBytes + len(previous.Key) + len(previous.Value)
		}
	}
	return byteCount
}

// getChunkBytes doubles up to chunkBytes. A client resumes only after a whole response, so it would
// otherwise make no progress on connections that carry less than one before they break.
func (w *watcher) getChunkBytes() int { return min(firstChunkBytes<<w.fullChunkCount, chunkBytes) }

// convertChunk appends the first events to converted, at least one and about chunkBytes of them.
// It also returns an estimate of their encoded size.
func (w *watcher) convertChunk(
	ctx context.Context, converted []protocol.WatchEvent, events []*event,
) (_ []protocol.WatchEvent, encodedBytes int, err error) {
	convert := func() error {
		for _, event := range events {
			var previous *record.KeyValue
			if w.request.PreviousValue && event.HasPrevious() {
				if previous, err = event.loadPrevious(w.hub.store); err != nil {
					return err
				}
			}
			converted = append(converted, protocol.WatchEvent{
				Change: event.Change, Stamp: event.stamp, Annotation: event.annotation, Previous: previous,
			})
			encodedBytes += estimateEncodedBytes(converted[len(converted)-1:])
			if limit := w.getChunkBytes(); encodedBytes >= limit {
				if limit < chunkBytes {
					w.fullChunkCount++
				}
				break
			}
		}
		return nil
	}
	if w.request.PreviousValue {
		err = w.hub.runRead(ctx, convert)
	} else {
		err = convert()
	}
	return converted, encodedBytes, err
}

// isProgressDue reports whether the progress interval has passed since the last response.
func (w *watcher) isProgressDue() bool {
	select {
	case <-w.idle:
		return true
	default:
		return false
	}
}

func (w *watcher) sendProgress() error { return w.sendResponse(nil) }

func (w *watcher) sendResponse(events []protocol.WatchEvent) error {
	// The cursor of a watch that starts in the future is ahead of the store, and is no progress.
	w.sentIndex = min(w.cursor, w.hub.store.Position().LogIndex)
	if w.isFindingOldest {
		w.sentIndex = 0
	}
	err := w.send(&protocol.WatchResponse{LogIndex: w.sentIndex, Events: events})
	if w.idleTimer != nil {
		w.idleTimer.Reset(w.request.ProgressInterval)
	}
	return err
}
