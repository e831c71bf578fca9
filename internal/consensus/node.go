package consensus

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/transport"
)

var (
	// ErrNotApplied means that Raft never accepted a proposal.
	ErrNotApplied = errors.New("the proposal was not applied")
	// ErrUnknown means that a proposal may or may not be committed.
	ErrUnknown = errors.New("leadership ended before the proposal was applied; its outcome is unknown")
	// ErrRemoved is the failure of a voter that left the member list.
	ErrRemoved = errors.New("this voter was removed from the cluster")
	// ErrDiverged is the failure of a voter whose committed entries the leader does not have.
	ErrDiverged = errors.New("this voter's committed log differs from the leader's, as it can after a forced recovery; " +
		"move its data directory aside and restart it")
	// ErrStopped is returned by calls on a Node that has stopped.
	ErrStopped error = protocol.Errorf(protocol.CodeUnavailable, "consensus has stopped on this voter")
)

// The values of Status.State.
const (
	StateLeader     = "leader"
	StateFollower   = "follower"
	StateCandidate  = "candidate"
	StateCatchingUp = "catching-up"
	StateUnverified = "unverified"
	StateStopped    = "stopped"
)

// Status is a recent view of a Node. Indexes are at most one tick old.
type Status struct {
	Term uint64
	// Leader is zero if no leader is known.
	Leader               identity.Key
	IsLeader, IsVerified bool
	State                string
	CommitIndex          uint64
	// Peers lists the other voters, on the leader only. Callers must not modify it.
	Peers []PeerProgress
	// Problem says why joint recovery cannot proceed, or is empty.
	Problem string
}

// PeerProgress is the leader's view of another voter.
type PeerProgress struct {
	Key        identity.Key
	MatchIndex uint64
	// IsActive is set if the voter took part in Raft within the last election timeout.
	IsActive  bool
	IsLearner bool
}

// Node is one voter. Its methods are safe for concurrent use.
type Node struct {
	config  Config
	metrics *metrics

	// ctx ends when the node starts to stop.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	stopped    chan struct{} // closed once the loop has answered every waiter
	finished   chan struct{} // closed once every goroutine has returned

	inbox      chan envelope
	inboxBytes *semaphore.Weighted
	proposals  *queue[proposal]
	handovers  chan *handover
	reads      readQueue

	status atomic.Pointer[Status]
	// readableIndex is the result of the first ReadIndex of this start, or 0.
	readableIndex atomic.Uint64

	mutex             sync.Mutex // guards the fields below
	leadership        *Leadership
	leadershipChanged chan struct{}
	err               error
	failed            chan struct{}
}

// Start starts a voter. It registers handlers with config.Transport, which the
// caller starts and keeps supplied with the member list.
func Start(config Config) (*Node, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	state, err := loadInitialState(&config)
	if err != nil {
		return nil, err
	}
	n := &Node{
		config: config, stopped: make(chan struct{}), finished: make(chan struct{}), failed: make(chan struct{}),
		inbox: make(chan envelope, inboxCapacity), inboxBytes: semaphore.NewWeighted(maxInboxBytes),
		proposals: newQueue[proposal](), handovers: make(chan *handover), reads: readQueue{ready: newSignal()},
		leadershipChanged: make(chan struct{}),
	}
	n.status.Store(&Status{})
	if n.metrics, err = newMetrics(n); err != nil {
		return nil, err
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	l := newLoop(n, state)
	config.Transport.HandleMessages(n.receiveControl)
	config.Transport.Handle(transport.StreamRaftAppend, n.receiveStream)
	go func() {
		l.run()
		n.metrics.unregister()
		close(n.stopped)
		n.goroutines.Wait()
		close(n.finished)
	}()
	return n, nil
}

// GetStatus returns the node's status without waiting.
func (n *Node) GetStatus() Status { return *n.status.Load() }

// CheckReadable returns nil once the store reflects everything that this voter
// could have served before it started. Its errors are *protocol.Error.
func (n *Node) CheckReadable() error {
	if index := n.readableIndex.Load(); index != 0 && n.config.Store.Position().RaftIndex >= index {
		return nil
	}
	return n.explainUnavailable("this voter has not caught up with a leader since it started")
}

// explainUnavailable returns the most specific reason for refusing a read.
func (n *Node) explainUnavailable(fallback string) error {
	status := n.status.Load()
	switch {
	case status.State == StateStopped:
		return ErrStopped
	case status.Problem != "":
		fallback = status.Problem
	case status.State == StateCatchingUp:
		fallback = "this voter is catching up"
	case !status.IsVerified:
		fallback = "this voter has not verified its disk against the other voters since it started"
	}
	return protocol.Errorf(protocol.CodeUnavailable, "%s", fallback)
}

// Failed is closed when the node stops by itself. The caller still calls Shutdown.
func (n *Node) Failed() <-chan struct{} { return n.failed }

// Err returns the cause of the failure: a storage error, ErrRemoved or ErrDiverged.
func (n *Node) Err() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.err
}

// fail stops the node. Any goroutine may call it.
func (n *Node) fail(err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.err == nil {
		n.err = err
		close(n.failed)
	}
	n.cancel()
}

// Shutdown finishes the proposals in flight, hands over leadership, answers every
// waiter and syncs the log. If ctx ends first it returns ctx's error: every waiter
// has been answered, but a goroutine may still be blocked in the log or the store.
func (n *Node) Shutdown(ctx context.Context) error {
	// Without a handover the other voters elect a leader after a timeout.
	if err := n.requestHandover(ctx, &handover{isFinal: true}); err != nil {
		n.config.Logger.Debug("stopping without a handover", "reason", err)
	}
	n.cancel()
	<-n.stopped
	select {
	case <-n.finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
