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
	*voterGroup
	local  *localState
	driver electionDriver
	sender *peerSender
	losses *lossTracker
	source *copySource
	order  *campaignOrder
	// pinTerm tells the placement that an operator has chosen this voter to lead a term.
	pinTerm func(term uint64)

	// ignoredPreVotes holds each voter's last request that arrived while the leader seemed alive.
	ignoredPreVotes []ignoredPreVote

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

// electionDriver is what an election needs from the Machine.
type electionDriver interface {
	step(message *Message)
	processReady()
	beginTerm(grants tally, rule quorumRule)
	isHealthy() bool
	Poll()
}

// leaderContact is what other parts may ask of the election.
type leaderContact interface {
	hasLiveLeader() bool
	getLastLeaderTick() int64
}

func (e *election) getLastLeaderTick() int64 { return e.lastLeaderTick }

func (e *election) recordLeaderContact() {
	// The current tick has partly passed, so it does not count.
	e.campaignTick = e.now + 1 + ElectionTicks + e.order.getTurnDelay()
	e.lastLeaderTick, e.leaderlessSince = e.now, e.now
	e.attemptCount, e.failureCount, e.recoveryTick = 0, 0, 0
}

// deferCampaign postpones the next campaign to at least tickCount from now, plus jitter.
func (e *election) deferCampaign(tickCount int64) {
	e.campaignTick = max(e.campaignTick, e.now+tickCount+e.config.Random.Int64N(tickCount/2))
}

func (e *election) scheduleFirstCampaign() {
	e.leaderlessSince = e.now
	switch {
	case len(e.voters) == 1 && e.local.diskStatus != DiskUnverified:
		e.campaignTick = e.now
	case e.local.diskStatus == DiskFounding:
		e.waitForFounders()
	default:
		e.deferCampaign(ElectionTicks)
	}
}

// waitForFounders postpones a founder's campaign until every voter is reachable. That election needs every
// vote, so the founders then take turns, in list order.
func (e *election) waitForFounders() {
	if e.countOtherVoters(func(p *peer) bool { return !e.hasReport(p) }) > 0 {
		turn := int64(slices.Index(e.voters, e.self))
		e.campaignTick = e.now + 1 + turn*ElectionTicks
	}
}

func (e *election) hasLiveLeader() bool {
	return e.local.isLeader() || e.now-e.lastLeaderTick < leaseTicks
}

// isHealthy reports whether this voter could commit entries if it led.
func (m *Machine) isHealthy() bool {
	if m.mode != modeRaft || m.election.needsLaneProbe || m.isStopping {
		return false
	}
	return max(m.replica.writeWaitTicks, m.replica.applyWaitTicks, m.readWaitTicks) < unhealthyTicks
}

func (e *election) canCampaign() bool {
	if !e.driver.isHealthy() || !e.isVoter() || e.local.diskStatus == DiskLost {
		return false
	}
	// The library makes this check only for its own entry types.
	r := e.local.replica
	return !r.tail.hasVoterChange(r.applied.Index, r.state.Commit)
}

func (e *election) tick() {
	if e.needsLaneProbe {
		e.probeLanes()
	}
	if e.local.diskStatus == DiskFounding && !e.hasLiveLeader() {
		e.forgetLeader()
		e.waitForFounders()
	}
	if e.now%PollTicks == 0 && e.now-e.lastLeaderTick <= 2*heartbeatTicks {
		e.order.updateRank()
	}
	e.detectLeaderExit()
	if e.now >= e.campaignTick {
		e.campaign()
	}
}

func (e *election) campaign() {
	if e.local.mode != modeRaft || e.local.isLeader() {
		return
	}
	e.forgetLeader()
	if !e.canCampaign() {
		return
	}
	if e.local.replica.role == raft.StateCandidate {
		e.failureCount++
	}
	e.attemptCount++
	e.hasYielded = false
	e.deferCampaign(ElectionTicks * int64(min(e.attemptCount, 2)) / 2)
	e.clearGrants()
	_ = e.local.replica.raft.Campaign() // a local message always succeeds
	e.driver.processReady()
}

func (e *election) clearGrants() {
	for _, voter := range e.voters {
		voter.grant = diskAbsent
	}
}

func (e *election) forgetLeader() {
	if e.local.replica.leader != raft.None {
		_ = e.local.replica.raft.ForgetLeader() // a local message always succeeds
		e.driver.processReady()
	}
}

// expireLeader starts an election without a timeout, because the leader of the
// current term has resigned or has been removed.
func (e *election) expireLeader() {
	e.expiredTerm, e.lastLeaderTick = e.local.replica.state.Term, expiredTick
	e.campaignTick = e.now + 1 + e.order.getTurnDelay()
	e.forgetLeader()
}

// probeLanes clears needsLaneProbe once the data lanes reach a majority.
func (e *election) probeLanes() {
	answerCount := e.countOtherVoters(func(p *peer) bool { return e.now-p.laneProbeTick <= ElectionTicks })
	if 1+answerCount >= e.getMajority() {
		e.needsLaneProbe = false
	} else if e.now%PollTicks == 0 {
		for _, p := range e.peers {
			e.sender.send(&Message{Kind: KindLaneProbe, To: p.id})
		}
	}
}

