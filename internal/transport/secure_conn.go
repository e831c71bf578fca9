package transport

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	tlsRecordBytes = 16 << 10
	// batchBytes is the plaintext per socket write. It fits the L2 cache.
	batchBytes      = 256 << 10
	readBufferBytes = 128 << 10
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

	// Owned by the reader.
	readBuffer *[readBufferBytes]byte // borrowed while bulk data is arriving
	unread     []byte
	isBulk     bool

	// Guarded by writeMutex, because the TLS reader also writes (alerts, key updates).
	writeMutex sync.Mutex
	pending    *[]byte // not nil while writes are held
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
		count, err := s.Conn.Read(target)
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

func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.pending == nil {
		return s.Conn.Write(data)
	}
	*s.pending = append(*s.pending, data...)
	return len(data), nil
}

func (s *socket) holdWrites(plaintextBytes int) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.pending = writeBufferPool.Get().(*[]byte)
	*s.pending = slices.Grow(*s.pending, plaintextBytes+plaintextBytes/256) // a record adds 22 bytes
}

func (s *socket) releaseWrites() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	_, err := s.Conn.Write(*s.pending)
	*s.pending = (*s.pending)[:0]
	writeBufferPool.Put(s.pending)
	s.pending = nil
	return err
}

// secureConn is a TLS connection with one writer.
type secureConn struct {
	*tls.Conn
	socket *socket
}

func (c *secureConn) Write(data []byte) (int, error) {
	if len(data) <= tlsRecordBytes {
		return c.Conn.Write(data)
	}
	for written := 0; written < len(data); written += batchBytes {
		batch := data[written:min(written+batchBytes, len(data))]
		c.socket.holdWrites(len(batch))
		_, err := c.Conn.Write(batch)
		if releaseErr := c.socket.releaseWrites(); err == nil {
			err = releaseErr
		}
		if err != nil {
			return written, err
		}
	}
	return len(data), nil
}

// Close skips the TLS close alert, whose write can block. The session has its own last segment.
func (c *secureConn) Close() error { return c.socket.Close() }
