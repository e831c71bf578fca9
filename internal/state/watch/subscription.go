package watch

import (
	"sync"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// subscription is the queue between the dispatcher and one watcher.
type subscription struct {
	request   *protocol.WatchRequest
	baseIndex uint64        // the queue starts after this log index
	ready     chan struct{} // signalled after each enqueue and at the drop

	// Guarded by Hub.mutex.
	filterID         filterID
	indexInPartition int      // of its filterGroup
	staged           []*event // the matches in the entry being dispatched

	mutex      sync.Mutex // guards the fields below
	queue      []queuedBatch
	queueBytes int
	isDropped  bool
	// resumeIndex is set at the drop. No event between those already dequeued
	// and this index matched, so an idle watcher does not replay its idle time.
	resumeIndex uint64
}

// queuedBatch holds one subscription's events of one entry.
type queuedBatch struct {
	events       []*event
	size         int
	epoch        uint64
	lastLogIndex uint64
}

// enqueueStaged queues the staged events. It returns false if the queue is full.
func (s *subscription) enqueueStaged(epoch, lastLogIndex uint64) bool {
	batch := queuedBatch{events: s.staged, size: getTotalSize(s.staged), epoch: epoch, lastLogIndex: lastLogIndex}
	s.staged = nil
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queueBytes >= maxQueueBytes {
		return false
	}
	s.queue = append(s.queue, batch)
	s.queueBytes += batch.size
	syncutil.Notify(s.ready)
	return true
}

func (s *subscription) hasEventsBefore(epoch uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queue) > 0 && s.queue[0].epoch < epoch
}

// drop discards the queue, which was complete through dispatchedIndex.
func (s *subscription) drop(dispatchedIndex uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDropped, s.resumeIndex = true, dispatchedIndex
	if len(s.queue) > 0 {
		s.resumeIndex = s.queue[0].events[0].ModIndex - 1
	}
	s.queue, s.staged = nil, nil
	syncutil.Notify(s.ready)
}

// dequeue returns about chunkBytes of events and the log index through which
// they are complete. dispatchedIndex is Hub.logIndex, read before the call.
func (s *subscription) dequeue(dispatchedIndex uint64) (events []*event, throughIndex uint64, isDropped bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDropped {
		return nil, s.resumeIndex, true
	}
	count, size := 0, 0
	for ; count < len(s.queue) && size < chunkBytes; count++ {
		batch := &s.queue[count]
		if count == 0 {
			events = batch.events
		} else {
			events = append(events, batch.events...)
		}
		size += batch.size
		throughIndex = batch.lastLogIndex
	}
	clear(s.queue[:count])
	s.queueBytes -= size
	if count == len(s.queue) {
		s.queue = s.queue[:0]
		return events, max(throughIndex, dispatchedIndex), false
	}
	s.queue = s.queue[count:]
	syncutil.Notify(s.ready)
	return events, throughIndex, false
}
