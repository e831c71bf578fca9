package rpc

import (
	"cmp"
	"context"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// route says which nodes may serve a call. The zero value follows Config.
type route struct {
	isLeader bool
	node     identity.Key
	// isLocal marks a local read or a watch, which stays on the configured node if that is a leaf.
	isLocal bool
	// isOnVoter ignores the configured node.
	isOnVoter bool
}

// selectNode waits for a node that can serve a watch on route.
func (c *Client) selectNode(ctx context.Context, route route) (identity.Key, error) {
	selection := newInternalRead(ctx, purposeSelection, route, protocol.ReadOptions{Local: true})
	_, err := c.execute(selection)
	return selection.node, err
}

// dispatchLocked queues a waiting call on a link, finishes it, or adds it to c.waiting.
func (c *Client) dispatchLocked(call *call) {
	link := c.selectLinkLocked(call)
	isReady := link != nil && !call.mustAwaitPredecessor(link) && c.passInheritedFencesLocked(call)
	if isReady {
		isReady = c.joinSessionLocked(call, link)
	}
	switch {
	case call.state == callFinished:
	case !isReady:
		call.retry.markFailing(c.clock.now)
		c.waiting = append(c.waiting, call)
	case call.purpose == purposeSelection:
		call.node = link.key
		c.finishLocked(call, nil, nil)
	default:
		call.sentAt = c.clock.now
		link.enqueue(call)
	}
}

// dispatchWaitingLocked dispatches the waiting calls whose backoff has passed, or all of them.
// It keeps the order of their start, so one pass dispatches every call of an Order.
func (c *Client) dispatchWaitingLocked(ignoreBackoff bool) {
	waiting := c.waiting
	c.waiting = nil
	slices.SortFunc(waiting, func(a, b *call) int { return cmp.Compare(a.number, b.number) })
	for _, call := range waiting {
		// A call with a predecessor in its Order waits for that call, so its own backoff does not apply.
		hasPredecessor := call.getPredecessor() != nil
		switch {
		case call.state == callFinished:
		case ignoreBackoff || hasPredecessor || c.clock.now >= call.retry.dueAt:
			c.dispatchLocked(call)
		default:
			c.waiting = append(c.waiting, call)
		}
	}
}

// recallLocked retries the calls of link that match.
func (c *Client) recallLocked(link *link, cause *protocol.Error, matches func(*call) bool) {
	recall := func(call *call) (hasLeft bool) {
		switch {
		case call.state == callFinished || !matches(call):
		case call.original != nil:
			call.original.withdrawCopy()
		default:
			call.retry.failingSince = c.getOutageStartLocked(call)
			if link.heardAt-call.sentAt >= silenceTimeout {
				call.retry.isFailing = false // a live node had the attempt, as during a slow transfer
			}
			c.retryLocked(call, cause)
		}
		return call.link == nil
	}
	for _, call := range link.sent {
		recall(call)
	}
	link.priorityQueue = slices.DeleteFunc(link.priorityQueue, recall)
	link.writeQueue = slices.DeleteFunc(link.writeQueue, recall)
	link.queue = slices.DeleteFunc(link.queue, recall)
}

// selectLinkLocked returns the link for the next attempt of call, or nil if there
// is none yet. It finishes a call that can never have one.
func (c *Client) selectLinkLocked(call *call) *link {
	if call.route.isLeader {
		return c.paths.selectWriteLinkLocked(call)
	}
	if !c.config.OfflineNode.IsZero() && !c.directory.isMember(c.config.OfflineNode) && c.hasCurrentMembersLocked() {
		c.members.dropOfflineNodeLocked()
	}
	call.route.isOnVoter = call.route.isOnVoter || c.exceedsLeafListLocked(call)
	key, isPinned := c.getPreferredNodeLocked(call.route)
	// The voters take over from a removed node as they do from one that is down.
	if key.IsZero() && c.config.NodeName != "" && !call.route.isOnVoter && (isPinned || !c.isNodeRemovedLocked()) {
		c.checkNodeNameLocked(call)
		return nil
	}
	if key.IsZero() {
		return c.selectFallbackLocked(call, nil)
	}
	preferred := c.connectPreferredLocked(key)
	switch {
	case preferred == nil:
		return nil
	case preferred.isUsable() && (isPinned || preferred.isFitFor(call, c.clock.now)):
		return preferred
	case isPinned || preferred.isInFirstDial(c.clock.now):
		return nil
	}
	fallback := c.selectFallbackLocked(call, preferred)
	if fallback != preferred {
		c.probeLocked(preferred, call)
	}
	return fallback
}

// checkNodeNameLocked refuses call if Config.NodeName, which is not in the member list, is certainly unknown.
func (c *Client) checkNodeNameLocked(call *call) {
	c.directory.isLeafMissed = true
	c.dialer.discoverLocked()
	if c.hasCurrentMembersLocked() {
		c.refuseLocked(call, protocol.Errorf(protocol.CodeInvalidArgument, "%s", c.failures.describeUnknownName()))
	}
}

// connectPreferredLocked returns the link to key, or nil while the transport cannot dial that key.
func (c *Client) connectPreferredLocked(key identity.Key) *link {
	if !c.directory.isMember(key) && !c.directory.isSeed(key) {
		c.directory.isLeafMissed = true
		c.dialer.discoverLocked()
		mustWait := c.directory.members == nil
		if key == c.config.OfflineNode && !c.directory.isOfflineNodeDropped {
			mustWait = !c.needsOfflineNodeLocked()
		}
		if mustWait {
			return nil
		}
	}
	preferred := c.dialer.connectLocked(key)
	if preferred.view.IsInMinority {
		c.dialer.discoverLocked() // only the other voters can tell whether the client is cut off too
	}
	return preferred
}

// selectFallbackLocked returns a near voter, the leader, another voter, or else the usable link
// whose last refusal is the oldest.
func (c *Client) selectFallbackLocked(call *call, preferred *link) *link {
	c.dialer.discoverLocked()
	if call.route.isOnVoter && c.gateway.current.IsRequired {
		return c.selectVoterBesideGatewayLocked(call)
	}
	if nearest := c.selectNearestLocked(call); nearest != nil {
		return nearest
	}
	isLeaderFit := c.hasUsableLeaderLocked() && (call.scope == scopeNone || !c.leader.isImpaired())
	if isLeaderFit && c.clock.now >= c.leader.getHealth(call).avoidUntil {
		return c.leader
	}
	if farther := c.ranking.selectFartherLocked(call); farther != nil {
		return farther
	}
	var best *link
	for _, link := range c.links {
		if call.needsQuorum() && c.isOutdatedLocked(link) {
			continue
		}
		isCandidate := link.isUsable() && (link == preferred || c.directory.isTrusted(link.key))
		if isCandidate && (best == nil || link.getHealth(call).avoidUntil < best.getHealth(call).avoidUntil) {
			best = link
		}
	}
	return best
}

// probeLocked tests whether target could have served skipped, so that no caller has to wait to find out.
func (c *Client) probeLocked(target *link, skipped *call) {
	health := target.getHealth(skipped)
	if !target.isUsable() || !health.isLagging || c.clock.now < health.avoidUntil {
		return
	}
	health.avoidUntil = c.clock.now + readPenalty
	probe := newInternalRead(c.ctx, purposeProbe, route{node: target.key}, skipped.read)
	probe.scope, probe.read.MaxWait = skipped.scope, protocol.FallbackWait
	probe.done = func(*protocol.Response, error) {} // link.recordSuccess ends the lag
	c.startLocked(probe)
}

func (c *Client) isConfiguredLeaf(node identity.Key) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key, isLeaf := c.getConfiguredNodeLocked()
	return isLeaf && key == node
}
