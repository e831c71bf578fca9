package watch

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/store"
	"github.com/delvane/peerlog/internal/wal"
)

type progressKey struct{}

// WithProgressRequests returns a context for Watch. Each receive from requests
// makes the watch send one empty response, once it has delivered everything
// that the store held at the time of the request.
func WithProgressRequests(ctx context.Context, requests <-chan struct{}) context.Context {
	return context.WithValue(ctx, progressKey{}, requests)
}

// watcher is the state of one call of Watch, used by the caller's goroutine only.
type watcher struct {
	hub     *Hub
	request *protocol.WatchRequest
	send    func(*protocol.WatchResponse) error

	cursor    uint64 // every matching event through this log index has been sent
	sentIndex uint64 // the LogIndex of the last response
	endIndex  uint64

	idleTimer        *time.Timer
	idle             <-chan time.Time // nil without a progress interval
	progressRequests <-chan struct{}
	progressIndex    uint64 // if not 0, an empty response is due when cursor reaches it
}

// Watch calls send with the responses to request, on the caller's goroutine,
// until request.EndIndex is delivered (nil), ctx ends (its cause), send fails
// (its error) or the log no longer has the next change (CodeCompacted). The
// receiver may keep a response but must not modify its keys and values.
func (h *Hub) Watch(ctx context.Context, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error) error {
	if request.EndIndex != 0 && request.EndIndex < request.StartIndex {
		return protocol.Errorf(protocol.CodeInvalidArgument, "watch has end index %d below its start index %d", request.EndIndex, request.StartIndex)
	}
	if h.ctx.Err() != nil {
		return errClosed
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(h.ctx, func() { cancel(errClosed) })()

	w := &watcher{hub: h, request: request, send: send, cursor: h.store.Position().LogIndex, endIndex: math.MaxUint64}
	w.progressRequests, _ = ctx.Value(progressKey{}).(<-chan struct{})
	if request.EndIndex != 0 {
		w.endIndex = request.EndIndex
	}
	if request.ProgressInterval > 0 {
		w.idleTimer = time.NewTimer(request.ProgressInterval)
		w.idle = w.idleTimer.C
		defer w.idleTimer.Stop()
	}
	if request.StartIndex != 0 {
		currentIndex := w.cursor
		w.cursor = max(request.StartIndex-1, record.InitialLogIndex)
		if w.cursor < currentIndex { // a watch that cannot start is not confirmed
			if _, err := w.findRaftIndex(ctx); err != nil {
				return err
			}
		}
	}
	err := w.sendResponse(nil)
	for err == nil && w.cursor < w.endIndex {
		err = w.runSubscription(ctx)
	}
	if err == nil && w.sentIndex < w.cursor {
		return w.sendResponse(nil)
	}
	return err
}

// runSubscription delivers events until the end index or until the subscription is dropped.
func (w *watcher) runSubscription(ctx context.Context) error {
	subscription := w.hub.subscribe(w.request)
	defer w.hub.unsubscribe(subscription)
	if err := w.replay(ctx, min(subscription.baseIndex, w.endIndex)); err != nil {
		return err
	}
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

func (w *watcher) findRaftIndex(ctx context.Context) (raftIndex uint64, err error) {
	err = w.hub.runRead(ctx, func() error {
		raftIndex, err = w.hub.store.FindRaftIndex(w.cursor + 1)
		return err
	})
	return raftIndex, err
}

// replay delivers the events through targetIndex from the log.
func (w *watcher) replay(ctx context.Context, targetIndex uint64) error {
	if w.cursor >= targetIndex || w.isKeyUnchanged(ctx) {
		w.cursor = max(w.cursor, targetIndex)
		return nil
	}
	raftIndex, err := w.findRaftIndex(ctx)
	for err == nil && w.cursor < targetIndex {
		var chunk logChunk
		if err := w.hub.runRead(ctx, func() error { return w.convertReadError(w.readChunk(raftIndex, &chunk)) }); err != nil {
			return err
		}
		isIdle := false
		select {
		case <-w.idle:
			isIdle = true
		default:
		}
		raftIndex = chunk.nextRaftIndex
		err = w.deliver(ctx, chunk.events, chunk.throughIndex, isIdle)
	}
	return err
}

// isKeyUnchanged reports whether the watch is of one key whose current version
// is not after the cursor. Clients resume an idle watch at its last event,
// which can be the whole log ago.
func (w *watcher) isKeyUnchanged(ctx context.Context) bool {
	if !w.request.IsSingleKey() || w.request.IncludeEvents {
		return false
	}
	var current record.KeyValue
	var exists bool
	err := w.hub.runRead(ctx, func() (err error) {
		current, exists, err = w.hub.store.Get(w.request.Key, store.Query{KeysOnly: true})
		return err
	})
	return err == nil && exists && current.ModIndex <= w.cursor
}

// logChunk holds the matches in some consecutive entries.
type logChunk struct {
	events        []*event
	throughIndex  uint64
	nextRaftIndex uint64
}

func (w *watcher) readChunk(raftIndex uint64, chunk *logChunk) error {
	position := w.hub.store.Position()
	if raftIndex > position.RaftIndex {
		return errGap // the store reached its log index without the log
	}
	entries, err := w.hub.log.Read(raftIndex, position.RaftIndex, chunkBytes)
	if err != nil {
		return err
	}
	chunk.throughIndex, chunk.nextRaftIndex = w.cursor, position.RaftIndex+1
	var decoder batchDecoder
	size := 0
	for _, entry := range entries {
		batch, err := decoder.decodeMetadata(entry.Data, chunk.throughIndex)
		if err != nil {
			return err
		}
		for index := range batch.Changes {
			change := &batch.Changes[index]
			if change.ModIndex <= w.cursor || !isKindSelected(w.request, change.Kind) || !w.request.Contains(change.Key) {
				continue
			}
			event, err := decoder.newEvent(index)
			if err != nil {
				return err
			}
			chunk.events = append(chunk.events, event)
			size += event.getSize()
		}
		chunk.throughIndex, chunk.nextRaftIndex = max(chunk.throughIndex, batch.LastLogIndex), entry.Index+1
		if size >= chunkBytes { // compressed entries can expand far beyond the read limit
			break
		}
	}
	return nil
}

func (w *watcher) convertReadError(err error) error {
	if err == nil {
		return nil
	}
	if !errors.Is(err, wal.ErrCompacted) && !errors.Is(err, errGap) {
		return protocol.Errorf(protocol.CodeStorageFailure, "read the log after log index %d: %v", w.cursor, err)
	}
	if _, err := w.hub.store.FindRaftIndex(w.cursor + 1); protocol.GetCode(err) == protocol.CodeCompacted {
		return err // names the exact oldest index
	}
	return protocol.NewCompactedError(w.cursor+1, w.hub.store.Position().LogIndex+1)
}

// deliver sends those events that are after the cursor, and moves the cursor to throughIndex.
func (w *watcher) deliver(ctx context.Context, events []*event, throughIndex uint64, isIdle bool) error {
	for len(events) > 0 && events[0].ModIndex <= w.cursor {
		events = events[1:]
	}
	for len(events) > 0 && events[len(events)-1].ModIndex > w.endIndex {
		events = events[:len(events)-1]
	}
	throughIndex = max(w.cursor, min(throughIndex, w.endIndex))
	for len(events) > 0 {
		converted, err := w.convertChunk(ctx, events)
		if err != nil {
			return err
		}
		if events = events[len(converted):]; len(events) > 0 {
			w.cursor = events[0].ModIndex - 1
		} else {
			w.cursor = throughIndex
		}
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
		return w.sendResponse(nil)
	}
	return nil
}

// convertChunk converts the events of the first log indexes, about chunkBytes of them.
func (w *watcher) convertChunk(ctx context.Context, events []*event) (converted []protocol.WatchEvent, err error) {
	convert := func() error {
		converted = make([]protocol.WatchEvent, 0, min(len(events), chunkBytes/eventOverheadBytes))
		size := 0
		for index, event := range events {
			if size >= chunkBytes && event.ModIndex != events[index-1].ModIndex {
				break
			}
			var previous *record.KeyValue
			if w.request.PreviousValue && event.hasPrevious() {
				if previous, err = event.loadPrevious(w.hub.store); err != nil {
					return err
				}
			}
			if size += event.getSize(); previous != nil {
				size += len(previous.Key) + len(previous.Value)
			}
			converted = append(converted, protocol.WatchEvent{Change: event.Change, Previous: previous})
		}
		return nil
	}
	if w.request.PreviousValue {
		err = w.hub.runRead(ctx, convert)
	} else {
		err = convert()
	}
	return converted, err
}

func (w *watcher) sendResponse(events []protocol.WatchEvent) error {
	w.sentIndex = w.cursor
	err := w.send(&protocol.WatchResponse{LogIndex: w.cursor, Events: events})
	if w.idleTimer != nil {
		w.idleTimer.Reset(w.request.ProgressInterval)
	}
	return err
}
