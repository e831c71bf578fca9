package truckload

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

const (
	readBufferBytes = 2 << 10
	// maxQueuedChunks bounds the bytes in flight in one direction. With a round trip of 80 ms it allows 13 Mbit/s.
	maxQueuedChunks = 32
)

// Link is the emulated access link of one truck, and implements transport.Network over real TCP.
// Unlike package netproxy, it needs only one descriptor for each connection.
type Link struct {
	roundTrip time.Duration
	addresses map[string]string // see Config.Addresses

	mutex       sync.Mutex
	connections map[*connection]struct{}
	// restored is nil while the link is up. It is closed when the link returns.
	restored chan struct{}
}

// connection joins the truck's end of a pipe to a socket.
type connection struct {
	pipe, socket net.Conn
	// isSilent discards the bytes and the close of both ends, as the network does after an address change.
	isSilent atomic.Bool
}

type chunk struct {
	content []byte
	dueTime time.Time
}

func newLink(roundTrip time.Duration) *Link {
	return &Link{roundTrip: roundTrip, connections: map[*connection]struct{}{}}
}

// Listen implements transport.Network. A truck is behind NAT.
func (*Link) Listen(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

// Dial implements transport.Network. It waits while the link is down.
func (l *Link) Dial(ctx context.Context, address string) (net.Conn, error) {
	l.mutex.Lock()
	restored := l.restored
	l.mutex.Unlock()
	if restored != nil {
		select {
		case <-restored:
		case <-ctx.Done():
		}
	}
	if err := syncutil.Sleep(ctx, l.roundTrip); err != nil {
		return nil, err
	}
	socket, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", cmp.Or(l.addresses[address], address))
	if err != nil {
		return nil, err
	}
	truckEnd, linkEnd := net.Pipe()
	conn := &connection{pipe: linkEnd, socket: socket}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	conn.isSilent.Store(l.restored != nil)
	l.connections[conn] = struct{}{}
	go l.serveConnection(conn)
	return truckEnd, nil
}

func (l *Link) serveConnection(conn *connection) {
	var outbound sync.WaitGroup
	outbound.Go(func() { conn.copyDelayed(conn.socket, conn.pipe, l.roundTrip/2) })
	conn.copyDelayed(conn.pipe, conn.socket, l.roundTrip/2)
	outbound.Wait()
	conn.close()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.connections, conn)
}

// copyDelayed returns once source has ended and destination has received the rest.
func (c *connection) copyDelayed(destination, source net.Conn, delay time.Duration) {
	chunks := make(chan chunk, maxQueuedChunks)
	go func() {
		defer close(chunks)
		buffer := make([]byte, readBufferBytes)
		for {
			byteCount, err := source.Read(buffer)
			chunks <- chunk{content: slices.Clone(buffer[:byteCount]), dueTime: time.Now().Add(delay)}
			if err != nil {
				return
			}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueTime))
		if len(next.content) > 0 && !c.isSilent.Load() {
			_, _ = destination.Write(next.content) // the opposite direction reads the failure
		}
	}
	if !c.isSilent.Load() {
		destination.Close()
	}
}

func (c *connection) close() {
	c.pipe.Close()
	c.socket.Close()
}

// Disconnect takes the link down until restore is called. It returns at a new address, so its connections stay silent.
// Calls must not overlap.
func (l *Link) Disconnect() (restore func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.restored = make(chan struct{})
	for conn := range l.connections {
		conn.isSilent.Store(true)
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		close(l.restored)
		l.restored = nil
	}
}

// ResetConnections closes both ends of every connection.
func (l *Link) ResetConnections() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for conn := range l.connections {
		conn.close()
	}
}
