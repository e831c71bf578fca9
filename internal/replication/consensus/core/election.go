package core

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/delvane/peerlog/internal/base/identity"
)

const (
	jitterTicks = ElectionTicks / 4
	// Voters yield fully only during the first contentionTicks without a leader: the best
	// candidate may be one that can send but not receive.
	contentionTicks = 3 * ElectionTicks
)

// election replaces the library's election timer. The library draws a timeout between one and
// two election timeouts, and waits as long again after a split vote. Here the voters start
// pre-votes in turns after one timeout, and all but the best candidate yield.
type election struct {
	succession

	lastLeaderTick  int64 // when a leader was last heard, or this node last led
	leaderlessSince int64 // lastLeaderTick, or the start of the replica
	campaignTick    int64
	attemptCount    int // pre-votes since the last leader
	failureCount    int // real candidacies since the last leader
	hasYielded      bool

	// recoveryTick is when, since the last leader, a recovery quorum first granted a pre-vote, or 0.
	recoveryTick int64
	// requestSequence is that of the vote request that the library is answering.
	requestSequence uint64

	// needsLaneProbe is set after leading without being able to replicate.
	needsLaneProbe     bool
	deferredTimeoutNow *Message
	lastLeaderTerm     uint64
	// expiredTerm is a term whose leader is gone, though its appends may still arrive.
	expiredTerm uint64
}

func (m *Machine) recordLeaderContact() {
	e := &m.election
	// The current tick has partly passed, so it does not count.
	e.campaignTick = m.now + 1 + ElectionTicks + m.getTurnDelay()
	e.lastLeaderTick, e.leaderlessSince = m.now, m.now
	e.attemptCount, e.failureCount, e.recoveryTick = 0, 0, 0
}

// deferCampaign postpones the next campaign to at least tickCount from now, plus jitter.
func (m *Machine) deferCampaign(tickCount int64) {
	m.election.campaignTick = max(m.election.campaignTick, m.now+tickCount+m.config.Random.Int64N(tickCount/2))
}

func (m *Machine) scheduleFirstCampaign() {
	m.election.leaderlessSince = m.now
	switch {
	case len(m.voters) == 1 && m.trust != TrustUnverified:
		m.election.campaignTick = m.now
	case m.trust == TrustFounding:
		m.waitForFounders()
	default:
		m.deferCampaign(ElectionTicks)
	}
}

// waitForFounders postpones a founder's campaign until every voter is reachable. That election needs every
// vote, so the founders then take turns, in list order.
func (m *Machine) waitForFounders() {
	if m.countOtherVoters(func(p *peer) bool { return !m.hasReport(p) }) > 0 {
		turn := int64(slices.Index(m.voters, m.self))
		m.election.campaignTick = m.now + 1 + turn*ElectionTicks
	}
}

func (m *Machine) hasLiveLeader() bool {
	return m.isLeader() || m.now-m.election.lastLeaderTick < leaseTicks
}

// isHealthy reports whether this voter could commit entries if it led.
func (m *Machine) isHealthy() bool {
	if m.mode != modeRaft || m.election.needsLaneProbe || m.isStopping {
		return false
	}
	return max(m.replica.writeWaitTicks, m.replica.applyWaitTicks, m.readWaitTicks) < unhealthyTicks
}

func (m *Machine) canCampaign() bool {
	if !m.isHealthy() || !m.isVoter() || m.trust == TrustLost {
		return false
	}
	// The library makes this check only for its own entry types.
	r := m.replica
	return !r.tail.hasVoterChange(r.applied.Index, r.state.Commit)
}

func (m *Machine) tickElection() {
	if m.election.needsLaneProbe {
		m.probeLanes()
	}
	if m.trust == TrustFounding && !m.hasLiveLeader() {
		m.forgetLeader()
		m.waitForFounders()
	}
	if m.now%PollTicks == 0 && m.now-m.election.lastLeaderTick <= 2*heartbeatTicks {
		m.updateRank()
	}
	m.detectLeaderExit()
	if m.now >= m.election.campaignTick {
		m.Campaign()
	}
}

