package transport

import (
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
)

// Seed is a peer known from configuration. Seeds are trusted until SetMembers
// supplies a list above version 1, since the founding list names no relay.
// Their addresses remain dial hints after that.
type Seed struct {
	Key       identity.Key    `toml:"key"`
	Role      membership.Role `toml:"role"`
	Addresses []string        `toml:"addresses"`
}

// Config configures a Transport.
type Config struct {
	PrivateKey identity.PrivateKey
	ClusterID  identity.ClusterID
	// BootID is generated if zero.
	BootID identity.BootID
	Role   membership.Role
	// ListenAddress is empty for a process that accepts no direct connection.
	ListenAddress string
	// AdvertiseAddresses default to the addresses of the listener.
	AdvertiseAddresses []string
	// RelayOnly disables the listener and every direct dial except to relays.
	RelayOnly bool
	Seeds     []Seed
	// Network is real TCP if nil.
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
	maxAddresses    = 8
	maxAddressBytes = 260
)

func validateAddresses(addresses []string) error {
	if len(addresses) > maxAddresses {
		return fmt.Errorf("%d addresses exceed the limit of %d", len(addresses), maxAddresses)
	}
	for _, address := range addresses {
		if len(address) > maxAddressBytes {
			return fmt.Errorf("address has %d bytes, above the limit of %d", len(address), maxAddressBytes)
		}
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("expected host:port: %w", err)
		}
	}
	return nil
}
