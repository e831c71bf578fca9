package rpc

import (
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/transport"
)

// route says which nodes may serve a call. The zero value follows Config.
type route struct {
	isLeader bool
	node     identity.Key
}

// dispatchLocked queues call on a link, or leaves it waiting.
func (c *Client) dispatchLocked(call *call) {
	link := c.selectLinkLocked(call)
	switch {
	case call.isFinished:
	case link == nil || (call.needsSession && call.session == nil && !c.joinSessionLocked(call)):
		call.markFailing(c.now)
		c.waiting = append(c.waiting, call)
	case call.kind == 0:
		call.node = link.key
		c.finishLocked(call, nil, nil)
	default:
		call.sentAt = c.now
		link.enqueue(call)
	}
}

// dispatchWaitingLocked dispatches the waiting calls whose backoff has passed, or all of them.
func (c *Client) dispatchWaitingLocked(ignoreBackoff bool) {
	waiting := c.waiting
	c.waiting = nil
	for _, call := range waiting {
		switch {
		case call.isFinished:
		case ignoreBackoff || c.now >= call.retryAt:
			c.dispatchLocked(call)
		default:
			c.waiting = append(c.waiting, call)
		}
	}
}

// selectLinkLocked returns the link for the next attempt of call, or nil if there
// is none yet. It finishes a call that can never have one.
func (c *Client) selectLinkLocked(call *call) *link {
	if call.route.isLeader {
		c.discoverLocked()
		if c.leader != nil && c.leader.isUsable() {
			return c.leader
		}
		return nil
	}
	key, isPinned := c.getPreferredNodeLocked(call.route)
	if key.IsZero() && c.config.NodeName != "" {
		c.discoverLocked()
		// Only the leader's list proves that a name is unknown: a seed may lag.
		if c.members != nil && c.leader != nil && c.leader.isConnected && !c.isNewerListLocked(c.leader.view.MembersVersion) {
			c.refuseLocked(call, protocol.Errorf(protocol.CodeInvalidArgument, "%s", c.describeUnknownName()))
		}
		return nil
	}
	var preferred *link
	if !key.IsZero() {
		if c.members.FindByKey(key) == nil && !slices.Contains(c.config.Seeds, key) {
			if c.discoverLocked(); c.members == nil && (key != c.config.OfflineNode || !c.needsOfflineNodeLocked()) {
				return nil // the transport dials only seeds and members
			}
		}
		preferred = c.connectLocked(key)
		if preferred.view.IsInMinority {
			c.discoverLocked() // only the other voters can tell whether the client is cut off too
		}
		if preferred.isUsable() && (isPinned || c.now >= *preferred.getAvoidUntil(call)) {
			return preferred
		}
		if isPinned || c.isFirstDialLocked(preferred) {
			return nil
		}
	}
	c.discoverLocked()
	if c.leader != nil && c.leader.isUsable() && c.now >= *c.leader.getAvoidUntil(call) {
		return c.leader
	}
	var best *link // the usable link whose last refusal is the oldest
	for _, link := range c.links {
		if link.isUsable() && (link == preferred || c.isTrustedLocked(link.key)) &&
			(best == nil || *link.getAvoidUntil(call) < *best.getAvoidUntil(call)) {
			best = link
		}
	}
	return best
}

// getPreferredNodeLocked returns the first choice for a read, or zero, and whether it is the only choice.
func (c *Client) getPreferredNodeLocked(route route) (key identity.Key, isPinned bool) {
	if !route.node.IsZero() {
		return route.node, true
	}
	if member := c.members.FindByName(c.config.NodeName); member != nil && (member.Role.IsFullReplica() || member.Role == membership.RoleLeaf) {
		return member.Key, c.config.NodeOnly
	}
	if c.needsOfflineNodeLocked() {
		return c.config.OfflineNode, c.config.NodeOnly
	}
	return c.config.Node, c.config.NodeOnly
}

// needsOfflineNodeLocked gives the seeds priority, because only they know whether OfflineNode was removed.
func (c *Client) needsOfflineNodeLocked() bool {
	return c.members == nil && !c.config.OfflineNode.IsZero() && !slices.ContainsFunc(c.config.Seeds, func(key identity.Key) bool {
		seed := c.links[key]
		return seed == nil || seed.isConnected || c.isFirstDialLocked(seed)
	})
}

func (c *Client) isFirstDialLocked(target *link) bool {
	return target.lastError == nil && !target.isConnected && c.now-target.createdAt < silenceTimeout
}

// isTrustedLocked reports whether key may name the leader and the members. A leaf may not, unless it is a seed.
func (c *Client) isTrustedLocked(key identity.Key) bool {
	if member := c.members.FindByKey(key); member != nil && member.Role.IsFullReplica() {
		return true
	}
	return slices.Contains(c.config.Seeds, key)
}

// discoverLocked connects to every voter, at most once per tick. An open stream
// to the next leader saves three round trips when it takes over.
func (c *Client) discoverLocked() {
	if c.hasDiscovered {
		return
	}
	c.hasDiscovered = true
	for _, key := range c.voters {
		c.connectStandbyLocked(key)
	}
	if c.leader != nil {
		c.connectLocked(c.leader.key)
	}
	if c.members == nil || c.leader == nil {
		for _, key := range c.config.Seeds {
			if c.members == nil || c.members.FindByKey(key) != nil {
				c.connectStandbyLocked(key)
			}
		}
	}
}

