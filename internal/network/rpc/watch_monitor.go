package rpc

import (
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	watchMonitorInterval = 2 * time.Second
	// watchMonitorWait is how long a node may take to confirm that it is current, and keep its watches.
	watchMonitorWait = time.Second
	// watchCheckInterval is below watchProgressInterval, so an idle watch checks its node after each response.
	watchCheckInterval = watchProgressInterval / 2
)

// watchMonitor finds a node that is in contact with a quorum. A node that is cut
// off still reports progress, so a watch alone cannot tell it from an idle cluster.
type watchMonitor struct {
	watchCount  int
	isRunning   bool
	currentNode identity.Key // the node that served the last linearizable read, or zero if none did
}

func (c *Client) getMonitor(watched route) *watchMonitor {
	if watched.isOnVoter {
		return &c.voterMonitor
	}
	return &c.monitor
}

func (c *Client) addWatchCount(watched route, delta int) {
	monitor := c.getMonitor(watched)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	monitor.watchCount += delta
	if !monitor.isRunning && !c.isClosed {
		monitor.isRunning = true
		c.goroutines.Go(func() { c.monitorWatches(watched) })
	}
}

func (c *Client) monitorWatches(watched route) {
	monitor := c.getMonitor(watched)
	for {
		select {
		case <-time.After(watchMonitorInterval):
		case <-c.ctx.Done():
			return
		}
		c.mutex.Lock()
		if monitor.watchCount == 0 {
			*monitor = watchMonitor{}
			c.mutex.Unlock()
			return
		}
		_, isPinned := c.getPreferredNodeLocked(route{isLocal: true, isOnVoter: watched.isOnVoter})
		c.mutex.Unlock()
		if isPinned {
			continue
		}
		read := newInternalRead(c.ctx, purposeMonitor, watched, protocol.ReadOptions{MaxWait: watchMonitorWait})
		_, _ = c.execute(read) // a failure leaves read.node zero
		c.mutex.Lock()
		monitor.currentNode = read.node
		c.mutex.Unlock()
	}
}

// hasBetterNode reports whether a watch on route should leave node. isIdle means that its index has not advanced.
func (c *Client) hasBetterNode(route route, node identity.Key, isIdle bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if route.isLeader {
		return c.leader != nil && c.leader.key != node
	}
	preferred, isPinned := c.getPreferredNodeLocked(route)
	if isPinned {
		return false
	}
	health := &c.links[node].health[classLocal]
	current := c.links[c.getMonitor(route).currentNode]
	isOtherCurrent := current != nil && current.key != node && current.isUsable()
	isBehindLeader := health.isLagging && c.hasUsableLeaderLocked() && c.leader.key != node
	if isIdle && (isOtherCurrent || isBehindLeader) {
		c.avoidNodeLocked(node)
		return true
	}
	if !isOtherCurrent || current.health[classLocal].isLagging {
		return false
	}
	isNearer := node != preferred && c.isNearLocked(current) && current.isNearerThan(c.links[node])
	return current.key == preferred || isNearer
}

// avoidNode makes watches and local reads prefer other nodes for a while.
func (c *Client) avoidNode(node identity.Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.avoidNodeLocked(node)
}

func (c *Client) avoidNodeLocked(node identity.Key) {
	if !c.clock.isTicking {
		c.clock.advance(maxIdleStep) // or the idle time would use up the penalty
	}
	c.links[node].health[classLocal].avoidUntil = c.clock.now + readPenalty
}
