package transport

import (
	"time"

	"github.com/delvane/peerlog/internal/identity"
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
	// IsResponsive is false if there is no connection or if all of them are stalled.
	IsResponsive bool `json:"is_responsive"`
	// HasDuplicate is set for a minute after two live processes presented this key.
	HasDuplicate bool `json:"has_duplicate,omitempty"`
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
