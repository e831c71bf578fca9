// Package keyconn is a net.PacketConn whose addresses are public keys. It follows a peer
// to a new address, sends through a relay while there is no direct path, and punches
// holes through NAT, so a QUIC connection above it never sees an address change.
//
//	packet: kind (1) | source ID (8) | destination ID (8) | body
//
// An ID is the start of a key. Only probes are authenticated, and only they change a route.
package keyconn

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
)

const (
	kindData = iota + 1
	kindProbe
)

const (
	idBytes        = 8
	headerBytes    = 1 + 2*idBytes
	maxPacketBytes = 1472 // UDP over IPv4 at an MTU of 1,500
	// MaxPayloadBytes is the largest argument of WriteTo.
	MaxPayloadBytes = maxPacketBytes - headerBytes
)

type peerID [idBytes]byte

// Address is the net.Addr of a key.
type Address struct{ identity.Key }

// Network implements net.Addr.
func (Address) Network() string { return "key" }

// Config configures a Conn.
type Config struct {
	PrivateKey identity.PrivateKey
	// Peers maps every member to an address hint, which only Relay must have.
	Peers map[identity.Key]netip.AddrPort
	// Relay forwards packets between the other members.
	Relay identity.Key
}

type peer struct {
	key     identity.Key
	address netip.AddrPort
	// directDeadline is when the last probe from address stops being evidence of a direct path.
	directDeadline                  time.Time
	directSequence, relayedSequence uint64
	lastData                        []byte // the last data packet sent, or nil
}

func (p *peer) isDirect() bool { return time.Now().Before(p.directDeadline) }

// Conn is one endpoint. It handles probes and relays packets only while one goroutine calls ReadFrom.
type Conn struct {
	net.PacketConn
	socket     *net.UDPConn
	privateKey identity.PrivateKey
	self       identity.Key
	peers      map[peerID]*peer
	relay      *peer
	input      [maxPacketBytes]byte

	mutex         sync.Mutex // guards the rest, and each peer
	publicAddress netip.AddrPort
	sequence      uint64
}

// New returns a Conn on socket that sends probes until ctx ends.
func New(ctx context.Context, socket *net.UDPConn, config Config) (*Conn, error) {
	c := &Conn{
		PacketConn: socket, socket: socket, privateKey: config.PrivateKey, self: config.PrivateKey.Public(),
		peers: map[peerID]*peer{}, sequence: uint64(time.Now().UnixNano()),
	}
	for key, address := range config.Peers {
		c.peers[peerID(key[:])] = &peer{key: key, address: address}
	}
	if c.relay = c.peers[peerID(config.Relay[:])]; c.relay == nil || !c.relay.address.IsValid() {
		return nil, fmt.Errorf("relay %s has no address in Config.Peers", config.Relay.ShortString())
	}
	go c.runProbes(ctx)
	return c, nil
}

// LocalAddr implements net.PacketConn.
func (c *Conn) LocalAddr() net.Addr { return Address{c.self} }

// SetReadBuffer lets quic-go size the socket's buffer.
func (c *Conn) SetReadBuffer(byteCount int) error { return c.socket.SetReadBuffer(byteCount) }

// SetWriteBuffer lets quic-go size the socket's buffer.
func (c *Conn) SetWriteBuffer(byteCount int) error { return c.socket.SetWriteBuffer(byteCount) }

func (c *Conn) appendHeader(buffer []byte, kind byte, destination *peer) []byte {
	return append(append(append(buffer, kind), c.self[:idBytes]...), destination.key[:idBytes]...)
}

// sendPacket treats an error as a lost packet: quic-go would close the connection.
func (c *Conn) sendPacket(packet []byte, address netip.AddrPort) {
	_, _ = c.socket.WriteToUDPAddrPort(packet, address)
}

// WriteTo implements net.PacketConn.
func (c *Conn) WriteTo(payload []byte, destination net.Addr) (int, error) {
	address, _ := destination.(Address)
	p := c.peers[peerID(address.Key[:])]
	if p == nil {
		return 0, fmt.Errorf("destination %s is not a member", destination)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isFirst := p.lastData == nil
	p.lastData = append(c.appendHeader(p.lastData[:0], kindData, p), payload...)
	if isFirst {
		c.probePeersLocked()
	}
	c.sendLastDataLocked(p)
	return len(payload), nil
}

func (c *Conn) sendLastDataLocked(p *peer) {
	switch {
	case p.lastData == nil:
	case p.isDirect():
		c.sendPacket(p.lastData, p.address)
	default:
		c.sendPacket(p.lastData, c.relay.address)
	}
}

// ReadFrom implements net.PacketConn. The source is only a claim, which QUIC authenticates.
func (c *Conn) ReadFrom(payload []byte) (int, net.Addr, error) {
	for {
		length, address, err := c.socket.ReadFromUDPAddrPort(c.input[:])
		if err != nil {
			return 0, nil, err
		}
		if source := c.handlePacket(c.input[:length], address); source != nil {
			return copy(payload, c.input[headerBytes:length]), Address{source.key}, nil
		}
	}
}

// handlePacket returns the source of a data packet for this endpoint, or else nil.
func (c *Conn) handlePacket(packet []byte, address netip.AddrPort) *peer {
	if len(packet) < headerBytes {
		return nil
	}
	source, destination := c.peers[peerID(packet[1:])], c.peers[peerID(packet[1+idBytes:])]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case source == nil || destination == nil:
	case destination.key != c.self:
		if c.self == c.relay.key && address == source.address {
			c.sendPacket(packet, destination.address)
		}
	case packet[0] == kindProbe:
		c.handleProbeLocked(source, packet, address)
	case packet[0] == kindData:
		return source
	}
	return nil
}
