package consensus

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
)

// peer is the loop's view of another voter.
type peer struct {
	id        uint64
	key       identity.Key
	isLearner bool
	site      string
	route     route
	link      *link
	needsWake bool // the link has messages that should leave now
	hasQueued bool // the link has messages that can wait for the next tick

	// An acknowledgement waits for the end of the loop iteration, since a later one supersedes it.
	pendingAck  *message
	lastAck     entryID
	lastAckTick int64
	lastAppend  entryID // the term and previous index of the last append with entries

	heardTick       int64  // of its last Raft message
	responseTick    int64  // of its last heartbeat response
	returnTick      int64  // of its first heartbeat response after a silence
	matchIndex      uint64 // on the leader, as of the last checkQuorumProgress
	matchTick       int64  // when matchIndex last advanced
	isUnhealthy     bool
	laneProbeTick   int64 // of its last answer to a lane probe
	report          report
	pollTick        int64
	pollIndex       uint64 // its applied index at pollTick
	bootEntryTick   int64
	quorumRoundTrip time.Duration // as it last reported to this leader
}

func (l *loop) findPeer(id uint64) *peer {
	for _, p := range l.peerList {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (l *loop) isActive(p *peer) bool { return l.now-p.heardTick <= electionTicks }

// countVoters counts the peers, except learners, that satisfy predicate.
func (l *loop) countVoters(predicate func(*peer) bool) (count int) {
	for _, p := range l.peerList {
		if !p.isLearner && predicate(p) {
			count++
		}
	}
	return count
}

// setMembers makes the peers match the voters of members.
func (l *loop) setMembers(members *membership.List) {
	if members == l.members {
		return
	}
	previousPeers, wasListed := l.peers, l.self.RaftID != 0
	l.members, l.self, l.voterCount = members, membership.Member{}, 0
	l.peers, l.peerList = map[identity.Key]*peer{}, nil
	for _, voter := range members.FilterByRole(membership.RoleVoter) {
		if !voter.Learner {
			l.voterCount++
		}
		if voter.Key == l.config.Transport.Self() {
			l.self = *voter
			continue
		}
		p := previousPeers[voter.Key]
		if p != nil && p.id == voter.RaftID {
			delete(previousPeers, voter.Key)
		} else {
			p = l.startPeer(voter)
		}
		p.isLearner, p.site = voter.Learner, voter.Site
		l.peers[voter.Key], l.peerList = p, append(l.peerList, p)
	}
	for _, p := range previousPeers {
		p.link.stop()
	}
	if l.self.RaftID != 0 {
		l.removalDeadline = 0
	} else if wasListed {
		l.removalDeadline = l.now + pollTicks // lets the last messages leave
	}
}

// checkRemoval stops a voter that has applied its own removal, or that missed it:
// the other voters then refuse its key.
func (l *loop) checkRemoval() {
	refusalCount := l.countVoters(func(p *peer) bool { return p.link.isRefused.Load() })
	l.refusedTicks++
	if refusalCount == 0 || refusalCount < min(l.getQuorum(), l.countVoters(func(*peer) bool { return true })) {
		l.refusedTicks = 0
	}
	if l.refusedTicks > gatherTicks {
		l.fail(fmt.Errorf("%w: %d of the %d voters in its member list refuse its key", ErrRemoved, refusalCount, l.voterCount))
	} else if l.removalDeadline != 0 && l.now >= l.removalDeadline {
		l.fail(ErrRemoved)
	}
}

func (l *loop) startPeer(voter *membership.Member) *peer {
	ctx, cancel := context.WithCancel(l.ctx)
	k := &link{ready: newSignal(), stop: cancel}
	l.goroutines.Go(func() { k.run(ctx, &l.config, voter.Key) })
	return &peer{
		id: voter.RaftID, key: voter.Key, link: k, report: report{tick: never},
		lastAckTick: never, heardTick: never, matchTick: never, laneProbeTick: never, pollTick: never, bootEntryTick: never,
	}
}

// send sends m to the peer m.to, or drops it.
func (l *loop) send(m *message) {
	p := l.findPeer(m.to)
	if p == nil {
		return
	}
	m.from = l.self.RaftID
	switch {
	case m.kind == kindAppend || m.kind == kindLaneProbe:
		if p = l.routeMessage(p, m); !p.link.enqueue(m) {
			l.metrics.countDrop(dropSendQueue)
		}
		// While entries are in flight another append follows soon and carries the commit index.
		canWait := m.kind == kindAppend && len(m.entries) == 0 && m.commit < l.replica.tail.getLast().index
		p.hasQueued, p.needsWake = true, p.needsWake || !canWait
	case m.kind == kindAppendResponse && !m.flags.has(flagRejected):
		if p.pendingAck == nil || !(entryID{p.pendingAck.term, p.pendingAck.index}).isAfter(entryID{m.term, m.index}) {
			p.pendingAck = m
		}
	default:
		l.sendControl(p, m)
	}
}

func (l *loop) sendControl(p *peer, m *message) {
	var parts [1][]byte
	if l.config.Transport.SendMessage(p.key, uint8(m.kind), m.encode(parts[:0], l.scratch)[0]) != nil {
		l.metrics.countDrop(dropSendQueue)
	}
}

// flushPeers sends what one loop iteration produced.
func (l *loop) flushPeers() {
	for _, p := range l.peerList {
		if p.needsWake {
			p.needsWake, p.hasQueued = false, false
			p.link.ready.notify()
		}
		if m := p.pendingAck; m != nil {
			p.pendingAck = nil
			// Each commit notice repeats the last acknowledgement. Repeating it once
			// per heartbeat is enough to replace one that was lost.
			if ack := (entryID{m.term, m.index}); ack != p.lastAck || l.now-p.lastAckTick >= heartbeatTicks {
				p.lastAck, p.lastAckTick = ack, l.now
				l.sendControl(p, m)
			}
		}
	}
}

// buildGroup returns the Raft configuration that members describes.
func buildGroup(members *membership.List) *raftpb.ConfState {
	group := raftpb.EnsureConfState(nil)
	for _, voter := range members.FilterByRole(membership.RoleVoter) {
		if voter.Learner {
			group.Learners = append(group.Learners, voter.RaftID)
		} else {
			group.Voters = append(group.Voters, voter.RaftID)
		}
	}
	return group
}

// compareGroups returns the steps from the Raft group of previous to that of next,
// and how many of them change who votes. New voters come first, so that no
// intermediate group is empty.
func compareGroups(previous, next *membership.List) (changes []*raftpb.ConfChange, voteChangeCount int) {
	type identifier struct {
		id  uint64
		key identity.Key
	}
	remaining := map[identifier]*membership.Member{}
	for _, voter := range previous.FilterByRole(membership.RoleVoter) {
		remaining[identifier{voter.RaftID, voter.Key}] = voter
	}
	var others []*raftpb.ConfChange
	for _, voter := range next.FilterByRole(membership.RoleVoter) {
		old := remaining[identifier{voter.RaftID, voter.Key}]
		delete(remaining, identifier{voter.RaftID, voter.Key})
		switch {
		case old != nil && old.Learner == voter.Learner:
		case !voter.Learner:
			changes = append(changes, &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(voter.RaftID)})
			voteChangeCount++
		default:
			others = append(others, &raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(voter.RaftID)})
			if old != nil {
				voteChangeCount++
			}
		}
	}
	for _, old := range remaining {
		others = append(others, &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(old.RaftID)})
		if !old.Learner {
			voteChangeCount++
		}
	}
	return append(changes, others...), voteChangeCount
}

// hasReassignedID reports whether a Raft ID names different keys in the two lists.
func hasReassignedID(previous, next *membership.List) bool {
	keys := map[uint64]identity.Key{}
	for _, voter := range append(previous.FilterByRole(membership.RoleVoter), next.FilterByRole(membership.RoleVoter)...) {
		if key, isKnown := keys[voter.RaftID]; isKnown && key != voter.Key {
			return true
		}
		keys[voter.RaftID] = voter.Key
	}
	return false
}
