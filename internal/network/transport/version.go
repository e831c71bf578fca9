package transport

import (
	"cmp"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// The version of a connection is negotiated by TLS ALPN, because a version 1 peer refuses
// any extension of the hello. Such a peer offers no protocol name and selects none.

func formatProtocolName(protocolVersion version.Protocol) string {
	return fmt.Sprint("peerlog/", protocolVersion)
}

// listProtocolNames returns the ALPN names of the versions through highest, in order of preference.
func listProtocolNames(highest version.Protocol) []string {
	var names []string
	for candidate := highest; candidate > version.V1; candidate-- {
		names = append(names, formatProtocolName(candidate))
	}
	return names
}

// getVersion returns the negotiated version. The TLS handshake must be complete.
func (l *link) getVersion() version.Protocol {
	name := l.ConnectionState().NegotiatedProtocol
	for candidate := version.Current; candidate > version.V1; candidate-- {
		if name == formatProtocolName(candidate) {
			return candidate
		}
	}
	return version.V1
}

// Version returns the highest protocol version that both ends of the stream have.
func (s *Stream) Version() version.Protocol { return s.conn.version }

// GetPeerVersion returns the version of the latest connection to the node with key, or 0 if there was none.
func (t *Transport) GetPeerVersion(key identity.Key) version.Protocol {
	if key == t.self {
		return t.config.MaxVersion
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.peers[peerID{key: key}]; peer != nil {
		return peer.version
	}
	return 0
}

// GetMaxClusterVersion returns the highest cluster version that the voter with key accepts. It is 0
// unless that voter has reported one on an open connection, since it may since have been rolled back.
func (t *Transport) GetMaxClusterVersion(key identity.Key) version.Protocol {
	if key == t.self {
		return t.config.MaxClusterVersion
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var highest version.Protocol
	if peer := t.peers[peerID{key: key}]; peer != nil {
		for conn := range peer.allConnections {
			if conn.isUsable() && !conn.isStalled.Load() {
				highest = max(highest, conn.maxClusterVersion)
			}
		}
	}
	return highest
}

// SetClusterVersion makes a voter refuse the voters of a lower version, and close its connections to them.
func (t *Transport) SetClusterVersion(clusterVersion version.Protocol) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.clusterVersion = clusterVersion
	for _, peer := range t.peers {
		for conn := range peer.allConnections {
			if err := t.checkVoterVersionLocked(conn.peerRole, conn.version); err != nil {
				conn.session.Abort(err)
			}
		}
	}
}

func (t *Transport) checkVoterVersionLocked(peerRole membership.Role, peerVersion version.Protocol) error {
	if t.hasRole(membership.RoleVoter) && peerRole == membership.RoleVoter && peerVersion < t.clusterVersion {
		return newRefusal(ErrVersion, time.Second, "the cluster is at version %d; upgrade the voter that has version %d",
			t.clusterVersion, peerVersion)
	}
	return nil
}

// reportMaxClusterVersionLocked tells another voter how far it may raise the cluster version.
func (t *Transport) reportMaxClusterVersionLocked(conn *connection) {
	switch {
	case !t.hasRole(membership.RoleVoter) || conn.peerRole != membership.RoleVoter:
	case conn.version == version.V1:
		conn.maxClusterVersion = version.V1
	default:
		conn.sendNotice(messageMaxClusterVersion, []byte{byte(t.config.MaxClusterVersion)})
	}
}

func (t *Transport) handleMaxClusterVersion(conn *connection, body []byte) error {
	decoder := wire.NewDecoder(body)
	reported := version.Protocol(decoder.ReadUint8())
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("decode maximum cluster version: %w", err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	conn.maxClusterVersion = reported
	return nil
}

// checkVersion refuses a stream type that the other end of a connection does not have.
func (t StreamType) checkVersion(connectionVersion version.Protocol) error {
	minVersion := cmp.Or(streamTypes[t].minVersion, version.V1)
	if connectionVersion < minVersion {
		return fmt.Errorf("%w: a %s stream needs version %d, and the connection has version %d",
			ErrVersion, t, minVersion, connectionVersion)
	}
	return nil
}
