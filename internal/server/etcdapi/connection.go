package etcdapi

import (
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/server/service"
)

// keepaliveTimeout is how long a ping or any other data may stay unacknowledged before its connection is closed.
const keepaliveTimeout = 20 * time.Second

// limitedListener closes the connections beyond a share. Until its TLS handshake names a member, and
// always without TLS, a connection belongs to the zero key.
type limitedListener struct {
	net.Listener
	connections     *share.Pool
	memory          *service.Memory
	maxMessageBytes int64
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		// gRPC sets this option only on a *net.TCPConn, and gets a wrapper.
		setUserTimeout(raw, keepaliveTimeout)
		conn := &connection{Conn: raw, pool: l.connections, reservation: l.connections.NewReservation(identity.Key{})}
		if conn.reservation.Grow(1) != nil {
			raw.Close()
			continue
		}
		conn.ctx, conn.cancel = context.WithCancel(context.Background())
		conn.memory, conn.requests.maxMessageBytes = l.memory, l.maxMessageBytes
		// The largest requests of one connection leave half of a share to the waiting calls.
		fittingCount := l.memory.GetReceivePool().GetMaxAmount() / 2 / max(l.maxMessageBytes, 1)
		conn.requests.maxActiveCount = int(min(max(fittingCount, 1), maxReceivingCalls))
		_, conn.requests.isFromGateway = raw.(gatewayPipe)
		conn.setMemoryOwner(identity.Key{})
		return conn, nil
	}
}

// connection is an accepted socket.
type connection struct {
	net.Conn
	pool   *share.Pool
	ctx    context.Context // ends at Close
	cancel context.CancelFunc

	memory    *service.Memory
	requests  requestReceiver
	responses responseQueue

	mutex       sync.Mutex // guards reservation
	reservation *share.Reservation
}

// connectionAddress is how a call finds its connection: gRPC gives a handler only the addresses.
type connectionAddress struct {
	net.Addr
	conn *connection
}

func (c *connection) LocalAddr() net.Addr {
	return connectionAddress{Addr: c.Conn.LocalAddr(), conn: c}
}

func getConnection(ctx context.Context) *connection {
	client, _ := peer.FromContext(ctx)
	return client.LocalAddr.(connectionAddress).conn
}

// setMemoryOwner must precede the first call.
func (c *connection) setMemoryOwner(owner identity.Key) {
	c.requests.reservation = c.memory.GetReceivePool().NewReservation(owner)
	c.responses.reservation = c.memory.NewStreamReservation(owner)
}

func (c *connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if exceeded := c.requests.addReceived(byteCount); exceeded != nil {
		return 0, exceeded
	}
	return byteCount, err
}

func (c *connection) Write(data []byte) (int, error) {
	// Pings and window updates are never decoded, and would add up beside a streaming call. Each comes with a write.
	c.requests.subtract(0)
	defer c.responses.recordWrite()
	return c.Conn.Write(data)
}

func (c *connection) Close() error {
	c.mutex.Lock()
	c.cancel()
	c.reservation.Release()
	c.responses.close()
	c.mutex.Unlock()
	return c.Conn.Close()
}

func (c *connection) disconnect() { _ = c.Close() }

// setOwner moves the connection to owner's share.
func (c *connection) setOwner(owner identity.Key) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return net.ErrClosed
	}
	c.reservation.Release()
	c.reservation = c.pool.NewReservation(owner)
	c.setMemoryOwner(owner)
	return c.reservation.Grow(1)
}
