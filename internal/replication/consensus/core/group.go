package core

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// environment is the configuration and the time, which every part of a Machine shares.
type environment struct {
	config *Config
	now    int64 // ticks received
}

// voterGroup holds the applied member list and this voter's record of each voter in it.
// Only Machine.setMembers changes the list.
type voterGroup struct {
	*environment
	members *membership.List
	self    *peer   // its id is 0 while members does not list this voter; it has no link
	peers   []*peer // the other voters and learners, in member list order
	voters  []*peer // self and peers, except learners
}

func (g *voterGroup) findPeer(id uint64) *peer {
	for _, p := range g.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (g *voterGroup) findPeerByKey(key identity.Key) *peer {
	for _, p := range g.peers {
		if p.key == key {
			return p
		}
	}
	return nil
}

func (g *voterGroup) isActive(p *peer) bool { return g.now-p.lastReceiveTick <= ElectionTicks }

func (g *voterGroup) isVoter() bool { return g.self.id != 0 && !g.self.isLearner }

func (g *voterGroup) isOtherVoter(id uint64) bool {
	p := g.findPeer(id)
	return p != nil && !p.isLearner
}

func (g *voterGroup) getMajority() int { return countMajority(len(g.voters)) }

// countOtherVoters counts the peers, except learners, that satisfy predicate.
func (g *voterGroup) countOtherVoters(predicate func(*peer) bool) (count int) {
	for _, p := range g.peers {
		if !p.isLearner && predicate(p) {
			count++
		}
	}
	return count
}

func (g *voterGroup) canSucceed(p *peer) bool {
	return !p.isLearner && !p.isUnhealthy && g.isActive(p) && p.responseStatus == DiskVerified
}

func (g *voterGroup) hasCondition(p *peer, maxAgeTicks int64) bool {
	return p.condition.tick != 0 && g.now-p.condition.tick <= maxAgeTicks
}

func (g *voterGroup) hasReport(p *peer) bool { return g.now-p.report.tick <= reportTicks }

// findReport returns the first peer with a recent report that satisfies predicate, or nil.
func (g *voterGroup) findReport(predicate func(report) bool) *peer {
	for _, p := range g.peers {
		if g.hasReport(p) && predicate(p.report) {
			return p
		}
	}
	return nil
}

// findReportedLeader returns the peer that claims to lead the highest term, or nil.
func (g *voterGroup) findReportedLeader() (leader *peer) {
	for _, p := range g.peers {
		if g.hasReport(p) && p.report.flags.Has(FlagIsLeader) && (leader == nil || p.report.term > leader.report.term) {
			leader = p
		}
	}
	return leader
}

func (g *voterGroup) isLeaderReported() bool {
	return g.findReport(func(r report) bool { return r.flags.Has(FlagHasLeader) }) != nil
}

func (g *voterGroup) getMembersVersion() uint64 {
	if g.members == nil {
		return 0
	}
	return g.members.Version()
}

func (g *voterGroup) hasNewerList(r report) bool { return r.membersVersion > g.getMembersVersion() }

// isListedAgain reports whether a later list reverses the removal or demotion that this voter has applied.
// A voter reports only to the keys in its list.
func (g *voterGroup) isListedAgain() bool {
	return slices.ContainsFunc(g.peers, func(p *peer) bool { return g.hasNewerList(p.report) })
}

// listVoterNames returns the names of the voters with raftIDs, in member list order.
func (g *voterGroup) listVoterNames(raftIDs []uint64) (names []string) {
	if len(raftIDs) == 0 {
		return nil
	}
	for _, member := range g.members.FilterByRole(membership.RoleVoter) {
		if slices.Contains(raftIDs, member.RaftID) {
			names = append(names, member.Name)
		}
	}
	return names
}

// findVoterIDs returns the sorted and distinct Raft IDs of the other voters with names.
func (g *voterGroup) findVoterIDs(names []string) ([]uint64, error) {
	if g.members == nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "this voter has no member list")
	}
	var raftIDs []uint64
	for _, name := range names {
		member := g.members.FindByName(name)
		switch {
		case member == nil || member.Role != membership.RoleVoter:
			return nil, protocol.Errorf(protocol.CodeMembershipRefused, "no voter is named %q", name)
		case member.Learner:
			return nil, protocol.Errorf(protocol.CodeMembershipRefused, "%q is a learner, which no quorum includes", name)
		case member.Key == g.self.key:
			return nil, protocol.Errorf(protocol.CodeMembershipRefused, "%q is this voter, which is not lost", name)
		}
		raftIDs = append(raftIDs, member.RaftID)
	}
	slices.Sort(raftIDs)
	return slices.Compact(raftIDs), nil
}

// promotesUnverifiedLearner reports whether next gives a vote to a learner that does not count as verified.
func (g *voterGroup) promotesUnverifiedLearner(next *membership.List) bool {
	for _, p := range g.peers {
		member := next.FindByKey(p.key)
		isPromoted := p.isLearner && member != nil && member.Role == membership.RoleVoter && !member.Learner
		if isPromoted && p.responseStatus != DiskVerified {
			return true
		}
	}
	return false
}
