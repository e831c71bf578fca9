package consensus

import (
	"fmt"
	"math/rand/v2"

	"go.etcd.io/raft/v3/raftpb"
)

// recovery is the loop's state for joint recovery: an election in which unverified
// voters vote too, and which the candidate wins only with the vote of every
// participant. The first start of a cluster is a joint recovery of empty disks.
type recovery struct {
	trust    trust
	isForced bool
	// sponsor is the candidate that this voter last voted for in a joint recovery.
	// An unverified voter follows only that leader, in that term.
	sponsor struct{ id, term, sequence uint64 }
	round   round
	// waitedTicks counts how long the participants have been enough to proceed.
	waitedTicks int64
	retryTick   int64 // no round starts before it
	problem     string
}

// round is a joint recovery in which this voter is the candidate.
type round struct {
	term, sequence uint64
	deadlineTick   int64
	participants   map[uint64]report
	grants         map[uint64]*message
}

func (r *round) isActive(now int64) bool { return now < r.deadlineTick }

func (r *recovery) recordLeader() {
	r.isForced, r.waitedTicks, r.problem, r.round.deadlineTick = false, 0, "", 0
}

func (l *loop) isVerified() bool { return l.recovery.trust == trustVerified }

// isFromSponsor reports whether m belongs to the term of this voter's recovery vote.
func (l *loop) isFromSponsor(m *message) bool {
	sponsor := l.recovery.sponsor
	isLeaderMessage := m.kind == kindAppend || m.kind == kindHeartbeat || m.kind == kindBehind
	return m.term == sponsor.term && m.from == sponsor.id && isLeaderMessage
}

// checkVerified verifies a participant once it has an entry of its sponsor, and so
// the sponsor's whole log. Whatever it sends as a result waits for that entry's sync.
func (l *loop) checkVerified() {
	r, sponsor := l.replica, l.recovery.sponsor
	if !l.isVerified() && sponsor.term != 0 && r.tail.getLast().term == sponsor.term {
		l.config.Logger.Info("verified by joint recovery", "term", sponsor.term)
		l.recovery.trust, r.trust = trustVerified, trustVerified
	}
}

func (l *loop) tickRecovery() {
	if l.replica != nil && l.isVerified() && l.now-l.election.leaderlessSince <= electionTicks || l.self.RaftID == 0 {
		return
	}
	if l.now%pollTicks == 1 {
		l.sendPolls()
	}
	if l.replica == nil {
		return
	}
	if l.findReport(showsLeader) == nil && !l.hasLiveLeader() {
		l.coordinateRecovery()
		return
	}
	l.recovery.waitedTicks, l.recovery.problem = 0, ""
	// A verified voter ignores a leader that its member list does not have yet.
	needsCatchUp := func(r report) bool {
		if l.isVerified() {
			return showsLeader(r) && r.sequence > l.members.Version() && l.now-l.election.leaderlessSince > contentionTicks
		}
		sponsor := l.recovery.sponsor
		return showsLeader(r) && (r.term != sponsor.term || r.flags.has(flagIsLeader) && r.from != sponsor.id)
	}
	if l.findReport(needsCatchUp) != nil && !l.hasLiveLeader() && !l.recovery.round.isActive(l.now) {
		l.leaveRaft(0)
	}
}

// reportSummary counts the reports of the reachable voters, this one included.
type reportSummary struct {
	voterCount       int
	participantCount int // voters that can vote now
	verifiedCount    int // participants that are verified
	withDataCount    int // participants that are verified or presumed intact
	hasHistory       bool
	isForced         bool
}

// countRequiredDisks returns how many voters with data a joint recovery needs so
// that it shares two with every quorum, and therefore tolerates one old disk.
func countRequiredDisks(voterCount int) int {
	quorum := voterCount/2 + 1
	return min(voterCount, max(quorum, voterCount-quorum+2))
}

func (c reportSummary) isSufficient() bool {
	quorum := c.voterCount/2 + 1
	isFirstStart := c.participantCount == c.voterCount && !c.hasHistory
	return c.participantCount >= quorum && (isFirstStart || c.isForced && c.withDataCount >= quorum ||
		c.withDataCount >= countRequiredDisks(c.voterCount) || c.verifiedCount > c.voterCount-quorum)
}

func (c reportSummary) describeProblem() string {
	if !c.hasHistory {
		return fmt.Sprintf("waiting for the first start of the cluster: %d of its %d voters are reachable, and all are required", c.participantCount, c.voterCount)
	}
	remedy := "create a new cluster with `peerlog restore --from-node` or from a backup"
	if c.withDataCount > c.voterCount/2 {
		remedy = "restart one voter with `peerlog node --force-recovery`, which loses acknowledged writes if one of these disks is an old copy"
	}
	return fmt.Sprintf("too few voters can prove that their disks are current: %d of %d are reachable, %d of those have data, and recovery requires %d with data; "+
		"start the missing voters, or %s", c.participantCount, c.voterCount, c.withDataCount, countRequiredDisks(c.voterCount), remedy)
}

