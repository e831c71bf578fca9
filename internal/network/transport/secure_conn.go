package transport

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	tlsRecordBytes         = 16 << 10
	tlsRecordOverheadBytes = 22
	// batchBytes is the plaintext per socket write. It fits the L2 cache.
	batchBytes      = 256 << 10
	readBufferBytes = 128 << 10
	// maxPendingBytes bounds one batch plus the answers to the peer's key updates.
	maxPendingBytes = 2 * batchBytes
)

var (
	writeBufferPool = sync.Pool{New: func() any { return new([]byte) }}
	readBufferPool  = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}
)

// socket lies beneath TLS. crypto/tls makes one system call per 16 KiB record;
// socket makes one per batch. It also counts received bytes, so that liveness
// sees progress inside a record on a slow link.
type socket struct {
	net.Conn
	receivedBytes atomic.Uint64
	records       recordTimer

	// Owned by the reader.
	readBuffer *[readBufferBytes]byte // borrowed while bulk data is arriving
	unread     []byte
	isBulk     bool

	// Guarded by writeMutex, because the TLS reader also writes (alerts, key updates).
	writeMutex sync.Mutex
	isBuffered bool    // set by the first write after the handshake
	pending    *[]byte // the records that Write has buffered, or nil

	// Owned by the writer.
	direct          directWriter
	remainder       *[]byte // the records that TryWrite has sent only up to remainderOffset, or nil
	remainderOffset int
	writeErr        error
	recordBytes     int // of plaintext; 0 is the maximum of TLS
}

func (s *socket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		target := destination
		if s.isBulk {
			if s.readBuffer == nil {
				s.readBuffer = readBufferPool.Get().(*[readBufferBytes]byte)
			}
			target = s.readBuffer[:]
		} else if s.readBuffer != nil {
			readBufferPool.Put(s.readBuffer)
			s.readBuffer, s.unread = nil, nil
		}
		s.records.beginRead()
		count, err := s.Conn.Read(target)
		s.records.endRead(count)
		s.receivedBytes.Add(uint64(count))
		s.isBulk = count >= tlsRecordBytes/2
		if s.readBuffer == nil || count == 0 {
			return count, err
		}
		s.unread = target[:count]
	}
	count := copy(destination, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

// Write blocks only during the handshake. Afterwards TLS must never wait while it holds its
// own lock, or a peer that requests a key update and reads nothing would block TryWrite.
func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.isBuffered {
		return s.Conn.Write(data)
	}
	s.reservePendingLocked(len(data))
	if len(*s.pending) > maxPendingBytes {
		return 0, fmt.Errorf("the peer has left more than %d bytes of TLS records unread", maxPendingBytes)
	}
	*s.pending = append(*s.pending, data...)
	return len(data), nil
}

func (s *socket) reservePendingLocked(byteCount int) {
	if s.pending == nil {
		s.pending = writeBufferPool.Get().(*[]byte)
	}
	*s.pending = slices.Grow(*s.pending, byteCount)
}

func releaseWriteBuffer(buffer *[]byte) {
	*buffer = (*buffer)[:0]
	writeBufferPool.Put(buffer)
}

// secureConn is a TLS connection with one writer, which starts after the handshake. It implements mux.DirectWriter.
type secureConn struct {
	*tls.Conn
	socket *socket
}

// SetRecordBytes implements mux.RecordWriter.
func (c *secureConn) SetRecordBytes(byteCount int) { c.socket.recordBytes = byteCount }

func (c *secureConn) Read(destination []byte) (int, error) {
	count, err := c.Conn.Read(destination)
	c.socket.records.endRecord()
	return count, err
}

// HasBufferedInput implements mux.BufferedReader.
func (c *secureConn) HasBufferedInput() bool {
	return len(c.socket.unread) >= tlsRecordBytes+tlsRecordOverheadBytes
}

// encrypt returns the records for data, after any that TLS has written by itself. An error is latched in writeErr.
func (c *secureConn) encrypt(data []byte) (records *[]byte) {
	s := c.socket
	recordBytes := min(cmp.Or(s.recordBytes, tlsRecordBytes), tlsRecordBytes)
	s.writeMutex.Lock()
	s.isBuffered = true
	s.reservePendingLocked(len(data) + (len(data)/recordBytes+1)*tlsRecordOverheadBytes)
	s.writeMutex.Unlock()

	for record := range slices.Chunk(data, recordBytes) {
		if _, s.writeErr = c.Conn.Write(record); s.writeErr != nil {
			break
		}
	}

	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	records, s.pending = s.pending, nil
	return records
}

// sendRecords blocks until records are sent, unless an error is latched.
func (s *socket) sendRecords(records *[]byte, offset int) {
	if s.writeErr == nil {
		_, s.writeErr = s.Conn.Write((*records)[offset:])
	}
	releaseWriteBuffer(records)
}

func (c *secureConn) Write(data []byte) (written int, err error) {
	s := c.socket
	if s.remainder != nil {
		s.sendRecords(s.remainder, s.remainderOffset)
		s.remainder = nil
	}
	for batch := range slices.Chunk(data, batchBytes) {
		if s.writeErr == nil {
			s.sendRecords(c.encrypt(batch), 0)
		}
		if s.writeErr == nil {
			written += len(batch)
		}
	}
	return written, s.writeErr
}

// TryWrite implements mux.DirectWriter.
func (c *secureConn) TryWrite(data []byte) (isSent bool) {
	s := c.socket
	records, sentBytes := c.encrypt(data), 0
	if s.writeErr == nil {
		sentBytes = s.direct.tryWrite(s.Conn, *records)
	}
	if s.writeErr != nil || sentBytes < len(*records) {
		s.remainder, s.remainderOffset = records, sentBytes
		return false
	}
	releaseWriteBuffer(records)
	return true
}

// Close skips the TLS close alert, whose write can block. The session has its own last segment.
func (c *secureConn) Close() error { return c.socket.Close() }
