package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/transport"
)

const (
	reattachTimeout = 500 * time.Millisecond // how long a detached follower keeps a joining one waiting
	maxVacancies    = 8                      // in one refusal
)

var errEvicted = errors.New("the upstream evicted the subscription")

// roster caches what costs need to know about a member list.
type roster struct {
	members        *membership.List
	hasFollowers   bool
	hasOtherVoters bool
	// crowdedLeafCount is the number of leaves above which this node has costCrowded.
	crowdedLeafCount int
}

func newRoster(members *membership.List, selfKey identity.Key) roster {
	self := members.FindByKey(selfKey)
	if self == nil {
		return roster{members: members}
	}
	counts, siteCounts := map[membership.Role]int{}, map[membership.Role]int{}
	for _, member := range members.Members() {
		counts[member.Role]++
		if member.Site == self.Site {
			siteCounts[member.Role]++
		}
	}
	meanLeafCount := max(counts[membership.RoleLeaf]/counts[self.Role], siteCounts[membership.RoleLeaf]/siteCounts[self.Role])
	return roster{members, counts[membership.RoleFollower] > 0, counts[membership.RoleVoter] > 1, meanLeafCount*3/2 + crowdingMargin}
}

// admitChild gives c a slot, or returns why not.
func (s *Server) admitChild(ctx context.Context, c *child, join joinRequest) *refusal {
	members := s.config.Store.Members()
	member := members.FindByKey(c.key)
	switch {
	case members == nil || !s.config.IsServing():
		return &refusal{reason: refusedUnavailable, text: "the upstream has not caught up since its start"}
	case s.config.Subscriber != nil && s.config.Subscriber.receiver.isRejected.Load():
		return &refusal{reason: refusedUnavailable, text: "the upstream may have been removed from the cluster"}
	case member == nil || member.Role == membership.RoleClient:
		return &refusal{reason: refusedDenied, text: fmt.Sprintf("key %s is not a node in member list version %d", c.key, members.Version())}
	case member.Role != join.role:
		return &refusal{reason: refusedDenied, text: fmt.Sprintf("member %q has role %s, but subscribed as %s", member.Name, member.Role, join.role)}
	case member.Role == membership.RoleVoter && s.config.Subscriber != nil:
		return &refusal{reason: refusedDenied, text: "a voter copies only from voters"}
	}
	c.role, c.filter = member.Role, getGrantedFilter(member)

	refused := &refusal{cost: s.computeCost(c.key, join.raftIndex)}
	if baseIndex, _ := s.config.Log.Base(); join.resumeIndex != 0 && join.resumeIndex < baseIndex {
		refused.reason, refused.text = refusedResume, fmt.Sprintf("the staged snapshot needs the log after raft index %d, but the upstream's starts after %d", join.resumeIndex, baseIndex)
	} else if refused.cost > join.maxCost {
		refused.reason, refused.text = refusedCost, fmt.Sprintf("the upstream has cost %d, above the requested maximum of %d", refused.cost, join.maxCost)
	} else if !s.addChild(c) {
		refused.reason, refused.text = refusedFull, fmt.Sprintf("the upstream has no free slot for a %s", c.role)
	} else if err := s.excludeCycle(ctx, c); err != nil {
		refused.reason, refused.text = refusedUnavailable, fmt.Sprintf("the upstream cannot confirm its path to a voter: %v", err)
	} else {
		return nil
	}
	refused.vacancies, refused.leader, refused.members = s.listVacancies(), s.getAvoidedLeader(), s.getNewerMembers(join)
	return refused
}

// getNewerMembers returns nil if the child already has this node's member list.
func (s *Server) getNewerMembers(join joinRequest) *membership.List {
	if members := s.config.Store.Members(); members.Version() > join.membersVersion {
		return members
	}
	return nil
}

// excludeCycle proves that c is not above this node in the tree; see the package comment.
func (s *Server) excludeCycle(ctx context.Context, c *child) error {
	if s.config.Subscriber == nil || c.role != membership.RoleFollower {
		return nil
	}
	// When a whole tree reconnects at once, waiting briefly keeps its shape.
	s.config.Subscriber.receiver.reads.waitUntilAttached(ctx, reattachTimeout)
	_, err := s.requestReadIndex(ctx)
	return err
}