func (e *election) handleVoteRequest(request *Message) {
	r := e.local.replica
	if request.Kind == KindVote && request.Term == r.state.Term && r.state.Vote == request.From {
		// R7: the library would repeat its vote, perhaps to a candidate that has forgotten that it led this term.
		return
	}
	e.detectLeaderExit()
	// With a live leader the library ignores the request, unless the leader asked for it.
	if !e.hasLiveLeader() || r.leader == raft.None {
		e.forgetLeader()
		if request.Kind == KindPreVote {
			e.preparePreVote(request)
		}
	} else if request.Kind == KindPreVote && request.Term > r.state.Term {
		e.recordIgnoredPreVote(request)
	}
	previousTerm := r.state.Term
	e.requestSequence = request.Sequence
	e.driver.step(request)
	if request.Kind == KindVote && r.state.Term > previousTerm && r.state.Vote == raft.None {
		// The refused candidate has passed its pre-vote, and so can win. Its electors know
		// no leader yet, and would grant a pre-vote of this voter that deposes it at once.
		e.deferCampaign(ElectionTicks / 2)
	}
}

func (e *election) preparePreVote(request *Message) {
	r := e.local.replica
	candidateLast, ownLast := request.getEntryID(), r.tail.getLast()
	if request.Term <= r.state.Term || ownLast.isAfter(candidateLast) {
		return
	}
	isBetterCandidate := candidateLast.isAfter(ownLast) || request.From < e.self.id
	if r.role == raft.StatePreCandidate && !isBetterCandidate {
		return
	}
	switch {
	case e.now-e.leaderlessSince <= contentionTicks:
		e.hasYielded = true
		e.deferCampaign(ElectionTicks / 2)
	case !e.local.isVerified():
		// A recovery quorum has few votes to spare for a split. This delay is
		// short enough to leave gaps between the attempts of a candidate that cannot win.
		e.hasYielded = true
		e.deferCampaign(jitterTicks)
	}
}

func (e *election) handleVoteResponse(sender *peer, bootID identity.BootID, response *Message) {
	if response.Flags.Has(FlagRejected) {
		e.driver.step(response)
		return
	}
	isEchoed := response.Sequence == e.local.processID
	if response.Kind == KindVoteResponse && !isEchoed || response.Kind == KindPreVoteResponse && e.hasYielded {
		return
	}
	e.recordGrant(sender, bootID, response, e.local.classifyResponse(sender.id, response))
	e.driver.processReady()
}

// recordGrant withholds votes and pre-votes from the library, which counts a plain majority,
// until they are an R6 quorum. The caller then calls processReady.
func (e *election) recordGrant(voter *peer, bootID identity.BootID, response *Message, diskStatus DiskStatus) {
	kind, term, isCampaigning := e.getExpectedGrant()
	if !isCampaigning || response.Kind != kind || response.Term != term {
		return
	}
	voter.grant, voter.startBootID = diskStatus, bootID
	e.losses.polls.expireReports()
	e.releaseGrants()
}

// getExpectedGrant returns the kind and the term of the responses that the current campaign counts.
func (e *election) getExpectedGrant() (kind Kind, term uint64, isCampaigning bool) {
	// This can run within processReady, where replica.role lags.
	status := e.local.replica.raft.BasicStatus()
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
func (e *election) releaseGrants() {
	kind, term, _ := e.getExpectedGrant()
	getGrant := func(voter *peer) DiskStatus { return voter.grant }
	rule := e.losses.getElectionRule()
	grants := rule.tallyVoters(e.voters, getGrant)
	if !grants.isQuorum() {
		return
	}
	if !grants.hasVerifiedMajority() && e.isListInDoubt(grants) {
		return
	}
	if kind == KindVoteResponse {
		rule = e.losses.getConfirmedRule()
		grants = rule.tallyVoters(e.voters, getGrant)
		if !grants.isQuorum() {
			e.confirmLosses()
			return
		}
	}
	for _, voter := range e.voters {
		if voter.grant != diskAbsent {
			e.local.replica.raft.grantVote(kind, voter.id, term)
		}
	}
	if kind == KindVoteResponse {
		e.driver.beginTerm(grants, rule)
	}
	e.clearGrants()
}

func (e *election) handleTimeoutNow(message *Message) {
	r := e.local.replica
	switch {
	case message.Term != r.state.Term || !e.local.isVerified():
	case e.canCampaign():
		if !message.Flags.Has(FlagAutomatic) {
			e.pinTerm(message.Term + 1)
		}
		if r.role == raft.StateFollower {
			e.clearGrants()
		}
		e.driver.step(message)
	case r.applyCount > 0:
		e.deferredTimeoutNow = message // a voter change may be about to apply
	}
}

func (m *Machine) handleRoleChange(wasLeader, hasNewTerm bool) {
	r := m.replica
	if wasLeader {
		m.proposals.abandon()
	}
	if wasLeader && !hasNewTerm {
		// The followers may still hear this voter although it does not hear them.
		m.config.Logger.Info("resigning", "term", r.state.Term)
		m.election.lastLeaderTick = expiredTick
		for _, p := range m.group.peers {
			m.sender.send(&Message{Kind: KindResign, To: p.id, Term: r.state.Term})
		}
	}
	if r.role == raft.StateLeader {
		m.proposals.barrierIndex = r.tail.getLast().Index
		m.leader.startsIndex = r.tail.getLast().Index
		m.election.recordLeaderContact()
	}
	if r.leader != raft.None {
		m.reads.retryTick = m.now
		m.matrix.selectRecipients()
	}
	if r.leader != raft.None && m.election.lastLeaderTerm != r.state.Term {
		m.election.lastLeaderTerm = r.state.Term
		m.host.CountEvent(EventLeaderChange)
		m.config.Logger.Info("leader elected", "term", r.state.Term, "leader_raft_id", r.leader, "is_leader", m.isLeader())
	}
	m.publishStatus()
}
