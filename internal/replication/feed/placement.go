package feed

import (
	"encoding/binary"

	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	// leavesPerVoter is the mean above which further leaves belong on followers. It is below
	// DefaultMaxLeaves, or the surplus leaves would keep asking voters that are full.
	leavesPerVoter = 192
	// leafFreeDepth spreads the leaves that belong on followers over all but the deepest.
	leafFreeDepth = 3
	// An upstream is crowded at 1.25 times the mean number of leaves plus crowdingMargin.
	crowdingMargin = 3
)

// roleCounts is the number of members with each role. followerCount excludes the feed servers.
type roleCounts struct{ voterCount, serverCount, followerCount, leafCount int }

func (c *roleCounts) addMember(member *membership.Member) {
	switch {
	case member.Role == membership.RoleVoter:
		c.voterCount++
	case member.FeedServer:
		c.serverCount++
	case member.Role == membership.RoleFollower:
		c.followerCount++
	case member.Role == membership.RoleLeaf:
		c.leafCount++
	}
}

// roster holds what the placement of children needs to know about a member list. It is immutable.
type roster struct {
	members *membership.List
	total   roleCounts
	bySite  map[string]roleCounts
}

func newRoster(members *membership.List) *roster {
	r := &roster{members: members, bySite: map[string]roleCounts{}}
	if members == nil {
		return r
	}
	for member := range members.All() {
		site := r.bySite[member.Site]
		site.addMember(member)
		r.bySite[member.Site] = site
		r.total.addMember(member)
	}
	return r
}

// getVoterShare returns the fraction of the leaves that belong on voters. It is 0 if the only voter leads.
func (r *roster) getVoterShare() float64 {
	if r.total.followerCount == 0 {
		return 1
	}
	capacity := leavesPerVoter * (r.total.voterCount - 1)
	return min(1, float64(capacity)/float64(max(1, r.total.leafCount)))
}

// placement is what a child's preferences depend on.
type placement struct {
	child *membership.Member
	// pinned is the follower that the operator chose for a leaf, or nil.
	pinned        *membership.Member
	hasLongReplay bool
}

// newPlacement ignores pinnedName unless child is a leaf and the name is a follower's.
func (r *roster) newPlacement(child *membership.Member, pinnedName string) placement {
	pinned := r.members.FindByName(pinnedName)
	if child.Role != membership.RoleLeaf || pinned == nil || pinned.Role != membership.RoleFollower {
		return placement{child: child}
	}
	return placement{child: child, pinned: pinned}
}

// isPreferredForLeaf reports whether upstream is of the kind that should feed the leaf of p.
func (r *roster) isPreferredForLeaf(p placement, upstream *membership.Member) bool {
	isFollower := upstream.Role == membership.RoleFollower
	switch {
	case p.pinned != nil:
		return upstream == p.pinned
	case p.hasLongReplay && r.total.followerCount > 0:
		return isFollower
	}
	// Keys are uniformly distributed, so both ends select the same leaves without any state.
	quantile := float64(binary.LittleEndian.Uint32(p.child.Key[:])) / (1 << 32)
	belongsOnVoter := quantile < r.getVoterShare()
	return belongsOnVoter != isFollower
}

// computePlacementCost returns the part of the cost that follows from the
// member list and from the upstream's depth, which is 0 for a voter.
func (r *roster) computePlacementCost(p placement, upstream *membership.Member, depth int) int {
	switch {
	case upstream == p.pinned:
		return 0
	case bypassesFeedServers(r.members, p.child, upstream):
		// The tree still ranks such upstreams. With costCrowded, the sum stays below costRelayed.
		return costFallback + min(r.computeTreeCost(p, upstream, depth), costOtherSite+maxDepthCost)
	case upstream.FeedServer && !p.child.FeedServer:
		return computeServerCost(p, upstream, depth)
	}
	return r.computeTreeCost(p, upstream, depth)
}

func computeSiteCost(child, upstream *membership.Member) int {
	if child.Site != upstream.Site {
		return costOtherSite
	}
	return 0
}

// computeTreeCost is computePlacementCost for a list without feed servers, and for the feed servers as children.
func (r *roster) computeTreeCost(p placement, upstream *membership.Member, depth int) int {
	cost := computeSiteCost(p.child, upstream)
	if p.child.Role == membership.RoleLeaf {
		depth = max(0, depth-leafFreeDepth)
		if !r.isPreferredForLeaf(p, upstream) {
			cost += costFallback
		}
	}
	return cost + min(depth, maxDepthCost)
}

// getCrowdedLeafCount returns the number of leaves at which upstream has costCrowded. leader may be nil.
func (r *roster) getCrowdedLeafCount(upstream, leader *membership.Member) int {
	total, site := r.total, r.bySite[upstream.Site]
	share, totalCount, siteCount := 1-r.getVoterShare(), total.followerCount, site.followerCount
	if upstream.Role == membership.RoleVoter {
		share, totalCount, siteCount = r.getVoterShare(), total.voterCount-1, site.voterCount
		if leader != nil && leader.Site == upstream.Site {
			siteCount--
		}
	}
	meanCount := share * float64(max(total.leafCount/max(1, totalCount), site.leafCount/max(1, siteCount)))
	return int(1.25*meanCount) + crowdingMargin
}
