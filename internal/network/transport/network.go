package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/proxydial"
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
	// dialThrough, if not nil, uses a proxy.
	dialThrough func(ctx context.Context, address string, dial proxydial.DialFunc) (net.Conn, error)
	// environment is nil unless dialThrough chooses between HTTPS_PROXY and a direct dial.
	environment *proxydial.Environment
}

func newTCPNetwork() tcpNetwork {
	return tcpNetwork{
		resolver:   &hostResolver{lookUpHost: net.DefaultResolver.LookupHost},
		blackHoles: &blackHoleSet{}, uplinks: newUplinkTable(),
	}
}

func (n tcpNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.dialThrough != nil {
		return n.dialThrough(ctx, address, n.dialDirectly)
	}
	return n.dialDirectly(ctx, address)
}

func (n tcpNetwork) dialDirectly(ctx context.Context, address string) (net.Conn, error) {
	return n.resolver.dialHost(ctx, address, n.dialTCP)
}

// recordHandshakeFailure takes the cause with which an attempt at address, begun at startTime, has failed.
func recordHandshakeFailure(network Network, address string, startTime time.Time, cause error) {
	tcp, _ := network.(tcpNetwork)
	tcpAddress, err := membership.GetTCPAddress(address)
	if tcp.environment != nil && err == nil && !errors.Is(cause, ErrBusy) {
		tcp.environment.RecordHandshakeFailure(tcpAddress, startTime)
	}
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

// socksNetwork is no tcpNetwork, so a client with it uses no local socket: a simulated host must not bypass its proxy.
type socksNetwork struct{ tcpNetwork }

// NewProxyNetwork returns a Network that listens on real TCP and dials through dialProxy; see proxydial.Parse.
// It returns nil, the default of Config.Network, for an empty dialProxy. With an invalid one, every dial fails.
func NewProxyNetwork(dialProxy string) Network {
	if dialProxy == "" {
		return nil
	}
	network := newTCPNetwork()
	selected, err := proxydial.Parse(dialProxy)
	network.dialThrough = func(ctx context.Context, address string, dial proxydial.DialFunc) (net.Conn, error) {
		if err != nil {
			return nil, fmt.Errorf("dial_proxy is invalid: %w", err)
		}
		return selected.Dial(ctx, address, dial)
	}
	if selected.IsSOCKS() {
		return socksNetwork{tcpNetwork: network}
	}
	return network
}

// newDefaultNetwork follows HTTPS_PROXY, except on a voter, whose elections depend on the outcome of direct dials.
func newDefaultNetwork(role membership.Role) tcpNetwork {
	network := newTCPNetwork()
	if environment := proxydial.LoadEnvironment(); environment != nil && role != membership.RoleVoter {
		network.dialThrough, network.environment = environment.Dial, environment
	}
	return network
}
