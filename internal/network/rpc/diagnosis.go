package rpc

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/network/transport"
)

// maxRefusalAge is how long an attempt of a write may be pending while the refusal before it counts as the cause.
const maxRefusalAge = 250 * time.Millisecond

// describeFailureLocked says why call has no result yet.
func (c *Client) describeFailureLocked(call *call) string {
	if c.minorityDuration > 0 && call.needsQuorum() {
		return "no majority has answered: the voters that have are a minority with no leader"
	}
	key, isPinned := c.getPreferredNodeLocked(call.route)
	isNameUnknown := key.IsZero() && c.config.NodeName != "" && c.directory.members != nil
	if isNameUnknown && !call.route.isLeader && (isPinned || !c.isNodeRemovedLocked()) {
		return c.describeUnknownName()
	}
	var needed *link // the link that call is on, or the only one that can serve it
	switch {
	case call.link != nil:
		needed = call.link
	case call.route.isLeader:
		needed = c.leader
	case isPinned:
		needed = c.links[key]
	}
	switch {
	case needed != nil && needed.state == linkSilent:
		return fmt.Sprintf("node %s does not respond", c.directory.getName(needed.key))
	case needed != nil && !needed.isConnected():
		return fmt.Sprintf("node %s is unreachable: %v", c.directory.getName(needed.key), needed.dial.getError())
	}
	usableCount, example := c.surveyLinksLocked()
	switch {
	case len(c.links) == 0:
		return "no node is known"
	case usableCount == 0:
		return fmt.Sprintf("no node is reachable; node %s: %v", c.directory.getName(example.key), example.dial.getError())
	case call.route.isLeader && needed == nil:
		return fmt.Sprintf("none of the %d reachable nodes knows a leader", usableCount)
	case call.isWrite() && call.link != nil && c.clock.now-call.sentAt >= maxRefusalAge:
		age := (c.clock.now - call.sentAt).Round(tickInterval)
		return fmt.Sprintf("node %s has not answered for %v", c.directory.getName(call.link.key), age)
	case call.retry.lastError != nil:
		return call.retry.lastError.Message
	default:
		return "no response yet"
	}
}

// surveyLinksLocked counts the usable links, and returns the other link with the most informative error.
func (c *Client) surveyLinksLocked() (usableCount int, example *link) {
	for _, link := range c.links {
		if link.isUsable() {
			usableCount++
		} else if example == nil || example.dial.lastError == nil || isRefusal(link.dial.lastError) {
			example = link
		}
	}
	return usableCount, example
}

func (c *Client) describeUnknownName() string {
	return fmt.Sprintf("no voter, follower or leaf has the name %q", c.config.NodeName)
}

// isRejectedLocked reports whether no node is usable, and the cluster refuses this key or cluster ID.
// One refusal proves that only if it reports a removal: its node may lag, or have an empty disk.
func (c *Client) isRejectedLocked() bool {
	if usableCount, _ := c.surveyLinksLocked(); usableCount > 0 {
		return false
	}
	voters, rejectionCount := c.directory.listPresumedVoters(), 0
	for key, link := range c.links {
		if errors.Is(link.dial.lastError, transport.ErrRemoved) && c.directory.isTrusted(key) {
			return true
		}
		if slices.Contains(voters, key) && isRejection(link.dial.lastError) {
			rejectionCount++
		}
	}
	return rejectionCount > len(voters)/2
}

// isNeverAdmittedLocked reports whether no seed has ever admitted this client and all
// of them refuse its key or cluster ID, which a longer retry is unlikely to change.
func (c *Client) isNeverAdmittedLocked() bool {
	for _, link := range c.links {
		if !isRejection(link.dial.lastError) {
			return false
		}
	}
	return c.directory.members == nil && len(c.links) > 0
}

// isRejection reports whether err is a refusal that is not known to be outdated.
func isRejection(err error) bool {
	return isRefusal(err) && !errors.Is(err, transport.ErrPeerOutdated)
}

// isRefusal reports whether a node has refused this client's key, cluster ID or version.
func isRefusal(err error) bool {
	return errors.Is(err, transport.ErrNotMember) ||
		errors.Is(err, transport.ErrWrongCluster) ||
		errors.Is(err, transport.ErrVersion)
}
