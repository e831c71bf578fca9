package mux

import (
	"net"
	"slices"
	"time"
)

// maxDirectBytes is the most that a flush writes on the calling goroutine. Encrypting and sending that much takes
// about as long as waking a thread on a virtual machine. The writer goroutines send larger queues in parallel.
const maxDirectBytes = 128 << 10

// DirectWriter is a connection that can also be written without blocking.
type DirectWriter interface {
	// TryWrite accepts all of data, and reports whether it has been sent. Otherwise
	// the next Write, which may be empty, sends the remainder first or returns the error.
	TryWrite(data []byte) (isSent bool)
}

// RecordWriter is a connection whose peer can read nothing of a record before its end, as with TLS.
type RecordWriter interface {
	// SetRecordBytes limits the records of the following writes. Only the writer calls it.
	SetRecordBytes(byteCount int)
}

// writeState says who may write to the connection.
type writeState uint8

const (
	writeDisabled writeState = iota // before Run, when the connection may still carry its handshake
	writeIdle
	writeDirect     // a flush is in TryWrite, and wakes the writer goroutine afterwards if that has work
	writeBackground // the writer goroutine is writing, or must send the remainder of a TryWrite
)

// Outbox collects the sessions that have deferred output, so that a caller can write each of them
// once, after it has released its locks. The zero value is empty. It is not safe for concurrent use.
type Outbox struct {
	sessions []*Session
}

func (o *Outbox) addSession(session *Session) {
	if !slices.Contains(o.sessions, session) {
		o.sessions = append(o.sessions, session)
	}
}

// Flush sends the deferred output. It never blocks.
func (o *Outbox) Flush() {
	for _, session := range o.sessions {
		session.flush()
	}
	clear(o.sessions)
	o.sessions = o.sessions[:0]
}

// flush starts to send the queue, and never blocks.
func (s *Session) flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	direct, isDirect := s.conn.(DirectWriter)
	if s.queue == nil || s.writeState == writeDirect {
		return
	}
	if !isDirect || s.writeState != writeIdle || len(*s.queue) > maxDirectBytes {
		s.sendable.notify()
		return
	}
	queue := s.takeQueueLocked(writeDirect)
	s.mutex.Unlock()
	isSent := direct.TryWrite(*queue)
	releaseQueue(queue)
	s.mutex.Lock()

	s.writeState = writeBackground
	if isSent {
		s.writeState = writeIdle
	}
	if !isSent || s.queue != nil || s.err != nil {
		s.sendable.notify()
	}
}

func (s *Session) runWriter() {
	s.finishBackgroundWrite()
	var failed net.Conn // the session stays in writeBackground while it has this connection, so that no flush writes
	for range s.sendable {
		s.mutex.Lock()
		conn, hasRemainder, hasEnded := s.conn, s.writeState == writeBackground, s.err != nil
		if s.writeState == writeDirect || conn == failed {
			s.mutex.Unlock()
			if conn == failed && hasEnded {
				return
			}
			continue
		}
		queue := s.takeQueueLocked(writeBackground)
		s.mutex.Unlock()

		var err error
		if queue != nil {
			_, err = conn.Write(*queue)
			releaseQueue(queue)
		} else if hasRemainder {
			_, err = conn.Write(nil)
		}
		if err != nil {
			// The reader ends or detaches the session, after the replies that have already arrived.
			_ = conn.SetReadDeadline(time.Now().Add(lingerTimeout))
			failed = conn
		}
		if hasEnded {
			return // in writeBackground, so that no flush writes either
		}
		if err == nil {
			s.finishBackgroundWrite()
		}
	}
}

func (s *Session) finishBackgroundWrite() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeState = writeIdle
}

// takeQueueLocked returns the queue, which may be nil, and wakes the streams that wait for room in it.
func (s *Session) takeQueueLocked(next writeState) *[]byte {
	queue := s.queue
	s.queue, s.writeState = nil, next
	if queue != nil && s.hasSendWindow() {
		s.retainLocked(*queue)
		if records, hasRecords := s.conn.(RecordWriter); hasRecords { // a marker must not wait for the data behind it
			records.SetRecordBytes(int(s.window.getMarkerInterval()) + 2*segmentHeaderBytes + pingBytes)
		}
	}
	s.wakeBlockedStreamsLocked()
	return queue
}

func (s *Session) wakeBlockedStreamsLocked() {
	s.queueEpoch++
	for _, stream := range s.blockedStreams {
		stream.writable.notify()
	}
	clear(s.blockedStreams)
	s.blockedStreams = s.blockedStreams[:0]
}

func releaseQueue(queue *[]byte) {
	*queue = (*queue)[:0]
	queuePool.Put(queue)
}

func (s *Session) getQueuedBytesLocked() int {
	if s.queue == nil {
		return 0
	}
	return len(*s.queue)
}

// enqueueLocked passes a segment to the writer goroutine.
func (s *Session) enqueueLocked(kind segmentKind, streamID uint32, head, tail []byte) {
	s.appendSegmentLocked(kind, streamID, head, tail)
	s.sendable.notify()
}

// appendSegmentLocked adds a segment to the queue. The caller owes a flush, or a notification of sendable.
func (s *Session) appendSegmentLocked(kind segmentKind, streamID uint32, head, tail []byte) {
	if s.err != nil {
		return
	}
	if s.queue == nil {
		s.queue = queuePool.Get().(*[]byte)
	}
	header := segmentHeader{kind: kind, streamID: streamID, length: len(head) + len(tail)}
	if needed := segmentHeaderBytes + header.length; needed > cap(*s.queue)-len(*s.queue) {
		// append grows a large slice by a quarter, which copied each byte several times.
		*s.queue = slices.Grow(*s.queue, max(needed, min(7*len(*s.queue), streamQuotaBytes)))
	}
	*s.queue = append(append(appendSegmentHeader(*s.queue, header), head...), tail...)
	s.stats.SentBytes += uint64(segmentHeaderBytes + header.length)
}
