package watch

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

type progressKey struct{}

// WithProgressRequests returns a context for Watch. Each receive from requests
// makes the watch send one empty response, once it has delivered everything
// that the store held at the time of the request.
func WithProgressRequests(ctx context.Context, requests <-chan struct{}) context.Context {
	return context.WithValue(ctx, progressKey{}, requests)
}

type gapKey struct{}

// WithoutBackfillWait returns a context for Watch that makes every gap end the watch with CodeCompacted.
// It suits a caller that can read the current state instead.
func WithoutBackfillWait(ctx context.Context) context.Context {
	return context.WithValue(ctx, gapKey{}, true)
}

type leaderCheckKey struct{}

// WithLeaderCheck returns a context for Watch. A wait for the backfill that times out while
// hasLeader returns false ends the watch with CodeCompacted, instead of CodeUnavailable.
func WithLeaderCheck(ctx context.Context, hasLeader func() bool) context.Context {
	return context.WithValue(ctx, leaderCheckKey{}, hasLeader)
}

// watcher is the state of one call of Watch, used by the caller's goroutine only.
type watcher struct {
	hub     *Hub
	request *protocol.WatchRequest
	send    func(*protocol.WatchResponse) error

	gapSource    GapSource   // nil without WithGapSource
	flow         FlowControl // nil without WithFlowControl
	neededCredit int         // see errCreditShort

	cursor    uint64 // every matching event through this log index has been sent
	sentIndex uint64 // the LogIndex of the last response
	endIndex  uint64
	// isFindingOldest is set until a watch with StartsAtOldest knows whether the log has its start.
	isFindingOldest bool

	memory *share.Reservation // held from the conversion of events until send returns
	// pinnedBytes is what the events being delivered count, and neededBytes is described at errMemoryShort.
	pinnedBytes, neededBytes int64
	isWithinIndex            bool // the last response was partial
	fullChunkCount           int  // of the chunks that have reached getChunkBytes, until that is chunkBytes

	idleTimer        *time.Timer
	idle             <-chan time.Time // nil without a progress interval
	progressRequests <-chan struct{}
	progressIndex    uint64 // if not 0, an empty response is due when cursor reaches it
}

// Watch calls send with the responses to request, on the caller's goroutine,
// until request.EndIndex is delivered (nil), ctx ends (its cause), send fails
// (its error), the log no longer has the next change (CodeCompacted), the
// backfill takes too long to supply it (CodeUnavailable), or one log index is
// too large for a receiver that takes no partial response (CodeTooLarge). The
// receiver may keep a response but must not modify its keys and values.
func (h *Hub) Watch(
	ctx context.Context, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error,
) error {
	if request.EndIndex != 0 && request.EndIndex < request.StartIndex {
		return protocol.Errorf(protocol.CodeInvalidArgument,
			"watch has end index %d below its start index %d", request.EndIndex, request.StartIndex)
	}
	if h.ctx.Err() != nil {
		return errClosed
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(h.ctx, func() { cancel(errClosed) })()

	w := &watcher{hub: h, request: request, send: send, cursor: h.store.Position().LogIndex, endIndex: math.MaxUint64}
	w.memory = h.memory.NewReservation(getOwner(ctx))
	defer w.memory.Release()
	w.progressRequests, _ = ctx.Value(progressKey{}).(<-chan struct{})
	w.gapSource, _ = ctx.Value(gapSourceKey{}).(GapSource)
	w.flow, _ = ctx.Value(flowControlKey{}).(FlowControl)
	if request.EndIndex != 0 {
		w.endIndex = request.EndIndex
	}
	if request.ProgressInterval > 0 {
		w.idleTimer = time.NewTimer(request.ProgressInterval)
		w.idle = w.idleTimer.C
		defer w.idleTimer.Stop()
	}
	if request.StartIndex != 0 {
		w.cursor = max(request.StartIndex-1, record.InitialLogIndex)
	}
	err := w.confirmStart(ctx)
	for err == nil && w.cursor < w.endIndex {
		err = w.runSubscription(ctx)
		switch {
		case errors.Is(err, errMemoryShort):
			err = w.waitForMemory(ctx)
		case errors.Is(err, errCreditShort):
			w.flow.WaitForCredit(w.neededCredit, time.Time{})
			err = context.Cause(ctx)
		}
	}
	if err == nil && w.sentIndex < w.cursor {
		return w.sendProgress()
	}
	return err
}

// confirmStart sends the first response, unless the log lacks the start and no gap source can supply it.
func (w *watcher) confirmStart(ctx context.Context) error {
	var err error
	if w.request.StartIndex != 0 && w.cursor < w.hub.store.Position().LogIndex {
		err = w.checkStart(ctx)
	}
	availableIndex, isFillable := w.findFillableGap(err)
	if err != nil && !isFillable && !errors.Is(err, store.ErrBackfillPending) {
		return err
	}
	if err := w.sendProgress(); err != nil || !isFillable {
		return err
	}
	return w.fillGap(ctx, availableIndex, w.request.StartsAtOldest)
}

// checkStart makes a watch with StartsAtOldest wait for a pending start, because its reader would save that position.
func (w *watcher) checkStart(ctx context.Context) error {
	w.isFindingOldest = w.request.StartsAtOldest
	defer func() { w.isFindingOldest = false }()
	_, err := w.findNextEntry(ctx)
	if !w.isFindingOldest || !errors.Is(err, store.ErrBackfillPending) {
		return err
	}
	if err := w.sendProgress(); err != nil {
		return err
	}
	_, err = w.waitForNextEntry(ctx)
	return err
}

// runSubscription delivers events until the end index or until the subscription is dropped.
func (w *watcher) runSubscription(ctx context.Context) error {
	subscription := w.hub.subscribe(w.request)
	defer w.hub.unsubscribe(subscription)
	if err := w.replay(ctx, min(subscription.baseIndex, w.endIndex)); err != nil {
		return err
	}
	w.memory.Release() // in case the replay after a wait had no event
	for isIdle := false; w.cursor < w.endIndex; {
		// Only a watcher that waits for an index wakes for batches without a match.
		var advanced <-chan struct{}
		if w.progressIndex != 0 || w.request.EndIndex != 0 {
			advanced = w.hub.getAdvanced()
		}
		events, throughIndex, isDropped := subscription.dequeue(w.hub.logIndex.Load())
		if err := w.deliver(ctx, events, throughIndex, isIdle); err != nil || isDropped || w.cursor >= w.endIndex {
			return err
		}
		isIdle = false
		select {
		case <-subscription.ready:
		case <-advanced:
		case <-w.idle:
			isIdle = true
		case <-w.progressRequests:
			w.progressIndex = w.hub.store.Position().LogIndex
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
