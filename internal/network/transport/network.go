package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/net/proxy"
)

// Network carries reliable byte streams between addresses.
type Network interface {
	// Dial wraps syscall.ECONNREFUSED only if the machine at address has answered that nothing listens there.
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
}

// interfaceLister is a Network whose local addresses can be watched for changes.
type interfaceLister interface {
	ListLocalIPs() ([]netip.Addr, error)
}

// tcpNetwork disables TCP keep-alives, because pings detect a silent path sooner.
type tcpNetwork struct {
	resolver   *hostResolver
	blackHoles *blackHoleSet
	uplinks    *uplinkTable
}

func newTCPNetwork() tcpNetwork {
	return tcpNetwork{
		resolver:   &hostResolver{lookUpHost: net.DefaultResolver.LookupHost},
		blackHoles: &blackHoleSet{}, uplinks: newUplinkTable(),
	}
}

func (n tcpNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.resolver.dialHost(ctx, address, n.dialTCP)
}

func (n tcpNetwork) newDialer(address string) *net.Dialer {
	dialer := &net.Dialer{KeepAlive: -1, Control: configureSocket}
	if segmentBytes := n.chooseSegmentBytes(address); segmentBytes != 0 {
		dialer.Control = func(network, address string, socket syscall.RawConn) error {
			return errors.Join(configureSocket(network, address, socket), limitSegmentBytes(socket, segmentBytes))
		}
	}
	return dialer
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

// socksRefusalText ends the library's error for reply code 5, which has no type.
const socksRefusalText = "unknown error connection refused"

type socksNetwork struct {
	tcpNetwork
	proxyAddress string
}

// NewSOCKSNetwork returns a Network that dials through the SOCKS5 proxy at
// proxyAddress and listens on real TCP.
func NewSOCKSNetwork(proxyAddress string) Network {
	return socksNetwork{tcpNetwork: newTCPNetwork(), proxyAddress: proxyAddress}
}

// socksHandshaker is the library's dialer. Its DialContext would wrap the socket, and hide it from direct writes.
type socksHandshaker interface {
	DialWithConn(ctx context.Context, conn net.Conn, network, address string) (net.Addr, error)
}

func (n socksNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer, err := proxy.SOCKS5("tcp", n.proxyAddress, nil, nil)
	if err != nil {
		return nil, fmt.Errorf("SOCKS5 proxy %s: %w", n.proxyAddress, err)
	}
	conn, err := n.tcpNetwork.Dial(ctx, n.proxyAddress)
	if errors.Is(err, syscall.ECONNREFUSED) {
		// The proxy's own refusal says nothing about address.
		return nil, fmt.Errorf("SOCKS5 proxy %s refuses connections", n.proxyAddress)
	} else if err != nil {
		return nil, fmt.Errorf("SOCKS5 proxy %s: %w", n.proxyAddress, err)
	}
	_, err = dialer.(socksHandshaker).DialWithConn(ctx, conn, "tcp", address)
	if err == nil {
		return conn, nil
	}
	conn.Close()
	if strings.HasSuffix(err.Error(), socksRefusalText) {
		err = syscall.ECONNREFUSED
	}
	return nil, fmt.Errorf("dial %s through SOCKS5 proxy %s: %w", address, n.proxyAddress, err)
}
