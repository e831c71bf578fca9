package feed

import (
	"context"
	"fmt"
	"math"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/snapshot"
)

// maxNeighbors bounds the followers to which a node announces its index. The mean is neighborCount.
const maxNeighbors = 3 * neighborCount

func newRefusal(reason refusalReason, format string, arguments ...any) *refusal {
	return &refusal{reason: reason, text: fmt.Sprintf(format, arguments...)}
}

// grantAccess sets the role and the filter of c from the member list, or returns why c gets nothing.
func (s *Server) grantAccess(c *child, role membership.Role, raftIndex uint64) *refusal {
	members := s.config.Store.Members()
	member := members.FindByKey(c.key)
	// Applied entries are committed however old the disk is, and an election may depend on a voter getting them.
	isVoterBehind := role == membership.RoleVoter && raftIndex < s.config.Store.Position().RaftIndex
	switch {
	case members == nil || !s.config.IsServing() && !isVoterBehind:
		return newRefusal(refusedUnavailable, "the upstream has not caught up since its start")
	case s.origin.mayBeRemoved():
		return newRefusal(refusedUnavailable, "the upstream may have been removed from the cluster")
	case member == nil || member.Role == membership.RoleClient:
		return newRefusal(refusedDenied, "key %s is not a node in member list version %d", c.key, members.Version())
	case member.Role != role:
		return newRefusal(refusedDenied, "member %q has role %s, but subscribed as %s", member.Name, member.Role, role)
	case member.Role == membership.RoleVoter && !s.origin.isVoter():
		return newRefusal(refusedDenied, "a voter copies only from voters")
	}
	c.role, c.filter = member.Role, snapshot.GetGrantedFilter(member)
	return memberSource{c}.checkVersion(members)
}

// admitNeighbor gives c a neighbor's slot, or returns why not.
func (s *Server) admitNeighbor(c *child) *refusal {
	limits := s.getLimits()
	role, limit := membership.RoleFollower, limits.neighborCount
	if member := s.config.Store.Members().FindByKey(c.key); member != nil && member.Role == membership.RoleLeaf {
		role, limit = membership.RoleLeaf, limits.leafCount
	}
	if refused := s.grantAccess(c, role, 0); refused != nil {
		return refused
	}
	if !s.neighbors.addChild(c, limit, nil) {
		return newRefusal(refusedFull, "the node already has %d neighbors with role %s", limit, role)
	}
	return nil
}

// admitChild gives c a slot in the tree, or returns why not.
func (s *Server) admitChild(ctx context.Context, c *child, join joinRequest) *refusal {
	if refused := s.grantAccess(c, join.role, join.raftIndex); refused != nil {
		return refused
	}
	cost := s.computeCost(c, join.raftIndex)
	refused := s.reserveSlot(ctx, c, join, cost)
	if refused != nil {
		refused.cost, refused.vacancies = cost, s.children.listVacancies()
		refused.leader, refused.members = s.getAvoidedLeader(), memberSource{c}.getNewer(join.membersVersion)
	}
	return refused
}

func (s *Server) reserveSlot(ctx context.Context, c *child, join joinRequest, cost int) *refusal {
	if baseIndex, _ := s.config.Log.Base(); join.resumeIndex != 0 && join.resumeIndex < baseIndex {
		return newRefusal(refusedResume,
			"the staged snapshot needs the log after raft index %d, but the upstream's starts after %d",
			join.resumeIndex, baseIndex)
	}
	if cost > join.maxCost {
		return newRefusal(refusedCost, "the upstream has cost %d, above the requested maximum of %d", cost, join.maxCost)
	}
	isAdded := s.addChild(c)
	// The leader keeps its limit, because its uplink carries the replication. So does a node that has opted out.
	hasStrictLimit := s.getAvoidedLeader() == s.config.Transport.Self() || s.getLimits().followerCount == 0
	mayOverflow := c.role == membership.RoleFollower && !hasStrictLimit
	if !isAdded && mayOverflow && join.maxCost == overflowMaxCost {
		c.isOverflow = true
		isAdded = s.children.addChild(c, math.MaxInt, nil)
	}
	if !isAdded {
		return newRefusal(refusedFull, "the upstream has no free slot for a %s", c.role)
	}
	if c.role != membership.RoleFollower {
		return nil
	}
	if err := s.origin.excludeCycle(ctx); err != nil {
		return newRefusal(refusedUnavailable, "the upstream cannot confirm its path to a voter: %v", err)
	}
	return nil
}

