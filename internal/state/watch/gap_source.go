package watch

import (
	"context"
	"errors"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// gapSlotCount bounds the streams from other nodes, each of which buffers a window of 2 MiB besides its response.
const gapSlotCount = 4

// GapSource runs a watch on other nodes. It returns CodeCompacted only if the cluster lacks the start of request.
type GapSource func(ctx context.Context, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error) error

type gapSourceKey struct{}

// WithGapSource returns a context for Watch that takes from source each range which this node's log lacks.
// It is for a receiver that takes CodeCompacted for a fact about the cluster, and asks no other node.
func WithGapSource(ctx context.Context, source GapSource) context.Context {
	return context.WithValue(ctx, gapSourceKey{}, source)
}

// findFillableGap returns the log index after the gap that err reports, if the watcher has a source for it.
func (w *watcher) findFillableGap(err error) (availableIndex uint64, isFillable bool) {
	refusal, isTyped := errors.AsType[*protocol.Error](err)
	if w.gapSource == nil || !isTyped || refusal.Code != protocol.CodeCompacted {
		return 0, false
	}
	return refusal.Index, refusal.Index > w.cursor+1
}

// fillGap delivers the events after the cursor and before availableIndex from the gap source.
func (w *watcher) fillGap(ctx context.Context, availableIndex uint64, startsAtOldest bool) error {
	w.memory.Release() // a watcher that waits holds no memory
	owner := getOwner(ctx)
	if w.hub.gapSlots.Acquire(ctx, owner, 1) != nil {
		return context.Cause(ctx)
	}
	defer w.hub.gapSlots.Release(owner, 1)
	defer w.memory.Release()

	request := *w.request
	request.StartIndex, request.StartsAtOldest = w.cursor+1, startsAtOldest
	request.EndIndex = min(availableIndex-1, w.endIndex)
	request.AllowsPartial = true // the source's limit for one log index may be above this node's memory
	filler := gapFiller{watcher: w}
	err := w.gapSource(ctx, &request, filler.addResponse)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if refusal, isTyped := errors.AsType[*protocol.Error](err); isTyped && refusal.Code == protocol.CodeCompacted {
		return protocol.NewCompactedError(w.cursor+1, min(refusal.Index, availableIndex))
	}
	if err == nil {
		w.cursor = request.EndIndex
	}
	return err
}

// gapFiller passes the responses of a gap source to the receiver of a watcher.
type gapFiller struct {
	watcher *watcher
	// held has the events of an incomplete log index, for a receiver that takes no partial response.
	held []protocol.WatchEvent
}

func (f *gapFiller) addResponse(response *protocol.WatchResponse) error {
	w := f.watcher
	f.held = append(f.held, response.Events...)
	events := f.held
	f.held = nil
	encodedBytes := estimateEncodedBytes(events)
	w.memory.Resize(min(w.getResponseCost(len(events), encodedBytes), w.hub.memory.GetMaxAmount()))
	if !w.request.AllowsPartial {
		completeCount := countEventsThrough(events, response.LogIndex)
		events, f.held = events[:completeCount:completeCount], events[completeCount:]
	}
	w.cursor = max(w.cursor, response.LogIndex)
	if len(events) > 0 {
		w.isWithinIndex = events[len(events)-1].ModIndex > w.cursor
	}
	if len(events) > 0 || !w.isWithinIndex && w.isProgressDue() {
		if err := w.sendResponse(events); err != nil {
			return err
		}
	}
	if len(f.held) == 0 {
		w.memory.Release()
	} else if estimateEncodedBytes(f.held) > w.hub.maxWholeIndexBytes {
		return w.newTooLargeError(f.held[0].ModIndex)
	}
	return nil
}