// summarizeReports also returns the participants by Raft ID, the highest term, and
// whether this voter has the best log of all that reported.
func (l *loop) summarizeReports() (c reportSummary, participants map[uint64]report, maxTerm uint64, isBest bool) {
	own := l.buildReport()
	reports := []report{{message: own}}
	for _, p := range l.peerList {
		if l.hasReport(p) && !p.isLearner && p.report.from == p.id {
			reports = append(reports, p.report)
		}
	}
	c.voterCount, participants, isBest = l.voterCount, map[uint64]report{}, true
	for _, r := range reports {
		canVote := !r.flags.has(flagUnhealthy | flagCatchingUp)
		maxTerm = max(maxTerm, r.term)
		c.hasHistory = c.hasHistory || r.commit > 0 || r.trust == trustStale
		c.isForced = c.isForced || r.flags.has(flagForced)
		if r.getEntryID().isAfter(own.getEntryID()) || canVote && r.getEntryID() == own.getEntryID() && r.from < own.from {
			isBest = false
		}
		if !canVote {
			continue
		}
		participants[r.from] = r
		c.participantCount++
		if r.trust >= trustPresumed {
			c.withDataCount++
		}
		if r.trust == trustVerified {
			c.verifiedCount++
		}
	}
	return c, participants, maxTerm, isBest
}

// coordinateRecovery runs on every tick while no reachable voter has a leader.
func (l *loop) coordinateRecovery() {
	state := &l.recovery
	if l.self.Learner || state.round.isActive(l.now) {
		return
	}
	c, participants, maxTerm, isBest := l.summarizeReports()
	// An ordinary election is possible, or all that is missing is connectivity.
	if c.verifiedCount >= l.getQuorum() || c.verifiedCount == c.participantCount {
		state.waitedTicks, state.problem = 0, ""
		return
	}
	if !c.isSufficient() {
		state.waitedTicks = 0
		leaderless := l.now - l.election.leaderlessSince
		if leaderless > gatherTicks { // any sooner, the other voters may just not be connected yet
			state.problem = c.describeProblem()
		}
		if leaderless%(10*gatherTicks) == gatherTicks+1 {
			l.config.Logger.Warn(state.problem)
		}
		return
	}
	state.waitedTicks, state.problem = state.waitedTicks+1, ""
	// A recent vote means that another round is in progress.
	isDue := l.now >= state.retryTick && (c.participantCount == c.voterCount || state.waitedTicks > gatherTicks)
	if isDue && isBest && l.canCampaign() {
		l.config.Logger.Info("starting joint recovery", "participants", c.participantCount, "with_data", c.withDataCount, "is_forced", c.isForced)
		// A candidate that holds a vote which an old disk has forgotten is at most one
		// term above a quorum (see prepareVote). This term is above it.
		l.startRound(maxTerm+2, participants)
	}
}

func (l *loop) startRound(term uint64, participants map[uint64]report) {
	l.metrics.recoveryRounds.Inc()
	delete(participants, l.self.RaftID)
	l.recovery.round = round{
		term: term, sequence: rand.Uint64(), deadlineTick: l.now + roundTicks + rand.Int64N(electionTicks),
		participants: participants, grants: map[uint64]*message{},
	}
	l.recovery.sponsor.id, l.recovery.sponsor.term = l.self.RaftID, term
	// This is the library's only way to campaign without a pre-vote.
	l.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(l.self.RaftID), Term: new(term - 1)})
}

// appendRecoveryAware appends m, which the library emitted, to messages. Vote
// requests and responses of a joint recovery get their own kinds.
func (l *loop) appendRecoveryAware(messages []*message, m *message) []*message {
	round, sponsor := &l.recovery.round, l.recovery.sponsor
	switch {
	case m.kind == kindVote && m.term == round.term:
		participant, isParticipant := round.participants[m.to]
		if !isParticipant {
			return messages
		}
		m.kind, m.sequence, m.trust, m.bootID = kindRecoveryVote, round.sequence, participant.trust, participant.senderBootID
	case m.kind == kindVoteResponse && m.term == sponsor.term && m.to == sponsor.id:
		m.kind, m.sequence = kindRecoveryVoteResponse, sponsor.sequence
	}
	return append(messages, m)
}

func (l *loop) handleRecoveryVote(m *message) {
	r := l.replica
	// The boot ID shows that the round began after this process did, so the new
	// leader has no acknowledgement from before the disk was lost.
	isAsReported := m.bootID == l.config.Transport.BootID() && l.recovery.trust >= m.trust && m.term >= r.state.Term+2
	if !isAsReported || l.hasLiveLeader() || r.tail.getLast().isAfter(m.getEntryID()) {
		l.send(&message{kind: kindRecoveryVoteResponse, to: m.from, term: m.term, sequence: m.sequence, flags: flagRejected})
		return
	}
	l.recovery.sponsor.id, l.recovery.sponsor.term, l.recovery.sponsor.sequence = m.from, m.term, m.sequence
	l.recovery.round.deadlineTick, l.recovery.retryTick = 0, l.now+roundTicks
	m.flags = flagTransfer
	l.step(m.convertToRaft())
}

func (l *loop) handleRecoveryVoteResponse(m *message) {
	round := &l.recovery.round
	if _, isParticipant := round.participants[m.from]; !isParticipant || !round.isActive(l.now) || m.sequence != round.sequence || m.term != round.term {
		return
	}
	if m.flags.has(flagRejected) {
		round.deadlineTick, l.recovery.retryTick = 0, l.now+2*pollTicks+rand.Int64N(electionTicks)
		return
	}
	// The library would settle for a quorum, so it sees no vote until all have arrived.
	if round.grants[m.from] = m; len(round.grants) == len(round.participants) {
		for _, grant := range round.grants {
			l.step(grant.convertToRaft())
		}
	}
}
