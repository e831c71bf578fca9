package transport

import (
	"iter"
	"time"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport/mux"
)

// serverSendWindowBytes is the first send window between two servers. It covers 250 Mbit/s at a round trip of 80 ms.
const serverSendWindowBytes = 3 << 20

// hasAccessLink reports whether a process of role may be behind one slow link, which all of its connections share.
func hasAccessLink(role membership.Role) bool {
	return role == membership.RoleClient || role == membership.RoleLeaf
}

// getSendWindowBytes returns the first send window of conn, or 0 if it has none. A receiver of version 2 recognizes
// a slow download only by TLS records that arrive in parts, so it must not get the short ones of a window.
func (e *endpoint) getSendWindowBytes(conn *connection) int64 {
	isLoopback, isUplink := conn.peerRole == 0, hasAccessLink(e.config.Role) && !hasAccessLink(conn.peerRole)
	switch {
	case conn.isBetweenVoters || isLoopback || conn.version < version.V3 && !isUplink:
		return 0
	case hasAccessLink(e.config.Role) || hasAccessLink(conn.peerRole):
		return mux.DefaultSendWindowBytes
	default:
		return serverSendWindowBytes
	}
}

// accessLink is what the connections of a client or leaf show about their link, on one tick.
type accessLink struct {
	queueAllowance time.Duration
	// voterWindowBytes is the largest send window to a voter. A leaf or a follower may be on the local network.
	voterWindowBytes int64
	hasSlowTransfer  bool
}

func (l *accessLink) addConnection(conn *connection) {
	l.queueAllowance = max(l.queueAllowance, conn.stats.Transfer.QueueAllowance)
	if conn.peerRole == membership.RoleVoter {
		l.voterWindowBytes = max(l.voterWindowBytes, conn.stats.MeasuredWindowBytes)
		l.hasSlowTransfer = l.hasSlowTransfer || conn.stats.Transfer.IsSlow
	}
}

// shareLinkStateLocked runs on each tick. A queue on one connection lengthens the timeouts of all that share its
// link. A standby connection gets the window of the active one, so that writes to a new leader start at full rate.
func (m *monitor) shareLinkStateLocked(visitedPeers iter.Seq[*peer]) {
	own := accessLink{queueAllowance: m.handshakeGate.getQueueAllowance()}
	hasSlowHandshake := own.queueAllowance > 0
	if hasAccessLink(m.config.Role) {
		for _, peer := range m.peers {
			for conn := range peer.allConnections {
				own.addConnection(conn)
			}
		}
	}
	for peer := range visitedPeers {
		shared := own
		for conn := range peer.allConnections {
			shared.queueAllowance = max(shared.queueAllowance, conn.stats.Transfer.QueueAllowance)
		}
		for conn := range peer.allConnections {
			conn.queueAllowance.Store(int64(shared.queueAllowance))
			if hasSlowHandshake {
				conn.reportSlowLink()
			}
			switch {
			case conn.peerRole != membership.RoleVoter || own.voterWindowBytes == 0:
			case own.hasSlowTransfer && own.voterWindowBytes < conn.stats.SendWindowBytes:
				conn.session.DropAssumedSendWindow()
			case own.voterWindowBytes > conn.stats.SendWindowBytes:
				conn.session.AssumeSendWindow(own.voterWindowBytes)
			}
		}
	}
}

// slowLinkDuration covers the handshakes with seven voters and the first window, at 64 kbit/s.
const slowLinkDuration = 8 * time.Second

// reportSlowLink follows a slow handshake. It acts once, and only on a connection that has measured no fast link.
func (c *connection) reportSlowLink() {
	if c.hasReportedSlowLink || c.stats.MeasuredWindowBytes > mux.DefaultSendWindowBytes {
		return
	}
	c.hasReportedSlowLink = true
	c.session.PresumeSlowLink(slowLinkDuration)
	if c.version >= version.V3 {
		c.sendNotice(messageSlowLink, nil)
	}
}

// GetQueueAllowance returns how much later than usual a reply may arrive, because a transfer fills the same link.
func (s *Stream) GetQueueAllowance() time.Duration {
	return time.Duration(s.conn.queueAllowance.Load())
}
