package consensus

import (
	"context"
	"sync"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

// Leadership is an unbroken run of proposals in one term: Raft has accepted
// either all of them or a prefix, so each may depend on those before it.
type Leadership struct {
	node  *Node
	term  uint64
	epoch uint64
	done  chan struct{}

	mutex sync.Mutex
	// lastRefusal is closed when the last callback after the node's stop has returned.
	lastRefusal chan struct{}
}

// WaitForLeadership returns once this node leads and has applied every proposal
// accepted so far, and the first entry of its term.
func (n *Node) WaitForLeadership(ctx context.Context) (*Leadership, error) {
	for {
		n.mutex.Lock()
		leadership, changed := n.leadership, n.leadershipChanged
		n.mutex.Unlock()
		if leadership != nil {
			return leadership, nil
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
			return nil, ErrStopped
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Term returns the Raft term of the proposals.
func (s *Leadership) Term() uint64 { return s.term }

// Done is closed on a term or role change, a dropped proposal, a handover or shutdown.
func (s *Leadership) Done() <-chan struct{} { return s.done }

// Propose logs data, an encoded batch that the caller must not modify. members is
// the batch's new member list, or nil. It may change whether one voter votes, and
// may change the Raft group only after the previous such change has succeeded.
//
// Propose never blocks. done is called once, in proposal order, never from within
// Propose, and must be quick, since it runs within a step of the machine. It gets nil
// after the entry is applied, ErrNotApplied or ErrUnknown.
func (s *Leadership) Propose(data []byte, members *membership.List, done func(error)) {
	if s.node.proposals.push(core.Proposal{Epoch: s.epoch, Data: data, Members: members, Done: done}) {
		s.node.loop.mutex.Schedule()
	} else {
		s.refuse(done)
	}
}

// Observer follows one proposal. Its methods are called in this order, as far as the proposal gets in this term.
// They run within a step of the machine, so they must be quick, and must not call the node.
type Observer interface {
	RecordAppend(entry EntryID)
	// RecordCommit does not wait for this voter's own disk.
	RecordCommit()
	// RecordResult is always called, as the done function of Propose is.
	RecordResult(err error)
}

// Submit is Propose with an observer, which may be called before Submit returns. Each of
// its calls is followed by one of followUp outside of the step, on any goroutine. That must not block.
func (s *Leadership) Submit(data []byte, members *membership.List, observer Observer, followUp func()) {
	output := &s.node.loop.output
	proposal := core.Proposal{
		Epoch: s.epoch, Data: data, Members: members,
		OnAppend: func(entry EntryID) {
			observer.RecordAppend(entry)
			output.followUps = append(output.followUps, followUp)
		},
		OnCommit: func() {
			observer.RecordCommit()
			output.followUps = append(output.followUps, followUp)
		},
		Done: func(err error) {
			observer.RecordResult(err)
			output.followUps = append(output.followUps, followUp)
		},
	}
	if s.node.proposals.push(proposal) {
		s.node.loop.step()
		return
	}
	s.refuse(func(err error) {
		observer.RecordResult(err)
		followUp()
	})
}

// refuse answers a proposal to a stopped node, after all earlier ones.
func (s *Leadership) refuse(done func(error)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, finished := s.lastRefusal, make(chan struct{})
	s.lastRefusal = finished
	go func() {
		<-previous
		done(ErrNotApplied)
		close(finished)
	}()
}

// BeginProposals implements core.Host.
func (l *loop) BeginProposals(term, epoch uint64) {
	l.replaceLeadership(&Leadership{
		node: l.Node, term: term, epoch: epoch, done: make(chan struct{}), lastRefusal: l.stopped,
	})
}

// EndProposals implements core.Host.
func (l *loop) EndProposals() { close(l.replaceLeadership(nil).done) }

func (n *Node) replaceLeadership(next *Leadership) (previous *Leadership) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previous, n.leadership = n.leadership, next
	close(n.leadershipChanged)
	n.leadershipChanged = make(chan struct{})
	return previous
}

// handover is a request to pass leadership to another voter.
type handover struct {
	target  identity.Key // zero selects the best voter
	isFinal bool         // the node stops afterwards
	result  chan error
}

// TransferLeadership stops accepting proposals, finishes those in flight, and
// returns once another voter leads. A zero target selects the nearest voter that
// is up to date. Errors other than ctx's are *protocol.Error.
func (n *Node) TransferLeadership(ctx context.Context, target identity.Key) error {
	return n.requestHandover(ctx, &handover{target: target})
}

func (n *Node) requestHandover(ctx context.Context, request *handover) error {
	request.result = make(chan error, 1)
	select {
	case n.handovers <- request:
	case <-n.ctx.Done():
		return ErrStopped
	}
	select {
	case err := <-request.result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *loop) startHandover(request *handover) {
	done := func(err error) { request.result <- err }
	if request.isFinal {
		l.machine.StartShutdown(ErrStopped, done)
	} else {
		l.machine.StartHandover(request.target, done)
	}
}
