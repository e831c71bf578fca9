package transport

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

// A path that drops large packets without an ICMP error lets TCP connect, and then stalls the TLS handshake,
// whose first flights each exceed 1,400 bytes. Later connections to that IP address announce a smaller maximum
// segment size, which limits both directions. Linux's own probing is off by default, and has no socket option.
const (
	// standardSegmentBytes fits an MTU of 1,500 bytes. A handshake does not show whether a path carries jumbo frames.
	standardSegmentBytes = 1460
	// reducedSegmentBytes fits the minimum MTU of IPv6, 1,280 bytes.
	reducedSegmentBytes    = 1200
	blackHoleCheckInterval = time.Second
	maxBlackHoleAddresses  = 1024
)

// blackHoleSet holds the IP addresses to which a handshake has stalled on lost packets. A nil set is empty.
// Entries do not expire, because finding the black hole again would stall another handshake.
type blackHoleSet struct {
	mutex sync.Mutex
	ips   map[string]bool
}

func (s *blackHoleSet) containsAddress(address string) bool {
	if s == nil {
		return false
	}
	ip, _, _ := net.SplitHostPort(address)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ips[ip]
}

func (s *blackHoleSet) addAddress(address string) {
	ip, _, _ := net.SplitHostPort(address)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ips == nil || len(s.ips) >= maxBlackHoleAddresses {
		s.ips = map[string]bool{}
	}
	s.ips[ip] = true
}

// chooseSegmentBytes returns the maximum segment size for address, or 0 for the default of loopback.
func (n tcpNetwork) chooseSegmentBytes(address string) int {
	if n.blackHoles.containsAddress(address) {
		return reducedSegmentBytes
	}
	if parsed, err := netip.ParseAddrPort(address); err == nil && parsed.Addr().IsLoopback() {
		return 0
	}
	return standardSegmentBytes
}

// handshakeWatcher is a Network that adapts its later dials to a handshake that stalls.
type handshakeWatcher interface {
	watchHandshake(conn net.Conn) (stop func())
}

// watchHandshake watches raw until stop is called.
func (d *socketDialer) watchHandshake(raw net.Conn) (stop func()) {
	if watcher, isWatcher := d.config.Network.(handshakeWatcher); isWatcher {
		return watcher.watchHandshake(raw)
	}
	return func() {}
}

// watchHandshake ignores a peer that is only slow or paused, because its kernel acknowledges every packet.
func (n tcpNetwork) watchHandshake(conn net.Conn) (stop func()) {
	stopped := make(chan struct{})
	timer := time.AfterFunc(blackHoleCheckInterval, func() {
		for {
			if isMissingPackets(conn) {
				n.blackHoles.addAddress(conn.RemoteAddr().String())
				return
			}
			select {
			case <-stopped:
				return
			case <-time.After(blackHoleCheckInterval):
			}
		}
	})
	return func() {
		timer.Stop()
		close(stopped)
	}
}
