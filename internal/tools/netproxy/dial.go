package netproxy

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// The subset of SOCKS5 (RFC 1928) that the proxy speaks:
//
//	greeting: version | method count | methods         reply: version | 0 (no authentication)
//	request:  version | connect | 0 | IPv4 | ip | port  reply: version | status | 0 | IPv4 | ip | port
const (
	socksVersion     = 5
	socksConnect     = 1
	socksAddressIPv4 = 1

	socksSucceeded  = 0
	socksFailed     = 1
	socksNotAllowed = 2
	socksRefused    = 5
)

const (
	initialDialRetry = time.Second
	acceptRetry      = 10 * time.Millisecond
)

var errNotAllowed = errors.New("destination is not a virtual address of this network")

// serveListener calls serve for each accepted socket, until the network is closed.
func (n *Network) serveListener(listener net.Listener, serve func(*net.TCPConn)) {
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.goroutines.Go(func() {
		for {
			socket, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil { // out of descriptors, or the dialer has already gone
				n.noteExhaustion(err)
				time.Sleep(acceptRetry)
				continue
			}
			n.goroutines.Go(func() {
				defer func() { _ = socket.Close() }()
				defer context.AfterFunc(n.ctx, func() { _ = socket.Close() })()
				serve(socket.(*net.TCPConn))
			})
		}
	})
}

func (h *Host) serveDial(socket *net.TCPConn) {
	var connection *Connection
	destination, err := readSOCKSRequest(socket)
	if err == nil {
		h.dialCount.Add(1)
		connection, err = h.connect(socket, destination)
	}
	status := byte(socksFailed)
	switch {
	case err == nil:
		status = socksSucceeded
	case errors.Is(err, errNotAllowed):
		status = socksNotAllowed
	case errors.Is(err, syscall.ECONNREFUSED):
		status = socksRefused // voters take it as evidence of a crash
	}
	// If this write fails, the connection's reader sees the same error.
	_, _ = socket.Write([]byte{socksVersion, status, 0, socksAddressIPv4, 0, 0, 0, 0, 0, 0})
	if err == nil {
		connection.run()
	}
}

func readSOCKSRequest(socket io.ReadWriter) (netip.AddrPort, error) {
	var buffer [255]byte
	if _, err := io.ReadFull(socket, buffer[:2]); err != nil || buffer[0] != socksVersion {
		return netip.AddrPort{}, errNotAllowed
	}
	if _, err := io.ReadFull(socket, buffer[:buffer[1]]); err != nil {
		return netip.AddrPort{}, err
	}
	if _, err := socket.Write([]byte{socksVersion, 0}); err != nil {
		return netip.AddrPort{}, err
	}
	count, _ := io.ReadAtLeast(socket, buffer[:], 10)
	if count != 10 || [4]byte(buffer[:]) != [4]byte{socksVersion, socksConnect, 0, socksAddressIPv4} {
		return netip.AddrPort{}, errNotAllowed
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(buffer[4:])), binary.BigEndian.Uint16(buffer[8:])), nil
}

// connect models the TCP handshake and then connects to the real listener.
func (h *Host) connect(socket *net.TCPConn, destination netip.AddrPort) (*Connection, error) {
	n, source := h.network, h.getAddress()
	for retry := initialDialRetry; ; retry *= 2 {
		n.mutex.Lock()
		acceptor, isKnown := n.routes[destination]
		hasMoved := h.address != source
		n.mutex.Unlock()
		if !isKnown {
			if n.gateway == nil || !n.isExternalAddress(destination) {
				return nil, errNotAllowed
			}
			acceptor = n.gateway
		}
		if acceptor != nil && (acceptor.listenAddress != "" || acceptor.isGateway()) && !hasMoved {
			if endTime, isOpen := n.scheduleHandshake(h, acceptor); isOpen {
				if err := waitWhileOpen(socket, endTime); err != nil {
					return nil, err
				}
				return n.openConnection(h, acceptor, socket, source, destination)
			}
		}
		if err := waitWhileOpen(socket, time.Now().Add(retry)); err != nil {
			return nil, err
		}
	}
}

// scheduleHandshake returns when a TCP handshake that starts now ends, unless a rule drops it.
func (n *Network) scheduleHandshake(dialer, acceptor *Host) (endTime time.Time, isOpen bool) {
	forward, backward := n.computePath(dialer, acceptor), n.computePath(acceptor, dialer)
	if forward.drop || forward.dropDials || backward.drop {
		return time.Time{}, false
	}
	now := time.Now()
	forwardArrival, _ := forward.schedule(now, 0)
	backwardArrival, _ := backward.schedule(now, 0)
	return forwardArrival.Add(backwardArrival.Sub(now)), true
}

// waitWhileOpen waits until deadline, and fails as soon as the dialer gives up.
// A SOCKS client sends nothing before the reply, so the read consumes no data.
func waitWhileOpen(socket net.Conn, deadline time.Time) error {
	_ = socket.SetReadDeadline(deadline)
	if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		return net.ErrClosed
	}
	return socket.SetReadDeadline(time.Time{})
}

func (n *Network) openConnection(dialer, acceptor *Host, dialerSocket *net.TCPConn, source, destination netip.AddrPort) (*Connection, error) {
	acceptorSocket, err := dialAcceptor(n.ctx, acceptor, source, destination)
	if err != nil {
		n.noteExhaustion(err)
		return nil, err
	}
	connection := newConnection(dialer, acceptor, dialerSocket, acceptorSocket.(*net.TCPConn))
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connections[connection] = struct{}{}
	if dialer.address != source || acceptor.address != destination && !acceptor.isGateway() { // one end roamed during the handshake
		connection.Sever()
	}
	return connection, nil
}
