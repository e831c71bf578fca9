package consensus

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// While a round is in flight, rounds start at most once per readSpacing. Each
	// costs a heartbeat to every voter, and waiting for the previous one instead
	// would add up to a round trip to each read.
	readSpacing    = 2 * time.Millisecond
	readRetryTicks = electionTicks / 2
)

// readRound is one quorum confirmation, shared by the reads that began before it.
type readRound struct {
	done  chan struct{}
	index uint64
	err   error

	sequence  uint64
	startTick int64
}

// readQueue holds the round that new reads join.
type readQueue struct {
	ready signal
	mutex sync.Mutex
	next  *readRound
}

func (q *readQueue) join() *readRound {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.next == nil {
		q.next = &readRound{done: make(chan struct{})}
		q.ready.notify()
	}
	return q.next
}

func (q *readQueue) take() (round *readRound) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	round, q.next = q.next, nil
	return round
}

// reading is the loop's state for reads.
type reading struct {
	rounds    []*readRound // in flight, oldest first
	sequence  uint64       // of the last request
	retryTick int64
	lastStart time.Time
	spacing   <-chan time.Time // set while the next round waits for readSpacing
}

// ReadIndex returns a raft index that covers every write acknowledged before the
// call. The caller waits for the store to reach it. Without a leader it fails
// within three election timeouts. Errors other than ctx's are *protocol.Error.
func (n *Node) ReadIndex(ctx context.Context) (raftIndex uint64, err error) {
	round := n.reads.join()
	select {
	case <-round.done:
		return round.index, round.err
	case <-n.ctx.Done():
		return 0, ErrStopped
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (l *loop) startReadRound() {
	reads := &l.reading
	if reads.spacing != nil {
		return
	}
	now := time.Now()
	if delay := readSpacing - now.Sub(reads.lastStart); delay > 0 && len(reads.rounds) > 0 {
		reads.spacing = time.After(delay)
		return
	}
	round := l.reads.take()
	if round == nil {
		return
	}
	round.sequence, round.startTick = reads.sequence+1, l.now
	reads.rounds, reads.lastStart = append(reads.rounds, round), now
	l.requestReadIndex()
}

// requestReadIndex sends a request whose response completes every round in flight.
func (l *loop) requestReadIndex() {
	reads, r := &l.reading, l.replica
	reads.sequence++
	switch {
	case r == nil || !l.isVerified():
		l.failReads(l.explainUnavailable("this voter is catching up"))
	case r.leader == raft.None || !l.canConfirmReads():
		reads.retryTick = l.now
	default:
		reads.retryTick = l.now + readRetryTicks
		r.raft.ReadIndex(encodeContext(reads.sequence))
		l.processReady()
	}
}

// canConfirmReads is false for a sole voter that has not committed in its term.
// The library would answer at once, with a commit index that a restart has set back.
func (l *loop) canConfirmReads() bool {
	r := l.replica
	return !l.isLeader() || l.voterCount > 1 || r.tail.contains(entryID{r.state.Term, r.state.Commit})
}

func (l *loop) finishReadRound(sequence, index uint64) {
	reads := &l.reading
	if sequence > reads.sequence {
		return // a response to an earlier process
	}
	for len(reads.rounds) > 0 && reads.rounds[0].sequence <= sequence {
		l.readableIndex.CompareAndSwap(0, index)
		reads.rounds[0].index = index
		close(reads.rounds[0].done)
		reads.rounds = reads.rounds[1:]
	}
	if len(reads.rounds) == 0 && reads.spacing != nil { // the round trip is shorter than readSpacing
		reads.spacing = nil
		l.reads.ready.notify()
	}
}

func (l *loop) tickReads() {
	reads := &l.reading
	for len(reads.rounds) > 0 && l.now-reads.rounds[0].startTick >= readTicks {
		reads.rounds[0].err = l.explainUnavailable("no leader confirmed the read with a quorum of voters")
		close(reads.rounds[0].done)
		reads.rounds = reads.rounds[1:]
	}
	if len(reads.rounds) > 0 && l.now >= reads.retryTick {
		l.requestReadIndex()
	} else if len(reads.rounds) == 0 && l.readableIndex.Load() == 0 && l.replica != nil && l.isVerified() {
		l.reads.join() // for CheckReadable
	}
}

func (l *loop) failReads(err error) {
	for _, round := range l.reading.rounds {
		round.err = err
		close(round.done)
	}
	l.reading.rounds = nil
}
