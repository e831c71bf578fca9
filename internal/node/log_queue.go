package node

import (
	"bytes"
	"io"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/share"
)

const (
	logQueueBytes = 1 << 20
	// logFlushTimeout and shutdownTimeout add up to less than the promised 10 s.
	logFlushTimeout = time.Second
)

// LogQueue is a writer that never waits for its destination, which may be a pipe that nobody reads.
// It drops and counts the messages that would take it beyond logQueueBytes.
type LogQueue struct {
	destination io.Writer

	mutex        sync.Mutex // guards the fields below
	messages     [][]byte   // the first is being written
	queuedBytes  int
	droppedCount uint64
	drained      chan struct{} // closed when messages becomes empty
}

// NewLogQueue returns a queue that has a goroutine only while it holds messages.
func NewLogQueue(destination io.Writer) *LogQueue {
	queue := &LogQueue{destination: destination, drained: make(chan struct{})}
	close(queue.drained)
	return queue
}

// Write queues or drops message as a whole. It never fails.
func (q *LogQueue) Write(message []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes+len(message) > logQueueBytes {
		q.droppedCount++
		return len(message), nil
	}
	q.messages = append(q.messages, bytes.Clone(message))
	q.queuedBytes += len(message)
	if len(q.messages) == 1 {
		q.drained = make(chan struct{})
		go q.writeMessages()
	}
	return len(message), nil
}

func (q *LogQueue) writeMessages() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.messages) > 0 {
		message := q.messages[0]
		q.mutex.Unlock()
		_, err := q.destination.Write(message)
		q.mutex.Lock()
		if err != nil {
			q.droppedCount++
		}
		q.messages[0] = nil
		q.messages = q.messages[1:]
		q.queuedBytes -= len(message)
	}
	close(q.drained)
}

// Flush waits until the queued messages are written, for at most logFlushTimeout.
func (q *LogQueue) Flush() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	select {
	case <-drained:
	case <-time.After(logFlushTimeout):
	}
}

func (q *LogQueue) getUsage() share.Usage {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	limit := share.Limit{Name: "log_queue_bytes", Capacity: logQueueBytes}
	return share.Usage{Limit: limit, Used: int64(q.queuedBytes), RefusalCount: q.droppedCount}
}