func (s *Server) addChild(c *child) bool {
	limits := s.getLimits()
	isInFleet := func(other *child) bool { return !s.isFeedServer(other.key) }
	isChildRelayed := func(other *child) bool { return isInFleet(other) && isRelayed(s.config.Transport, other.key) }
	switch {
	case c.role == membership.RoleLeaf:
		return s.children.addChild(c, limits.leafCount, nil)
	case c.role != membership.RoleFollower:
		return s.children.addChild(c, math.MaxInt, nil)
	case !isInFleet(c):
		return s.children.addChild(c, limits.followerCount, isInFleet)
	case isChildRelayed(c):
		return s.children.addChild(c, limits.followerCount, nil)
	}
	// A relayed follower is a poor upstream. The newcomer brings slots of its own, so the evicted one finds another.
	return s.children.addChild(c, limits.followerCount, isChildRelayed)
}

// findVacancy returns the shallowest vacancy in this follower's subtree.
func (s *Server) findVacancy() vacancy {
	if !s.config.IsServing() || s.isStale() || s.origin.isFedThroughRelay() {
		return vacancy{}
	}
	if s.children.countChildren(membership.RoleFollower) < s.getLimits().followerCount {
		return vacancy{key: s.config.Transport.Self(), depth: s.origin.getDepth()}
	}
	if vacancies := s.children.listVacancies(); len(vacancies) > 0 {
		return vacancies[0]
	}
	return vacancy{}
}

func (s *Server) isStale() bool {
	return s.freshness.getStaleness() > getStalenessLimit(s.origin.getDepth())
}

// getAvoidedLeader returns the leader, or zero if it is unknown or the only voter.
func (s *Server) getAvoidedLeader() identity.Key {
	if s.getRoster().total.voterCount == 1 {
		return identity.Key{}
	}
	return s.origin.getLeader()
}

// computeCost returns the cost of this node as the upstream of c, which has or will have childRaftIndex.
func (s *Server) computeCost(c *child, childRaftIndex uint64) int {
	roster, leader := s.getRoster(), s.getAvoidedLeader()
	member, self := roster.members.FindByKey(c.key), roster.members.FindByKey(s.config.Transport.Self())
	if member == nil || self == nil {
		isVoterBehind := c.role == membership.RoleVoter && childRaftIndex < s.config.Store.Position().RaftIndex
		if member != nil && isVoterBehind {
			return costExhausted - 1 // a removed voter may be the only one that has applied its removal
		}
		return maxCost
	}
	preferences := roster.newPlacement(member, c.pinnedName)
	// The answer needs the lock of the log, and has no effect on the cost of a feed server.
	preferences.hasLongReplay = !self.FeedServer && s.isLongReplay(member.Role, childRaftIndex)
	cost := roster.computePlacementCost(preferences, self, s.origin.getDepth())
	switch {
	case preferences.pinned == self:
	case self.FeedServer && !member.FeedServer:
		cost += roster.computeLoadCost(self, member.Role, s.children.countOthers(c))
		if cost < costFallback && s.origin.isLagging() {
			cost += costFallback
		}
	case member.Role == membership.RoleFollower && self.Role == membership.RoleFollower && !c.stream.Relay().IsZero():
		cost = addMinorCost(cost, costWeakPath) // both are behind NAT, and the relay carries the log twice
	case member.Role == membership.RoleLeaf:
		crowdedCount := roster.getCrowdedLeafCount(self, roster.members.FindByKey(leader))
		if s.children.countOthers(c) >= crowdedCount {
			cost += costCrowded
		}
	}
	if c.isOverflow && s.children.countChildren(membership.RoleFollower) > s.getLimits().followerCount {
		cost += costFallback
	}
	if s.origin.isFedThroughRelay() && preferences.pinned != self {
		cost += costRelayed
	}
	if leader == self.Key {
		cost += costLeader
	}
	if s.isStale() {
		cost += costStale
		if s.config.Store.Position().RaftIndex <= childRaftIndex {
			cost += costExhausted
		}
	}
	return cost
}

// isLongReplay reports whether a child with role is a leaf that has more than LongReplayBytes of log to replay.
func (s *Server) isLongReplay(role membership.Role, raftIndex uint64) bool {
	isReplayingLeaf := role == membership.RoleLeaf && raftIndex > 0
	return isReplayingLeaf && s.config.Log.EstimateBytesAfter(raftIndex) > s.config.LongReplayBytes
}

func (s *Server) getRoster() *roster {
	members := s.config.Store.Members()
	cached := s.roster.Load()
	if cached == nil || cached.members != members {
		cached = newRoster(members)
		s.roster.Store(cached)
	}
	return cached
}

func isRelayed(t *transport.Transport, key identity.Key) bool {
	peer, _ := t.GetPeer(key)
	return peer.Path == transport.PathRelayed
}