func (s *Server) addChild(c *child) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.children[c.key]; previous != nil {
		s.evictLocked(previous)
	}
	count := s.childCounts[c.role]
	switch {
	case c.role == membership.RoleLeaf && count >= s.config.MaxLeaves:
		return false
	case c.role == membership.RoleFollower && count >= s.config.MaxChildren:
		if isRelayed(s.config.Transport, c.key) || !s.evictRelayedFollowerLocked() {
			return false
		}
	}
	s.children[c.key] = c
	s.childCounts[c.role]++
	return true
}

// evictRelayedFollowerLocked frees a slot whose holder is a poor upstream. The
// newcomer brings slots of its own, so the evicted follower finds one below it.
func (s *Server) evictRelayedFollowerLocked() bool {
	for _, c := range s.children {
		if c.role == membership.RoleFollower && isRelayed(s.config.Transport, c.key) {
			s.evictLocked(c)
			return true
		}
	}
	return false
}

func (s *Server) evictChildren() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range s.children {
		s.evictLocked(c)
	}
}

func (s *Server) evictLocked(c *child) {
	c.cancel(errEvicted)
	s.removeChildLocked(c)
}

func (s *Server) removeChild(c *child) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeChildLocked(c)
}

func (s *Server) removeChildLocked(c *child) {
	if s.children[c.key] == c {
		delete(s.children, c.key)
		s.childCounts[c.role]--
	}
}

// listVacancies returns the shallowest vacancy below each child, shallowest first.
func (s *Server) listVacancies() []vacancy {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var vacancies []vacancy
	for _, c := range s.children {
		if v := c.vacancy.Load(); v != nil && !v.key.IsZero() {
			vacancies = append(vacancies, *v)
		}
	}
	slices.SortFunc(vacancies, func(a, b vacancy) int { return a.depth - b.depth })
	return vacancies[:min(len(vacancies), maxVacancies)]
}

// findVacancy returns the shallowest vacancy in this follower's subtree.
func (s *Server) findVacancy() vacancy {
	if !s.config.IsServing() || s.isStale() || s.isFedThroughRelay() {
		return vacancy{}
	}
	if s.GetStatus().FollowerCount < s.config.MaxChildren {
		return vacancy{s.config.Transport.Self(), s.getDepth()}
	}
	if vacancies := s.listVacancies(); len(vacancies) > 0 {
		return vacancies[0]
	}
	return vacancy{}
}

func (s *Server) getDepth() int {
	if s.config.Subscriber == nil {
		return 0
	}
	return s.config.Subscriber.GetStatus().Depth
}

func (s *Server) isStale() bool { return s.freshness.getStaleness() > getStalenessLimit(s.getDepth()) }

func (s *Server) isFedThroughRelay() bool {
	return s.config.Subscriber != nil && isRelayed(s.config.Transport, s.config.Subscriber.GetStatus().Upstream)
}

// getAvoidedLeader returns the leader, or zero if it is unknown or the only voter.
func (s *Server) getAvoidedLeader() identity.Key {
	switch {
	case s.config.Subscriber != nil:
		return s.config.Subscriber.receiver.getLeader()
	case s.getRoster().hasOtherVoters:
		return s.config.GetLeader()
	}
	return identity.Key{}
}

func (s *Server) countOtherLeaves(leafKey identity.Key) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.children[leafKey] != nil {
		return s.childCounts[membership.RoleLeaf] - 1
	}
	return s.childCounts[membership.RoleLeaf]
}

// computeCost returns the cost of this node as the upstream of childKey, which has or will have childRaftIndex.
func (s *Server) computeCost(childKey identity.Key, childRaftIndex uint64) int {
	roster := s.getRoster()
	member, self := roster.members.FindByKey(childKey), roster.members.FindByKey(s.config.Transport.Self())
	if member == nil || self == nil {
		return maxCost
	}
	cost := computePlacementCost(member, self, s.getDepth(), roster.hasFollowers)
	if member.Role == membership.RoleLeaf && s.countOtherLeaves(childKey) >= roster.crowdedLeafCount {
		cost += costCrowded
	}
	if s.isFedThroughRelay() {
		cost += costRelayed
	}
	if s.getAvoidedLeader() == self.Key {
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

func (s *Server) getRoster() roster {
	members := s.config.Store.Members()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.roster.members != members {
		s.roster = newRoster(members, s.config.Transport.Self())
	}
	return s.roster
}

func isRelayed(t *transport.Transport, key identity.Key) bool {
	peer, _ := t.GetPeer(key)
	return peer.Path == transport.PathRelayed
}
