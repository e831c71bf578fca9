// Package simnet is an in-memory network for tests. It has delay, jitter, loss, shared
// bandwidth with an unbounded queue, partitions, black holes, NAT and roaming,
// and it blocks only in ways that testing/synctest treats as durable.
//
// Faults behave as they do under TCP: a connection never loses or reorders
// bytes in the middle. A partition holds bytes until it heals; a black hole
// discards them, and the close, forever.
package simnet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// Network is a set of hosts. Create it inside the synctest bubble that uses it.
type Network struct {
	mutex        sync.Mutex // guards the network and all of its hosts, listeners and connections
	hosts        map[string]*Host
	links        map[[2]*Host]*link
	pipes        map[*pipe]struct{}
	defaultDelay time.Duration
	packetBytes  int           // 0 is maxPacketBytes
	changed      chan struct{} // closed when a partition heals
	random       *rand.Rand
}

// link is one direction between two hosts.
type link struct {
	delay     time.Duration
	hasDelay  bool
	jitter    time.Duration
	lossRatio float64
	queue     queue
	isBlocked bool
}

// New returns a network with no delay and no faults.
func New() *Network {
	return &Network{
		hosts:   map[string]*Host{},
		links:   map[[2]*Host]*link{},
		pipes:   map[*pipe]struct{}{},
		changed: make(chan struct{}),
		random:  rand.New(rand.NewPCG(1, 1)),
	}
}

// Host is one machine. It implements transport.Network. Its addresses are NAME:PORT.
type Host struct {
	network    *Network
	name       string
	listeners  map[string]*listener // by port
	lastPort   int
	isNATed    bool
	isIsolated bool
	dialCount  int

	// The access link, which all of the host's traffic crosses.
	uplink, downlink queue
	accessDelay      time.Duration
	connectionRate   int // see SetConnectionRate
}

// Host returns the host called name, and creates it on first use.
func (n *Network) Host(name string) *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.getHostLocked(name)
}

func (n *Network) getHostLocked(name string) *Host {
	if n.hosts[name] == nil {
		n.hosts[name] = &Host{network: n, name: name, listeners: map[string]*listener{}, lastPort: 32767}
	}
	return n.hosts[name]
}

func (n *Network) getLinkLocked(from, to *Host) *link {
	ends := [2]*Host{from, to}
	if n.links[ends] == nil {
		n.links[ends] = &link{}
	}
	return n.links[ends]
}

func (n *Network) getDelayLocked(from, to *Host) time.Duration {
	delay := n.defaultDelay
	if link := n.getLinkLocked(from, to); link.hasDelay {
		delay = link.delay
	}
	return from.accessDelay + delay + to.accessDelay
}

func (n *Network) isBlockedLocked(from, to *Host) bool {
	return from.isIsolated || to.isIsolated || n.getLinkLocked(from, to).isBlocked
}

// Listen implements transport.Network. It ignores the host part of address; port 0 picks a free port.
func (h *Host) Listen(address string) (net.Listener, error) {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	if port == "0" {
		port = h.allocatePortLocked()
	}
	if h.listeners[port] != nil {
		return nil, fmt.Errorf("listen %s: %w", address, syscall.EADDRINUSE)
	}
	h.listeners[port] = &listener{host: h, port: port, changed: sync.NewCond(&h.network.mutex)}
	return h.listeners[port], nil
}

func (h *Host) allocatePortLocked() string {
	h.lastPort++
	return strconv.Itoa(h.lastPort)
}

// Dial implements transport.Network. It takes one round trip. It blocks until
// ctx ends if the address is unknown or behind NAT, and while a partition lasts.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	h.dialCount++
	for hasWaited := false; ; {
		target, changed := n.hosts[name], n.changed
		var roundTrip <-chan time.Time
		if target != nil && !target.isNATed && !n.isBlockedLocked(h, target) && !n.isBlockedLocked(target, h) {
			if hasWaited {
				return h.connectLocked(target, port)
			}
			roundTrip, changed = time.After(n.getDelayLocked(h, target)+n.getDelayLocked(target, h)), nil
		}
		n.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-changed:
		case <-roundTrip:
		}
		n.mutex.Lock()
		if ctx.Err() != nil {
			return nil, fmt.Errorf("dial %s: %w", address, ctx.Err())
		}
		hasWaited = roundTrip != nil
	}
}

func (h *Host) connectLocked(target *Host, port string) (net.Conn, error) {
	local := address(net.JoinHostPort(h.name, h.allocatePortLocked()))
	remote := address(net.JoinHostPort(target.name, port))
	listener := target.listeners[port]
	if listener == nil {
		return nil, fmt.Errorf("dial %s: %w", remote, syscall.ECONNREFUSED)
	}
	forward, backward := h.network.newPipeLocked(h, target), h.network.newPipeLocked(target, h)
	listener.backlog = append(listener.backlog, &conn{input: forward, output: backward, local: remote, remote: local})
	listener.changed.Broadcast()
	return &conn{input: backward, output: forward, local: local, remote: remote}, nil
}

// GetDialCount returns the number of calls to Dial.
func (h *Host) GetDialCount() int {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return h.dialCount
}

type address string

func (address) Network() string  { return "simnet" }
func (a address) String() string { return string(a) }

type listener struct {
	host     *Host
	port     string
	backlog  []*conn
	isClosed bool
	changed  *sync.Cond
}

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for len(l.backlog) == 0 {
		if l.isClosed {
			return nil, net.ErrClosed
		}
		l.changed.Wait()
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	if !l.isClosed {
		delete(l.host.listeners, l.port)
	}
	for _, pending := range l.backlog {
		pending.closeLocked()
	}
	l.isClosed, l.backlog = true, nil
	l.changed.Broadcast()
	return nil
}

func (l *listener) Addr() net.Addr {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	return address(net.JoinHostPort(l.host.name, l.port))
}
