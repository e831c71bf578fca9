package service

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/consensus"
	"github.com/delvane/peerlog/internal/kv"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/syncutil"
)

const (
	// batchInterval is the least time between partial batches while another is in
	// flight. An idle leader proposes at once. See journal/batching.md.
	batchInterval = time.Millisecond
	// maxInFlightBytes bounds the overlay and the uncommitted log.
	maxInFlightBytes = 64 << 20
	// throttledBytesPerSecond is the write rate while the store's cleaning is behind.
	throttledBytesPerSecond = 8 << 20
	// maintenanceInterval is the resolution of lease expiry.
	maintenanceInterval = 25 * time.Millisecond
	encodeQueueLength   = 8
	// replyQueueLength bounds the batches in flight; it is seconds at the highest batch rate.
	replyQueueLength = 4096
)

// reply is an evaluated write's outcome, held until its batch is applied.
type reply struct {
	response *protocol.Response
	err      error
	done     func(*protocol.Response, error)
}

type proposal struct {
	batch     *kv.Batch
	replies   []reply
	start     time.Time
	result    chan error // receives the outcome from consensus
	isApplied atomic.Bool
}

// leader evaluates writes for one leadership. Its overlay ends with it, so no
// write is ever evaluated against a batch that Raft dropped or overwrote.
type leader struct {
	*proposer
	leadership *consensus.Leadership
	evaluator  *kv.Evaluator
	// The cluster clock continues from the log's latest time, at the rate of the
	// monotonic clock, so it never runs ahead of real time.
	startClusterTime time.Duration
	startTime        time.Time

	taken       []queuedWrite
	nextWrite   int     // index in taken
	replies     []reply // of the batch under construction
	lastPropose time.Time
	throttleEnd time.Time // when the last batch has passed at throttledBytesPerSecond
	// takenAt is the cluster time just before taken left the queue. Every write that
	// arrived before expiryLimit is evaluated, so no queued renewal loses its lease.
	takenAt, expiryLimit time.Duration

	inFlight      []*proposal
	inFlightBytes int
	toEncode      chan *proposal
	applied       chan struct{} // has a token when a proposal was applied
}

func newLeader(p *proposer, leadership *consensus.Leadership) *leader {
	config := p.config
	return &leader{
		proposer: p, leadership: leadership,
		evaluator:        kv.NewEvaluator(config.Store, voterHealth{config}, config.MaxNamedRequests),
		startClusterTime: config.Store.Position().ClusterTime, startTime: time.Now(),
		toEncode: make(chan *proposal, encodeQueueLength), applied: make(chan struct{}, 1),
	}
}

func (l *leader) run(ctx context.Context) {
	var encoder sync.WaitGroup
	encoder.Go(l.encodeAndPropose)
	maintenance := time.NewTicker(maintenanceInterval)
	batchTimer := time.NewTimer(0)
	defer func() {
		maintenance.Stop()
		close(l.toEncode)
		encoder.Wait()
		notLeader := newNotLeaderError(l.config)
		refuseReplies(l.replies, notLeader)
		refuseWrites(l.taken[l.nextWrite:], notLeader)
	}()
	arrived := l.arrived // nil while batchTimer runs: a wake-up per write costs more than its evaluation
	for {
		isMaintenanceDue := false
		select {
		case <-ctx.Done():
			return
		case <-l.leadership.Done():
			return
		case <-maintenance.C:
			isMaintenanceDue = true
		case <-arrived:
		case <-l.applied:
		case <-batchTimer.C:
		}
		arrived = l.arrived
		l.releaseApplied()
		l.evaluateWrites()
		if isMaintenanceDue {
			l.maintain()
		}
		if len(l.replies) == 0 && l.evaluator.IsBatchEmpty() {
			continue
		}
		if remaining := batchInterval - time.Since(l.lastPropose); remaining > 0 && len(l.inFlight) > 0 {
			batchTimer.Reset(remaining)
			arrived = nil
		} else {
			l.propose()
		}
	}
}

func (l *leader) getClusterTime() time.Duration { return l.startClusterTime + time.Since(l.startTime) }

func (l *leader) updateClock() { l.evaluator.SetClusterTime(l.getClusterTime()) }

