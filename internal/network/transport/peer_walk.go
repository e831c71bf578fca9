package transport

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
)

const (
	// Every tick visits up to maxPeersOfEveryTick peers.
	maxPeersOfEveryTick = 256
	// fullWalkSpacing, for each peer, separates two visits of all peers. A visit takes under a microsecond.
	fullWalkSpacing = 20 * time.Microsecond
)

// peerWalk selects the peers that a tick of the monitor visits. Among thousands of peers there is always one that has
// just connected or awaits a probe, and so causes a tick. If each tick visited all, the work would be quadratic.
type peerWalk struct {
	// urgent has the peers that asked for an early tick at their last visit.
	urgent map[peerID]struct{}
	// nextFullTime is when a tick may visit all peers again, on the run clock.
	nextFullTime time.Duration
	// isPartial means that the last tick skipped peers, one of which may have caused it.
	isPartial bool
}

// selectPeers starts a tick. The result iterates over all of peers, or only over the urgent ones and those with
// coreKeys, and reflects later changes of peers.
func (w *peerWalk) selectPeers(now time.Duration, peers map[peerID]*peer, coreKeys ...[]identity.Key) iter.Seq[*peer] {
	selected := w.urgent
	w.urgent = nil
	if w.isPartial = len(peers) > maxPeersOfEveryTick && now < w.nextFullTime; !w.isPartial {
		w.nextFullTime = now + min(time.Duration(len(peers))*fullWalkSpacing, tickInterval)
		return maps.Values(peers)
	}
	if selected == nil {
		selected = map[peerID]struct{}{}
	}
	for _, key := range slices.Concat(coreKeys...) {
		selected[peerID{key: key}] = struct{}{}
	}
	return func(yield func(*peer) bool) {
		for id := range selected {
			if visited := peers[id]; visited != nil && !yield(visited) {
				return
			}
		}
	}
}

// markUrgent makes the next tick visit the peer with id.
func (w *peerWalk) markUrgent(id peerID) {
	if w.urgent == nil {
		w.urgent = map[peerID]struct{}{}
	}
	w.urgent[id] = struct{}{}
}

// limitDelay returns the delay before the next tick, given the one that the visited peers need.
func (w *peerWalk) limitDelay(now, delay time.Duration) time.Duration {
	if w.isPartial {
		return min(delay, w.nextFullTime-now)
	}
	return delay
}
