package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/net/proxy"
)

// Network carries reliable byte streams between addresses.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
}

// interfaceLister is a Network whose local addresses can be watched for changes.
type interfaceLister interface {
	ListLocalIPs() ([]netip.Addr, error)
}

// tcpNetwork disables TCP keep-alives, because pings detect a silent path sooner.
type tcpNetwork struct{}

func (tcpNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: configureSocket}
	return dialer.DialContext(ctx, "tcp", address)
}

// Listen sets the socket options on the listener; accepted sockets inherit them.
func (tcpNetwork) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: configureSocket}
	config.SetMultipathTCP(false) // MPTCP sockets do not support all of the options
	return config.Listen(context.Background(), "tcp", address)
}

// ListLocalIPs returns the sorted unicast addresses that another host could dial.
func (tcpNetwork) ListLocalIPs() ([]netip.Addr, error) {
	addresses, err := net.InterfaceAddrs()
	var ips []netip.Addr
	for _, address := range addresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			ips = append(ips, prefix.Addr())
		}
	}
	slices.SortFunc(ips, netip.Addr.Compare)
	return ips, err
}

type socksNetwork struct {
	tcpNetwork
	proxyAddress string
}

// NewSOCKSNetwork returns a Network that dials through the SOCKS5 proxy at
// proxyAddress and listens on real TCP.
func NewSOCKSNetwork(proxyAddress string) Network { return socksNetwork{proxyAddress: proxyAddress} }

func (n socksNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer, err := proxy.SOCKS5("tcp", n.proxyAddress, nil, &net.Dialer{KeepAlive: -1, Control: configureSocket})
	if err != nil {
		return nil, fmt.Errorf("SOCKS5 proxy %s: %w", n.proxyAddress, err)
	}
	return dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
}
