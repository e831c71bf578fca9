package feed

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

// maxReadsInFlight bounds the pipeline of one subscription. With one request at
// a time, the wait for the previous one would double the latency at each depth.
const maxReadsInFlight = 16

var errDetached = errors.New("the node has no upstream")

// readQueue batches ReadIndex requests. A caller shares only a request that has
// not been sent yet, so every result was obtained after the call began.
type readQueue struct {
	sendable chan struct{} // wakes the subscription's writer

	mutex      sync.Mutex
	isAttached bool
	attached   chan struct{} // closed while isAttached
	joinCount  int           // attempts to join a follower that may still succeed
	unsent     *readBatch
	inFlight   map[uint64]*readBatch
	lastID     uint64
}

type readBatch struct {
	done chan struct{}
	// appliedIndex is this node's when the request was sent.
	appliedIndex uint64
	raftIndex    uint64
	err          error
}

func (b *readBatch) finish(raftIndex uint64, err error) {
	b.raftIndex, b.err = raftIndex, err
	close(b.done)
}

func newReadQueue() *readQueue {
	return &readQueue{sendable: make(chan struct{}, 1), attached: make(chan struct{}), inFlight: make(map[uint64]*readBatch)}
}

// request makes one attempt. It fails at once while the node is detached or is
// joining a follower, which keeps the tree free of cycles.
func (q *readQueue) request(ctx context.Context) (uint64, error) {
	q.mutex.Lock()
	if !q.isAttached || q.joinCount > 0 {
		q.mutex.Unlock()
		return 0, errDetached
	}
	if q.unsent == nil {
		q.unsent = &readBatch{done: make(chan struct{})}
		syncutil.Notify(q.sendable)
	}
	batch := q.unsent
	q.mutex.Unlock()
	select {
	case <-batch.done:
		return batch.raftIndex, batch.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// takeRequest returns the ID of a request that the caller must send.
func (q *readQueue) takeRequest(appliedIndex uint64) (id uint64, ok bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.unsent == nil || len(q.inFlight) >= maxReadsInFlight {
		return 0, false
	}
	q.lastID++
	q.unsent.appliedIndex = appliedIndex
	q.inFlight[q.lastID], q.unsent = q.unsent, nil
	return q.lastID, true
}

func (q *readQueue) hasRequestsInFlight() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.inFlight) > 0
}

func (q *readQueue) handleReply(reply readReply) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := q.inFlight[reply.id]
	if batch == nil {
		return fmt.Errorf("ReadIndex reply %d answers no request", reply.id)
	}
	if reply.errorText == "" && reply.raftIndex < batch.appliedIndex {
		// A neighbor has delivered entries that a recovery then lost. The next subscription checks the history.
		return errors.New(describeUncommittedIndex(batch.appliedIndex, reply.raftIndex))
	}
	delete(q.inFlight, reply.id)
	var err error
	if reply.errorText != "" {
		err = errors.New(reply.errorText)
	}
	batch.finish(reply.raftIndex, err)
	syncutil.Notify(q.sendable)
	return nil
}

// beginJoin suspends requests until the returned function is called.
func (q *readQueue) beginJoin() (endJoin func()) {
	addCount := func(delta int) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.joinCount += delta
	}
	addCount(1)
	return sync.OnceFunc(func() { addCount(-1) })
}

func (q *readQueue) attach() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isAttached = true
	close(q.attached)
}

// detach fails every request.
func (q *readQueue) detach() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isAttached, q.attached = false, make(chan struct{})
	if q.unsent != nil {
		q.unsent.finish(0, errDetached)
		q.unsent = nil
	}
	for _, batch := range q.inFlight {
		batch.finish(0, errDetached)
	}
	clear(q.inFlight)
}

// waitUntilAttached returns once the node has an upstream, or after timeout.
func (q *readQueue) waitUntilAttached(ctx context.Context, timeout time.Duration) {
	q.mutex.Lock()
	attached := q.attached
	q.mutex.Unlock()
	select {
	case <-attached:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}
