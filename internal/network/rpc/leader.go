package rpc

import (
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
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
	leader = c.connectLocked(newest.Leader)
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
	c.paths.detour, c.paths.holdDownEnd, c.loss.paths = nil, 0, nil
	c.forgetCommitsLocked()
	c.backlog.restartGrowth()
	if leader == nil {
		return // the calls in flight may still get their results
	}
	c.config.Logger.Debug("following a new leader", "leader", leader.key, "term", term)
	isDown := !leader.isUsable() || leader.isStalled()
	if isDown && c.clock.now-leader.createdAt >= firstDialGrace {
		c.config.Transport.Redial(leader.key)
	}
	leader.dial.dueAt = 0
	c.connectLocked(leader.key)
	cause := protocol.Errorf(protocol.CodeNotLeader, "the leader changed")
	for link := range c.allLinksLocked {
		if link.key != leader.key {
			c.recallLocked(link, cause, c.followsLeaderLocked)
		}
	}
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

func (c *Client) hasUsableLeaderLocked() bool { return c.leader != nil && c.leader.isUsable() }

// isInMinorityLocked reports whether some voter responds, and every one that does is in a minority.
func (c *Client) isInMinorityLocked() (isInMinority bool) {
	if c.local != nil && c.local.view.IsInMinority {
		return true // the other links share its connections
	}
	isEarly := false // a voter that is a little farther than the minority cannot have answered yet
	for _, link := range c.links {
		if link == c.local || !link.isUsable() || link.isStalled() {
			continue
		}
		// A learner does not report a minority, so it shows a majority only by knowing a leader.
		mayKnowQuorum := c.directory.isVoter(link.key) || !link.view.Leader.IsZero()
		if link.view.IsInMinority && c.directory.isTrusted(link.key) {
			isInMinority = true
			isEarly = isEarly || time.Since(link.connectedAt) < dialRoundTrips*link.probe.roundTrip
		} else if mayKnowQuorum && slices.Contains(c.directory.listPresumedVoters(), link.key) {
			return false
		}
	}
	return isInMinority && !c.awaitsVoterLocked() && !isEarly
}

// awaitsVoterLocked reports whether a voter that has not responded is about to. It ends the delay of their first dials.
func (c *Client) awaitsVoterLocked() (isAwaited bool) {
	for _, key := range c.directory.listPresumedVoters() {
		voter := c.links[key]
		if voter == nil || voter.isUsable() && !voter.isStalled() || isRefusal(voter.dial.lastError) {
			continue
		}
		syncutil.Notify(voter.dial.wake)
		isAwaited = isAwaited || c.isAboutToAnswerLocked(voter)
	}
	return isAwaited
}

// isAboutToAnswerLocked reports whether a dial to voter has made progress since its last stream began.
func (c *Client) isAboutToAnswerLocked(voter *link) bool {
	proofTime := c.config.Transport.GetLastProofTime(voter.key)
	if proofTime.After(voter.connectedAt) && time.Since(proofTime) < silenceTimeout {
		return true
	}
	// The kernel of a paused voter completes a connect too, so the wait is only that of the remaining round trips.
	step := c.config.Transport.GetLastDialStep(voter.key)
	if step.RoundTrip > DefaultMinorityTimeout {
		return false // the step has waited for the end of a partition
	}
	return step.EndTime.After(voter.connectedAt) && time.Since(step.EndTime) < (dialRoundTrips-1)*step.RoundTrip
}
