// Package watch delivers the log's changes to watchers. The promises:
//
//   - A watcher gets every matching change once, in order and in whole log
//     indexes, or an explicit error. Nothing beyond the store's position is delivered.
//   - A slow watcher delays no one and holds a bounded amount of memory.
//   - With no watcher, the hub reads nothing.
//
// One dispatcher follows the store, decodes each batch once and appends the
// matching changes to the queues of the current subscriptions. The log is the
// only history: a watcher replays it up to the start of its subscription. The
// dispatcher handles every problem (a full queue, a gap, a read error) by
// dropping subscriptions. Their watchers subscribe and replay again, and get
// the error themselves if the log no longer has what they need.
package watch

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/store"
	"github.com/delvane/peerlog/internal/syncutil"
	"github.com/delvane/peerlog/internal/wal"
)

const (
	// chunkBytes is the target size of one read of the log and of one response.
	chunkBytes = 256 << 10
	// maxQueueBytes is the backlog at which a subscription is dropped.
	maxQueueBytes = 4 << 20
	// epochBytes bounds all queues together. An epoch ends after that many bytes
	// are queued, and a queue may hold events of the current and the previous epoch.
	epochBytes = 32 << 20
)

var errClosed = protocol.Errorf(protocol.CodeUnavailable, "the node is shutting down")

// Hub serves the watches of one node.
type Hub struct {
	store *store.Store
	log   *wal.Log

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	stopped chan struct{}
	wake    chan struct{} // signals the first subscription to an idle dispatcher
	// replaySlots bounds the CPU, disk reads and buffers of all replays together.
	replaySlots chan struct{}

	// logIndex is the index through which every event is queued. It is written under mutex.
	logIndex atomic.Uint64

	mutex         sync.Mutex // guards the fields below; taken before subscription.mutex
	raftIndex     uint64     // the last entry dispatched
	advanced      chan struct{}
	subscriptions map[*subscription]struct{}
	ranges        intervalTree[*subscription]
	epoch         uint64
	queuedBytes   int // in this epoch
	decoder       batchDecoder
	matched       []*subscription // scratch for one entry
}

// NewHub starts a hub on state and the log that state applies.
func NewHub(state *store.Store, log *wal.Log) *Hub {
	h := &Hub{
		store:         state,
		log:           log,
		stopped:       make(chan struct{}),
		wake:          make(chan struct{}, 1),
		replaySlots:   make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/4)),
		subscriptions: make(map[*subscription]struct{}),
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	go h.runDispatcher()
	return h
}

// Close ends every watch with CodeUnavailable. The hub does not use the store
// or the log afterwards. A watch that is blocked in send ends when send returns.
func (h *Hub) Close() {
	h.cancel()
	<-h.stopped
}

func (h *Hub) runDispatcher() {
	defer close(h.stopped)
	for h.ctx.Err() == nil {
		changed := h.store.Changed()
		position := h.store.Position()
		h.mutex.Lock()
		isIdle, raftIndex := len(h.subscriptions) == 0, h.raftIndex
		h.mutex.Unlock()
		if isIdle {
			changed = nil
		} else if raftIndex < position.RaftIndex {
			h.dispatchChunk(raftIndex, position)
			continue
		}
		select {
		case <-changed:
		case <-h.wake:
		case <-h.ctx.Done():
		}
	}
	for range cap(h.replaySlots) { // joins the watchers that are reading
		h.replaySlots <- struct{}{}
	}
}

// dispatchChunk dispatches some of the entries after raftIndex, none beyond position.
func (h *Hub) dispatchChunk(raftIndex uint64, position store.Position) {
	entries, err := h.log.Read(raftIndex+1, position.RaftIndex, chunkBytes)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.raftIndex != raftIndex {
		return // the hub was idle meanwhile, and subscribe moved it to the store's position
	}
	for index := 0; err == nil && index < len(entries); index++ {
		err = h.dispatchEntryLocked(entries[index])
	}
	isComplete := h.raftIndex < position.RaftIndex || h.logIndex.Load() == position.LogIndex
	if err != nil || len(entries) == 0 || !isComplete {
		for subscription := range h.subscriptions {
			h.dropLocked(subscription)
		}
	}
	if h.advanced != nil {
		close(h.advanced)
		h.advanced = nil
	}
}

func (h *Hub) dispatchEntryLocked(entry wal.Entry) error {
	batch, err := h.decoder.decodeMetadata(entry.Data, h.logIndex.Load())
	if err != nil {
		return err
	}
	defer func() {
		clear(h.matched)
		h.matched = h.matched[:0]
		h.decoder.release()
	}()
	for index := range batch.Changes {
		change := &batch.Changes[index]
		if change.Kind.IsSystem() {
			continue
		}
		var shared *event
		h.ranges.visitContaining(change.Key, func(target *subscription) {
			if err != nil || !isKindSelected(target.request, change.Kind) {
				return
			}
			if shared == nil {
				if shared, err = h.decoder.newEvent(index); err != nil {
					return
				}
				h.queuedBytes += shared.getSize()
			}
			if len(target.staged) == 0 {
				h.matched = append(h.matched, target)
			}
			target.staged = append(target.staged, shared)
			h.queuedBytes += pointerBytes
		})
		if err != nil {
			return err
		}
	}
	for _, target := range h.matched {
		if !target.enqueueStaged(h.epoch, batch.LastLogIndex) {
			h.dropLocked(target)
		}
	}
	h.raftIndex = entry.Index
	h.logIndex.Store(batch.LastLogIndex)
	if h.queuedBytes >= epochBytes {
		h.endEpochLocked()
	}
	return nil
}

func (h *Hub) endEpochLocked() {
	for subscription := range h.subscriptions {
		if subscription.hasEventsBefore(h.epoch) {
			h.dropLocked(subscription)
		}
	}
	h.epoch++
	h.queuedBytes = 0
}

// subscribe returns a subscription to the matching events after its baseIndex.
func (h *Hub) subscribe(request *protocol.WatchRequest) *subscription {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.subscriptions) == 0 {
		position := h.store.Position()
		h.raftIndex = position.RaftIndex
		h.logIndex.Store(position.LogIndex)
		syncutil.Notify(h.wake)
	}
	added := &subscription{request: request, baseIndex: h.logIndex.Load(), ready: make(chan struct{}, 1)}
	added.interval = h.ranges.insert(request.Key, request.GetUpperBound(), added)
	h.subscriptions[added] = struct{}{}
	return added
}

func (h *Hub) unsubscribe(removed *subscription) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.dropLocked(removed)
}

func (h *Hub) dropLocked(dropped *subscription) {
	if _, ok := h.subscriptions[dropped]; ok {
		delete(h.subscriptions, dropped)
		h.ranges.remove(dropped.interval)
		dropped.drop(h.logIndex.Load())
	}
}

// getAdvanced returns a channel that is closed after the next dispatch.
func (h *Hub) getAdvanced() <-chan struct{} {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.advanced == nil {
		h.advanced = make(chan struct{})
	}
	return h.advanced
}

// runRead calls read, which uses the store or the log, in one of the replay slots.
func (h *Hub) runRead(ctx context.Context, read func() error) error {
	select {
	case h.replaySlots <- struct{}{}:
		defer func() { <-h.replaySlots }()
		return read()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
