package core

import (
	"fmt"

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
	*voterGroup
	publishStatus func()
	fail          func(error)

	// pendingVersion is a member list version that a majority of the applied list may not have applied, or 0.
	pendingVersion uint64
	completionTick int64
	isRemoved      bool  // this process has applied its own removal
	refusedTicks   int64 // for how long a majority has refused this voter's key
}

func (c *voterChange) begin() { c.pendingVersion = c.members.Version() }

// getCompletedVersion returns the highest member list version that waits for no voter change.
func (c *voterChange) getCompletedVersion() uint64 {
	if c.pendingVersion != 0 {
		return c.pendingVersion - 1
	}
	return c.getMembersVersion()
}

// checkCompletion ends a pending change once a majority of the new list has applied it, which
// a voter does only after it has synced the commit index.
func (c *voterChange) checkCompletion() {
	if c.pendingVersion == 0 {
		return
	}
	appliedCount := c.countOtherVoters(func(p *peer) bool {
		// A voter that has applied this voter's removal no longer answers it.
		return p.report.membersVersion >= c.pendingVersion || c.isRemoved && p.link.GetState().IsRefused
	})
	if c.isVoter() {
		appliedCount++
	}
	if appliedCount >= c.getMajority() {
		c.pendingVersion, c.completionTick = 0, c.now
		c.publishStatus()
	}
}

// tick stops a voter whose removal is complete, or that missed it: the other voters then refuse its key.
func (c *voterChange) tick() {
	c.checkCompletion()
	// PollTicks lets the last responses leave.
	isComplete := c.pendingVersion == 0 && c.now-c.completionTick >= PollTicks
	if c.isRemoved && isComplete && !c.isListedAgain() {
		c.fail(ErrRemoved)
		return
	}
	refusalCount := c.countOtherVoters(func(p *peer) bool { return p.link.GetState().IsRefused })
	otherCount := c.countOtherVoters(func(*peer) bool { return true })
	// The refusing voters may lack a later addition, which this voter can copy from the one that has it.
	canCopyNewerList := c.findReport(c.hasNewerList) != nil
	if refusalCount == 0 || refusalCount < min(c.getMajority(), otherCount) || canCopyNewerList {
		c.refusedTicks = 0
		return
	}
	c.refusedTicks++
	if c.refusedTicks > refusalTicks {
		c.fail(fmt.Errorf("%w: %d of the %d voters in its member list refuse its key",
			ErrRemoved, refusalCount, len(c.voters)))
	}
}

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
