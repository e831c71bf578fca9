package transport

import (
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
)

// Seed is a peer known from configuration. Seeds are trusted until SetMembers
// supplies a list above version 1, since the founding list names no relay.
// After that their addresses remain dial hints, and they can supply voter links.
type Seed struct {
	Key       identity.Key    `toml:"key"`
	Role      membership.Role `toml:"role"`
	Addresses []string        `toml:"addresses"`
}

// Config configures a Transport.
type Config struct {
	PrivateKey identity.PrivateKey
	// ClusterID is the configured one. See Transport.GetClusterID.
	ClusterID identity.ClusterID
	// BootID is generated if zero.
	BootID identity.BootID
	Role   membership.Role
	// ListenAddress is empty for a process that accepts no direct connection.
	ListenAddress string
	// ListensLocally opens the local socket, which a client tries first for its OfflineNode.
	ListensLocally bool
	// AdvertiseAddresses default to the addresses of the listener.
	AdvertiseAddresses []string
	// RelayOnly disables the listener and every direct dial except to relays.
	RelayOnly bool
	Seeds     []Seed
	// FollowsRotations makes a client accept a rotated follower under a former key, as every node does.
	// A survey leaves it unset, because it would count one follower twice.
	FollowsRotations bool
	// OfflineNode, on a client, is a seed that stays dialable if a member list lacks it, until DropOfflineNode.
	OfflineNode identity.Key
	// IsListCurrent, if not nil, reports whether the node follows a quorum, and so has the newest member list.
	IsListCurrent func() bool
	// FindLeafRemoval, on a voter, returns the member list version of the logged removal of a leaf, or 0.
	FindLeafRemoval func(leaf identity.Key) (membersVersion uint64, err error)
	Succession      SuccessionConfig
	// PeerCache may be nil.
	PeerCache PeerCache
	// MaxVersion replaces version.Current, so that a test can act as an older build.
	MaxVersion version.Protocol
	// MaxClusterVersion is the highest cluster version that this voter accepts. The default is MaxVersion.
	MaxClusterVersion version.Protocol
	// MembersDigest lets voters compare the member lists that they have not received through the log.
	MembersDigest MembersDigest
	// MaxSockets bounds the accepted connections, and MaxClientStreams the inbound request and watch streams.
	// Each member has a share of both, which Limits reports. 0 is no limit.
	MaxSockets, MaxClientStreams int64
	// MaxUnreadBytes bounds, in the same way, what has arrived on those streams and is not yet read.
	MaxUnreadBytes int64
	Limits         *share.Registry
	// Network is real TCP if nil, with the proxy of HTTPS_PROXY as a second route.
	Network    Network
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

func (c *Config) validate() error {
	if c.Role == 0 {
		return errors.New("role is missing")
	}
	if c.Role == membership.RoleRelay && (c.RelayOnly || c.ListenAddress == "") {
		return errors.New("a relay needs a listen address and cannot be relay-only")
	}
	if err := validateAddresses(c.AdvertiseAddresses); err != nil {
		return fmt.Errorf("advertise addresses: %w", err)
	}
	for index, seed := range c.Seeds {
		if seed.Key.IsZero() || seed.Role == 0 {
			return fmt.Errorf("seed %d needs a key and a role", index+1)
		}
		if err := validateAddresses(seed.Addresses); err != nil {
			return fmt.Errorf("seed %s: %w", seed.Key.ShortString(), err)
		}
	}
	return nil
}

// Limits of an address list.
const (
	MaxAddresses    = 8
	maxAddressBytes = 260
)

func validateAddresses(addresses []string) error {
	if len(addresses) > MaxAddresses {
		return fmt.Errorf("%d addresses exceed the limit of %d", len(addresses), MaxAddresses)
	}
	for _, address := range membership.EncodeAddresses(addresses) {
		if len(address) > maxAddressBytes {
			return fmt.Errorf("address has %d bytes, above the limit of %d", len(address), maxAddressBytes)
		}
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("expected host:port: %w", err)
		}
	}
	return nil
}
