package rpc

import (
	"context"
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

// watchRouter decides when a watch leaves its node, and which voters it asks for a compacted range.
type watchRouter struct {
	*clientState
	ranking *voterRanking
	execute func(*call) (*protocol.Response, error)

	monitor watchMonitor
	// voterMonitor serves the watches of OnNearestVoter.
	voterMonitor watchMonitor
}

func (w *watchRouter) getMonitor(watched route) *watchMonitor {
	if watched.isOnVoter {
		return &w.voterMonitor
	}
	return &w.monitor
}

func (w *watchRouter) addWatchCount(watched route, delta int) {
	monitor := w.getMonitor(watched)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	monitor.watchCount += delta
	if !monitor.isRunning && !w.isClosed {
		monitor.isRunning = true
		w.goroutines.Go(func() { w.monitorWatches(watched) })
	}
}

func (w *watchRouter) monitorWatches(watched route) {
	monitor := w.getMonitor(watched)
	for {
		select {
		case <-time.After(watchMonitorInterval):
		case <-w.ctx.Done():
			return
		}
		w.mutex.Lock()
		if monitor.watchCount == 0 {
			*monitor = watchMonitor{}
			w.mutex.Unlock()
			return
		}
		_, isPinned := w.getPreferredNodeLocked(route{isLocal: true, isOnVoter: watched.isOnVoter})
		w.mutex.Unlock()
		if isPinned {
			continue
		}
		read := newInternalRead(w.ctx, purposeMonitor, watched, protocol.ReadOptions{MaxWait: watchMonitorWait})
		_, _ = w.execute(read) // a failure leaves read.node zero
		w.mutex.Lock()
		monitor.currentNode = read.node
		w.mutex.Unlock()
	}
}

// hasBetterNode reports whether a watch on route should leave node. isIdle means that its index has not advanced.
func (w *watchRouter) hasBetterNode(route route, node identity.Key, isIdle bool) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if route.isLeader {
		return w.leader != nil && w.leader.key != node
	}
	preferred, isPinned := w.getPreferredNodeLocked(route)
	if isPinned {
		return false
	}
	health := &w.links[node].health[classLocal]
	current := w.links[w.getMonitor(route).currentNode]
	isOtherCurrent := current != nil && current.key != node && current.isUsable()
	isBehindLeader := health.isLagging && w.hasUsableLeaderLocked() && w.leader.key != node
	if isIdle && (isOtherCurrent || isBehindLeader) {
		w.avoidNodeLocked(node)
		return true
	}
	if !isOtherCurrent || current.health[classLocal].isLagging {
		return false
	}
	isNearer := node != preferred && w.ranking.isNearLocked(current) && current.isNearerThan(w.links[node])
	return current.key == preferred || isNearer
}

// avoidNode makes watches and local reads prefer other nodes for a while.
func (w *watchRouter) avoidNode(node identity.Key) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.avoidNodeLocked(node)
}

func (w *watchRouter) avoidNodeLocked(node identity.Key) {
	if !w.clock.isTicking {
		w.clock.advance(maxIdleStep) // or the idle time would use up the penalty
	}
	w.links[node].health[classLocal].avoidUntil = w.clock.now + readPenalty
}

// getWatchContext returns a context that ends when a watch on route should leave node.
func (w *watchRouter) getWatchContext(route route, node identity.Key) context.Context {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.hasChoiceLocked(route) {
		return context.Background()
	}
	link := w.links[node]
	if link.watchContext == nil {
		link.watchContext, link.endWatches = context.WithCancel(context.Background())
	}
	return link.watchContext
}
