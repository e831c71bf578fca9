package consensus

import (
	"context"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/transport"
)

// Leadership is an unbroken run of proposals in one term: Raft has accepted
// either all of them or a prefix, so each may depend on those before it.
type Leadership struct {
	node *Node
	term uint64
	done chan struct{}

	mutex sync.Mutex
	// lastRefusal is closed when the last callback after the node's stop has returned.
	lastRefusal chan struct{}
}

type proposal struct {
	leadership *Leadership
	data       []byte
	members    *membership.List
	done       func(error)
	index      uint64 // 0 if Raft did not accept it
}

// leading is the loop's state for the term that it leads.
type leading struct {
	startTick int64
	current   *Leadership // nil while proposals are refused
	// The next Leadership starts once barrierIndex is applied.
	barrierIndex uint64
	pending      []proposal // in proposal order
	// proposedMembers is the list after every accepted proposal.
	proposedMembers  *membership.List
	voterChangeIndex uint64
	handover         *handover
	// The ticks since the last apply, and those of them in which others could have led.
	stalledTicks, replaceableTicks int64
	// resumeIndexes holds the applied index at the last two multiples of electionTicks.
	resumeIndexes [2]uint64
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
// Propose, and must be quick, since it runs on the event loop. It gets nil after
// the entry is applied, ErrNotApplied or ErrUnknown.
func (s *Leadership) Propose(data []byte, members *membership.List, done func(error)) {
	if s.node.proposals.push(proposal{leadership: s, data: data, members: members, done: done}) {
		return
	}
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

func (l *loop) setLeadership(leadership *Leadership) {
	l.leading.current = leadership
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.leadership = leadership
	close(l.leadershipChanged)
	l.leadershipChanged = make(chan struct{})
}

// advanceLeadership runs after every event.
func (l *loop) advanceLeadership() {
	lead, r := &l.leading, l.replica
	if lead.handover != nil {
		l.advanceHandover()
	}
	if lead.current == nil && lead.handover == nil && !l.isStopping && l.isLeader() &&
		r.appliedIndex >= lead.barrierIndex && r.raft.BasicStatus().LeadTransferee == raft.None {
		lead.proposedMembers = l.members
		l.publishStatus()
		l.setLeadership(&Leadership{node: l.Node, term: r.state.Term, done: make(chan struct{}), lastRefusal: l.stopped})
	}
}

// endLeadership refuses further proposals. Those already accepted continue.
func (l *loop) endLeadership() {
	if ended := l.leading.current; ended != nil {
		l.leading.barrierIndex = l.replica.tail.getLast().index
		l.setLeadership(nil)
		close(ended.done)
	}
}

// abandonProposals ends the leadership and answers its proposals now.
func (l *loop) abandonProposals() {
	l.endLeadership()
	for _, p := range l.leading.pending {
		if p.index == 0 {
			p.done(ErrNotApplied)
		} else {
			p.done(ErrUnknown)
		}
	}
	l.leading.pending = nil
}

// acceptProposals passes the queued proposals to Raft as one message.
func (l *loop) acceptProposals() {
	proposals, _ := l.proposals.takeAll()
	lead := &l.leading
	var entries []*raftpb.Entry
	isDropped := false
	for position := range proposals {
		p := &proposals[position]
		if p.leadership != lead.current || isDropped {
			continue
		}
		index := l.replica.tail.getLast().index + uint64(len(entries)) + 1
		if entry := l.buildEntry(p, index); entry != nil {
			p.index, entries = index, append(entries, entry)
		} else {
			isDropped = true
		}
	}
	if len(entries) > 0 && !l.proposeEntries(entries) {
		isDropped = true
		for position := range proposals {
			proposals[position].index = 0
		}
	}
	if isDropped {
		l.endLeadership()
	}
	for _, p := range proposals {
		p.data = nil
		lead.pending = append(lead.pending, p)
	}
	l.completeProposals()
}

// buildEntry returns the entry for p, or nil if p is not allowed.
func (l *loop) buildEntry(p *proposal, index uint64) *raftpb.Entry {
	lead := &l.leading
	if limit := transport.StreamRaftAppend.MaxFrameBytes() - 2*entryOverheadBytes; len(p.data) > limit {
		l.config.Logger.Error("dropping a proposal above the size limit", "bytes", len(p.data), "limit", limit)
		return nil
	}
	entry := &raftpb.Entry{Data: p.data}
	if p.members == nil {
		return entry
	}
	if changes, voteChangeCount := compareGroups(lead.proposedMembers, p.members); len(changes) > 0 {
		isPending := lead.voterChangeIndex > l.replica.appliedIndex
		if isPending || voteChangeCount > 1 || hasReassignedID(lead.proposedMembers, p.members) {
			l.config.Logger.Warn("dropping a member list that changes more than one voter at a time",
				"changed_voters", voteChangeCount, "is_earlier_change_pending", isPending)
			return nil
		}
		entry.Type, lead.voterChangeIndex = typeVoterChange.Enum(), index
	}
	lead.proposedMembers = p.members
	return entry
}

func (l *loop) proposeEntries(entries []*raftpb.Entry) (isAccepted bool) {
	err := l.replica.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(l.self.RaftID), Entries: entries})
	if err != nil && l.leading.voterChangeIndex > l.replica.tail.getLast().index {
		l.leading.voterChangeIndex = 0
	}
	l.processReady()
	return err == nil
}

// completeProposals answers the proposals whose outcome is known. A leader never
// replaces its own entries, and abandonProposals runs before a follower applies
// anything, so an applied index here holds the entry that was proposed.
func (l *loop) completeProposals() {
	lead := &l.leading
	for len(lead.pending) > 0 {
		p := lead.pending[0]
		if p.index != 0 && p.index > l.replica.appliedIndex {
			return
		}
		lead.pending[0], lead.pending = proposal{}, lead.pending[1:]
		if p.index == 0 {
			p.done(ErrNotApplied)
		} else {
			p.done(nil)
		}
	}
}
