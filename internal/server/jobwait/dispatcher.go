// Package jobwait holds the workers that wait for a job on one node, and wakes one of them for each job.
//
// It keeps no promise about a job: a woken worker claims on the leader like any other. It decides from the keys that
// the queue has, not from events, so it cannot miss a job. If a job is still there after offerTimeout, as when its
// worker has died, it wakes the next one.
package jobwait

import (
	"cmp"
	"container/list"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	offerTimeout = time.Second
	// idleScanInterval bounds the delay of a job if the watches wait for memory, which other watchers can use up.
	idleScanInterval = 2 * time.Second
	// scanPause lets one scan cover the changes of several batches.
	scanPause = 2 * time.Millisecond
	// maxSkippedKeys is the number of claimed keys after which a scan pauses.
	maxSkippedKeys = 1024
)

// State is the node's applied state.
type State interface {
	Position() store.Position
	Get(key []byte, query store.Query) (record.KeyValue, bool, error)
	Scan(start, end []byte, query store.Query, visit func(record.KeyValue) bool) error
}

// WatchFunc follows the log of State.
type WatchFunc func(context.Context, *protocol.WatchRequest, func(*protocol.WatchResponse) error) error

// Prefixes identify a queue.
type Prefixes struct{ Queue, Claims string }

// Dispatcher is safe for concurrent use. It has goroutines only while a call of Wait runs.
type Dispatcher struct {
	state State
	watch WatchFunc

	mutex  sync.Mutex // guards queues, and the waiters and callCount of each
	queues map[Prefixes]*queue
}

// NewDispatcher returns a dispatcher with no waiter.
func NewDispatcher(state State, watch WatchFunc) *Dispatcher {
	return &Dispatcher{state: state, watch: watch, queues: map[Prefixes]*queue{}}
}

type queue struct {
	*Dispatcher
	Prefixes
	// waiters has a chan struct{} for each worker that has not been woken, oldest first.
	waiters   list.List
	callCount int
	changed   chan struct{}
	cancel    context.CancelFunc
	running   sync.WaitGroup

	// The fields below belong to offerJobs.
	hasSkippedJob  bool               // in the last scan, because an earlier claim of its key exists
	stopClaimWatch context.CancelFunc // nil unless the claims are watched
}

