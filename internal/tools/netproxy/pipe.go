package netproxy

import (
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

const (
	minReadBytes = 4 << 10
	maxReadBytes = 256 << 10
	// windowBytes bounds the bytes in flight in one direction: 200 MB/s at a 40 ms delay.
	windowBytes = 8 << 20
	// stalledWindowBytes applies while nothing is delivered, so that the sender's writes block.
	stalledWindowBytes = 64 << 10
	// socketBufferBytes keeps the proxy's own socket buffers from hiding a queue.
	socketBufferBytes = 128 << 10

	initialRetransmitTimeout = 200 * time.Millisecond
)

// segment is data in flight, or the end of the stream if err is not nil.
type segment struct {
	data    []byte
	err     error
	arrival time.Time
}

// pipe is one direction of a connection. One goroutine runs receive and another deliver.
type pipe struct {
	connection          *Connection
	from, to            *Host
	source, destination *net.TCPConn

	path           atomic.Pointer[path]
	deliveredBytes atomic.Int64
	cutOffset      atomic.Int64 // the value of deliveredBytes at which the connection is cut
	resetsSender   atomic.Bool
	discardsData   atomic.Bool
	queuedBytes    atomic.Int64
	hasSegments    chan struct{}
	hasRoom        chan struct{}

	mutex sync.Mutex
	queue []segment
}

func newPipe(connection *Connection, from, to *Host, source, destination *net.TCPConn) *pipe {
	p := &pipe{
		connection: connection, from: from, to: to, source: source, destination: destination,
		hasSegments: make(chan struct{}, 1), hasRoom: make(chan struct{}, 1),
	}
	p.cutOffset.Store(math.MaxInt64)
	if !from.isGateway() { // a real path needs a window for its round trip
		_ = source.SetReadBuffer(socketBufferBytes)
	}
	return p
}

func (p *pipe) getPath() *path {
	current := p.path.Load()
	if network := p.from.network; current == nil || current.rules != network.rules.Load() {
		current = network.computePath(p.from, p.to)
		p.path.Store(current)
	}
	return current
}

func (p *pipe) isStalled() bool { return p.connection.isSevered.Load() || p.getPath().drop }

// receive reads from the source and schedules each segment's arrival.
func (p *pipe) receive() {
	buffer := make([]byte, minReadBytes)
	for p.waitForRoom() {
		count, err := p.source.Read(buffer[:min(len(buffer), p.getPath().segmentBytes)])
		if err == nil && p.resetsSender.Load() {
			resetSocket(p.source)
			continue
		}
		if err == nil && p.discardsData.Load() {
			continue
		}
		next := segment{err: err}
		if err == nil {
			next.data = pool.Get(count)
			copy(next.data, buffer)
		}
		now := time.Now()
		nextSend := now
		if next.arrival = now; !p.isStalled() {
			next.arrival, nextSend = p.getPath().schedule(now, count)
		}
		p.queuedBytes.Add(int64(count))
		p.mutex.Lock()
		p.queue = append(p.queue, next)
		p.mutex.Unlock()
		syncutil.Notify(p.hasSegments)
		if err != nil {
			if c := p.connection; c.closedEndCount.Add(1) == 2 && c.isSevered.Load() {
				c.cancel()
			}
			return
		}
		if count == len(buffer) && count < maxReadBytes {
			buffer = make([]byte, 2*count)
		}
		if nextSend.After(now) && !p.sleep(nextSend.Sub(now)) {
			return
		}
	}
}

func (p *pipe) waitForRoom() bool {
	for {
		queued := p.queuedBytes.Load()
		if queued < stalledWindowBytes || p.discardsData.Load() || queued < windowBytes && !p.isStalled() {
			return true
		}
		select {
		case <-p.hasRoom:
		case <-p.connection.ctx.Done():
			return false
		}
	}
}

// deliver writes each segment to the destination at its arrival time.
func (p *pipe) deliver() {
	var pending, spare []segment
	for {
		if len(pending) == 0 {
			select {
			case <-p.hasSegments:
			case <-p.connection.ctx.Done():
				return
			}
			p.mutex.Lock()
			pending, p.queue, spare = p.queue, spare[:0], p.queue
			p.mutex.Unlock()
			continue
		}
		if !p.sleep(time.Until(pending[0].arrival)) || !p.waitUntilOpen() {
			return
		}
		if err := pending[0].err; errors.Is(err, io.EOF) {
			_ = p.destination.CloseWrite()
			return
		} else if err != nil {
			p.connection.Reset()
			return
		}
		dueCount := 1
		for now := time.Now(); dueCount < len(pending) && pending[dueCount].err == nil && !pending[dueCount].arrival.After(now); {
			dueCount++
		}
		// After a failed write the opposite pipe reports the close, once its own path allows.
		if !p.write(pending[:dueCount]) {
			return
		}
		pending = pending[dueCount:]
	}
}

func (p *pipe) waitUntilOpen() bool {
	for timeout := initialRetransmitTimeout; p.isStalled(); timeout *= 2 {
		if !p.sleep(timeout) {
			return false
		}
	}
	return true
}

func (p *pipe) write(segments []segment) bool {
	allowedBytes := p.cutOffset.Load() - p.deliveredBytes.Load()
	buffers := make(net.Buffers, len(segments))
	for index, next := range segments {
		buffers[index] = next.data[:max(0, min(int64(len(next.data)), allowedBytes))]
		allowedBytes -= int64(len(next.data))
	}
	count, err := buffers.WriteTo(p.destination)
	p.deliveredBytes.Add(count)
	p.to.receivedBytes.Add(count)
	p.queuedBytes.Add(-count)
	syncutil.Notify(p.hasRoom)
	for _, next := range segments {
		pool.Put(next.data)
	}
	clear(segments)
	if allowedBytes <= 0 {
		_ = p.destination.CloseWrite()
		p.connection.cancel()
		return false
	}
	return err == nil
}

// sleep reports false if the connection ends first.
func (p *pipe) sleep(duration time.Duration) bool {
	if duration <= 0 {
		return true
	}
	select {
	case <-time.After(duration):
		return true
	case <-p.connection.ctx.Done():
		return false
	}
}
