//go:build linux

// Package packetnet is an IP network between Linux network namespaces, with delay,
// packet loss, rate limits and NAT. Unlike netproxy it does not terminate TCP, so the
// kernel's congestion control and retransmission see the path. It needs root.
//
// A host's only interface is a TUN device that this package reads, so no packet
// can leave the network.
package packetnet

import (
	"net/netip"
	"sync"
)

// Network routes packets between hosts. Its methods are safe for concurrent use.
type Network struct {
	mtu     int
	closed  chan struct{}
	workers sync.WaitGroup

	mutex        sync.RWMutex // guards the rest, and the addresses of each host
	hosts        map[netip.Addr]*Host
	links        map[[2]*Host]*Link
	addressCount int
}

// New returns a network with no hosts.
func New(mtu int) *Network {
	return &Network{mtu: mtu, closed: make(chan struct{}), hosts: map[netip.Addr]*Host{}, links: map[[2]*Host]*Link{}}
}

// Connect sends the packets from source to destination over link, which other pairs may share.
func (n *Network) Connect(source, destination *Host, link *Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.links[[2]*Host{source, destination}] = link
}

// Close removes every host and kills the processes that they started.
func (n *Network) Close() {
	close(n.closed)
	n.workers.Wait()
}

// allocateAddressLocked returns an unused address of the range that RFC 2544 reserves for benchmarks.
func (n *Network) allocateAddressLocked() netip.Addr {
	n.addressCount++
	return netip.AddrFrom4([4]byte{198, 18, byte(n.addressCount >> 8), byte(n.addressCount)})
}

func (n *Network) routePacket(source *Host, p packet) {
	if !p.isSupported() {
		return
	}
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	link := n.links[[2]*Host{source, n.hosts[p.getAddress(destinationOffset)]}]
	if link != nil && source.translateOutboundLocked(p) {
		link.enqueuePacket(p)
	}
}

// deliverPacket looks the destination up again, because it may have moved while p was in flight.
func (n *Network) deliverPacket(p packet) {
	n.mutex.RLock()
	destination := n.hosts[p.getAddress(destinationOffset)]
	isAccepted := destination != nil && destination.translateInboundLocked(p)
	n.mutex.RUnlock()
	if isAccepted {
		_, _ = destination.device.Write(p) // an error is a lost packet
	}
}
