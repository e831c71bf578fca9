package rpc

import (
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// leafFloorDelay lets the feed deliver a write to the leaf's own keys, so that the leaf need not ask the cluster.
const leafFloorDelay = 500 * time.Millisecond

// scheduleLeafFloorLocked follows a rise of the floor. An idle leaf moves its log index only every few minutes, and if
// it went offline before that, every local read would fail with CodeBehind. So a read in the background takes the
// configured leaf to the floor.
func (f *readFloor) scheduleLeafFloorLocked() {
	if f.config.Node.IsZero() && f.config.NodeName == "" || f.isLeafFloorScheduled {
		return
	}
	f.isLeafFloorScheduled = true
	time.AfterFunc(leafFloorDelay, func() {
		f.mutex.Lock()
		defer f.unlockAndDeliver()
		f.isLeafFloorScheduled = false
		if leaf, isLeaf := f.getConfiguredNodeLocked(); isLeaf && !f.isClosed {
			options := protocol.ReadOptions{Local: true, MinIndex: f.logIndex}
			probe := newInternalRead(f.ctx, purposeProbe, route{node: leaf}, options)
			probe.scope = scopeNone // so a refusal does not mark the leaf as lagging
			probe.done = func(*protocol.Response, error) {}
			f.startLocked(probe)
		}
	})
}
