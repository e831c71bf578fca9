package watch

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// gapSlotCount bounds the streams from other nodes, each of which buffers a window of 2 MiB besides its response.
const gapSlotCount = 4

// gapTurnDuration is the time after which a watcher passes its gap slot to one that waits.
const gapTurnDuration = time.Second

var errGapTurnEnded = errors.New("another watcher waits for the gap slot")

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
	for startCursor := w.cursor; w.cursor < min(availableIndex-1, w.endIndex); {
		if err := w.fillGapForOneTurn(ctx, availableIndex, startsAtOldest && w.cursor == startCursor); err != nil {
			return err
		}
	}
	return nil
}

// fillGapForOneTurn advances the cursor to the end of the gap, or until the watcher has lost its slot.
func (w *watcher) fillGapForOneTurn(ctx context.Context, availableIndex uint64, startsAtOldest bool) error {
	w.memory.Release() // a watcher that waits holds no memory
	owner := getOwner(ctx)
	w.hub.gapWaiterCount.Add(1)
	err := w.hub.gapSlots.Acquire(ctx, owner, 1)
	w.hub.gapWaiterCount.Add(-1)
	if err != nil {
		return context.Cause(ctx)
	}
	defer w.memory.Release()
	filler := &gapFiller{watcher: w}
	turnCtx, endTurn := context.WithCancel(ctx)
	var turn sync.WaitGroup
	defer turn.Wait()
	defer endTurn()
	turn.Go(func() {
		defer w.hub.gapSlots.Release(owner, 1)
		defer endTurn() // which closes the source's stream, also while the receiver blocks
		filler.waitForEndOfTurn(turnCtx)
	})

	request := *w.request
	request.StartIndex, request.StartsAtOldest = w.cursor+1, startsAtOldest
	request.EndIndex = min(availableIndex-1, w.endIndex)
	request.AllowsPartial = true // the source's limit for one log index may be above this node's memory
	err = w.gapSource(turnCtx, &request, filler.addResponse)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err != nil && filler.state.Load() == turnEnded {
		return filler.receiverErr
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
	held  []protocol.WatchEvent
	state atomic.Int32
	// receiverErr is an error that does not come from the source.
	receiverErr error
}

// The values of gapFiller.state.
const (
	// turnRequired means that the turn has delivered nothing yet, or only a part of a log index.
	turnRequired = iota
	// turnOptional means that another turn can continue after the cursor.
	turnOptional
	turnEnded
)

// waitForEndOfTurn returns when ctx ends, or once the turn is over and another watcher waits.
func (f *gapFiller) waitForEndOfTurn(ctx context.Context) {
	for delay := gapTurnDuration; syncutil.Sleep(ctx, delay) == nil; delay = gapTurnDuration / 8 {
		if f.watcher.hub.gapWaiterCount.Load() > 0 && f.state.CompareAndSwap(turnOptional, turnEnded) {
			return
		}
	}
}

func (f *gapFiller) addResponse(response *protocol.WatchResponse) error {
	previousState := f.state.Load()
	if previousState == turnEnded || !f.state.CompareAndSwap(previousState, turnRequired) {
		return errGapTurnEnded
	}
	f.receiverErr = f.deliverResponse(response, previousState == turnOptional)
	return f.receiverErr
}

func (f *gapFiller) deliverResponse(response *protocol.WatchResponse, hasAdvanced bool) error {
	w := f.watcher
	hasAdvanced = hasAdvanced || response.LogIndex > w.cursor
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
	if hasAdvanced && !w.isWithinIndex && len(f.held) == 0 {
		f.state.Store(turnOptional)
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
