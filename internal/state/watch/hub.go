// Package watch delivers the log's changes to watchers. The promises:
//
//   - A watcher gets every matching change once, in order, or an explicit error.
//     A log index is split over responses only if the watcher allows that.
//   - Neither an event nor progress is reported beyond the store's position, or
//     beyond a gap in the log.
//   - Responses stay within each member's share of the memory. A slow watcher
//     holds none of it if it has flow control. Otherwise it delays only that
//     member's other watchers, and only once that share is used.
//   - With no watcher, the hub reads nothing.
//
// One dispatcher follows the store, decodes each batch once and appends the
// matching changes to the queues of the current subscriptions. A watcher
// replays the history and the live log up to the start of its subscription. The
// dispatcher handles every problem (a full queue, a gap, a read error) by
// dropping subscriptions. Their watchers subscribe and replay again, and get
// the error themselves if the log no longer has what they need.
package watch

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	// chunkBytes is the target size of one read of the log and of one response.
	chunkBytes = 256 << 10
	// maxQueueBytes is the backlog at which a subscription is dropped.
	maxQueueBytes = 4 << 20
	// maxEpochBytes bounds all queues together. An epoch ends after that many bytes
	// are queued, and a queue may hold events of the current and the previous epoch.
	maxEpochBytes      = 32 << 20
	maxChunkCacheBytes = 64 << 20
	// defaultMemoryBytes is a sixteenth of what a voter plans with.
	defaultMemoryBytes = 250_000_000
)

var (
	errClosed = protocol.Errorf(protocol.CodeUnavailable, "the node is shutting down")
	// errTooManyMatches reports an entry whose matches, over all subscriptions, would exceed an epoch.
	errTooManyMatches = errors.New("the entry has too many matches to queue")
)

// Config sets the limits of a hub. The zero value suits a voter.
type Config struct {
	// MemoryBytes bounds the responses that are being built or sent. The queues and the cache are fractions of it.
	MemoryBytes int64
	// Limits reports their use. It may be nil.
	Limits *share.Registry
}

// Hub serves the watches of one node.
type Hub struct {
	store *store.Store
	log   *wal.Log

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	stopped chan struct{}
	wake    chan struct{} // signals the first subscription to an idle dispatcher
	// replaySlots bounds the CPU, disk reads and buffers of all replays together. lookupSlots does so
	// for previous values and searches, which thus never wait for a replay.
	replaySlots, lookupSlots       *share.Pool
	gapSlots                       *share.Pool  // see gapSlotCount
	gapWaiterCount                 atomic.Int64 // of the watchers that wait for one of gapSlots
	readMutex                      sync.RWMutex // read-locked in a slot, so that Close can join the readers
	memory                         *share.Pool
	chunks                         chunkCache
	epochBytes, maxWholeIndexBytes int

	// logIndex is the index through which every event is queued. It is written under mutex.
	logIndex atomic.Uint64

	mutex         sync.Mutex // guards the fields below; taken before subscription.mutex
	raftIndex     uint64     // the last entry dispatched
	advanced      chan struct{}
	subscriptions map[*subscription]struct{}
	index         subscriptionIndex
	epoch         uint64
	queuedBytes   int // in this epoch
	decoder       batchDecoder
	matched       []*subscription // scratch for one entry
}

// NewHub starts a hub on state and the log that state applies.
func NewHub(state *store.Store, log *wal.Log, config Config) *Hub {
	memoryBytes := cmp.Or(config.MemoryBytes, defaultMemoryBytes)
	newSlots := func(name string) *share.Pool {
		slotCount := max(3, runtime.GOMAXPROCS(0)/4+1)
		return config.Limits.NewPool(share.Limit{Name: name, Capacity: int64(slotCount), IsQueue: true})
	}
	gapLimit := share.Limit{Name: "watch_gap_slots", Capacity: gapSlotCount, IsQueue: true}
	h := &Hub{
		store:              state,
		log:                log,
		stopped:            make(chan struct{}),
		wake:               make(chan struct{}, 1),
		replaySlots:        newSlots("replay_slots"),
		lookupSlots:        newSlots("watch_lookup_slots"),
		gapSlots:           config.Limits.NewPool(gapLimit),
		memory:             config.Limits.NewPool(share.Limit{Name: "watch_bytes", Capacity: memoryBytes}),
		chunks:             chunkCache{maxBytes: int(min(memoryBytes/2, maxChunkCacheBytes))},
		epochBytes:         int(min(memoryBytes/2, maxEpochBytes)),
		maxWholeIndexBytes: int(min(memoryBytes, maxWholeIndexBytes)),
		subscriptions:      make(map[*subscription]struct{}),
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	go h.runDispatcher()
	return h
}

// GetMemory returns the pool in which a front end holds a response that outlives its send function.
func (h *Hub) GetMemory() *share.Pool { return h.memory }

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
	h.readMutex.Lock() // joins the watchers that are reading
	defer h.readMutex.Unlock()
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
	matchCount := 0
	for index := range batch.Changes {
		change := &batch.Changes[index]
		if change.Kind.IsSystem() {
			continue
		}
		var shared *event
		h.index.visitSelecting(change.Kind, change.Key, func(target *subscription) {
			if err != nil {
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
			matchCount++
		})
		if matchCount*pointerBytes > h.epochBytes {
			return errTooManyMatches // the watchers replay it, as many at a time as their memory allows
		}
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
	if h.queuedBytes >= h.epochBytes {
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
	h.index.add(added)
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
		h.index.remove(dropped)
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

// runRead calls read, which looks up little in the store or the log, in one of the lookup slots.
func (h *Hub) runRead(ctx context.Context, read func() error) error {
	return h.runInSlot(ctx, h.lookupSlots, read)
}

func (h *Hub) runInSlot(ctx context.Context, slots *share.Pool, read func() error) error {
	owner := getOwner(ctx)
	if slots.Acquire(ctx, owner, 1) != nil {
		return context.Cause(ctx)
	}
	defer slots.Release(owner, 1)
	h.readMutex.RLock()
	defer h.readMutex.RUnlock()
	if h.ctx.Err() != nil {
		return errClosed
	}
	return read()
}
