package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/delvane/peerlog/internal/format/membership"
)

// Proposal is one batch to log. Raft accepts either all proposals of an epoch or a prefix of them.
type Proposal struct {
	Epoch uint64 // from Host.BeginProposals
	Data  []byte
	// Members is the batch's new member list, or nil.
	Members *membership.List
	// Done is called once, in proposal order, with nil, ErrNotApplied or ErrUnknown.
	Done func(error)
	// OnAppend and OnCommit may be nil. They are called in that order and before Done, as far as
	// the proposal gets in this term. A commit does not wait for this voter's own disk.
	OnAppend func(EntryID)
	OnCommit func()

	index uint64 // 0 if Raft did not accept it
}

// advanceLeadership begins an epoch once the leader is verified and has applied its whole log.
func (m *Machine) advanceLeadership() {
	if m.handover != nil {
		m.advanceHandover()
	}
	state := &m.leader
	if state.epoch != 0 || m.handover != nil || m.isStopping || !m.isLeader() || !m.isVerified() {
		return
	}
	r := m.replica
	if r.applied.Index < state.barrierIndex || r.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	state.proposedMembers = m.members
	state.lastEpoch++
	state.epoch = state.lastEpoch
	m.publishStatus()
	m.host.BeginProposals(r.state.Term, state.epoch)
}

// endEpoch refuses further proposals. Those already accepted continue.
func (m *Machine) endEpoch() {
	if m.leader.epoch != 0 {
		m.leader.epoch = 0
		m.leader.barrierIndex = m.replica.tail.getLast().Index
		m.host.EndProposals()
	}
}

// abandonProposals ends the epoch and answers its proposals now.
func (m *Machine) abandonProposals() {
	m.endEpoch()
	for _, p := range m.leader.pending {
		if p.index == 0 {
			p.Done(ErrNotApplied)
		} else {
			p.Done(ErrUnknown)
		}
	}
	m.leader.pending, m.leader.committedCount = nil, 0
}

// Propose passes proposals to Raft as one message. It takes ownership of the slice.
func (m *Machine) Propose(proposals []Proposal) {
	state := &m.leader
	var entries []*raftpb.Entry
	isDropped := false
	for position := range proposals {
		p := &proposals[position]
		if state.epoch == 0 || p.Epoch != state.epoch || isDropped {
			continue
		}
		index := m.replica.tail.getLast().Index + uint64(len(entries)) + 1
		entry := m.buildEntry(p, index)
		isDropped = entry == nil
		if !isDropped {
			p.index = index
			entries = append(entries, entry)
		}
	}
	if len(entries) > 0 && !m.proposeEntries(entries) {
		isDropped = true
		for position := range proposals {
			proposals[position].index = 0
		}
	}
	if isDropped {
		m.endEpoch()
	}
	for _, p := range proposals {
		p.Data = nil
		if p.index != 0 && p.OnAppend != nil {
			p.OnAppend(EntryID{Term: m.replica.state.Term, Index: p.index})
		}
		state.pending = append(state.pending, p)
	}
	m.completeProposals()
}

// buildEntry returns the entry for p, or nil if p is not allowed.
func (m *Machine) buildEntry(p *Proposal, index uint64) *raftpb.Entry {
	if len(p.Data) > m.config.MaxEntryBytes {
		m.config.Logger.Error("dropping a proposal above the size limit",
			"bytes", len(p.Data), "limit", m.config.MaxEntryBytes)
		return nil
	}
	entry := &raftpb.Entry{Data: p.Data}
	if p.Members == nil {
		return entry
	}
	state := &m.leader
	changes, voteChangeCount := compareGroups(state.proposedMembers, p.Members)
	if len(changes) > 0 {
		isPending := state.voterChangeIndex > m.replica.applied.Index
		isSingleChange := voteChangeCount <= 1 || swapsVacantSeat(state.proposedMembers, p.Members)
		if isPending || !isSingleChange || hasReassignedID(state.proposedMembers, p.Members) {
			m.config.Logger.Warn("dropping a member list that changes more than one voter at a time",
				"changed_voters", voteChangeCount, "is_earlier_change_pending", isPending)
			return nil
		}
		if m.promotesUnverifiedLearner(p.Members) {
			m.config.Logger.Warn("dropping a member list that promotes a learner that is not verified")
			return nil
		}
		entry.Type, state.voterChangeIndex = typeVoterChange.Enum(), index
	}
	state.proposedMembers = p.Members
	return entry
}

func (m *Machine) proposeEntries(entries []*raftpb.Entry) (isAccepted bool) {
	isAccepted = m.replica.raft.proposeEntries(entries)
	if !isAccepted && m.leader.voterChangeIndex > m.replica.tail.getLast().Index {
		m.leader.voterChangeIndex = 0
	}
	m.processReady()
	return isAccepted
}

// reportCommits calls OnCommit for the proposals that have committed since the last call.
func (m *Machine) reportCommits() {
	state := &m.leader
	for ; state.committedCount < len(state.pending); state.committedCount++ {
		p := &state.pending[state.committedCount]
		if p.index != 0 && p.index > m.replica.state.Commit {
			return
		}
		if p.index != 0 && p.OnCommit != nil {
			p.OnCommit()
		}
	}
}

// completeProposals answers the proposals whose outcome is known. A leader never
// replaces its own entries, and abandonProposals runs before a follower applies
// anything, so an applied index here holds the entry that was proposed.
func (m *Machine) completeProposals() {
	state := &m.leader
	m.reportCommits()
	for len(state.pending) > 0 {
		p := state.pending[0]
		if p.index != 0 && p.index > m.replica.applied.Index {
			return
		}
		state.pending[0] = Proposal{}
		state.pending = state.pending[1:]
		state.committedCount--
		if p.index == 0 {
			p.Done(ErrNotApplied)
		} else {
			p.Done(nil)
		}
	}
}
