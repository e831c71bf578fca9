package consensus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/protocol"
)

// handover is a request to pass leadership to another voter.
type handover struct {
	target  identity.Key // zero selects the best voter
	isFinal bool         // the node stops afterwards
	result  chan error

	term         uint64
	deadlineTick int64
	successor    *peer // set once it has been told to campaign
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
	l.isStopping = l.isStopping || request.isFinal
	if earlier := l.leading.handover; earlier != nil && request.isFinal {
		earlier.result <- ErrStopped
		earlier.result, earlier.isFinal = request.result, true
		return
	}
	target := l.peers[request.target]
	switch {
	case !l.isLeader():
		err := protocol.Errorf(protocol.CodeNotLeader, "this voter is not the leader")
		err.Leader = l.GetStatus().Leader
		request.result <- err
	case request.target == l.self.Key:
		request.result <- nil
	case l.leading.handover != nil:
		request.result <- protocol.Errorf(protocol.CodeUnavailable, "another leadership transfer is in progress")
	case !request.target.IsZero() && (target == nil || target.isLearner):
		request.result <- protocol.Errorf(protocol.CodeInvalidArgument, "key %s cannot lead: it is not a voter, or is still a learner", request.target.ShortString())
	case target != nil && !l.canSucceed(target):
		request.result <- protocol.Errorf(protocol.CodeUnavailable, "voter %s cannot lead: it is unreachable, catching up or has stalled storage", target.key.ShortString())
	case !request.isFinal && l.chooseSuccessor() == nil:
		request.result <- protocol.Errorf(protocol.CodeUnavailable, "no other voter is able to lead")
	default:
		l.acceptProposals()
		l.endLeadership()
		request.term, request.deadlineTick = l.replica.state.Term, l.now+handoverTicks
		l.leading.handover = request
	}
}

func (l *loop) advanceHandover() {
	request, r := l.leading.handover, l.replica
	switch {
	case r == nil || l.now >= request.deadlineTick:
		l.finishHandover(protocol.Errorf(protocol.CodeUnavailable, "no voter took over the leadership within %v", l.config.convertTicks(handoverTicks)))
	case !l.isLeader():
		// The successor may need this voter's vote, so wait until it has won.
		if leader := l.findPeer(r.leader); leader == nil {
			return
		} else if request.target.IsZero() || request.target == leader.key {
			l.finishHandover(nil)
		} else {
			l.finishHandover(protocol.Errorf(protocol.CodeUnavailable, "voter %s became the leader instead of %s", leader.key.ShortString(), request.target.ShortString()))
		}
	case r.state.Term != request.term:
		l.finishHandover(protocol.Errorf(protocol.CodeUnavailable, "this voter was elected again, in term %d", r.state.Term))
	case request.successor == nil && len(l.leading.pending) == 0:
		if request.successor = l.peers[request.target]; request.successor == nil {
			request.successor = l.chooseSuccessor()
		}
		if request.successor == nil {
			l.finishHandover(protocol.Errorf(protocol.CodeUnavailable, "no other voter is able to lead"))
			return
		}
		r.raft.TransferLeader(request.successor.id)
		l.processReady()
	}
}

func (l *loop) finishHandover(err error) {
	if request := l.leading.handover; request != nil {
		l.leading.handover = nil
		request.result <- err
	}
}

func (l *loop) canSucceed(p *peer) bool { return !p.isLearner && !p.isUnhealthy && l.isActive(p) }

// getReconnectionTicks returns for how much longer p counts as recently returned. Clients
// may not have reconnected to such a voter. Every voter is first heard as the term starts.
func (l *loop) getReconnectionTicks(p *peer) int64 {
	if p.returnTick <= l.leading.startTick+electionTicks/2 {
		return 0
	}
	return max(0, p.returnTick+gatherTicks-l.now)
}

// chooseSuccessor returns the voter with the longest log and, among those, the
// shortest round trip, or nil. Voters that answered the last heartbeats come first,
// and those that have just returned or are poorly placed come last.
func (l *loop) chooseSuccessor() *peer {
	type candidate struct {
		*peer
		missedHeartbeats  int64
		betterPlacedCount int
		matchIndex        uint64
		roundTrip         time.Duration
	}
	var candidates []candidate
	for _, p := range l.peerList {
		if status, _ := l.config.Transport.GetPeer(p.key); l.canSucceed(p) && status.IsResponsive {
			candidates = append(candidates, candidate{p, (l.now - p.heardTick) / (2 * heartbeatTicks), l.countBetterPlaced(p.quorumRoundTrip), l.replica.getProgress(p.id).Match, status.RTT})
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.missedHeartbeats, b.missedHeartbeats), cmp.Compare(l.getReconnectionTicks(a.peer), l.getReconnectionTicks(b.peer)),
			cmp.Compare(a.betterPlacedCount, b.betterPlacedCount), cmp.Compare(b.matchIndex, a.matchIndex), cmp.Compare(a.roundTrip, b.roundTrip))
	}).peer
}