// evaluateWrites evaluates queued writes until one batch is full.
func (l *leader) evaluateWrites() {
	if l.inFlightBytes >= maxInFlightBytes || (l.config.Store.IsCleaningBehind() && time.Until(l.throttleEnd) > 0) {
		return // the next applied batch or maintenance tick resumes
	}
	if l.nextWrite == len(l.taken) {
		l.takenAt = l.getClusterTime()
		l.taken, l.nextWrite = l.takeQueue(l.taken), 0
		l.updateClock()
	}
	for l.nextWrite < len(l.taken) && !l.evaluator.IsBatchFull() {
		write := &l.taken[l.nextWrite]
		l.nextWrite++
		if err := write.ctx.Err(); err != nil {
			write.done(nil, protocol.Errorf(protocol.CodeUnavailable, "write was cancelled before its evaluation: %v", err))
			continue
		}
		response, err := l.evaluator.Evaluate(&write.Write)
		if err != nil {
			err = convertError(context.Background(), err)
		}
		l.replies = append(l.replies, reply{response, err, write.done})
	}
	if l.nextWrite == len(l.taken) {
		l.expiryLimit = l.takenAt
	}
	if l.evaluator.IsBatchFull() {
		l.propose()
		syncutil.Notify(l.arrived)
	} else if l.hasQueuedWrites() { // their token may have been spent on the rest of taken
		syncutil.Notify(l.arrived)
	}
}

func (l *leader) hasQueuedWrites() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.queue) > 0
}

// maintain logs expiries, learner promotions and the cluster clock.
func (l *leader) maintain() {
	l.updateClock()
	var err error
	for hasMore, count := true, 0; hasMore && err == nil && count < encodeQueueLength && l.inFlightBytes < maxInFlightBytes; count++ {
		if hasMore, err = l.evaluator.Expire(l.expiryLimit); l.evaluator.IsBatchFull() {
			l.propose()
		}
	}
	l.evaluator.PromoteLearner()
	needsClock := false
	if err == nil && time.Since(l.lastPropose) >= kv.ClockInterval-maintenanceInterval {
		needsClock, err = l.evaluator.HasLeases()
	}
	if needsClock || l.evaluator.IsBatchFull() {
		l.propose()
	}
	if err != nil {
		l.config.Logger.Error("cannot expire leases", "error", err)
	}
}

func (l *leader) propose() {
	next := &proposal{batch: l.evaluator.FinishBatch(), replies: l.replies, result: make(chan error, 1)}
	l.replies, l.lastPropose = make([]reply, 0, len(l.replies)), time.Now()
	l.throttleEnd = l.lastPropose.Add(time.Duration(next.batch.Size) * time.Second / throttledBytesPerSecond)
	l.inFlight = append(l.inFlight, next)
	l.inFlightBytes += next.batch.Size
	l.toEncode <- next
}

// encodeAndPropose keeps compression off the evaluating goroutine.
func (l *leader) encodeAndPropose() {
	// Replies get their own goroutine because consensus reports on its event loop.
	toReply := make(chan *proposal, replyQueueLength)
	defer close(toReply)
	l.running.Go(func() {
		for proposed := range toReply {
			l.sendReplies(proposed)
		}
	})
	for next := range l.toEncode {
		next.start = time.Now()
		l.leadership.Propose(next.batch.Encode(l.config.BatchCompression), next.batch.Members(), func(err error) { next.result <- err })
		toReply <- next
	}
}

func (l *leader) sendReplies(completed *proposal) {
	switch err := <-completed.result; {
	case err == nil:
		completed.isApplied.Store(true)
		syncutil.Notify(l.applied)
		l.metrics.commitSeconds.Observe(time.Since(completed.start).Seconds())
		l.metrics.committedWrites.Add(float64(len(completed.replies)))
		for _, held := range completed.replies {
			held.done(held.response, held.err)
		}
	case errors.Is(err, consensus.ErrNotApplied):
		refuseReplies(completed.replies, newNotLeaderError(l.config))
	default:
		refuseReplies(completed.replies, protocol.Errorf(protocol.CodeUnknownOutcome, "leadership ended before the write was committed: %v", err))
	}
}

func (l *leader) releaseApplied() {
	for len(l.inFlight) > 0 && l.inFlight[0].isApplied.Load() {
		l.evaluator.Release(l.inFlight[0].batch)
		l.inFlightBytes -= l.inFlight[0].batch.Size
		l.inFlight[0] = nil
		l.inFlight = l.inFlight[1:]
	}
}

func refuseReplies(replies []reply, err error) {
	for _, held := range replies {
		held.done(nil, err)
	}
}