// Campaign expires the election timer now. Tick calls it when it is due.
func (m *Machine) Campaign() {
	if m.mode != modeRaft || m.isLeader() {
		return
	}
	m.forgetLeader()
	if !m.canCampaign() {
		return
	}
	e := &m.election
	if m.replica.role == raft.StateCandidate {
		e.failureCount++
	}
	e.attemptCount++
	e.hasYielded = false
	m.deferCampaign(ElectionTicks * int64(min(e.attemptCount, 2)) / 2)
	m.clearGrants()
	_ = m.replica.raft.Campaign() // a local message always succeeds
	m.processReady()
}

func (m *Machine) clearGrants() {
	for _, voter := range m.voters {
		voter.grant = trustAbsent
	}
}

func (m *Machine) forgetLeader() {
	if m.replica.leader != raft.None {
		_ = m.replica.raft.ForgetLeader() // a local message always succeeds
		m.processReady()
	}
}

// expireLeader starts an election without a timeout, because the leader of the
// current term has resigned or has been removed.
func (m *Machine) expireLeader() {
	e := &m.election
	e.expiredTerm, e.lastLeaderTick = m.replica.state.Term, expiredTick
	e.campaignTick = m.now + 1 + m.getTurnDelay()
	m.forgetLeader()
}

// probeLanes clears needsLaneProbe once the data lanes reach a majority.
func (m *Machine) probeLanes() {
	answerCount := m.countOtherVoters(func(p *peer) bool { return m.now-p.laneProbeTick <= ElectionTicks })
	if 1+answerCount >= m.getMajority() {
		m.election.needsLaneProbe = false
	} else if m.now%PollTicks == 0 {
		for _, p := range m.peers {
			m.send(&Message{Kind: KindLaneProbe, To: p.id})
		}
	}
}

func (m *Machine) handleVoteRequest(request *Message) {
	r := m.replica
	if request.Kind == KindVote && request.Term == r.state.Term && r.state.Vote == request.From {
		// R7: the library would repeat its vote, perhaps to a candidate that has forgotten that it led this term.
		return
	}
	m.detectLeaderExit()
	// With a live leader the library ignores the request, unless the leader asked for it.
	if !m.hasLiveLeader() || r.leader == raft.None {
		m.forgetLeader()
		if request.Kind == KindPreVote {
			m.preparePreVote(request)
		}
	} else if request.Kind == KindPreVote && request.Term > r.state.Term {
		m.recordIgnoredPreVote(request)
	}
	previousTerm := r.state.Term
	m.election.requestSequence = request.Sequence
	m.step(request)
	if request.Kind == KindVote && r.state.Term > previousTerm && r.state.Vote == raft.None {
		// The refused candidate has passed its pre-vote, and so can win. Its electors know
		// no leader yet, and would grant a pre-vote of this voter that deposes it at once.
		m.deferCampaign(ElectionTicks / 2)
	}
}

func (m *Machine) preparePreVote(request *Message) {
	e, r := &m.election, m.replica
	candidateLast, ownLast := request.getEntryID(), r.tail.getLast()
	if request.Term <= r.state.Term || ownLast.isAfter(candidateLast) {
		return
	}
	isBetterCandidate := candidateLast.isAfter(ownLast) || request.From < m.self.id
	if r.role == raft.StatePreCandidate && !isBetterCandidate {
		return
	}
	switch {
	case m.now-e.leaderlessSince <= contentionTicks:
		e.hasYielded = true
		m.deferCampaign(ElectionTicks / 2)
	case !m.isVerified():
		// A recovery quorum has few votes to spare for a split. This delay is
		// short enough to leave gaps between the attempts of a candidate that cannot win.
		e.hasYielded = true
		m.deferCampaign(jitterTicks)
	}
}

