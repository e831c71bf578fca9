package rpc

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
)

// releaseCircuitsLocked lets a client address more relayed nodes than a relay allows it circuits, as `peerlog verify`
// does. While a call for one node waits for a circuit, the idle circuits to other read-only nodes are closed.
func (c *Client) releaseCircuitsLocked() {
	var limited []*call
	isAwaited := map[identity.Key]bool{}
	for _, call := range c.waiting {
		if node := call.route.node; call.state == callWaiting && !node.IsZero() {
			if isAwaited[node] = true; c.config.Transport.IsRelayLimited(node) {
				limited = append(limited, call)
			}
		}
	}
	if len(limited) == 0 {
		return
	}
	configured, _ := c.getConfiguredNodeLocked()
	expectsCircuit := false
	for key, link := range c.links {
		isNeeded := key == configured || isAwaited[key] || slices.Contains(c.directory.listPresumedVoters(), key)
		if isNeeded || link.stream == nil || !link.isUsable() || !link.stream.IsRelayed() {
			continue
		}
		if link.hasCalls() || link.stream.ReleaseConnection() {
			expectsCircuit = true
		}
	}
	if expectsCircuit { // the wait for this client's own calls is no failure, so it has no retry timeout
		for _, call := range limited {
			call.retry.failingSince = c.clock.now
		}
	}
}
