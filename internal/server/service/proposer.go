package service

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/state/kv"
)

const (
	// leadershipPollInterval is how often writes that wait for a new leader's first
	// entry, or for a handover, are checked; maxLeadershipWait bounds their wait.
	leadershipPollInterval = 5 * time.Millisecond
	maxLeadershipWait      = 500 * time.Millisecond
)

// proposer collects a voter's writes and runs one leader for each leadership, which moves them to its fair queue.
type proposer struct {
	config  *Config
	metrics *metrics
	// arrived has a token whenever the queue may be non-empty.
	arrived chan struct{}
	cancel  context.CancelFunc
	running sync.WaitGroup

	diskGuard     diskGuard
	quotaRefusals kv.Refusals
	// memberChangeCount counts the proposed member lists whose outcome is open.
	memberChangeCount atomic.Int64

	mutex       sync.Mutex
	queue       []queuedWrite
	queuedBytes int
	isClosed    bool
}

func startProposer(config *Config) *proposer {
	ctx, cancel := context.WithCancel(context.Background())
	p := &proposer{config: config, metrics: newMetrics(config.Registerer), arrived: make(chan struct{}, 1), cancel: cancel}
	p.running.Go(func() { p.diskGuard.run(ctx, config) })
	p.reportQuotas()
	leaderships := make(chan *consensus.Leadership)
	p.running.Go(func() { p.awaitLeaderships(ctx, leaderships) })
	p.running.Go(func() { p.run(ctx, leaderships) })
	return p
}

func (p *proposer) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.cancel()
	p.running.Wait()
	refuseWrites(p.takeQueue(nil), errStopping)
}

func (p *proposer) enqueue(write queuedWrite) {
	write.size, write.arrival = write.Request.Txn.GetSize()+len(write.Request.Upload)+queuedWriteOverhead, time.Now()
	write.isOrdinary = !write.Request.Kind.IsUrgent() && !write.Request.ID.IsOrdered
	limit := maxQueuedBytes
	if write.isUrgent() {
		limit += reserveBytes
	}
	p.mutex.Lock()
	isClosed, isFull := p.isClosed, p.queuedBytes >= limit
	if !isClosed && !isFull {
		p.queue = append(p.queue, write)
		p.queuedBytes += write.size
	}
	p.mutex.Unlock()
	switch {
	case isClosed:
		write.done(nil, errStopping)
	case isFull:
		p.refuse(write.done, reasonQueueBytes)
	default:
		syncutil.Notify(p.arrived)
	}
}

// takeQueue returns the queued writes, and reuses the storage of spare for the next ones.
func (p *proposer) takeQueue(spare []queuedWrite) []queuedWrite {
	clear(spare)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	taken := p.queue
	p.queue, p.queuedBytes = spare[:0], 0
	return taken
}

func (p *proposer) awaitLeaderships(ctx context.Context, leaderships chan<- *consensus.Leadership) {
	for {
		leadership, err := p.config.Consensus.WaitForLeadership(ctx)
		if err != nil {
			return
		}
		select {
		case leaderships <- leadership:
		case <-ctx.Done():
			return
		}
		select {
		case <-leadership.Done():
		case <-ctx.Done():
			return
		}
	}
}

func (p *proposer) run(ctx context.Context, leaderships <-chan *consensus.Leadership) {
	var poll <-chan time.Time // not nil while writes wait for a leadership
	var waitStart time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case leadership := <-leaderships:
			p.runLeader(ctx, newLeader(p, leadership))
			poll = nil
			syncutil.Notify(p.arrived)
		case <-p.arrived:
			if poll == nil {
				waitStart, poll = time.Now(), time.After(leadershipPollInterval)
			}
		case <-poll:
			if p.config.Consensus.GetStatus().IsLeader && time.Since(waitStart) < maxLeadershipWait {
				poll = time.After(leadershipPollInterval)
				continue
			}
			poll = nil
			refuseWrites(p.takeQueue(nil), newNotLeaderError(p.config))
		}
	}
}

// runLeader returns when l does. If a hung read keeps that
// running after another voter has taken over, it refuses the new writes meanwhile.
func (p *proposer) runLeader(ctx context.Context, l *leader) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		l.run(ctx)
	}()
	ended, poll := l.leadership.Done(), (<-chan time.Time)(nil)
	for {
		select {
		case <-finished:
			return
		case <-ended:
			ended = nil
		case <-poll:
			if !p.config.Consensus.GetStatus().IsLeader {
				refuseWrites(p.takeQueue(nil), newNotLeaderError(p.config))
			}
		}
		poll = time.After(maintenanceInterval)
	}
}

func refuseWrites(writes []queuedWrite, err error) {
	for index := range writes {
		writes[index].done(nil, err)
	}
}
