package transport

import (
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/version"
)

// A client or a leaf pays for each byte, so it stops the pings of a connection whose streams all await nothing; see
// mux.Stream.SetQuiet. It tells the peer once, which from then on leaves the monitoring to it. A quiet connection may
// be dead. Its timeouts start when a stream ends the quiet state, or with a ping. See journal/idle-leaves.md.
const (
	// quietIdleTimeout retires a quiet connection without stream data. A NAT may forget it soon after.
	quietIdleTimeout = 4 * time.Minute
	// maxQuietSilence is when the other end pings again, and so closes the connection of a peer that has vanished.
	maxQuietSilence = quietIdleTimeout + time.Minute
)

// quietState belongs to one connection. Its times are on the run clock.
type quietState struct {
	isQuiet       bool
	lastQuietTime time.Duration // the silence before it counts for nothing
	hasToldPeer   bool
	isPeerQuiet   atomic.Bool
}

// updateQuiet runs on each tick, after observe.
func (c *connection) updateQuiet(now time.Duration) {
	stats := &c.stats
	isSettled := stats.StreamCount > 0 && stats.AnsweredPing >= stats.SentPing &&
		!stats.Transfer.IsActive && !stats.IsDetached && !stats.IsDraining
	isRequested := stats.QuietStreamCount == stats.StreamCount && c.version >= version.V3
	isLeftToPeer := c.isPeerQuiet.Load() && stats.LocalStreamCount == 0 && now-c.receiveTime < maxQuietSilence
	if c.isQuiet = isSettled && (isRequested || isLeftToPeer); !c.isQuiet {
		return
	}
	c.lastQuietTime = now
	if isRequested && !c.hasToldPeer {
		c.hasToldPeer = true
		c.sendNotice(messageQuiet, nil)
	}
	if isRequested && now-c.trafficEndTime > quietIdleTimeout {
		c.session.Drain()
	}
}

// pingQuietConnectionsLocked follows the silence of a connection on an access link. The quiet ones have probably failed
// with it, and would otherwise count as working.
func (m *monitor) pingQuietConnectionsLocked() {
	for _, peer := range m.peers {
		for conn := range peer.allConnections {
			if conn.isQuiet {
				conn.isQuiet = false
				conn.sendPing(m.clock.now)
			}
		}
	}
}
