package transport

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// The values of PeerStatus.Path and ConnectionStatus.Path.
const (
	PathNone    = "none"
	PathDirect  = "direct"
	PathRelayed = "relayed"
)

// The values of ConnectionStatus.State.
const (
	StateActive   = "active"   // new streams of its lane use it
	StateStandby  = "standby"  // a second path between voters, or a duplicate that is about to drain
	StateDraining = "draining" // closes when its streams end
)

// PeerStatus describes the connections to one key.
type PeerStatus struct {
	Key identity.Key `json:"key"`
	// Path and RTT are those of the active data connection, or else of the active control connection.
	Path        string        `json:"path"`
	RTT         time.Duration `json:"rtt_ns"`
	LastContact time.Time     `json:"last_contact,omitzero"`
	// BaseRTT is the lowest round trip of the open connections, which excludes queueing. It is 0 if unknown.
	BaseRTT time.Duration `json:"base_rtt_ns"`
	// IsResponsive is false if there is no connection or if all of them are stalled.
	IsResponsive bool `json:"is_responsive"`
	// HasDuplicate is set for a minute after two live processes presented this key.
	HasDuplicate bool `json:"has_duplicate,omitempty"`
	// IsBusy means that the peer refused the last dial with ErrBusy, for which OpenStream keeps waiting.
	IsBusy bool `json:"-"`
	// LastError is the error of the last dial, unless a connection has come up since.
	LastError   string             `json:"last_error,omitempty"`
	Connections []ConnectionStatus `json:"connections,omitempty"`
}

// ConnectionStatus describes one connection.
type ConnectionStatus struct {
	// ID is the same at both ends: the dialer's boot ID and dial sequence.
	ID    string       `json:"id"`
	Lane  string       `json:"lane"` // "control" or "data"
	Path  string       `json:"path"`
	Relay identity.Key `json:"relay,omitzero"`
	State string       `json:"state"`
	// IsStalled is set while replies are overdue.
	IsStalled     bool          `json:"is_stalled,omitempty"`
	IsOutbound    bool          `json:"is_outbound"`
	RTT           time.Duration `json:"rtt_ns"`
	StreamCount   int           `json:"stream_count"`
	SentBytes     uint64        `json:"sent_bytes"`
	ReceivedBytes uint64        `json:"received_bytes"`
}

// GetPeers returns the status of every key that is connected or was used recently, in key order.
func (t *Transport) GetPeers() []PeerStatus {
	peers, _ := t.ListPeers(math.MaxInt)
	return peers
}

// ListPeers is GetPeers with at most maxLeafCount leaves, and any whose key has a duplicate. The status of thousands
// would hold up every dial and timeout.
func (t *Transport) ListPeers(maxLeafCount int) (peers []PeerStatus, omittedCount int) {
	t.mutex.Lock()
	byKey, leafCount := map[identity.Key]PeerStatus{}, 0
	for id, peer := range t.peers {
		if !id.isClient() && !peer.hasDuplicate() && t.getRoleLocked(id.key) == membership.RoleLeaf {
			if leafCount++; leafCount > maxLeafCount {
				continue
			}
		}
		byKey[id.key] = t.addStatusLocked(byKey[id.key], peer)
	}
	t.mutex.Unlock()
	peers = slices.SortedFunc(maps.Values(byKey), func(a, b PeerStatus) int { return a.Key.Compare(b.Key) })
	return peers, max(0, leafCount-maxLeafCount)
}

// GetPeer returns the status of the node with key, and whether it is connected.
func (t *Transport) GetPeer(key identity.Key) (PeerStatus, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	status := PeerStatus{Key: key, Path: PathNone}
	if peer := t.peers[peerID{key: key}]; peer != nil {
		status = t.addStatusLocked(status, peer)
	}
	return status, status.Path != PathNone
}

// GetLastProofTime returns when key last completed the TLS handshake of a dial, or the zero time.
// That is two round trips before a stream on the new connection can get a reply.
func (t *Transport) GetLastProofTime(key identity.Key) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.peers[peerID{key: key}]; peer != nil {
		return peer.lastProofTime
	}
	return time.Time{}
}

// DialStep is the completed TCP connect or TLS handshake of a direct dial.
type DialStep struct {
	EndTime   time.Time
	RoundTrip time.Duration // an upper estimate
}

// GetLastDialStep returns the last step that a dial to key has completed, or the zero value.
func (t *Transport) GetLastDialStep(key identity.Key) DialStep {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.peers[peerID{key: key}]; peer != nil {
		return peer.lastDialStep
	}
	return DialStep{}
}

// addStatusLocked adds one process to the status of its key.
func (t *Transport) addStatusLocked(status PeerStatus, peer *peer) PeerStatus {
	status.Key, status.Path = peer.id.key, cmp.Or(status.Path, PathNone)
	status.HasDuplicate = status.HasDuplicate || peer.hasDuplicate()
	if peer.lastContactTime.After(status.LastContact) {
		status.LastContact = peer.lastContactTime
	}
	if peer.lastErr != nil {
		status.LastError = peer.lastErr.Error()
		status.IsBusy = errors.Is(peer.lastErr, ErrBusy)
	}
	for conn := range peer.allConnections {
		stats := conn.session.GetStats()
		if stats.IsClosed {
			continue
		}
		state, dialerBootID := StateStandby, conn.peerBootID
		if stats.IsDraining {
			state = StateDraining
		} else if conn == peer.lanes[conn.lane].selectConnection() {
			state, status.Path, status.RTT = StateActive, conn.getPathName(), stats.RTT
		}
		if conn.isOutbound {
			dialerBootID = t.config.BootID
		}
		if stats.MinRTT > 0 {
			status.BaseRTT = min(cmp.Or(status.BaseRTT, stats.MinRTT), stats.MinRTT)
		}
		status.IsResponsive = status.IsResponsive || !conn.isStalled.Load()
		status.Connections = append(status.Connections, ConnectionStatus{
			ID: fmt.Sprintf("%x-%d", dialerBootID[:4], conn.dialSequence), Lane: conn.lane.String(), Path: conn.getPathName(),
			Relay: conn.relay, State: state, IsStalled: conn.isStalled.Load(), IsOutbound: conn.isOutbound, RTT: stats.RTT,
			StreamCount: stats.StreamCount, SentBytes: stats.SentBytes, ReceivedBytes: conn.socket.receivedBytes.Load(),
		})
	}
	return status
}

// ListDuplicateKeys returns the keys whose PeerStatus has HasDuplicate. It visits no other peer.
func (t *Transport) ListDuplicateKeys() (keys []identity.Key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pruneDuplicatePeersLocked()
	for _, peer := range t.duplicatePeers {
		keys = append(keys, peer.id.key)
	}
	return keys
}

func (e *endpoint) pruneDuplicatePeersLocked() {
	e.duplicatePeers = slices.DeleteFunc(e.duplicatePeers, func(listed *peer) bool { return !listed.hasDuplicate() })
}
