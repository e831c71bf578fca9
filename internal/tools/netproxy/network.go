// Package netproxy is a userspace network for test clusters. It needs no root.
//
// Each host dials through its own SOCKS5 port, which identifies the source, and
// is reached at a virtual address that the proxy maps to its real listener. The
// proxy connects only to the loopback listeners of its hosts and refuses every
// other destination, except those that OpenGateway allows.
//
// The proxy terminates TCP, so it models what an application sees of a fault:
// bytes are delayed or withheld, never lost or reordered within a connection.
// Like Linux, it retries a dropped dial after 1 s and withheld bytes after
// 200 ms, doubling each time, so traffic does not resume the instant a path heals.
package netproxy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/delvane/peerlog/internal/base/tcpport"
)

// Network is a set of hosts and the rules that apply between them. Its methods
// and those of Host and Connection are safe for concurrent use.
type Network struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	rules      atomic.Pointer[[]*Rule] // replaced on each change, never modified
	exhaustion atomic.Pointer[error]

	gateway           *Host // nil without OpenGateway
	isExternalAddress func(netip.AddrPort) bool

	mutex sync.Mutex
	// routes maps virtual addresses to hosts. A vacated address maps to nil:
	// dials to it hang, whereas dials to an unknown address are refused.
	routes       map[netip.AddrPort]*Host
	connections  map[*Connection]struct{}
	addressCount int
}

// New returns a network with no hosts.
func New() *Network {
	growDescriptorTable()
	network := &Network{routes: map[netip.AddrPort]*Host{}, connections: map[*Connection]struct{}{}}
	network.ctx, network.cancel = context.WithCancel(context.Background())
	network.rules.Store(&[]*Rule{})
	return network
}

// Close closes every listener and connection and joins the goroutines.
func (n *Network) Close() {
	n.cancel()
	n.goroutines.Wait()
}

// Err returns the first error that showed the proxy to be out of descriptors or
// ports. From then on it may have caused faults that no rule asked for.
func (n *Network) Err() error {
	if err := n.exhaustion.Load(); err != nil {
		return fmt.Errorf("netproxy ran out of descriptors or ports: %w", *err)
	}
	return nil
}

func (n *Network) noteExhaustion(err error) {
	for _, cause := range []error{syscall.EMFILE, syscall.ENFILE, syscall.EADDRNOTAVAIL, syscall.EADDRINUSE} {
		if errors.Is(err, cause) {
			n.exhaustion.CompareAndSwap(nil, &err)
		}
	}
}

// HostConfig describes a host.
type HostConfig struct {
	Name string
	Site string
	// ProxyAddress is where the host's SOCKS5 port listens; empty picks a free port.
	ProxyAddress string
	// ListenAddress is the host's real listener; empty if it accepts no connections.
	ListenAddress string
	// Address is the virtual address that leads to ListenAddress; empty allocates one.
	Address string
}

// AddHost adds a host and opens its SOCKS5 port.
func (n *Network) AddHost(config HostConfig) (*Host, error) {
	host, err := n.newHost(config)
	if err != nil {
		return nil, fmt.Errorf("netproxy: host %q: %w", config.Name, err)
	}
	n.serveListener(host.listener, host.serveDial)
	return host, nil
}

func (n *Network) newHost(config HostConfig) (*Host, error) {
	if config.ProxyAddress == "" {
		config.ProxyAddress = "127.0.0.1:0"
	}
	for _, address := range []string{config.ProxyAddress, config.ListenAddress, config.Address} {
		if parsed, err := netip.ParseAddrPort(address); address != "" && (err != nil || !parsed.Addr().Is4() || !parsed.Addr().IsLoopback()) {
			return nil, fmt.Errorf("address %q is not ip:port within 127.0.0.0/8", address)
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	host := &Host{Name: config.Name, Site: config.Site, network: n, listenAddress: config.ListenAddress}
	if config.Address == "" {
		host.address = n.allocateAddressLocked()
	} else {
		host.address = netip.MustParseAddrPort(config.Address)
	}
	if owner := n.routes[host.address]; owner != nil {
		return nil, fmt.Errorf("address %s belongs to host %q", host.address, owner.Name)
	}
	var err error
	if host.listener, err = tcpport.Listen(config.ProxyAddress); err != nil {
		return nil, err
	}
	n.routes[host.address] = host
	return host, nil
}

// FormatVirtualAddress returns virtual address number index, for configuration
// files that are written before the network exists.
func FormatVirtualAddress(index int) string { return getVirtualAddress(64, index).String() }

func getVirtualAddress(firstSubnet, index int) netip.AddrPort {
	const hostsPerSubnet, port = 250, 7400
	subnet := index / hostsPerSubnet
	ip := [4]byte{127, byte(firstSubnet + subnet>>8), byte(subnet), byte(1 + index%hostsPerSubnet)}
	return netip.AddrPortFrom(netip.AddrFrom4(ip), port)
}

func (n *Network) allocateAddressLocked() netip.AddrPort {
	n.addressCount++
	return getVirtualAddress(128, n.addressCount)
}

// GetConnections returns the connections that join a host of first to a host of
// second, whichever end dialed. It omits severed connections.
func (n *Network) GetConnections(first, second Selector) []*Connection {
	n.mutex.Lock()
	connections := slices.Collect(maps.Keys(n.connections))
	n.mutex.Unlock()
	connections = slices.DeleteFunc(connections, func(c *Connection) bool {
		isMatch := first(c.Dialer) && second(c.Acceptor) || first(c.Acceptor) && second(c.Dialer)
		return !isMatch || c.isSevered.Load() || c.ctx.Err() != nil
	})
	slices.SortFunc(connections, func(a, b *Connection) int { return a.OpenTime.Compare(b.OpenTime) })
	return connections
}
