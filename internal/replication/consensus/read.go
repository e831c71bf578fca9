package consensus

import (
	"context"
	"time"
)

// While a round is in flight, rounds start at most once per minReadInterval. Each costs a message
// to most voters, and waiting for the previous one instead would add up to a round trip to each read.
const minReadInterval = 2 * time.Millisecond

// ReadRound is one quorum confirmation, shared by the reads that began before it.
type ReadRound struct {
	node  *Node
	done  chan struct{}
	index uint64
	err   error
}

type readSpacing struct {
	lastStart time.Time
	// timer ends minReadInterval if no other event starts a step.
	timer      *time.Timer
	isTimerSet bool
}

func newReadSpacing() readSpacing {
	timer := time.NewTimer(minReadInterval)
	timer.Stop()
	return readSpacing{timer: timer}
}

// JoinReadRound returns a round that starts after the call has begun. It never blocks.
func (n *Node) JoinReadRound() *ReadRound {
	for {
		if round := n.nextRead.Load(); round != nil {
			return round
		}
		round := &ReadRound{node: n, done: make(chan struct{})}
		if n.nextRead.CompareAndSwap(nil, round) {
			n.loop.step()
			return round
		}
	}
}

// Wait returns a raft index that covers every write acknowledged before the round was joined.
// Without a quorum it fails within three election timeouts. Errors other than ctx's are *protocol.Error.
func (r *ReadRound) Wait(ctx context.Context) (raftIndex uint64, err error) {
	select {
	case <-r.done:
		return r.index, r.err
	case <-r.node.ctx.Done():
		return 0, ErrStopped
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// ReadIndex joins a round and waits for it. The caller then waits for the store to reach raftIndex.
func (n *Node) ReadIndex(ctx context.Context) (raftIndex uint64, err error) {
	return n.JoinReadRound().Wait(ctx)
}

// startReadRound starts the round that reads have joined, if it is due.
func (l *loop) startReadRound() (hasStarted bool) {
	if l.nextRead.Load() == nil {
		return false
	}
	spacing, now := &l.spacing, time.Now()
	delay := minReadInterval - now.Sub(spacing.lastStart)
	if delay > 0 && l.machine.HasReads() {
		if !spacing.isTimerSet {
			spacing.timer.Reset(delay)
			spacing.isTimerSet = true
		}
		return false
	}
	spacing.timer.Stop()
	spacing.lastStart, spacing.isTimerSet = now, false
	round := l.nextRead.Swap(nil)
	l.machine.StartRead(func(raftIndex uint64, err error) {
		round.index, round.err = raftIndex, err
		close(round.done)
	})
	return true
}