// updateLeaderLocked derives the leader from the views of the open streams, and
// moves the calls that the previous leader has not answered.
func (c *Client) updateLeaderLocked() {
	var newest protocol.View
	for _, link := range c.links {
		if view := link.view; !view.Leader.IsZero() && view.Term >= newest.Term && c.isTrustedLocked(link.key) {
			newest = view
		}
	}
	var leader *link
	if !newest.Leader.IsZero() {
		leader = c.connectLocked(newest.Leader)
		if own := leader.view; own.Term >= newest.Term && leader.isConnected && own.Leader != leader.key {
			leader = nil // it has stepped down
		}
	}
	if leader == c.leader {
		return
	}
	c.leader = leader
	if leader == nil {
		return // the calls in flight may still get their results
	}
	c.config.Logger.Debug("following a new leader", "leader", leader.key, "term", newest.Term)
	isDown := !leader.isUsable() || (leader.stream != nil && leader.stream.IsStalled())
	if isDown && c.now-leader.createdAt >= firstDialGrace {
		c.config.Transport.Redial(leader.key)
	}
	leader.redialAt = 0
	c.connectLocked(leader.key)
	cause := protocol.Errorf(protocol.CodeNotLeader, "the leader changed")
	for _, link := range c.links {
		if link == leader {
			continue
		}
		c.recallLocked(link, cause, func(call *call) bool {
			if call.route.isLeader {
				return call.kind != protocol.KindTransferLeader // a second attempt would move the leadership again
			}
			preferred, _ := c.getPreferredNodeLocked(call.route)
			return link.key != preferred
		})
	}
}

// recallLocked retries the calls of link that match.
func (c *Client) recallLocked(link *link, cause *protocol.Error, matches func(*call) bool) {
	recall := func(call *call) bool {
		if !call.isFinished && matches(call) {
			c.retryLocked(call, cause)
		}
		return call.link == nil
	}
	for _, call := range link.sent {
		recall(call)
	}
	link.priorityQueue = slices.DeleteFunc(link.priorityQueue, recall)
	link.queue = slices.DeleteFunc(link.queue, recall)
}

func (c *Client) isNewerListLocked(version uint64) bool {
	return version != 0 && (c.members == nil || version > c.members.Version())
}

func (c *Client) setMembersLocked(members *membership.List) (isNewer bool) {
	if members == nil || !c.isNewerListLocked(members.Version()) {
		return false
	}
	c.members, c.voters, c.hasDiscovered = members, nil, false
	for _, voter := range members.FilterByRole(membership.RoleVoter) {
		c.voters = append(c.voters, voter.Key)
	}
	return true
}

// handleMembers adopts a member list from a trusted peer.
func (c *Client) handleMembers(link *link, members *membership.List) {
	c.membersMutex.Lock()
	c.mutex.Lock()
	isAccepted := c.isTrustedLocked(link.key) && c.isNewerListLocked(members.Version())
	c.mutex.Unlock()
	if isAccepted && c.config.OnMembers != nil {
		c.config.OnMembers(members) // the transport must know a key before it is dialed
	}
	c.mutex.Lock()
	c.membersMutex.Unlock()
	if isAccepted {
		c.setMembersLocked(members)
		for _, link := range c.links {
			link.redialAt = 0
		}
		c.updateLeaderLocked()
		c.dispatchWaitingLocked(true)
	}
	c.unlockAndDeliver()
}

// describeFailureLocked says why call has no result yet.
func (c *Client) describeFailureLocked(call *call) string {
	if c.minorityDuration > 0 && call.needsQuorum() {
		return "the reachable voters are a minority and have no leader"
	}
	key, isPinned := c.getPreferredNodeLocked(call.route)
	if key.IsZero() && c.config.NodeName != "" && c.members != nil && !call.route.isLeader {
		return c.describeUnknownName()
	}
	link := call.link
	if link == nil && isPinned && !call.route.isLeader {
		link = c.links[key]
	} else if link == nil && call.route.isLeader {
		link = c.leader
	}
	switch {
	case link != nil && link.isSilent:
		return fmt.Sprintf("node %s does not respond", c.getNameLocked(link.key))
	case link != nil && !link.isConnected:
		return fmt.Sprintf("node %s is unreachable: %v", c.getNameLocked(link.key), link.getDialError())
	}
	connectedCount, example := 0, link
	for _, other := range c.links {
		if other.isUsable() {
			connectedCount++
		} else if example == nil || example.lastError == nil || isRejection(other.lastError) {
			example = other
		}
	}
	switch {
	case len(c.links) == 0:
		return "no node is known"
	case connectedCount == 0:
		return fmt.Sprintf("no node is reachable; node %s: %v", c.getNameLocked(example.key), example.getDialError())
	case call.route.isLeader && link == nil:
		return fmt.Sprintf("none of the %d reachable nodes knows a leader", connectedCount)
	case call.lastError != nil:
		return call.lastError.Message
	default:
		return "no response yet"
	}
}

func (c *Client) describeUnknownName() string {
	return fmt.Sprintf("no voter, follower or leaf has the name %q", c.config.NodeName)
}

// isRejectedLocked reports whether no node is usable and some refuse this key or cluster ID.
func (c *Client) isRejectedLocked() (isRejected bool) {
	for _, link := range c.links {
		if link.isUsable() {
			return false
		}
		isRejected = isRejected || isRejection(link.lastError)
	}
	return isRejected
}

func isRejection(err error) bool {
	return errors.Is(err, transport.ErrNotMember) || errors.Is(err, transport.ErrWrongCluster) || errors.Is(err, transport.ErrVersion)
}

func (c *Client) getNameLocked(key identity.Key) string {
	if member := c.members.FindByKey(key); member != nil {
		return member.Name
	}
	return key.ShortString()
}
