package feed

import (
	"slices"

	"github.com/delvane/peerlog/internal/format/membership"
)

// standbyServerCount is the number of neighbors of a follower that a feed server feeds: one in another site, for the
// loss of its own, and one in its own.
const standbyServerCount = 2

// neighborRule says which members may fill one of a node's neighbor slots. The zero value leaves the slot empty.
type neighborRule struct {
	allowsVoters    bool
	allowsServers   bool
	allowsFollowers bool // feed servers included
	// needsSmallFleet makes a draw skip the voters if there are enough followers, so that the voters' work does not
	// grow with the fleet.
	needsSmallFleet  bool
	prefersOtherSite bool
}

// getNeighborRule returns the rule of slot, counted from 0. It follows the latest upstream, so a node that has fallen
// back from the feed servers to the tree also has the tree's neighbors.
func (r *receiver) getNeighborRule(slot int) neighborRule {
	members := r.getMembers()
	self, upstream := members.FindByKey(r.transport.Self()), members.FindByKey(r.getStatus().LastUpstream)
	switch {
	case self == nil:
		return neighborRule{}
	case self.FeedServer:
		return neighborRule{allowsVoters: true, allowsServers: true, prefersOtherSite: slot == 0}
	case belongsOnFeedServer(members, self) && (upstream == nil || upstream.FeedServer):
		return neighborRule{allowsServers: slot < standbyServerCount, prefersOtherSite: slot == 0}
	case self.Role == membership.RoleLeaf:
		// A leaf on a follower must not add to the voters' load.
		return neighborRule{allowsVoters: upstream != nil && upstream.Role == membership.RoleVoter}
	}
	return neighborRule{allowsVoters: true, allowsFollowers: true, needsSmallFleet: true}
}

// prefersSite reports whether the slot of self should be filled from site. A neighbor in another site must outlast the
// loss of the site of upstream, which may be nil, and that of the node's own, to which its subscription returns.
func (r neighborRule) prefersSite(site string, self, upstream *membership.Member) bool {
	if !r.prefersOtherSite {
		return site == self.Site
	}
	return site != self.Site && (upstream == nil || site != upstream.Site)
}

// allows returns false for a nil member.
func (r neighborRule) allows(member *membership.Member) bool {
	switch {
	case member == nil:
		return false
	case member.Role == membership.RoleVoter:
		return r.allowsVoters
	case member.Role == membership.RoleFollower:
		return r.allowsFollowers || r.allowsServers && member.FeedServer
	}
	return false
}

func (r neighborRule) listCandidates(members *membership.List) []*membership.Member {
	var candidates []*membership.Member
	switch {
	case r.allowsFollowers:
		candidates = members.FilterByRole(membership.RoleFollower)
	case r.allowsServers:
		candidates = members.FeedServers()
	}
	if !r.allowsVoters || r.needsSmallFleet && len(candidates) > neighborCount {
		return candidates
	}
	return slices.Concat(candidates, members.FilterByRole(membership.RoleVoter))
}
