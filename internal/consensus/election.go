package consensus

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// election replaces the library's election timer: the loop ticks the library
// only on a leader. The library draws a timeout between one and two election
// timeouts, and waits as long again after a split vote. Here every voter starts
// a pre-vote shortly after one timeout, and all but the best candidate yield.
type election struct {
	lastLeaderTick  int64 // when a leader was last heard, or this node last led
	leaderlessSince int64 // lastLeaderTick, or the start of the replica
	campaignTick    int64
	attemptCount    int // pre-votes since the last leader
	failureCount    int // real candidacies since the last leader
	hasYielded      bool
	// needsLaneProbe is set after leading without being able to replicate.
	needsLaneProbe     bool
	deferredTimeoutNow *message
	lastLeaderTerm     uint64
	// expiredTerm is a term whose leader is gone, though its appends may still arrive.
	expiredTerm uint64
}

const (
	jitterTicks = electionTicks / 4
	// Voters yield only during the first contentionTicks without a leader: the best
	// candidate may be one that can send but not receive.
	contentionTicks = 3 * electionTicks
)

func (e *election) recordLeaderContact(now int64) {
	if e.lastLeaderTick != now {
		e.campaignTick = now + electionTicks + rand.Int64N(jitterTicks)
	}
	e.lastLeaderTick, e.leaderlessSince, e.attemptCount, e.failureCount = now, now, 0, 0
}

// deferCampaign postpones the next campaign to at least tickCount from now, plus jitter.
func (l *loop) deferCampaign(tickCount int64) {
	l.election.campaignTick = max(l.election.campaignTick, l.now+tickCount+rand.Int64N(tickCount/2))
}

func (l *loop) hasLiveLeader() bool {
	return l.isLeader() || l.now-l.election.lastLeaderTick < leaseTicks
}

// isHealthy reports whether this voter could commit entries if it led.
func (l *loop) isHealthy() bool {
	r := l.replica
	return r != nil && max(r.writeWaitTicks, r.applyWaitTicks) < unhealthyTicks && !l.election.needsLaneProbe && !l.isStopping
}

// canCampaign leaves out verification, which joint recovery does not need.
func (l *loop) canCampaign() bool {
	r := l.replica
	// The library makes the last check only for its own entry types.
	return l.isHealthy() && l.self.RaftID != 0 && !l.self.Learner && !r.tail.hasVoterChange(r.appliedIndex, r.state.Commit)
}

func (l *loop) tickElection() {
	e, r := &l.election, l.replica
	if e.needsLaneProbe {
		l.probeLanes()
	}
	if l.now < e.campaignTick {
		return
	}
	l.forgetLeader()
	if !l.isVerified() || l.recovery.round.isActive(l.now) || !l.canCampaign() {
		return
	}
	if r.role == raft.StateCandidate {
		e.failureCount++
	}
	e.attemptCount++
	e.hasYielded = false
	l.deferCampaign(electionTicks * int64(min(e.attemptCount, 2)) / 2)
	_ = r.raft.Campaign() // a local message always succeeds
	l.processReady()
}

func (l *loop) forgetLeader() {
	if l.replica.leader != raft.None {
		_ = l.replica.raft.ForgetLeader() // a local message always succeeds
		l.processReady()
	}
}

// probeLanes clears needsLaneProbe once the data lanes reach a quorum.
func (l *loop) probeLanes() {
	if 1+l.countVoters(func(p *peer) bool { return l.now-p.laneProbeTick <= electionTicks }) >= l.getQuorum() {
		l.election.needsLaneProbe = false
	} else if l.now%pollTicks == 0 {
		for _, p := range l.peerList {
			l.send(&message{kind: kindLaneProbe, to: p.id})
		}
	}
}

// prepareVote runs before the library sees a vote or pre-vote request.
func (l *loop) prepareVote(m *message) {
	if l.hasLiveLeader() && l.replica.leader != raft.None {
		return // the library ignores the request, unless the leader asked for it
	}
	l.forgetLeader()
	e, r := &l.election, l.replica
	if m.kind != kindPreVote {
		return
	}
	// Joint recovery relies on this: a candidate in term T implies that a quorum
	// has synced term T-1. The response to m waits for that sync.
	l.raiseTerm(m.from, m.term-1)
	candidateLast, ownLast := m.getEntryID(), r.tail.getLast()
	if m.term <= r.state.Term || ownLast.isAfter(candidateLast) || l.now-e.leaderlessSince > contentionTicks {
		return
	}
	if r.role != raft.StatePreCandidate || candidateLast.isAfter(ownLast) || m.from < l.self.RaftID {
		e.hasYielded = true
		l.deferCampaign(electionTicks / 2)
	}
}

// raiseTerm makes this voter a follower with no leader in term, if that is newer.
func (l *loop) raiseTerm(from, term uint64) {
	if term > l.replica.state.Term {
		l.step(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: &from, Term: &term, Reject: new(true)})
	}
}

func (l *loop) handleTimeoutNow(m *message) {
	r := l.replica
	switch {
	case m.term != r.state.Term || !l.isVerified():
	case l.canCampaign():
		l.placement.pinnedTerm = m.term + 1
		l.step(m.convertToRaft())
	case r.applyCount > 0:
		l.election.deferredTimeoutNow = m // a voter change may be about to apply
	}
}

