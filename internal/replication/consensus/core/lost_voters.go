package core

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// declaration is an admin's statement that some voters are lost, so that a recovery quorum may omit them (R6).
// It is neither stored nor sent to other voters, and ends with the next commit. Otherwise a declared voter could
// return and acknowledge writes, and a later recovery would omit it without anybody's consent.
type declaration struct {
	raftIDs []uint64 // empty if there is no declaration
	// term is the highest term that this voter knew of when the declaration began.
	term uint64
}

// isEndedBy reports whether the committed entry is of a leader that has a quorum now, or has had one since the
// declaration. leaderTerm is the term of a live leader, or 0. An entry of an earlier leader ends nothing,
// because voters copy those from each other while they wait for a recovery.
func (d declaration) isEndedBy(committed EntryID, leaderTerm uint64) bool {
	if committed.Term > d.term {
		return true
	}
	return leaderTerm != 0 && committed.Term >= leaderTerm
}

// lossTracker decides which voters a recovery quorum may omit as lost (R6).
type lossTracker struct {
	*voterGroup
	local    *localState
	election leaderContact

	declaration declaration
	polls       pollCounter
}

func (t *lossTracker) declare(names []string) error {
	if len(names) == 0 {
		t.declaration = declaration{}
		return nil
	}
	raftIDs, err := t.findVoterIDs(names)
	if err != nil {
		return err
	}
	remainingCount := len(t.voters) - len(raftIDs)
	if requiredCount := CountRecoveryQuorum(len(t.voters)); remainingCount < requiredCount {
		return protocol.Errorf(protocol.CodeMembershipRefused,
			"a recovery needs %d of the %d voters, and this declaration leaves %d",
			requiredCount, len(t.voters), remainingCount)
	}
	next := declaration{raftIDs: raftIDs, term: t.findHighestTerm()}
	if next.isEndedBy(t.local.getCommitted(), t.findLeaderTerm()) {
		return protocol.Errorf(protocol.CodeMembershipRefused,
			"the voters have a leader, so no recovery waits for a lost voter; use `peerlog member remove`")
	}
	if !slices.Equal(next.raftIDs, t.declaration.raftIDs) {
		t.config.Logger.Warn("an admin has declared voters lost", "voters", names)
	}
	t.declaration = next
	return nil
}

func (t *lossTracker) tickDeclaration() {
	if len(t.declaration.raftIDs) > 0 && t.declaration.isEndedBy(t.local.getCommitted(), t.findLeaderTerm()) {
		t.config.Logger.Info("the declaration of lost voters has ended with a commit")
		t.declaration = declaration{}
	}
}

// pollCounter orders polls and votes. A report echoes the sequence of its poll.
type pollCounter struct {
	sequence uint64 // of the last poll; never 0
	// grantSequence is the value of sequence when this voter last counted a vote or a pre-vote.
	grantSequence uint64
}

func (c *pollCounter) expireReports() { c.grantSequence = c.sequence }

// isAfterLastGrant reports whether the report that echoes sequence was made after every vote that has been counted.
func (c *pollCounter) isAfterLastGrant(sequence uint64) bool {
	if sequence == 0 {
		return true // a voter of protocol version 2 echoes nothing
	}
	isForEarlierProcess := sequence > c.sequence
	return sequence > c.grantSequence && !isForEarlierProcess
}

// getElectionRule omits the voters that are declared lost, or have recently reported a loss. It decides pre-votes.
func (t *lossTracker) getElectionRule() quorumRule {
	return t.buildRule(t.isReportedLost)
}

// getConfirmedRule decides votes. It takes only the reports that were made after the last vote, because an earlier one
// may be outdated: while this process was paused, that voter may have caught up, and become the only intact holder
// of a write. After the votes it cannot, since the electors refuse the entries of earlier terms.
func (t *lossTracker) getConfirmedRule() quorumRule {
	return t.buildRule(func(voter *peer) bool {
		return t.isReportedLost(voter) && t.polls.isAfterLastGrant(voter.report.pollSequence)
	})
}

func (t *lossTracker) buildRule(hasReportedLoss func(*peer) bool) quorumRule {
	var rule quorumRule
	for _, voter := range t.voters {
		if hasReportedLoss(voter) || slices.Contains(t.declaration.raftIDs, voter.id) {
			rule.lostIDs = append(rule.lostIDs, voter.id)
		}
	}
	return rule
}

func (t *lossTracker) isReportedLost(voter *peer) bool {
	if voter == t.self {
		return t.local.diskStatus == DiskLost
	}
	return t.hasReport(voter) && voter.report.diskStatus == DiskLost
}

// confirmLosses asks for the reports that getConfirmedRule needs, unless a poll has left since the last vote.
func (e *election) confirmLosses() {
	if e.losses.polls.sequence == e.losses.polls.grantSequence {
		e.driver.Poll()
	}
}

// handleLossReport continues an election that waits for the confirmation of a loss.
func (e *election) handleLossReport() {
	if e.local.mode == modeRaft && e.local.replica.role == raft.StateCandidate {
		e.releaseGrants()
		e.driver.processReady()
	}
}

// findLeaderTerm returns the term of a leader that this voter is in contact with, or 0.
func (t *lossTracker) findLeaderTerm() uint64 {
	if t.local.mode == modeRaft && t.election.hasLiveLeader() {
		return t.local.replica.state.Term
	}
	if leader := t.findReportedLeader(); leader != nil {
		return leader.report.term
	}
	return 0
}

// findHighestTerm returns the highest term of this voter and of the recent reports.
func (t *lossTracker) findHighestTerm() uint64 {
	term := t.local.getTerm()
	for _, p := range t.peers {
		if t.hasReport(p) {
			term = max(term, p.report.term)
		}
	}
	return term
}