// Wait returns nil once the caller should claim a job of prefixes, and otherwise the cause of ctx.
func (d *Dispatcher) Wait(ctx context.Context, prefixes Prefixes) error {
	woken := make(chan struct{})
	d.mutex.Lock()
	if d.queues[prefixes] == nil {
		d.queues[prefixes] = d.startQueue(prefixes)
	}
	q := d.queues[prefixes]
	element := q.waiters.PushBack(woken)
	q.callCount++
	d.mutex.Unlock()
	defer q.removeWaiter(element)
	syncutil.Notify(q.changed)
	select {
	case <-woken:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (d *Dispatcher) startQueue(prefixes Prefixes) *queue {
	ctx, cancel := context.WithCancel(context.Background())
	q := &queue{Dispatcher: d, Prefixes: prefixes, changed: make(chan struct{}, 1), cancel: cancel}
	puts := protocol.WatchRequest{KeyRange: protocol.NewPrefixRange([]byte(prefixes.Queue)), OmitDeletes: true}
	q.running.Go(func() { q.reportChanges(ctx, puts) })
	q.running.Go(func() { q.offerJobs(ctx) })
	return q
}

func (q *queue) removeWaiter(element *list.Element) {
	q.mutex.Lock()
	q.waiters.Remove(element) // it has no effect on a woken one
	q.callCount--
	isLast := q.callCount == 0
	if isLast {
		delete(q.queues, q.Prefixes)
	}
	q.mutex.Unlock()
	if isLast {
		q.cancel()
		q.running.Wait()
	}
}

// reportChanges also reports the first, empty response of each watch, so a scan covers what precedes that watch.
func (q *queue) reportChanges(ctx context.Context, request protocol.WatchRequest) {
	request.AllowsPartial = true
	for isStopped := false; !isStopped; isStopped = syncutil.Sleep(ctx, offerTimeout) != nil {
		_ = q.watch(ctx, &request, func(*protocol.WatchResponse) error { // it fails, for example, at a snapshot
			syncutil.Notify(q.changed)
			return nil
		})
	}
}

// jobID distinguishes the jobs that have had one key.
type jobID struct {
	key         string
	createIndex uint64
}

func (q *queue) offerJobs(ctx context.Context) {
	offerTimes := map[jobID]time.Time{}
	recheck := time.NewTimer(idleScanInterval)
	defer recheck.Stop()
	for {
		select {
		case <-q.changed:
		case <-recheck.C:
		case <-ctx.Done():
			return
		}
		maps.DeleteFunc(offerTimes, func(_ jobID, offeredAt time.Time) bool { return time.Since(offeredAt) >= offerTimeout })
		q.hasSkippedJob = false
		nextKey, err := q.offerAvailableJobs([]byte(q.Queue), offerTimes)
		for nextKey != nil && syncutil.Sleep(ctx, scanPause) == nil {
			nextKey, err = q.offerAvailableJobs(nextKey, offerTimes)
		}
		q.updateClaimWatch(ctx)
		if len(offerTimes) > 0 || err != nil {
			recheck.Reset(offerTimeout / 4)
		} else {
			recheck.Reset(idleScanInterval)
		}
		_ = syncutil.Sleep(ctx, scanPause) // the select checks ctx
	}
}

// updateClaimWatch follows the deletes of claims only while one of them can make a job available.
// Many queues can share a claim prefix, and each completion would otherwise make all of them scan.
func (q *queue) updateClaimWatch(ctx context.Context) {
	switch {
	case q.hasSkippedJob && q.stopClaimWatch == nil:
		deletes := protocol.WatchRequest{KeyRange: protocol.NewPrefixRange([]byte(q.Claims)), OmitPuts: true}
		watchCtx, cancel := context.WithCancel(ctx)
		q.stopClaimWatch = cancel
		q.running.Go(func() { q.reportChanges(watchCtx, deletes) })
	case !q.hasSkippedJob && q.stopClaimWatch != nil:
		q.stopClaimWatch()
		q.stopClaimWatch = nil
	}
}

// offerAvailableJobs wakes a waiter for each job from start on that is not in offerTimes, and adds that job.
// nextKey is nil unless the scan has stopped after maxSkippedKeys.
func (q *queue) offerAvailableJobs(start []byte, offerTimes map[jobID]time.Time) (nextKey []byte, err error) {
	query := store.Query{AtIndex: q.state.Position().LogIndex, KeysOnly: true}
	skippedCount := 0
	var visitErr error
	err = q.state.Scan(start, membership.GetPrefixEnd([]byte(q.Queue)), query, func(job record.KeyValue) bool {
		if skippedCount == maxSkippedKeys {
			nextKey = slices.Clone(job.Key)
			return false
		}
		id := jobID{key: string(job.Key), createIndex: job.CreateIndex}
		if _, isOffered := offerTimes[id]; isOffered {
			return true
		}
		var isClaimed bool
		_, isClaimed, visitErr = q.state.Get(slices.Concat([]byte(q.Claims), job.Key[len(q.Queue):]), query)
		if isClaimed || visitErr != nil {
			skippedCount++
			q.hasSkippedJob = true
			return visitErr == nil
		}
		if !q.wakeOldestWaiter() {
			return false
		}
		offerTimes[id] = time.Now()
		return true
	})
	return nextKey, cmp.Or(err, visitErr)
}

func (q *queue) wakeOldestWaiter() (hasWoken bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	oldest := q.waiters.Front()
	if oldest != nil {
		close(q.waiters.Remove(oldest).(chan struct{}))
	}
	return oldest != nil
}
