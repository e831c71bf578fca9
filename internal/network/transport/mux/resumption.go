package mux

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/invariants"
)

// A session can continue on another connection, and its streams notice nothing. Each end retains the bytes that no
// pong has confirmed. Both call Detach, exchange the offsets that it returns, and call Resume. The caller must
// authenticate the peer of the new connection. See journal/session-resumption.md.

// maxRetainedBytes bounds the memory of a session. A link with a larger window soon repeats any message.
const maxRetainedBytes = 4 << 20

var errNotDetached = errors.New("the session is not detached")

// retainedOutput holds the last bytes that a write has taken from the queue. Offsets count all bytes of the session.
type retainedOutput struct {
	startOffset uint64
	bytes       inputQueue
}

func (r *retainedOutput) getEndOffset() uint64 { return r.startOffset + uint64(r.bytes.size) }

func (r *retainedOutput) append(data []byte) {
	for part := range slices.Chunk(data, MaxSegmentBytes) {
		if chunk := append(acquireChunk(), part...); !r.bytes.push(chunk) {
			releaseChunk(chunk)
		}
	}
	if r.bytes.size > maxRetainedBytes {
		r.discardBefore(r.getEndOffset() - maxRetainedBytes)
	}
}

// skip is append followed by the discard of everything.
func (r *retainedOutput) skip(byteCount int) {
	r.discardBefore(r.getEndOffset())
	r.startOffset += uint64(byteCount)
}

func (r *retainedOutput) discardBefore(offset uint64) {
	for offset > r.startOffset && r.bytes.size > 0 {
		count := int(min(offset-r.startOffset, uint64(len(r.bytes.peek()))))
		r.bytes.advance(count)
		r.startOffset += uint64(count)
	}
}

func (s *Session) retainLocked(data []byte) {
	if s.config.IsResumable && s.window.measuredBytes < maxRetainedBytes {
		s.retained.append(data)
	} else {
		s.retained.skip(len(data))
	}
}

// connReader reads the bytes of a session from each of its connections in turn. Run's goroutine owns it.
type connReader struct {
	session *Session
	conn    net.Conn
	offset  atomic.Uint64 // of the next byte; any goroutine may load it
}

func (r *connReader) Read(destination []byte) (int, error) {
	for {
		count, err := r.conn.Read(destination)
		if count > 0 || err == nil { // an error recurs in the next read
			r.offset.Add(uint64(count))
			return count, nil
		}
		for err != nil {
			conn, startOffset := r.session.waitForResumption(r.conn)
			if conn == nil {
				return 0, err
			}
			// The old connection may have delivered buffered bytes after Detach, which the new one repeats.
			r.conn = conn
			_, err = io.CopyN(io.Discard, conn, int64(r.offset.Load()-startOffset))
		}
	}
}

func (r *connReader) hasBufferedInput() bool {
	buffered, isBuffered := r.conn.(BufferedReader)
	return isBuffered && buffered.HasBufferedInput()
}

// waitForResumption returns the successor of failed and the offset of its first byte, or nil if the session must end.
func (s *Session) waitForResumption(failed net.Conn) (successor net.Conn, startOffset uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.conn == failed && !s.stats.IsDetached {
		if !s.hasResumableTransferLocked() {
			return nil, 0
		}
		s.markDetachedLocked()
		s.mutex.Unlock()
		failed.Close()
		s.config.OnDetach()
		s.mutex.Lock()
	}
	for s.err == nil && s.stats.IsDetached {
		s.mutex.Unlock()
		<-s.resumed
		s.mutex.Lock()
	}
	if s.conn == failed {
		return nil, 0
	}
	return s.conn, s.resumeOffset
}

// hasResumableTransferLocked reports whether a failed connection is worth waiting for. Any other session ends at
// once, since its users lose nothing by starting again, perhaps with another peer.
func (s *Session) hasResumableTransferLocked() bool {
	return s.config.IsResumable && !s.stats.IsDraining && len(s.streams) > 0 && s.getTransferLocked().IsActive
}

func (s *Session) markDetachedLocked() {
	if !s.stats.IsDetached {
		s.stats.IsDetached, s.stats.InterruptionTime = true, time.Now()
	}
}

// Detach closes the connection and keeps the session, until Resume or Abort. The peer must resume at receivedOffset.
func (s *Session) Detach() (receivedOffset uint64) {
	s.mutex.Lock()
	invariants.Assert(s.config.IsResumable, "Detach needs Config.IsResumable")
	s.markDetachedLocked()
	conn := s.conn
	s.mutex.Unlock()
	conn.Close() // first, or a pong could confirm bytes beyond receivedOffset, which the peer would discard
	return s.reader.offset.Load()
}

// CheckResumption returns the error that Resume would return for peerOffset.
func (s *Session) CheckResumption(peerOffset uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkResumptionLocked(peerOffset)
}

func (s *Session) checkResumptionLocked(peerOffset uint64) error {
	switch {
	case s.err != nil:
		return &connectionError{s.err}
	case !s.stats.IsDetached:
		return errNotDetached
	case peerOffset < s.retained.startOffset || peerOffset > s.stats.SentBytes:
		return fmt.Errorf("the peer resumes at offset %d, expected %d to %d",
			peerOffset, s.retained.startOffset, s.stats.SentBytes)
	default:
		return nil
	}
}

// Resume continues a detached session on conn, which it owns unless it fails. receivedOffset is the result of
// Detach that the peer was sent, and peerOffset is the peer's.
func (s *Session) Resume(conn net.Conn, receivedOffset, peerOffset uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkResumptionLocked(peerOffset); err != nil {
		return err
	}
	invariants.Assert(s.retained.getEndOffset()+uint64(s.getQueuedBytesLocked()) == s.stats.SentBytes,
		"the retained and queued bytes do not end at offset %d", s.stats.SentBytes)
	unconfirmed := make([]byte, s.stats.SentBytes-s.retained.startOffset)
	count := 0
	for s.retained.bytes.size > 0 {
		count += s.retained.bytes.read(unconfirmed[count:])
	}
	if s.queue != nil {
		copy(unconfirmed[count:], *s.queue)
		releaseQueue(s.queue)
		s.queue = nil
	}
	if missing := unconfirmed[peerOffset-s.retained.startOffset:]; len(missing) > 0 {
		s.queue = &missing
	}
	s.retained.startOffset = peerOffset
	s.conn, s.resumeOffset = conn, receivedOffset
	s.stats.IsDetached, s.stats.InterruptionTime = false, time.Now()
	s.resumed.notify()
	s.sendable.notify()
	return nil
}
