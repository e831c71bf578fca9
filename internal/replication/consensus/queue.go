package consensus

import (
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

// signal wakes one goroutine. Notifications coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() { syncutil.Notify(s) }

// queue hands items to one consumer, which takes all of them at once. It never
// blocks, so each producer bounds what it adds.
type queue[T any] struct {
	ready signal

	mutex    sync.Mutex
	items    []T
	queuedAt time.Time // of the first of items
	isClosed bool

	// takenQueuedAt is the consumer's: when the first of the items that it took last was queued.
	takenQueuedAt time.Time
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: newSignal()} }

// push adds item, and reports false if the queue is closed.
func (q *queue[T]) push(item T) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return false
	}
	if len(q.items) == 0 {
		q.queuedAt = time.Now()
	}
	q.items = append(q.items, item)
	q.ready.notify()
	return true
}

// takeAll returns the queued items without waiting.
func (q *queue[T]) takeAll() (items []T, isClosed bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items, q.items, q.takenQueuedAt = q.items, nil, q.queuedAt
	return items, q.isClosed
}

// waitForItems returns the queued items, or nil once the queue is closed and empty.
func (q *queue[T]) waitForItems() []T {
	for {
		if items, isClosed := q.takeAll(); len(items) > 0 || isClosed {
			return items
		}
		<-q.ready
	}
}

func (q *queue[T]) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.ready.notify()
}