func (l *loop) handleRoleChange(wasLeader, hasNewTerm bool) {
	r := l.replica
	if wasLeader {
		l.abandonProposals()
	}
	if wasLeader && !hasNewTerm {
		// The followers may still hear this voter although it does not hear them.
		l.config.Logger.Info("resigning", "term", r.state.Term)
		l.election.lastLeaderTick = never
		for _, p := range l.peerList {
			l.send(&message{kind: kindResign, to: p.id, term: r.state.Term})
		}
	}
	if r.role == raft.StateLeader {
		l.leading = leading{handover: l.leading.handover, startTick: l.now, barrierIndex: r.tail.getLast().index}
		l.leading.resumeIndexes = [2]uint64{r.appliedIndex, r.appliedIndex}
		r.maxReadCounter = 0
		l.election.recordLeaderContact(l.now)
	}
	if r.leader != raft.None {
		l.recovery.recordLeader()
		l.reading.retryTick = l.now
		if l.election.lastLeaderTerm != r.state.Term {
			l.election.lastLeaderTerm = r.state.Term
			l.metrics.leaderChanges.Inc()
			l.config.Logger.Info("leader elected", "term", r.state.Term, "leader_raft_id", r.leader, "is_leader", l.isLeader())
		}
	}
	l.publishStatus()
}

func (l *loop) tickLeader() {
	r, lead := l.replica, &l.leading
	l.election.recordLeaderContact(l.now)
	if l.now%electionTicks == 0 {
		lead.resumeIndexes = [2]uint64{lead.resumeIndexes[1], r.appliedIndex}
	}
	r.raft.Tick()
	l.processReady()
	// The library checks in fixed windows, and so needs up to two election timeouts.
	if 1+l.countVoters(func(p *peer) bool { return l.now-max(p.heardTick, lead.startTick) <= quorumTicks }) < l.getQuorum() {
		l.stepDown()
	}
	if !l.isLeader() || r.appliedIndex == r.tail.getLast().index {
		return
	}
	// Heartbeats need neither the disk nor the data lanes, so CheckQuorum keeps a
	// leader in place that cannot commit. When the other disks are slow too, as
	// they are if they share a device, another leader would do no better.
	if l.checkQuorumProgress() && l.isHealthy() {
		lead.stalledTicks, lead.replaceableTicks = 0, 0
	}
	lead.stalledTicks++
	if l.countVoters(func(p *peer) bool { return l.isActive(p) && !p.isUnhealthy }) >= l.getQuorum() {
		lead.replaceableTicks++
	}
	var allowance int64
	if l.isHealthy() && 1+l.countVoters(func(p *peer) bool { return p.link.isResponsive() }) >= l.getQuorum() {
		// The links may only be slow: allow for the append that holds the next entry.
		appendBytes := max(r.tail.countBytes(r.appliedIndex, r.appliedIndex+1), min(r.tail.countBytes(r.appliedIndex, r.tail.getLast().index), maxAppendBytes))
		allowance = int64(estimateTransferTime(appendBytes) / l.config.convertTicks(1))
	}
	if lead.replaceableTicks > stallTicks+allowance || lead.stalledTicks > maxStallTicks+allowance {
		l.abandonStalledTerm()
	}
}

// checkQuorumProgress reports whether a match index has advanced since the last call,
// and a quorum either has the whole log or has advanced within stallTicks. A commit
// then only waits for a backlog, which another leader would have to send too.
func (l *loop) checkQuorumProgress() bool {
	hasAdvanced, count, lastIndex := false, 1, l.replica.tail.getLast().index
	l.replica.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		p := l.findPeer(id)
		if p == nil || p.isLearner {
			return
		}
		if progress.Match > p.matchIndex {
			// A voter that already has the next entry to commit brings that commit no closer.
			hasAdvanced = hasAdvanced || p.matchIndex < max(l.replica.appliedIndex+1, l.leading.barrierIndex)
			p.matchTick = l.now
		}
		if p.matchIndex = progress.Match; p.matchIndex == lastIndex || l.now-p.matchTick <= stallTicks {
			count++
		}
	})
	return hasAdvanced && count >= l.getQuorum()
}

// abandonStalledTerm ends the leadership of a voter that cannot commit.
func (l *loop) abandonStalledTerm() {
	l.config.Logger.Warn("stepping down: no entry was applied in time",
		"waited", l.config.convertTicks(l.leading.stalledTicks), "is_local_storage_stalled", !l.isHealthy())
	l.metrics.stalls.Inc()
	l.election.needsLaneProbe = l.isHealthy()
	l.leading.stalledTicks, l.leading.replaceableTicks = 0, 0
	l.abandonProposals() // a sole voter remains the leader
	l.stepDown()
}

// stepDown makes the leader a follower in the same term. The library has no call
// for that: the first check marks every peer as inactive, and the second finds no quorum.
func (l *loop) stepDown() {
	for range 2 {
		l.step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// expireLeader starts an election without a timeout, because the leader of the
// current term has resigned or has been removed.
func (l *loop) expireLeader() {
	e := &l.election
	e.expiredTerm, e.lastLeaderTick, e.campaignTick = l.replica.state.Term, never, l.now+1+rand.Int64N(jitterTicks)
	l.forgetLeader()
}
