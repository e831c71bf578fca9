package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/wsconn"
)

// A wss:// address carries the conversation of a TCP socket, from the preamble on, inside a WebSocket. Every listener
// accepts both, and tells them apart by their first bytes.

// dialAddress opens the socket of every outbound connection but a local one.
func (d *socketDialer) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	tcpAddress, err := membership.GetTCPAddress(address)
	if err != nil {
		return nil, err
	}
	socket, err := d.config.Network.Dial(ctx, tcpAddress)
	switch {
	case !membership.IsWebSocketAddress(address):
		return socket, err
	case errors.Is(err, syscall.ECONNREFUSED): // a load balancer's refusal does not show that the node has exited
		return nil, errors.New(err.Error())
	case err != nil:
		return nil, err
	}
	defer d.watchHandshake(socket)()
	return wsconn.Open(ctx, socket, address)
}

func isWebSocketOpening(opening []byte) bool { return wsconn.IsHTTP(opening) || wsconn.IsTLS(opening) }

// acceptWebSocket returns the stream inside raw, whose deadline the caller has set.
func (h *handshaker) acceptWebSocket(raw net.Conn, opening []byte) (net.Conn, error) {
	if wsconn.IsTLS(opening) { // it costs as much as the inner handshake
		release, err := h.admission.admit(h.ctx, raw, Token{}, false)
		if err != nil {
			return nil, err
		}
		defer release()
	} else {
		defer h.admission.addWaiting(raw)()
	}
	return wsconn.Accept(raw, opening, h.tls.certificate)
}

// readOpening returns the first preambleBytes of the connection, and the stream from which they were read.
func (h *handshaker) readOpening(raw net.Conn, acceptsWebSocket bool) (stream net.Conn, opening []byte, err error) {
	opening = make([]byte, preambleBytes)
	stopWaiting := h.admission.addWaiting(raw)
	_, err = io.ReadFull(raw, opening)
	stopWaiting()
	if err != nil || !acceptsWebSocket || !isWebSocketOpening(opening) {
		return raw, opening, err
	}
	if stream, err = h.acceptWebSocket(raw, opening); err != nil {
		return nil, nil, err
	}
	return h.readOpening(stream, false)
}
