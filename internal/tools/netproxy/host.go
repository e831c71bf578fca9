package netproxy

import (
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
)

// Host is one node or client.
type Host struct {
	Name string
	Site string

	network       *Network
	listener      net.Listener
	listenAddress string
	address       netip.AddrPort // guarded by network.mutex
	dialCount     atomic.Int64
	receivedBytes atomic.Int64
	// publicAddresses, guarded by network.mutex, starts with the current one. See Expose.
	publicAddresses []string
}

// ProxyAddress returns the host's SOCKS5 address, for the setting dial_proxy.
func (h *Host) ProxyAddress() string { return h.listener.Addr().String() }

// Address returns the host's current virtual address, or its public one after Expose.
func (h *Host) Address() string {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return h.formatAddressLocked()
}

func (h *Host) formatAddressLocked() string {
	if len(h.publicAddresses) > 0 {
		return h.publicAddresses[0]
	}
	return h.address.String()
}

func (h *Host) getAddress() netip.AddrPort {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return h.address
}

// DialCount returns the number of dials that the host has attempted.
func (h *Host) DialCount() int64 { return h.dialCount.Load() }

// ReceivedBytes returns the number of bytes delivered to the host.
func (h *Host) ReceivedBytes() int64 { return h.receivedBytes.Load() }

// GetConnections returns the host's connections that are not severed.
func (h *Host) GetConnections() []*Connection { return h.network.GetConnections(Hosts(h), AnyHost) }

// Roam moves the host to a new address and returns it. The host's connections
// are severed and dials to its old address hang. Neither end is told.
func (h *Host) Roam() string {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.routes[h.address] = nil
	h.moveLocked(n.allocateAddressLocked())
	if len(h.publicAddresses) > 0 {
		h.publicAddresses = slices.Concat(h.publicAddresses[1:], h.publicAddresses[:1])
	}
	return h.formatAddressLocked()
}

// SwapAddresses gives each host the other's address and severs their
// connections, so a stale address leads to a live listener with another key.
func (h *Host) SwapAddresses(other *Host) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	address := h.address
	h.moveLocked(other.address)
	other.moveLocked(address)
}

func (h *Host) moveLocked(address netip.AddrPort) {
	h.address, h.network.routes[address] = address, h
	for connection := range h.network.connections {
		if connection.Dialer == h || connection.Acceptor == h {
			connection.Sever()
		}
	}
}

// Rebind discards the NAT state of the host's connections. The host gets a reset
// when it next sends on one; the other end is never told.
func (h *Host) Rebind() {
	for _, connection := range h.GetConnections() {
		connection.getPipeFrom(h).resetsSender.Store(true)
		connection.Sever()
	}
}

// BlockInbound puts the host behind a NAT: dials to it hang, and its own dials work.
func (h *Host) BlockInbound() (remove func()) {
	return h.network.AddRules(Rule{From: AnyHost, To: Hosts(h), DropDials: true})
}
