// Package wsconn carries a byte stream in the binary messages of a WebSocket, so that it passes a load balancer that
// terminates TLS, and a firewall that admits only HTTPS.
//
// It authenticates nobody. Its callers run their own TLS inside, with pinned keys. See journal/restricted-networks.md.
package wsconn

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"

	"github.com/coder/websocket"
)

// conn takes its addresses and deadlines from the socket beneath all layers.
type conn struct {
	net.Conn
	webSocket *websocket.Conn
	stream    io.ReadWriter
}

func newConn(socket net.Conn, webSocket *websocket.Conn) net.Conn {
	stream := websocket.NetConn(context.Background(), webSocket, websocket.MessageBinary)
	return &conn{Conn: socket, webSocket: webSocket, stream: stream}
}

func (c *conn) Read(destination []byte) (int, error) { return c.stream.Read(destination) }

func (c *conn) Write(data []byte) (int, error) { return c.stream.Write(data) }

// Close never waits for the peer. It closes the socket first, because the closing messages of TLS and of the WebSocket
// would block on a dead link.
func (c *conn) Close() error {
	err := c.Conn.Close()
	_ = c.webSocket.CloseNow() // only frees the library's buffers
	return err
}

// SyscallConn lets a caller read the kernel's statistics and set options. It must not be used to transfer data.
func (c *conn) SyscallConn() (syscall.RawConn, error) {
	if socket, isSocket := c.Conn.(syscall.Conn); isSocket {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
