package feed

import (
	"cmp"

	"github.com/delvane/peerlog/internal/format/membership"
)

// Where the member list marks feed servers, they alone form the tree below the voters, and the fleet attaches to them.
// The fleet is every leaf and every other follower. See journal/feed-servers.md.

// The default limits of a feed server are several times its usual share, so that it can take that of a lost site.
const (
	DefaultServerMaxChildren = 256
	DefaultServerMaxLeaves   = 16384

	// maxServerDepthCost keeps the sum with costOtherSite and costOverloaded below costFallback.
	maxServerDepthCost = 3
)

// belongsOnFeedServer reports whether child, which may be nil, is in the fleet of a list with feed servers.
func belongsOnFeedServer(members *membership.List, child *membership.Member) bool {
	if child == nil || child.FeedServer || len(members.FeedServers()) == 0 {
		return false
	}
	return child.Role == membership.RoleFollower || child.Role == membership.RoleLeaf
}

// bypassesFeedServers reports whether upstream should feed child only while no feed server can. It ignores a pin.
func bypassesFeedServers(members *membership.List, child, upstream *membership.Member) bool {
	switch {
	case child == nil || upstream == nil || upstream.FeedServer:
		return false
	case child.FeedServer:
		return upstream.Role != membership.RoleVoter
	}
	return belongsOnFeedServer(members, child)
}

// computeServerCost is computePlacementCost for a child in the fleet. A server that a voter feeds has depth 1.
func computeServerCost(p placement, server *membership.Member, depth int) int {
	cost := computeSiteCost(p.child, server) + min(max(0, depth-1), maxServerDepthCost)
	if p.pinned != nil {
		cost += costFallback
	}
	return cost
}

// computeLoadCost returns the cost of the load of a server that has otherCount other children with role.
func (r *roster) computeLoadCost(server *membership.Member, role membership.Role, otherCount int) int {
	total, site := r.total, r.bySite[server.Site]
	totalCount, siteCount := total.followerCount, site.followerCount
	if role == membership.RoleLeaf {
		totalCount, siteCount = total.leafCount, site.leafCount
	}
	share := max(totalCount/total.serverCount, siteCount/site.serverCount)
	switch {
	case otherCount >= 2*share+crowdingMargin:
		return costOverloaded
	case otherCount > share+share/8:
		return costCrowded
	}
	return 0
}

// slotLimits bounds the streams of a Server.
type slotLimits struct {
	// followerCount bounds the children that are followers, and the load at which a neighbor may pull.
	followerCount int
	// leafCount bounds the leaves, and separately their standby streams.
	leafCount     int
	neighborCount int
}

// getSlotLimits returns the limits of a node with config, which depend on its mark in the member list.
func getSlotLimits(config *ServerConfig, isFeedServer bool) slotLimits {
	limits := slotLimits{followerCount: DefaultMaxChildren, leafCount: DefaultMaxLeaves, neighborCount: maxNeighbors}
	if isFeedServer {
		limits = slotLimits{
			followerCount: DefaultServerMaxChildren, leafCount: DefaultServerMaxLeaves,
			neighborCount: standbyServerCount * DefaultServerMaxChildren,
		}
	}
	limits.leafCount = cmp.Or(config.MaxLeaves, limits.leafCount)
	if config.MaxChildren != nil {
		limits.followerCount = *config.MaxChildren
	}
	if limits.followerCount == 0 { // a neighbor pulls the whole log
		limits.neighborCount = 0
	}
	return limits
}
