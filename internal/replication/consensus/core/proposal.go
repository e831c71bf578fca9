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

// proposalQueue passes a leader's proposals to Raft, and answers them in order.
type proposalQueue struct {
	*voterGroup
	local  *localState
	host   Host
	driver raftDriver

	lastEpoch uint64 // of this process
	termProposals
}

// termProposals is the part of a proposalQueue that each term begins anew.
type termProposals struct {
	epoch uint64 // 0 while proposals are refused
	// The next epoch starts once barrierIndex is applied.
	barrierIndex   uint64
	pending        []Proposal // in proposal order
	committedCount int        // of the first proposals in pending, which reportCommits has passed
	// proposedMembers is the list after every accepted proposal.
	proposedMembers  *membership.List
	voterChangeIndex uint64
}

// advanceLeadership continues a handover, and otherwise lets a leader accept proposals.
func (m *Machine) advanceLeadership() {
	if m.handover.isRunning() {
		m.handover.advance()
	}
	if !m.handover.isRunning() && !m.isStopping {
		m.proposals.beginEpoch()
	}
}

// beginEpoch begins an epoch once the leader is verified and has applied its whole log.
func (q *proposalQueue) beginEpoch() {
	if q.epoch != 0 || !q.local.isLeader() || !q.local.isVerified() {
		return
	}
	r := q.local.replica
	if r.applied.Index < q.barrierIndex || r.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	q.proposedMembers = q.members
	q.lastEpoch++
	q.epoch = q.lastEpoch
	q.driver.publishStatus()
	q.host.BeginProposals(r.state.Term, q.epoch)
}

// endEpoch refuses further proposals. Those already accepted continue.
func (q *proposalQueue) endEpoch() {
	if q.epoch != 0 {
		q.epoch = 0
		q.barrierIndex = q.local.replica.tail.getLast().Index
		q.host.EndProposals()
	}
}

// abandon ends the epoch and answers its proposals now.
func (q *proposalQueue) abandon() {
	q.endEpoch()
	for _, p := range q.pending {
		if p.index == 0 {
			p.Done(ErrNotApplied)
		} else {
			p.Done(ErrUnknown)
		}
	}
	q.pending, q.committedCount = nil, 0
}

func (q *proposalQueue) propose(proposals []Proposal) {
	var entries []*raftpb.Entry
	isDropped := false
	for position := range proposals {
		p := &proposals[position]
		if q.epoch == 0 || p.Epoch != q.epoch || isDropped {
			continue
		}
		index := q.local.replica.tail.getLast().Index + uint64(len(entries)) + 1
		entry := q.buildEntry(p, index)
		isDropped = entry == nil
		if !isDropped {
			p.index = index
			entries = append(entries, entry)
		}
	}
	if len(entries) > 0 && !q.proposeEntries(entries) {
		isDropped = true
		for position := range proposals {
			proposals[position].index = 0
		}
	}
	if isDropped {
		q.endEpoch()
	}
	for _, p := range proposals {
		p.Data = nil
		if p.index != 0 && p.OnAppend != nil {
			p.OnAppend(EntryID{Term: q.local.replica.state.Term, Index: p.index})
		}
		q.pending = append(q.pending, p)
	}
	q.complete()
}

// buildEntry returns the entry for p, or nil if p is not allowed.
func (q *proposalQueue) buildEntry(p *Proposal, index uint64) *raftpb.Entry {
	if len(p.Data) > q.config.MaxEntryBytes {
		q.config.Logger.Error("dropping a proposal above the size limit",
			"bytes", len(p.Data), "limit", q.config.MaxEntryBytes)
		return nil
	}
	entry := &raftpb.Entry{Data: p.Data}
	if p.Members == nil {
		return entry
	}
	changes, voteChangeCount := compareGroups(q.proposedMembers, p.Members)
	if len(changes) > 0 {
		isPending := q.voterChangeIndex > q.local.replica.applied.Index
		isSingleChange := voteChangeCount <= 1 || swapsVacantSeat(q.proposedMembers, p.Members)
		if isPending || !isSingleChange || hasReassignedID(q.proposedMembers, p.Members) {
			q.config.Logger.Warn("dropping a member list that changes more than one voter at a time",
				"changed_voters", voteChangeCount, "is_earlier_change_pending", isPending)
			return nil
		}
		if q.promotesUnverifiedLearner(p.Members) {
			q.config.Logger.Warn("dropping a member list that promotes a learner that is not verified")
			return nil
		}
		entry.Type, q.voterChangeIndex = typeVoterChange.Enum(), index
	}
	q.proposedMembers = p.Members
	return entry
}

func (q *proposalQueue) proposeEntries(entries []*raftpb.Entry) (isAccepted bool) {
	isAccepted = q.local.replica.raft.proposeEntries(entries)
	if !isAccepted && q.voterChangeIndex > q.local.replica.tail.getLast().Index {
		q.voterChangeIndex = 0
	}
	q.driver.processReady()
	return isAccepted
}

// reportCommits calls OnCommit for the proposals that have committed since the last call.
func (q *proposalQueue) reportCommits() {
	for ; q.committedCount < len(q.pending); q.committedCount++ {
		p := &q.pending[q.committedCount]
		if p.index != 0 && p.index > q.local.replica.state.Commit {
			return
		}
		if p.index != 0 && p.OnCommit != nil {
			p.OnCommit()
		}
	}
}

// complete answers the proposals whose outcome is known. A leader never
// replaces its own entries, and abandonProposals runs before a follower applies
// anything, so an applied index here holds the entry that was proposed.
func (q *proposalQueue) complete() {
	q.reportCommits()
	for len(q.pending) > 0 {
		p := q.pending[0]
		if p.index != 0 && p.index > q.local.replica.applied.Index {
			return
		}
		q.pending[0] = Proposal{}
		q.pending = q.pending[1:]
		q.committedCount--
		if p.index == 0 {
			p.Done(ErrNotApplied)
		} else {
			p.Done(nil)
		}
	}
}
