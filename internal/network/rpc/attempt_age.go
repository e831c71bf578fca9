package rpc

import (
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// maxUncheckedBytes takes the slowest supported uplink, of 128 kbit/s, a second.
const maxUncheckedBytes = 16 << 10

// mayOutlastWindow reports whether a slow uplink could hold a direct attempt of write, which has a name, until the
// cluster has forgotten a retry through another node. The check of its age costs an idle sender a round trip, so the
// first attempts of the small writes of a client and of a voter go without it.
func (g *gatewayTracker) mayOutlastWindow(write *call) bool {
	isOfRemoteNode := write.origin.Forwarded && !slices.Contains(g.directory.voters, g.config.Transport.Self())
	isExposed := isOfRemoteNode || len(write.body) > maxUncheckedBytes || write.retry.isUnknown
	if write.purpose != purposeRequest || !isExposed {
		return false
	}
	name, _ := protocol.ParseRequestName(write.id.Name) // the leader refuses an invalid one
	return name.Window != 0 && name.Window < protocol.FenceRetention
}
