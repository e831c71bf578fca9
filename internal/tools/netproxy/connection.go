package netproxy

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

// severedLifetime bounds how long the proxy keeps the sockets of a severed
// connection. It is far above any liveness timeout under test.
const severedLifetime = 2 * time.Minute

// Connection is one proxied TCP connection.
type Connection struct {
	Dialer, Acceptor *Host
	OpenTime         time.Time

	ctx       context.Context
	cancel    context.CancelFunc // closes both sockets
	pipes     [2]*pipe           // from the dialer, from the acceptor
	isSevered atomic.Bool
	// closedEndCount counts the ends that have sent a FIN or a reset.
	closedEndCount atomic.Int32
	expiryTimer    atomic.Pointer[time.Timer]
}

func newConnection(dialer, acceptor *Host, dialerSocket, acceptorSocket *net.TCPConn) *Connection {
	c := &Connection{Dialer: dialer, Acceptor: acceptor, OpenTime: time.Now()}
	c.ctx, c.cancel = context.WithCancel(dialer.network.ctx)
	c.pipes[0] = newPipe(c, dialer, acceptor, dialerSocket, acceptorSocket)
	c.pipes[1] = newPipe(c, acceptor, dialer, acceptorSocket, dialerSocket)
	return c
}

// run carries both directions until they end or the connection is canceled.
func (c *Connection) run() {
	var goroutines sync.WaitGroup
	var finishedCount atomic.Int32
	for _, p := range c.pipes {
		goroutines.Go(p.receive)
		goroutines.Go(func() {
			p.deliver()
			if finishedCount.Add(1) == 2 {
				c.cancel()
			}
		})
	}
	<-c.ctx.Done()
	for _, p := range c.pipes {
		_ = p.source.Close()
	}
	goroutines.Wait()
	if timer := c.expiryTimer.Load(); timer != nil {
		timer.Stop()
	}
	network := c.Dialer.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	delete(network.connections, c)
}

func (c *Connection) getPipeFrom(host *Host) *pipe {
	if host == c.Dialer {
		return c.pipes[0]
	}
	return c.pipes[1]
}

// Reset sends a reset to both ends at once and discards the bytes in flight.
func (c *Connection) Reset() {
	for _, p := range c.pipes {
		_ = p.source.SetLinger(0)
	}
	c.cancel()
}

// Sever stops the connection for good and tells neither end. Writes block once
// the socket buffers are full.
func (c *Connection) Sever() {
	if !c.isSevered.Swap(true) {
		c.expiryTimer.Store(time.AfterFunc(severedLifetime, c.Reset))
	}
	if c.closedEndCount.Load() == 2 {
		c.cancel()
	}
}

// ResetEnd sends a reset to host only, which leaves the other end half-open.
func (c *Connection) ResetEnd(host *Host) {
	c.Sever()
	resetSocket(c.getPipeFrom(host).source)
}

// CutAfter delivers exactly byteCount more bytes from sender, which usually ends
// within a frame. Then the receiver gets a FIN and both sockets close.
func (c *Connection) CutAfter(sender *Host, byteCount int) {
	p := c.getPipeFrom(sender)
	p.cutOffset.Store(p.deliveredBytes.Load() + int64(byteCount))
}

// DeliveredBytes returns the number of bytes delivered in both directions.
func (c *Connection) DeliveredBytes() int64 {
	return c.pipes[0].deliveredBytes.Load() + c.pipes[1].deliveredBytes.Load()
}

// IsHalfOpen reports whether the connection is severed and one end still has it
// open. An end with unsent data counts as open until the proxy has read that data.
func (c *Connection) IsHalfOpen() bool { return c.isSevered.Load() && c.ctx.Err() == nil }

// DiscardData makes the proxy read and drop what the ends of a severed connection
// send, so that IsHalfOpen sees a close that is queued behind data.
func (c *Connection) DiscardData() {
	for _, p := range c.pipes {
		p.discardsData.Store(c.isSevered.Load())
		syncutil.Notify(p.hasRoom)
	}
}

func resetSocket(socket *net.TCPConn) {
	_ = socket.SetLinger(0)
	_ = socket.Close()
}
