package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

// An uplink is an interface with a default route. The kernel keeps using one that drops packets silently, so a connect
// that hangs is repeated from the address of each other uplink. Only the source address is set, and the host's routing
// rules decide what that means: a VPN or a firewall is never bypassed. See journal/depot-links.md.
const (
	// uplinkStagger is above the round trip of a cellular link, so that a slow uplink keeps its connections.
	uplinkStagger = 500 * time.Millisecond
	// uplinkCheckInterval is the lifetime of the list of uplinks, and the time between two probes of the preferred one.
	uplinkCheckInterval = 5 * time.Second
	// minUplinkProbeCount probes in a row must succeed before the connections return to the preferred uplink.
	minUplinkProbeCount = 2
)

// uplink has the addresses of one family on one interface.
type uplink []netip.Addr

// uplinkTable is safe for concurrent use. A nil table has no uplinks.
type uplinkTable struct {
	listUplinks func() []uplink
	// findSource returns the local address that the kernel prefers for destination, or the zero value.
	findSource func(destination netip.AddrPort) netip.Addr

	mutex    sync.Mutex
	uplinks  []uplink
	listTime time.Time
}

func newUplinkTable() *uplinkTable {
	return &uplinkTable{listUplinks: listUplinks, findSource: findPreferredSource}
}

// findPreferredSource sends no packet.
func findPreferredSource(destination netip.AddrPort) netip.Addr {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(destination))
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}

func (u *uplinkTable) getUplinks() []uplink {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if time.Since(u.listTime) >= uplinkCheckInterval {
		u.uplinks, u.listTime = u.listUplinks(), time.Now()
	}
	return u.uplinks
}

// listBackupSources returns one address of each uplink that does not route address now, if another one does.
func (u *uplinkTable) listBackupSources(address string) (sources []netip.Addr) {
	destination, err := netip.ParseAddrPort(address)
	if u == nil || err != nil {
		return nil
	}
	uplinks := slices.DeleteFunc(slices.Clone(u.getUplinks()), func(other uplink) bool {
		return other[0].Is4() != destination.Addr().Unmap().Is4()
	})
	if len(uplinks) < 2 {
		return nil
	}
	preferred := u.findSource(destination)
	for _, other := range uplinks {
		if !slices.Contains(other, preferred) {
			sources = append(sources, other[0])
		}
	}
	if len(sources) == len(uplinks) {
		return nil
	}
	return sources
}

// dialFrom leaves the choice to the kernel if source is the zero value.
func (n tcpNetwork) dialFrom(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	dialer := n.newDialer(address)
	if source.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
	}
	return dialer.DialContext(ctx, "tcp", address)
}

// dialTCP returns the first connection over any uplink, or else the error of the preferred one.
func (n tcpNetwork) dialTCP(ctx context.Context, address string) (net.Conn, error) {
	backups := n.uplinks.listBackupSources(address)
	if len(backups) == 0 {
		return n.dialFrom(ctx, netip.Addr{}, address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dial := func(ctx context.Context, source netip.Addr) (net.Conn, error) {
		conn, err := n.dialFrom(ctx, source, address)
		if !source.IsValid() && errors.Is(err, syscall.ECONNREFUSED) { // the preferred uplink works
			cancel()
		}
		return conn, err
	}
	return raceDials(ctx, slices.Insert(backups, 0, netip.Addr{}), uplinkStagger, dial)
}

// multihomedNetwork is a Network that may dial over another uplink than the preferred one.
type multihomedNetwork interface {
	isOnBackupUplink(socket net.Conn) bool
	probePreferredUplink(ctx context.Context, address string) error
}

func (n tcpNetwork) isOnBackupUplink(socket net.Conn) bool {
	local, isTCP := socket.LocalAddr().(*net.TCPAddr)
	return isTCP &&
		slices.Contains(n.uplinks.listBackupSources(socket.RemoteAddr().String()), local.AddrPort().Addr().Unmap())
}

// probePreferredUplink fails if a dial would still prefer another uplink.
func (n tcpNetwork) probePreferredUplink(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, uplinkStagger)
	defer cancel()
	conn, err := n.dialFrom(ctx, netip.Addr{}, address)
	if err != nil {
		return err
	}
	return conn.Close()
}

// listDialedSockets returns the socket of each connection for which this process has opened it.
func (m *monitor) listDialedSockets() map[*connection]net.Conn {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sockets := map[*connection]net.Conn{}
	for _, peer := range m.peers {
		for conn := range peer.allConnections {
			if conn.isOutbound || !conn.isDirect() {
				sockets[conn] = conn.socket.Conn
			}
		}
	}
	return sockets
}

// returnToPreferredUplink drains the connections on a backup uplink, which is often paid by the byte, once the
// preferred one reaches their peer again.
func (m *monitor) returnToPreferredUplink(network multihomedNetwork) {
	var successCounts map[string]int // by remote address
	for syncutil.Sleep(m.ctx, uplinkCheckInterval) == nil {
		previousCounts := successCounts
		successCounts = map[string]int{}
		for conn, socket := range m.listDialedSockets() {
			if !network.isOnBackupUplink(socket) {
				continue
			}
			address := socket.RemoteAddr().String()
			if _, isProbed := successCounts[address]; !isProbed {
				successCounts[address] = 0
				if network.probePreferredUplink(m.ctx, address) == nil {
					successCounts[address] = previousCounts[address] + 1
				}
			}
			if successCounts[address] >= minUplinkProbeCount {
				m.logger.Info("returning to the preferred uplink", "address", address)
				conn.session.Drain()
			}
		}
	}
}
