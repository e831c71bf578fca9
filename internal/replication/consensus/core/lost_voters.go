package core

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/delvane/peerlog/internal/format/membership"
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

// DeclareLost replaces this voter's declaration by one of the voters with names. An empty list withdraws it.
// Its errors are *protocol.Error.
func (m *Machine) DeclareLost(names []string) error {
	if len(names) == 0 {
		m.declaration = declaration{}
		m.publishStatus()
		return nil
	}
	raftIDs, err := m.findVoterIDs(names)
	if err != nil {
		return err
	}
	remainingCount := len(m.voters) - len(raftIDs)
	if requiredCount := CountRecoveryQuorum(len(m.voters)); remainingCount < requiredCount {
		return protocol.Errorf(protocol.CodeMembershipRefused,
			"a recovery needs %d of the %d voters, and this declaration leaves %d",
			requiredCount, len(m.voters), remainingCount)
	}
	next := declaration{raftIDs: raftIDs, term: m.findHighestTerm()}
	if next.isEndedBy(m.getCommitted(), m.findLeaderTerm()) {
		return protocol.Errorf(protocol.CodeMembershipRefused,
			"the voters have a leader, so no recovery waits for a lost voter; use `peerlog member remove`")
	}
	if !slices.Equal(next.raftIDs, m.declaration.raftIDs) {
		m.config.Logger.Warn("an admin has declared voters lost", "voters", names)
	}
	m.declaration = next
	m.publishStatus()
	return nil
}

// findVoterIDs returns the sorted and distinct Raft IDs of the other voters with names.
func (m *Machine) findVoterIDs(names []string) ([]uint64, error) {
	if m.members == nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "this voter has no member list")
	}
	var raftIDs []uint64
	for _, name := range names {
		member := m.members.FindByName(name)
		switch {
		case member == nil || member.Role != membership.RoleVoter:
			return nil, protocol.Errorf(protocol.CodeMembershipRefused, "no voter is named %q", name)
		case member.Learner:
			return nil, protocol.Errorf(protocol.CodeMembershipRefused, "%q is a learner, which no quorum includes", name)
		case member.Key == m.self.key:
			return nil, protocol.Errorf(protocol.CodeMembershipRefused, "%q is this voter, which is not lost", name)
		}
		raftIDs = append(raftIDs, member.RaftID)
	}
	slices.Sort(raftIDs)
	return slices.Compact(raftIDs), nil
}

func (m *Machine) tickDeclaration() {
	if len(m.declaration.raftIDs) > 0 && m.declaration.isEndedBy(m.getCommitted(), m.findLeaderTerm()) {
		m.config.Logger.Info("the declaration of lost voters has ended with a commit")
		m.declaration = declaration{}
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
func (m *Machine) getElectionRule() quorumRule {
	return m.buildRule(m.isReportedLost)
}

// getConfirmedRule decides votes. It takes only the reports that were made after the last vote, because an earlier one
// may be outdated: while this process was paused, that voter may have caught up, and become the only intact holder
// of a write. After the votes it cannot, since the electors refuse the entries of earlier terms.
func (m *Machine) getConfirmedRule() quorumRule {
	return m.buildRule(func(voter *peer) bool {
		return m.isReportedLost(voter) && m.polls.isAfterLastGrant(voter.report.pollSequence)
	})
}

func (m *Machine) buildRule(hasReportedLoss func(*peer) bool) quorumRule {
	var rule quorumRule
	for _, voter := range m.voters {
		if hasReportedLoss(voter) || slices.Contains(m.declaration.raftIDs, voter.id) {
			rule.lostIDs = append(rule.lostIDs, voter.id)
		}
	}
	return rule
}

func (m *Machine) isReportedLost(voter *peer) bool {
	if voter == m.self {
		return m.trust == TrustLost
	}
	return m.hasReport(voter) && voter.report.trust == TrustLost
}

// confirmLosses asks for the reports that getConfirmedRule needs, unless a poll has left since the last vote.
func (m *Machine) confirmLosses() {
	if m.polls.sequence == m.polls.grantSequence {
		m.Poll()
	}
}

// handleLossReport continues an election that waits for the confirmation of a loss.
func (m *Machine) handleLossReport() {
	if m.mode == modeRaft && m.replica.role == raft.StateCandidate {
		m.releaseGrants()
		m.processReady()
	}
}

// getCommitted returns the last entry that this voter knows to be committed.
func (m *Machine) getCommitted() EntryID {
	if m.mode == modeRaft {
		return m.replica.getCommitted()
	}
	return m.copy.applied.EntryID
}

// findLeaderTerm returns the term of a leader that this voter is in contact with, or 0.
func (m *Machine) findLeaderTerm() uint64 {
	if m.mode == modeRaft && m.hasLiveLeader() {
		return m.replica.state.Term
	}
	if leader := m.findReportedLeader(); leader != nil {
		return leader.report.term
	}
	return 0
}

// findHighestTerm returns the highest term of this voter and of the recent reports.
func (m *Machine) findHighestTerm() uint64 {
	term := m.buildReport().Term
	for _, p := range m.peers {
		if m.hasReport(p) {
			term = max(term, p.report.term)
		}
	}
	return term
}
