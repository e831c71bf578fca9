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
	// The monitor releases the transport's mutex after each batchPeerCount of the others. They also fit a core's cache
	// through the passes of a visit. See journal/feed-server-contention.md.
	batchPeerCount = 64
	// fullWalkSpacing, for each peer, separates two visits of all peers. A visit takes 1 to 10 microseconds.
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
	// otherIDs is the memory of the batches, which the next tick reuses.
	otherIDs []peerID
}

// selectPeers starts a tick. first iterates over all of a few peers, and otherwise over the urgent ones and those with
// coreKeys. If a visit of all is due, batches has the rest. Each sequence reflects later changes of peers.
func (w *peerWalk) selectPeers(
	now time.Duration, peers map[peerID]*peer, coreKeys ...[]identity.Key,
) (first iter.Seq[*peer], batches []iter.Seq[*peer]) {
	selected := w.urgent
	w.urgent = nil
	if w.isPartial = len(peers) > maxPeersOfEveryTick && now < w.nextFullTime; !w.isPartial {
		w.nextFullTime = now + min(time.Duration(len(peers))*fullWalkSpacing, tickInterval)
	}
	if len(peers) <= maxPeersOfEveryTick {
		return maps.Values(peers), nil
	}
	if selected == nil {
		selected = map[peerID]struct{}{}
	}
	for _, key := range slices.Concat(coreKeys...) {
		selected[peerID{key: key}] = struct{}{}
	}
	first = lookUpPeers(peers, maps.Keys(selected))
	if w.isPartial {
		return first, nil
	}
	w.otherIDs = w.otherIDs[:0]
	for id := range peers {
		if _, isSelected := selected[id]; !isSelected {
			w.otherIDs = append(w.otherIDs, id)
		}
	}
	for ids := range slices.Chunk(w.otherIDs, batchPeerCount) {
		batches = append(batches, lookUpPeers(peers, slices.Values(ids)))
	}
	return first, batches
}

func lookUpPeers(peers map[peerID]*peer, ids iter.Seq[peerID]) iter.Seq[*peer] {
	return func(yield func(*peer) bool) {
		for id := range ids {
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
