package service

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/store"
)

// maxInlineReplies bounds the replies that a goroutine of consensus delivers itself. They take about 100 us.
const maxInlineReplies = 256

// reply is an evaluated write's outcome, held until its batch is committed or applied.
type reply struct {
	response *protocol.Response
	err      error
	done     func(*protocol.Response, error)
	early    EarlyReceiver // may be nil
}

// proposal is one batch on its way through consensus. It implements consensus.Observer.
type proposal struct {
	batch   *kv.Batch
	encode  func() []byte // encodes batch once, on the first goroutine that calls it
	replies []reply       // the reporter's
	start   time.Time
	timing  batchTiming
	// memberChangeCount is the proposer's if the batch changes the members, and otherwise nil.
	memberChangeCount *atomic.Int64

	// Consensus sets entry before isAppended, and err before hasResult.
	entry                              protocol.EntryID
	err                                error
	isAppended, isCommitted, hasResult atomic.Bool

	// The reporter closes applied after it has set appliedAt.
	appliedAt time.Time
	applied   chan struct{}
}

func (p *proposal) RecordAppend(entry consensus.EntryID) {
	p.entry, p.timing.appendedAt = protocol.EntryID(entry), time.Now()
	p.isAppended.Store(true)
}

func (p *proposal) RecordCommit() { p.isCommitted.Store(true) }

func (p *proposal) RecordResult(err error) {
	if p.memberChangeCount != nil {
		p.memberChangeCount.Add(-1)
	}
	p.err = err
	p.hasResult.Store(true)
}

func (p *proposal) isApplied() bool {
	select {
	case <-p.applied:
		return true
	default:
		return false
	}
}

// reporter delivers the outcomes of one leader's proposals. Each proposal passes three stages in order:
// its early outcomes, their confirmation, and the other replies. No stage waits for a later stage of an earlier batch.
// Small batches are reported on the goroutine that advanced them, and the others on the reporter's own.
type reporter struct {
	config  *Config
	metrics *metrics
	applied chan struct{} // has a token when a proposal was applied

	queueMutex sync.Mutex
	queue      []*proposal // not yet in pending
	isClosed   bool

	mutex   *syncutil.CombiningMutex // guards the rest
	stages  stageRecorder
	pending []*proposal
	// The first sentCount of pending have passed the first stage, and the first confirmedCount the second.
	sentCount, confirmedCount int
	// replyBudget is what remains for the current holder of mutex.
	replyBudget int
}

func newReporter(config *Config, metrics *metrics) *reporter {
	return &reporter{
		config: config, metrics: metrics, applied: make(chan struct{}, 1), mutex: syncutil.NewCombiningMutex(),
		stages: stageRecorder{histograms: &metrics.stageSeconds, logger: config.Logger},
	}
}

// add must precede the submission of next, in the same order.
func (r *reporter) add(next *proposal) {
	r.queueMutex.Lock()
	defer r.queueMutex.Unlock()
	r.queue = append(r.queue, next)
}

// close lets run return once every proposal is answered.
func (r *reporter) close() {
	r.queueMutex.Lock()
	r.isClosed = true
	r.queueMutex.Unlock()
	r.mutex.Schedule()
}

func (r *reporter) run() {
	for isFinished := false; !isFinished; {
		<-r.mutex.Pending()
		r.mutex.Lock()
		isFinished = r.advance(math.MaxInt)
		r.mutex.Unlock()
	}
}

// report follows each change of a proposal. It never waits.
func (r *reporter) report() {
	if !r.mutex.TryLock() {
		return
	}
	isFinished := r.advance(maxInlineReplies)
	if isFinished || r.replyBudget < 0 {
		r.mutex.Schedule()
	}
	r.mutex.Unlock()
}

// advance runs the stages that are due, until they would exceed replyBudget.
func (r *reporter) advance(replyBudget int) (isFinished bool) {
	r.queueMutex.Lock()
	r.pending = append(r.pending, r.queue...)
	clear(r.queue)
	r.queue = r.queue[:0]
	isClosed := r.isClosed
	r.queueMutex.Unlock()

	r.replyBudget = replyBudget
	for ; r.sentCount < len(r.pending); r.sentCount++ {
		next := r.pending[r.sentCount]
		if !r.beginStage(next, &next.isAppended) {
			break
		}
		if next.isAppended.Load() {
			r.sendEarlyOutcomes(next)
		}
	}
	for ; r.confirmedCount < r.sentCount; r.confirmedCount++ {
		next := r.pending[r.confirmedCount]
		if !r.beginStage(next, &next.isCommitted) {
			break
		}
		if next.isCommitted.Load() {
			r.confirmEarlyOutcomes(next)
		}
	}
	for r.confirmedCount > 0 && r.beginStage(r.pending[0], &r.pending[0].hasResult) {
		r.sendReplies(r.pending[0])
		r.pending[0] = nil
		r.pending = r.pending[1:]
		r.sentCount--
		r.confirmedCount--
	}
	return isClosed && len(r.pending) == 0
}

// beginStage reports whether next has reached a stage or never will, and fits the budget, which it then charges.
func (r *reporter) beginStage(next *proposal, hasReached *atomic.Bool) bool {
	if !hasReached.Load() && !next.hasResult.Load() {
		return false
	}
	r.replyBudget -= len(next.replies)
	return r.replyBudget >= 0
}

func (r *reporter) sendEarlyOutcomes(proposed *proposal) {
	r.metrics.appendSeconds.Observe(time.Since(proposed.start).Seconds())
	position := store.Position{RaftIndex: proposed.entry.Index, LogIndex: proposed.batch.GetLastLogIndex()}
	for _, held := range proposed.replies {
		if held.early != nil {
			response, err := attachPosition(held.response, held.err, position)
			held.early.ReceiveEarly(proposed.entry, response, err)
		}
	}
}

// confirmEarlyOutcomes needs only the commit, so a slow disk at the leader does not delay these writes.
// The others wait for the apply, because their callers expect to find the write in a local read here.
func (r *reporter) confirmEarlyOutcomes(proposed *proposal) {
	proposed.timing.committedAt = time.Now()
	r.metrics.quorumSeconds.Observe(proposed.timing.committedAt.Sub(proposed.start).Seconds())
	r.metrics.committedWrites.Add(float64(len(proposed.replies)))
	remaining := proposed.replies[:0]
	for _, held := range proposed.replies {
		if held.early != nil {
			held.done(nil, ErrConfirmed)
		} else {
			remaining = append(remaining, held)
		}
	}
	proposed.replies = remaining
	r.stages.recordCommit(&proposed.timing, proposed.entry.Index)
}

func (r *reporter) sendReplies(completed *proposal) {
	switch err := completed.err; {
	case err == nil:
		completed.appliedAt = time.Now()
		close(completed.applied)
		syncutil.Notify(r.applied)
		r.metrics.commitSeconds.Observe(completed.appliedAt.Sub(completed.start).Seconds())
		position := r.config.Store.Position()
		for _, held := range completed.replies {
			held.done(attachPosition(held.response, held.err, position))
		}
	case errors.Is(err, consensus.ErrNotApplied):
		refuseReplies(completed.replies, newNotLeaderError(r.config))
	default:
		refuseReplies(completed.replies,
			protocol.Errorf(protocol.CodeUnknownOutcome, "leadership ended before the write was committed: %v", err))
	}
}

func refuseReplies(replies []reply, err error) {
	for _, held := range replies {
		held.done(nil, err)
	}
}
