package consensus

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

// Package core documents these errors.
var (
	ErrNotApplied = core.ErrNotApplied
	ErrUnknown    = core.ErrUnknown
	ErrRemoved    = core.ErrRemoved
	ErrDiverged   = core.ErrDiverged
)

// ErrStopped is returned by calls on a Node that has stopped.
var ErrStopped error = protocol.Errorf(protocol.CodeUnavailable, "consensus has stopped on this voter")

// The values of Status.State.
const (
	StateLeader     = core.StateLeader
	StateFollower   = core.StateFollower
	StateCandidate  = core.StateCandidate
	StateCatchingUp = core.StateCatchingUp
	StateUnverified = core.StateUnverified
	StateStopped    = "stopped"
)

// Package core documents these types.
type (
	Status       = core.Status
	PeerProgress = core.PeerProgress
	EntryID      = core.EntryID
)

// Node is one voter. Its methods are safe for concurrent use.
type Node struct {
	config  Config
	metrics *metrics
	loop    *loop
	// storage belongs to the log writer, or to the copy, which sends its result to copied.
	storage *core.Storage
	copied  chan *core.Loaded

	// ctx ends when the node starts to stop.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	stopped    chan struct{} // closed once the loop has answered every waiter
	finished   chan struct{} // closed once every goroutine has returned

	inbox        chan envelope
	inboxBytes   *semaphore.Weighted
	proposals    *queue[core.Proposal]
	handovers    chan *handover
	declarations chan declarationRequest
	nextRead     atomic.Pointer[ReadRound] // the round that new reads join, or nil

	// unwrittenBytes is the size of the entries in inbox and in the log writer's queue.
	unwrittenBytes atomic.Int64

	status       atomic.Pointer[Status]
	readProgress ReadProgress
	commits      commitSignal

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
	coreConfig := config.buildCoreConfig()
	storage := core.NewStorage(coreConfig, voterDisk{
		Log: config.Log, DiskStatusRecord: config.DiskStatusRecord, store: config.Store, marker: config.Marker,
	})
	loaded, err := storage.Open()
	if err != nil {
		return nil, err
	}
	n := &Node{
		config: config, storage: storage, copied: make(chan *core.Loaded, 1),
		stopped: make(chan struct{}), finished: make(chan struct{}), failed: make(chan struct{}),
		inbox: make(chan envelope, inboxCapacity), inboxBytes: semaphore.NewWeighted(maxInboxBytes),
		proposals: newQueue[core.Proposal](), handovers: make(chan *handover),
		leadershipChanged: make(chan struct{}), declarations: make(chan declarationRequest),
	}
	n.status.Store(&Status{})
	if n.metrics, err = newMetrics(n); err != nil {
		return nil, err
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.startMachine(coreConfig, loaded)
	config.Transport.HandleMessages(n.receiveControl)
	config.Transport.Handle(transport.StreamRaftAppend, n.receiveStream)
	go func() {
		n.loop.run()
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
	status := n.status.Load()
	switch {
	case status.State == StateStopped:
		return ErrStopped
	case status.IsVerified && status.ReadableIndex != 0 && n.config.Store.Position().RaftIndex >= status.ReadableIndex:
		return nil
	default:
		return status.ExplainUnavailable("this voter has not caught up with a leader since it started")
	}
}

// WaitForVoterChange returns once a majority of the voters has durably applied the last voter change up to
// membersVersion, which this node led. The new list then needs no voter of the old one to elect a leader.
func (n *Node) WaitForVoterChange(ctx context.Context, membersVersion uint64) error {
	for {
		status := n.status.Load()
		switch {
		case status.CompletedMembersVersion >= membersVersion:
			return nil
		case status.State == StateStopped:
			return ErrStopped
		}
		if err := syncutil.Sleep(ctx, n.config.getTickInterval()); err != nil {
			return err
		}
	}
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
// waiter and syncs the log. If ctx ends first it wraps ctx's error: every waiter
// has been answered, but a goroutine may still be blocked in the log or the store.
func (n *Node) Shutdown(ctx context.Context) error {
	// A successor that stops too makes the handover time out, and the sync still needs time after that.
	handoverCtx := ctx
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		handoverCtx, cancel = context.WithTimeout(ctx, time.Until(deadline)*3/4)
		defer cancel()
	}
	// Without a handover the other voters elect a leader after a timeout.
	if err := n.requestHandover(handoverCtx, &handover{isFinal: true}); err != nil {
		n.config.Logger.Debug("stopping without a handover", "reason", err)
	}
	n.cancel()
	<-n.stopped
	select {
	case <-n.finished:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("the log or the store is still busy after the handover: %w", ctx.Err())
	}
}
