package core

import (
	"slices"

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

// listLostVoters returns the Raft IDs of the voters that have recently reported a loss, or are declared lost.
// A report may be outdated, which is safe while its voter counts among the minority of bad disks.
func (m *Machine) listLostVoters() (raftIDs []uint64) {
	for _, voter := range m.voters {
		if m.isReportedLost(voter) || slices.Contains(m.declaration.raftIDs, voter.id) {
			raftIDs = append(raftIDs, voter.id)
		}
	}
	return raftIDs
}

func (m *Machine) isReportedLost(voter *peer) bool {
	if voter == m.self {
		return m.trust == TrustLost
	}
	return m.hasReport(voter) && voter.report.trust == TrustLost
}

// getElectionRule returns the rule for the votes that this voter counts now.
func (m *Machine) getElectionRule() quorumRule {
	return quorumRule{lostIDs: m.listLostVoters(), isForced: m.isRecoveryForced()}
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
