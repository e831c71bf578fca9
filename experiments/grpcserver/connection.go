package grpcserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

const (
	handshakeTimeout = 5 * time.Second
	// lingerTimeout is how long input is discarded after the last output. Closing
	// with unread input would reset the connection and could destroy that output.
	lingerTimeout = 250 * time.Millisecond
	bufferBytes   = 64 << 10
	maxCalls      = 16 << 10 // on one connection
	// maxQueuedCommands stops the reader while the client does not read its replies.
	maxQueuedCommands = 4 * maxCalls

	// The initial values of HTTP/2 settings.
	defaultWindowBytes = 65535
	maxFrameBytes      = 16384
	headerTableBytes   = 4096
)

// connection is the state that a reader, a writer and their calls share.
type connection struct {
	server   *Server
	tlsState *tls.ConnectionState

	mutex        sync.Mutex
	hasCommands  sync.Cond // wakes the writer
	hasRoom      sync.Cond // wakes the reader
	commands     []command
	calls        map[uint32]*Call // until the writer has ended them
	lastStreamID uint32           // the highest admitted
	isDraining   bool
	isClosed     bool
}

func (s *Server) serveConnection(socket net.Conn) {
	defer socket.Close()
	raw := socket
	defer context.AfterFunc(s.aborted, func() { raw.Close() })()
	c := &connection{server: s, calls: make(map[uint32]*Call)}
	c.hasCommands.L, c.hasRoom.L = &c.mutex, &c.mutex
	if s.config.TLS != nil {
		socket = tls.Server(socket, s.config.TLS)
	}
	input := bufio.NewReaderSize(socket, bufferBytes)
	if err := c.readPreface(socket, input); err != nil {
		s.config.Logger.Debug("refused a gRPC connection", "client", socket.RemoteAddr(), "error", err)
		return
	}
	var writing sync.WaitGroup
	writing.Go(func() {
		_ = newWriter(c, socket).run() // the reader reports a broken connection
		c.close()
		_ = socket.SetDeadline(time.Now().Add(lingerTimeout))
	})
	defer context.AfterFunc(s.draining, c.startDrain)()

	err := newReader(c, input).run()
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		s.config.Logger.Debug("gRPC client violated the protocol", "client", socket.RemoteAddr(), "error", err)
		c.enqueue(command{kind: commandGoAway, value: uint32(code)})
	}
	_ = socket.SetDeadline(time.Now().Add(lingerTimeout))
	c.close()
	writing.Wait()
	_, _ = io.Copy(io.Discard, input)
}

func (c *connection) readPreface(socket net.Conn, input io.Reader) error {
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	defer context.AfterFunc(c.server.draining, func() { _ = socket.SetDeadline(time.Now()) })()
	var preface [len(http2.ClientPreface)]byte
	if _, err := io.ReadFull(input, preface[:]); err != nil {
		return err
	}
	if string(preface[:]) != http2.ClientPreface {
		return errors.New("client does not speak HTTP/2")
	}
	if secure, ok := socket.(*tls.Conn); ok {
		c.tlsState = new(secure.ConnectionState())
	}
	return socket.SetDeadline(time.Time{})
}

// close cancels every call. The writer ends after the commands that are already queued.
func (c *connection) close() {
	c.mutex.Lock()
	calls := c.calls
	c.calls, c.isClosed = nil, true
	c.hasCommands.Signal()
	c.hasRoom.Signal()
	c.mutex.Unlock()
	for _, call := range calls {
		call.cancel()
	}
}

func (c *connection) startDrain() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isDraining = true
	c.enqueueLocked(command{kind: commandGoAway, value: uint32(http2.ErrCodeNo)})
}

// enqueue passes a command to the writer without blocking.
func (c *connection) enqueue(next command) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.enqueueLocked(next)
}

func (c *connection) enqueueLocked(next command) {
	if !c.isClosed {
		c.commands = append(c.commands, next)
		c.hasCommands.Signal()
	}
}

// enqueueFromReader waits for room, because a client can cause any number of these commands.
func (c *connection) enqueueFromReader(next command) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.commands) >= maxQueuedCommands && !c.isClosed {
		c.hasRoom.Wait()
	}
	c.enqueueLocked(next)
}

// takeCommands swaps the queue for spare. isLast reports that no command will follow.
func (c *connection) takeCommands(spare []command, mayWait bool) (commands []command, isLast bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		isLast = c.isClosed || (c.isDraining && len(c.calls) == 0)
		if isLast || !mayWait || len(c.commands) > 0 {
			break
		}
		c.hasCommands.Wait()
	}
	commands, c.commands = c.commands, spare[:0]
	c.hasRoom.Signal()
	return commands, isLast
}

func (c *connection) admit(call *Call) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.isDraining || len(c.calls) >= maxCalls {
		return false
	}
	c.calls[call.streamID], c.lastStreamID = call, call.streamID
	return true
}

func (c *connection) findCall(streamID uint32) *Call {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.calls[streamID]
}

func (c *connection) removeCall(call *Call) {
	c.mutex.Lock()
	delete(c.calls, call.streamID)
	c.mutex.Unlock()
	call.cancel()
}

func (c *connection) getLastStreamID() uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastStreamID
}

// getStreamWindow is large enough that a whole message fits besides the credit that is not yet returned.
func (c *connection) getStreamWindow() int {
	return max(2*(prefixBytes+c.server.config.MaxMessageBytes), defaultWindowBytes)
}
