package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// refusalTicks is for how long a majority must refuse a voter's key before it concludes that it was removed.
const refusalTicks = 10 * ElectionTicks

// maxLearnerLag is about half a second of batches at the highest batch rate.
const maxLearnerLag = 500

// IsCaughtUp reports whether the voter is active, and near enough to commitIndex for a promotion.
func (p PeerProgress) IsCaughtUp(commitIndex uint64) bool {
	return p.IsActive && p.MatchIndex > 0 && p.MatchIndex+maxLearnerLag >= commitIndex
}

// voterChange tracks the completion of the last applied voter change (R10), and this voter's removal.
type voterChange struct {
	// pendingVersion is a member list version that a majority of the applied list may not have applied, or 0.
	pendingVersion uint64
	completionTick int64
	isRemoved      bool  // this process has applied its own removal
	refusedTicks   int64 // for how long a majority has refused this voter's key
}

func (m *Machine) beginVoterChange() { m.change.pendingVersion = m.members.Version() }

// getCompletedVersion returns the highest member list version that waits for no voter change.
func (m *Machine) getCompletedVersion() uint64 {
	if m.change.pendingVersion != 0 {
		return m.change.pendingVersion - 1
	}
	return m.getMembersVersion()
}

func (m *Machine) getMembersVersion() uint64 {
	if m.members == nil {
		return 0
	}
	return m.members.Version()
}

// checkCompletion ends a pending change once a majority of the new list has applied it, which
// a voter does only after it has synced the commit index.
func (m *Machine) checkCompletion() {
	change := &m.change
	if change.pendingVersion == 0 {
		return
	}
	appliedCount := m.countOtherVoters(func(p *peer) bool {
		// A voter that has applied this voter's removal no longer answers it.
		return p.report.membersVersion >= change.pendingVersion || change.isRemoved && p.link.GetState().IsRefused
	})
	if m.isVoter() {
		appliedCount++
	}
	if appliedCount >= m.getMajority() {
		change.pendingVersion, change.completionTick = 0, m.now
		m.publishStatus()
	}
}

// tickVoterChange stops a voter whose removal is complete, or that missed it: the other voters then refuse its key.
func (m *Machine) tickVoterChange() {
	change := &m.change
	m.checkCompletion()
	// PollTicks lets the last responses leave.
	isComplete := change.pendingVersion == 0 && m.now-change.completionTick >= PollTicks
	if change.isRemoved && isComplete && !m.isListedAgain() {
		m.host.Fail(ErrRemoved)
		return
	}
	refusalCount := m.countOtherVoters(func(p *peer) bool { return p.link.GetState().IsRefused })
	otherCount := m.countOtherVoters(func(*peer) bool { return true })
	// The refusing voters may lack a later addition, which this voter can copy from the one that has it.
	canCopyNewerList := m.findReport(m.hasNewerList) != nil
	if refusalCount == 0 || refusalCount < min(m.getMajority(), otherCount) || canCopyNewerList {
		change.refusedTicks = 0
		return
	}
	change.refusedTicks++
	if change.refusedTicks > refusalTicks {
		m.host.Fail(fmt.Errorf("%w: %d of the %d voters in its member list refuse its key",
			ErrRemoved, refusalCount, len(m.voters)))
	}
}

// isListedAgain reports whether a later list reverses the removal or demotion that this voter has applied.
// A voter reports only to the keys in its list.
func (m *Machine) isListedAgain() bool {
	return slices.ContainsFunc(m.peers, func(p *peer) bool { return m.hasNewerList(p.report) })
}

func (m *Machine) hasNewerList(r report) bool { return r.membersVersion > m.getMembersVersion() }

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

// findSameVoter returns the member of members that has voter's key and Raft ID, or nil.
func findSameVoter(members *membership.List, voter *membership.Member) *membership.Member {
	found := members.FindByKey(voter.Key)
	if found == nil || found.Role != membership.RoleVoter || found.RaftID != voter.RaftID {
		return nil
	}
	return found
}

// compareGroups returns the steps from the Raft group of previous to that of next,
// and how many of them change who votes. New voters come first, so that no
// intermediate group is empty.
func compareGroups(previous, next *membership.List) (changes []*raftpb.ConfChange, voteChangeCount int) {
	newChange := func(changeType raftpb.ConfChangeType, voter *membership.Member) *raftpb.ConfChange {
		return &raftpb.ConfChange{Type: &changeType, NodeId: new(voter.RaftID)}
	}
	var others []*raftpb.ConfChange
	for _, voter := range next.FilterByRole(membership.RoleVoter) {
		old := findSameVoter(previous, voter)
		switch {
		case old != nil && old.Learner == voter.Learner:
		case !voter.Learner:
			changes = append(changes, newChange(raftpb.ConfChangeAddNode, voter))
			voteChangeCount++
		default:
			others = append(others, newChange(raftpb.ConfChangeAddLearnerNode, voter))
			if old != nil {
				voteChangeCount++
			}
		}
	}
	for _, old := range previous.FilterByRole(membership.RoleVoter) {
		if findSameVoter(next, old) != nil {
			continue
		}
		others = append(others, newChange(raftpb.ConfChangeRemoveNode, old))
		if !old.Learner {
			voteChangeCount++
		}
	}
	return append(changes, others...), voteChangeCount
}

// swapsVacantSeat reports whether next differs from previous only in that one voter leaves or takes a vacant seat.
// That is one change: the seat never responds, so each quorum of the list that has it is a quorum of the other list.
func swapsVacantSeat(previous, next *membership.List) bool {
	left, joined := listVotersOnlyIn(previous, next), listVotersOnlyIn(next, previous)
	return len(left) == 1 && len(joined) == 1 && left[0].IsVacantSeat() != joined[0].IsVacantSeat()
}

// listVotersOnlyIn returns the members that have a vote in members, and none in others.
func listVotersOnlyIn(members, others *membership.List) (voters []*membership.Member) {
	for _, voter := range members.FilterByRole(membership.RoleVoter) {
		other := findSameVoter(others, voter)
		if !voter.Learner && (other == nil || other.Learner) {
			voters = append(voters, voter)
		}
	}
	return voters
}

// hasReassignedID reports whether a Raft ID names different keys in the two lists.
func hasReassignedID(previous, next *membership.List) bool {
	keys := map[uint64]identity.Key{}
	for _, members := range []*membership.List{previous, next} {
		for _, voter := range members.FilterByRole(membership.RoleVoter) {
			key, isKnown := keys[voter.RaftID]
			if isKnown && key != voter.Key {
				return true
			}
			keys[voter.RaftID] = voter.Key
		}
	}
	return false
}

// promotesUnverifiedLearner reports whether next gives a vote to a learner that does not count as verified.
func (m *Machine) promotesUnverifiedLearner(next *membership.List) bool {
	for _, p := range m.peers {
		member := next.FindByKey(p.key)
		isPromoted := p.isLearner && member != nil && member.Role == membership.RoleVoter && !member.Learner
		if isPromoted && p.responseTrust != TrustVerified {
			return true
		}
	}
	return false
}
