package etcdapi

import (
	"slices"
	"sync"

	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	// maxUnreadRefusals ends a connection whose client keeps calling and reads nothing, since refusals queue too.
	maxUnreadRefusals = 1000
	maxPooledBytes    = 4 << 10
)

var smallBuffers = sync.Pool{New: func() any { return new(make([]byte, minTrackedBytes)) }}

// responseQueue counts the unary responses of one connection that are too small for a share.Hold, until gRPC has sent
// them. It is the mem.BufferPool of their encodings, and is safe for concurrent use.
type responseQueue struct {
	mutex        sync.Mutex         // guards the fields below
	reservation  *share.Reservation // nil after close
	queuedBytes  int64
	refusalCount int // since the last write to the socket
}

// admitCall refuses a new call while the queued responses are beyond the member's share.
func (q *responseQueue) admitCall() (isStalled bool, _ error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.reservation == nil {
		return false, nil
	}
	err := q.reservation.Grow(q.queuedBytes - unreservedBytes)
	if err == nil {
		return false, nil
	}
	q.refusalCount++
	return q.refusalCount > maxUnreadRefusals, convertError(protocol.Errorf(protocol.CodeOverloaded, "%v", err))
}

// recordWrite notes that the client still reads its socket.
func (q *responseQueue) recordWrite() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.refusalCount = 0
}

func (q *responseQueue) Get(length int) *[]byte {
	buffer := smallBuffers.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queuedBytes += getQueuedBytes(buffer)
	return buffer
}

func (q *responseQueue) Put(buffer *[]byte) {
	byteCount := getQueuedBytes(buffer)
	if cap(*buffer) <= maxPooledBytes {
		smallBuffers.Put(buffer)
	}
	q.subtract(byteCount)
}

func getQueuedBytes(buffer *[]byte) int64 { return int64(cap(*buffer)) + callBytes }

func (q *responseQueue) subtract(byteCount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queuedBytes -= byteCount
	if q.reservation != nil {
		q.reservation.Resize(min(q.reservation.GetAmount(), max(q.queuedBytes-unreservedBytes, 0)))
	}
}

// close is needed because gRPC does not free the buffers of a closed connection.
func (q *responseQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reservation.Release()
	q.reservation = nil
}
