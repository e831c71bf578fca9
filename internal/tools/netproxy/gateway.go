package netproxy

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/delvane/peerlog/internal/base/tcpport"
)

// OpenGateway adds a host that stands for other machines. A dial to an address that
// isAllowed accepts leaves this machine, under the rules between the dialer and that
// host. It must be called before AddHost.
func (n *Network) OpenGateway(isAllowed func(netip.AddrPort) bool) {
	n.gateway, n.isExternalAddress = &Host{Name: "gateway", network: n}, isAllowed
}

func (h *Host) isGateway() bool { return h == h.network.gateway }

// Expose lets other machines dial the host through the gateway. addresses are real
// addresses of this machine: one leads to the host, and Roam moves to the next.
// Connections to the others are accepted by the kernel and then stay silent.
func (h *Host) Expose(addresses []string) error {
	n := h.network
	n.mutex.Lock()
	h.publicAddresses = addresses
	n.mutex.Unlock()
	for _, address := range addresses {
		listener, err := tcpport.Listen(address)
		if err != nil {
			return fmt.Errorf("netproxy: host %q: %w", h.Name, err)
		}
		n.serveListener(listener, func(socket *net.TCPConn) { h.serveExternalDial(socket, address) })
	}
	return nil
}

func (h *Host) serveExternalDial(socket *net.TCPConn, publicAddress string) {
	gateway, virtualAddress := h.network.gateway, h.getAddress()
	endTime, isOpen := h.network.scheduleHandshake(gateway, h)
	if !isOpen || h.Address() != publicAddress {
		_, _ = io.Copy(io.Discard, socket) // until the dialer gives up
		return
	}
	time.Sleep(time.Until(endTime))
	if connection, err := h.network.openConnection(gateway, h, socket, gateway.address, virtualAddress); err == nil {
		connection.run()
	}
}

// dialAcceptor connects to the real listener that destination leads to.
func dialAcceptor(ctx context.Context, acceptor *Host, source, destination netip.AddrPort) (net.Conn, error) {
	if acceptor.isGateway() {
		return new(net.Dialer).DialContext(ctx, "tcp", destination.String())
	}
	return newBackendDialer(source.Addr()).DialContext(ctx, "tcp", acceptor.listenAddress)
}
