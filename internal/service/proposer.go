package service

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/consensus"
	"github.com/delvane/peerlog/internal/kv"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/syncutil"
)

const (
	// maxQueuedBytes bounds the writes that await evaluation. Beyond it they are
	// refused at once, which costs little, so goodput holds under overload.
	maxQueuedBytes = 32 << 20
	// renewalReserveBytes is further room for lease renewals, so that other writers' overload ends no lease.
	renewalReserveBytes = 16 << 20
	// queuedWriteOverhead is charged for each write besides its keys and values.
	queuedWriteOverhead = 512
	// leadershipPollInterval is how often writes that wait for a new leader's first
	// entry, or for a handover, are checked; maxLeadershipWait bounds their wait.
	leadershipPollInterval = 5 * time.Millisecond
	maxLeadershipWait      = 500 * time.Millisecond
)

type queuedWrite struct {
	kv.Write
	ctx  context.Context
	done func(*protocol.Response, error)
}

// proposer queues a voter's writes and runs one leader for each leadership.
type proposer struct {
	config  *Config
	metrics *metrics
	// arrived has a token whenever the queue may be non-empty.
	arrived chan struct{}
	cancel  context.CancelFunc
	running sync.WaitGroup

	mutex       sync.Mutex
	queue       []queuedWrite
	queuedBytes int
	isClosed    bool
}

func startProposer(config *Config) *proposer {
	ctx, cancel := context.WithCancel(context.Background())
	p := &proposer{config: config, metrics: newMetrics(config.Registerer), arrived: make(chan struct{}, 1), cancel: cancel}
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
	size := write.Request.Txn.GetSize() + queuedWriteOverhead
	limit := maxQueuedBytes
	if write.Request.Kind == protocol.KindRenewLease {
		limit += renewalReserveBytes
	}
	var refusal error
	p.mutex.Lock()
	switch {
	case p.isClosed:
		refusal = errStopping
	case p.queuedBytes >= limit:
		refusal = errQueueFull
		p.metrics.overloadedWrites.Inc()
	default:
		p.queue = append(p.queue, write)
		p.queuedBytes += size
	}
	p.mutex.Unlock()
	if refusal != nil {
		write.done(nil, refusal)
		return
	}
	syncutil.Notify(p.arrived)
}

var errQueueFull = protocol.Errorf(protocol.CodeOverloaded, "leader has its limit of %d bytes of queued writes", maxQueuedBytes)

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
			newLeader(p, leadership).run(ctx)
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

func refuseWrites(writes []queuedWrite, err error) {
	for index := range writes {
		writes[index].done(nil, err)
	}
}
