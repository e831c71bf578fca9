package simnet

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// maxQueuedBytes stands for the socket buffers and the bytes in flight of one direction.
	maxQueuedBytes = 16 << 20
	maxPacketBytes = 16 << 10
)

// packet with nil data is the end of the stream.
type packet struct {
	data        []byte
	arrivalTime time.Time
}

// pipe is one direction of a connection.
type pipe struct {
	from, to    *Host
	changed     *sync.Cond
	packets     []packet
	queuedBytes int
	queue       queue  // see SetConnectionRate
	lostCount   uint32 // of the writes that needed a retransmission

	readDeadline, writeDeadline    time.Time
	isReaderClosed, isWriterClosed bool
	isBlackHoled, isReset          bool
	// rejectTime is when the writer can first learn that the reader has closed.
	rejectTime time.Time
}

func (n *Network) newPipeLocked(from, to *Host) *pipe {
	created := &pipe{from: from, to: to, changed: sync.NewCond(&n.mutex)}
	n.pipes[created] = struct{}{}
	return created
}

// waitLocked blocks until the pipe changes or the earliest non-zero wake time passes.
func (p *pipe) waitLocked(wakeTimes ...time.Time) {
	for _, wakeTime := range wakeTimes {
		if !wakeTime.IsZero() {
			timer := time.AfterFunc(time.Until(wakeTime), func() { p.update(func() {}) })
			defer timer.Stop()
		}
	}
	p.changed.Wait()
}

func (p *pipe) update(change func()) {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	change()
	p.changed.Broadcast()
}

func (p *pipe) sendLocked(data []byte) {
	p.queuedBytes += len(data)
	if p.isBlackHoled {
		return
	}
	arrivalTime, isLost := p.from.network.scheduleLocked(p.from, p.to, len(data))
	if p.queue.bytesPerSecond = cmp.Or(p.from.connectionRate, p.to.connectionRate); p.queue.bytesPerSecond > 0 {
		arrivalTime = p.queue.enqueue(arrivalTime, len(data))
	}
	if isLost {
		p.lostCount++
	}
	p.packets = append(p.packets, packet{data: data, arrivalTime: arrivalTime})
	if len(p.packets) == 1 {
		p.changed.Broadcast()
	}
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

type conn struct {
	input, output *pipe
	local, remote address
}

func (c *conn) Read(buffer []byte) (int, error) {
	p := c.input
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	for {
		switch {
		case p.isReaderClosed:
			return 0, net.ErrClosed
		case p.isReset:
			return 0, syscall.ECONNRESET
		case hasPassed(p.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case len(p.packets) == 0 || p.from.network.isBlockedLocked(p.from, p.to):
			p.waitLocked(p.readDeadline)
		case !hasPassed(p.packets[0].arrivalTime):
			p.waitLocked(p.readDeadline, p.packets[0].arrivalTime)
		case p.packets[0].data == nil:
			return 0, io.EOF
		default:
			head := &p.packets[0]
			count := copy(buffer, head.data)
			if head.data = head.data[count:]; len(head.data) == 0 {
				*head, p.packets = packet{}, p.packets[1:]
			}
			p.queuedBytes -= count
			p.changed.Broadcast()
			return count, nil
		}
	}
}

func (c *conn) Write(data []byte) (int, error) {
	p := c.output
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	for written := 0; ; {
		isRejected := p.isReaderClosed && !p.isBlackHoled && !p.from.network.isBlockedLocked(p.to, p.from)
		switch {
		case p.isWriterClosed:
			return written, net.ErrClosed
		case p.isReset || isRejected && time.Now().After(p.rejectTime):
			return written, syscall.ECONNRESET
		case hasPassed(p.writeDeadline):
			return written, os.ErrDeadlineExceeded
		case written == len(data):
			return written, nil
		case p.queuedBytes < maxQueuedBytes:
			count := min(len(data)-written, cmp.Or(p.from.network.packetBytes, maxPacketBytes))
			p.sendLocked(bytes.Clone(data[written : written+count]))
			written += count
		case isRejected:
			p.waitLocked(p.writeDeadline, p.rejectTime.Add(1))
		default:
			p.waitLocked(p.writeDeadline)
		}
	}
}

func (c *conn) Close() error {
	c.input.update(c.closeLocked)
	return nil
}

func (c *conn) closeLocked() {
	if c.input.isReaderClosed {
		return
	}
	network := c.input.from.network
	c.input.isReaderClosed, c.output.isWriterClosed = true, true
	c.input.rejectTime = time.Now().Add(network.getDelayLocked(c.output.from, c.output.to))
	c.output.sendLocked(nil)
	c.input.changed.Broadcast()
	c.output.changed.Broadcast()
	if c.output.isReaderClosed {
		delete(network.pipes, c.input)
		delete(network.pipes, c.output)
	}
}

// GetLossState is what the kernel would report: the round trip, and a count that grows when inbound packets are lost.
func (c *conn) GetLossState() (minRTT time.Duration, outOfOrderCount uint32) {
	p, network := c.input, c.input.from.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	return network.getDelayLocked(p.from, p.to) + network.getDelayLocked(p.to, p.from), p.lostCount
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.input.update(func() { c.input.readDeadline = deadline })
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.output.update(func() { c.output.writeDeadline = deadline })
	return nil
}