func (m *Machine) handleVoteResponse(sender *peer, bootID identity.BootID, response *Message) {
	if response.Flags.Has(FlagRejected) {
		m.step(response)
		return
	}
	isEchoed := response.Sequence == m.processID
	if response.Kind == KindVoteResponse && !isEchoed || response.Kind == KindPreVoteResponse && m.election.hasYielded {
		return
	}
	m.recordGrant(sender, bootID, response, m.classifyResponse(sender.id, response))
	m.processReady()
}

// recordGrant withholds votes and pre-votes from the library, which counts a plain majority,
// until they are an R6 quorum. The caller then calls processReady.
func (m *Machine) recordGrant(voter *peer, bootID identity.BootID, response *Message, trust Trust) {
	kind, term, isCampaigning := m.getExpectedGrant()
	if !isCampaigning || response.Kind != kind || response.Term != term {
		return
	}
	voter.grant, voter.startBootID = trust, bootID
	m.polls.expireReports()
	m.releaseGrants()
}

// getExpectedGrant returns the kind and the term of the responses that the current campaign counts.
func (m *Machine) getExpectedGrant() (kind Kind, term uint64, isCampaigning bool) {
	// This can run within processReady, where replica.role lags.
	status := m.replica.raft.BasicStatus()
	switch status.RaftState {
	case raft.StatePreCandidate:
		return KindPreVoteResponse, status.GetTerm() + 1, true
	case raft.StateCandidate:
		return KindVoteResponse, status.GetTerm(), true
	default:
		return 0, 0, false
	}
}

// releaseGrants passes the grants to the library if they are a quorum. The caller then calls processReady.
func (m *Machine) releaseGrants() {
	kind, term, _ := m.getExpectedGrant()
	getGrant := func(voter *peer) Trust { return voter.grant }
	rule := m.getElectionRule()
	grants := rule.tallyVoters(m.voters, getGrant)
	if !grants.isQuorum() {
		return
	}
	if !grants.hasVerifiedMajority() && m.isListInDoubt(grants) {
		return
	}
	if kind == KindVoteResponse {
		rule = m.getConfirmedRule()
		grants = rule.tallyVoters(m.voters, getGrant)
		if !grants.isQuorum() {
			m.confirmLosses()
			return
		}
	}
	for _, voter := range m.voters {
		if voter.grant != trustAbsent {
			m.replica.raft.grantVote(kind, voter.id, term)
		}
	}
	if kind == KindVoteResponse {
		m.beginTerm(grants, rule)
	}
	m.clearGrants()
}

func (m *Machine) handleTimeoutNow(message *Message) {
	r := m.replica
	switch {
	case message.Term != r.state.Term || !m.isVerified():
	case m.canCampaign():
		if !message.Flags.Has(FlagAutomatic) {
			m.placement.pinnedTerm = message.Term + 1
		}
		if r.role == raft.StateFollower {
			m.clearGrants()
		}
		m.step(message)
	case r.applyCount > 0:
		m.election.deferredTimeoutNow = message // a voter change may be about to apply
	}
}

func (m *Machine) handleRoleChange(wasLeader, hasNewTerm bool) {
	r := m.replica
	if wasLeader {
		m.abandonProposals()
	}
	if wasLeader && !hasNewTerm {
		// The followers may still hear this voter although it does not hear them.
		m.config.Logger.Info("resigning", "term", r.state.Term)
		m.election.lastLeaderTick = expiredTick
		for _, p := range m.peers {
			m.send(&Message{Kind: KindResign, To: p.id, Term: r.state.Term})
		}
	}
	if r.role == raft.StateLeader {
		m.leader.barrierIndex = r.tail.getLast().Index
		m.leader.startsIndex = r.tail.getLast().Index
		m.recordLeaderContact()
	}
	if r.leader != raft.None {
		m.reads.retryTick = m.now
		m.selectRecipients()
	}
	if r.leader != raft.None && m.election.lastLeaderTerm != r.state.Term {
		m.election.lastLeaderTerm = r.state.Term
		m.host.CountEvent(EventLeaderChange)
		m.config.Logger.Info("leader elected", "term", r.state.Term, "leader_raft_id", r.leader, "is_leader", m.isLeader())
	}
	m.publishStatus()
}
