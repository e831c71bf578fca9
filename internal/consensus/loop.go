package consensus

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
)

// never is a tick so far in the past that every timeout since then has expired.
const never = -1 << 40

// loop is the state that only the event loop touches.
type loop struct {
	*Node
	now int64 // ticks received

	members  *membership.List
	self     membership.Member // RaftID is 0 while members does not list this voter
	peers    map[identity.Key]*peer
	peerList []*peer // the values of peers, in member list order
	// voterCount counts this node and its peers, except learners.
	voterCount int

	// Exactly one of replica and catchUp is set.
	replica *replica
	catchUp *catchUp

	election  election
	leading   leading
	recovery  recovery
	reading   reading
	placement placement

	isStopping bool
	// removalDeadline is the tick at which a removed voter stops, or 0.
	removalDeadline int64
	refusedTicks    int64 // for how long a quorum has refused this voter's key
	scratch         []byte
}

func newLoop(n *Node, state *diskState) *loop {
	l := &loop{Node: n, peers: map[identity.Key]*peer{}, scratch: make([]byte, 0, 256)}
	l.recovery.trust, l.recovery.isForced = state.trust, n.config.ForceRecovery
	// A random start keeps a response to an earlier process from matching a read of this one.
	l.reading.sequence = rand.Uint64N(maxCounter)
	l.election.lastLeaderTick = never
	l.startReplica(state)
	l.publishStatus()
	return l
}

func (l *loop) run() {
	defer l.stop()
	ticker := time.NewTicker(l.config.convertTicks(1))
	defer ticker.Stop()
	for l.ctx.Err() == nil {
		var written <-chan []writeJob
		var applied <-chan applyResult
		var caughtUp <-chan *diskState
		if l.replica != nil {
			written, applied = l.replica.written, l.replica.applied
		} else {
			caughtUp = l.catchUp.result
		}
		select {
		case received := <-l.inbox:
			l.handleEnvelope(received)
			for range len(l.inbox) {
				l.handleEnvelope(<-l.inbox)
			}
		case <-l.proposals.ready:
			l.acceptProposals()
		case jobs := <-written:
			l.finishWrites(jobs)
		case result := <-applied:
			l.finishApply(result)
		case <-l.reads.ready:
			l.startReadRound()
		case <-l.reading.spacing:
			l.reading.spacing = nil
			l.startReadRound()
		case <-ticker.C:
			l.handleTick()
		case request := <-l.handovers:
			l.startHandover(request)
		case state := <-caughtUp:
			l.finishCatchUp(state)
		case <-l.ctx.Done():
		}
		l.advanceLeadership()
		l.flushPeers()
	}
}

func (l *loop) handleTick() {
	l.now++
	select {
	case <-l.config.Store.Failed():
		l.fail(l.config.Store.Err())
	case <-l.config.Log.Failed():
		l.fail(l.config.Log.Err())
	default:
	}
	l.checkRemoval()
	if l.replica != nil {
		l.tickReplica()
	} else {
		l.tickCatchUp()
	}
	l.tickRecovery()
	l.tickReads()
	l.tickPlacement()
	l.publishStatus()
}

func (l *loop) handleEnvelope(received envelope) {
	if received.heldBytes > 0 {
		l.inboxBytes.Release(received.heldBytes)
	}
	m, sender := received.message, l.peers[received.sender]
	if sender != nil && m.kind == kindAppend && m.flags.has(flagForwarded) {
		if m.to != l.self.RaftID {
			l.forwardAppend(sender, m)
			return
		}
		sender = l.findPeer(m.from)
	}
	// A voter with an old member list may not know its own Raft ID, and finds out by polling.
	isDiscovery := m.kind == kindPoll || m.kind == kindReport
	if sender == nil || !isDiscovery && (m.from != sender.id || m.to != l.self.RaftID) {
		l.metrics.countDrop(dropWrongPeer)
		return
	}
	switch m.kind {
	case kindPoll:
		l.handlePoll(sender, m, received.senderBootID)
	case kindReport:
		sender.report = report{m, received.senderBootID, l.now}
	case kindLaneProbe:
		l.send(&message{kind: kindLaneProbeResponse, to: sender.id})
	case kindLaneProbeResponse:
		sender.laneProbeTick = l.now
	default:
		if l.replica != nil {
			l.handleRaftMessage(sender, m)
		}
	}
}

func (l *loop) isLeader() bool { return l.replica != nil && l.replica.role == raft.StateLeader }

func (l *loop) getQuorum() int { return l.voterCount/2 + 1 }

func (l *loop) publishStatus() {
	status := &Status{IsVerified: l.isVerified(), Problem: l.recovery.problem}
	defer l.status.Store(status)
	r := l.replica
	if r == nil {
		position := l.config.Store.Position()
		status.State, status.Term, status.CommitIndex = StateCatchingUp, max(l.catchUp.floor.Term, position.Term), position.RaftIndex
		if leader := l.findReportedLeader(); leader != nil {
			status.Leader, status.Term = leader.key, leader.report.term
		}
		return
	}
	status.Term, status.CommitIndex = r.state.Term, r.state.Commit
	if leader := l.findPeer(r.leader); leader != nil {
		status.Leader = leader.key
	}
	switch {
	case r.role == raft.StateLeader:
		status.State, status.IsLeader, status.Leader = StateLeader, true, l.self.Key
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if p := l.findPeer(id); p != nil {
				status.Peers = append(status.Peers, PeerProgress{p.key, progress.Match, l.isActive(p), p.isLearner})
			}
		})
	case !status.IsVerified:
		status.State = StateUnverified
	case r.role == raft.StateFollower:
		status.State = StateFollower
	default:
		status.State = StateCandidate
	}
}

// stop answers every waiter and tells the other goroutines to finish.
func (l *loop) stop() {
	last := l.GetStatus()
	l.status.Store(&Status{State: StateStopped, Term: last.Term, CommitIndex: last.CommitIndex})
	l.proposals.close()
	l.abandonProposals()
	l.acceptProposals() // refuses them
	l.finishHandover(ErrStopped)
	l.failReads(ErrStopped)
	if l.replica != nil {
		l.replica.close()
	}
}
