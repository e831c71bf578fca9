package rpc

import (
	"github.com/delvane/peerlog/internal/format/protocol"
)

// findLeaderLocked derives the leader from the views of the open streams, and dials it. It may return nil.
func (c *Client) findLeaderLocked() (leader *link, term uint64) {
	var newest protocol.View
	for _, link := range c.links {
		isCredible := c.directory.isTrusted(link.key) && !c.isOutdatedLocked(link) && c.gateway.mayNameLeader(link.key)
		if isCredible && !link.view.Leader.IsZero() && link.view.Term >= newest.Term {
			newest = link.view
		}
	}
	if newest.Leader.IsZero() {
		return nil, 0
	}
	leader = c.dialer.connectLocked(newest.Leader)
	hasSteppedDown := leader.isConnected() && leader.view.Term >= newest.Term && leader.view.Leader != leader.key
	if hasSteppedDown {
		return nil, 0
	}
	return leader, newest.Term
}

// updateLeaderLocked follows a new leader, and moves the calls that the previous one has not answered.
func (c *Client) updateLeaderLocked() {
	leader, term := c.findLeaderLocked()
	if leader == c.leader {
		return
	}
	c.leader, c.ranking.dueAt = leader, 0
	c.paths.detour, c.paths.holdDownEnd, c.paths.loss.paths = nil, 0, nil
	c.commits.forgetCommitsLocked()
	c.overload.backlog.restartGrowth()
	if leader == nil {
		return // the calls in flight may still get their results
	}
	c.config.Logger.Debug("following a new leader", "leader", leader.key, "term", term)
	isDown := !leader.isUsable() || leader.isStalled()
	if isDown && c.clock.now-leader.createdAt >= firstDialGrace {
		c.config.Transport.Redial(leader.key)
	}
	leader.dial.dueAt = 0
	c.dialer.connectLocked(leader.key)
	cause := protocol.Errorf(protocol.CodeNotLeader, "the leader changed")
	for link := range c.allLinksLocked {
		if link.key != leader.key {
			c.recallLocked(link, cause, c.followsLeaderLocked)
		}
	}
}

// followChangeLocked runs after a change of the member list or of the local node's view.
func (c *Client) followChangeLocked() {
	c.updateLeaderLocked()
	c.dispatchWaitingLocked(true)
}

// followsLeaderLocked reports whether call, which is on another link, should move to a new leader.
func (c *Client) followsLeaderLocked(call *call) bool {
	if call.original != nil {
		return true
	}
	if call.route.isLeader {
		return call.followsLeader()
	}
	preferred, _ := c.getPreferredNodeLocked(call.route)
	return call.link.key != preferred
}
