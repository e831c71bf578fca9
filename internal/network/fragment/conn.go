// Package fragment carries messages of any length over a stream of short
// frames. Timeouts apply to each frame, or to each part of a slow one, so a long message on a slow link is
// told apart from a silent peer.
package fragment

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/resume"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
)

// A message of at most MaxFrameBytes is one frame whose type is the message
// type. A longer one is a header frame and then content frames, all of type 0:
//
//	header:  message type (1 byte) | message length (varint)
//	content: 1 to MaxFrameBytes bytes of the message
//
// After SetOffer, a content frame of type frameReference stands for a chunk that the reader has.
const (
	MaxFrameBytes = 32 << 10

	frameFragment  = 0
	frameReference = 1
	writeTimeout   = time.Minute
)

// Stream is the part of transport.Stream that a Conn uses.
type Stream interface {
	ReadFrameWithin(timeout time.Duration) (frameType uint8, payload []byte, err error)
	GetPartialPayload() []byte
	WriteFrame(frameType uint8, parts ...[]byte) error
	Flush() error
	SetWriteDeadline(time.Time) error
}

// Conn allows one reader and any number of writers. Message types start at 1.
type Conn struct {
	stream        Stream
	receivedBytes atomic.Int64
	writeMutex    syncutil.Mutex
	chunks        *resume.Cache // may be nil
	offer         resume.Offer
}

// NewConn returns a Conn on stream. The caller still closes the stream.
func NewConn(stream Stream) *Conn { return &Conn{stream: stream} }

// NewResumingConn is NewConn for a reader that keeps an interrupted message in chunks. The caller sends their offer.
func NewResumingConn(stream Stream, chunks *resume.Cache) *Conn {
	return &Conn{stream: stream, chunks: chunks}
}

// SetOffer takes the offer of the reader's cache. Long messages then omit those chunks.
func (c *Conn) SetOffer(encoded []byte) error { return c.offer.SetHashes(encoded) }

// GetReceivedBytes returns the payload bytes of every frame read so far.
func (c *Conn) GetReceivedBytes() int64 { return c.receivedBytes.Load() }

// WriteMessage sends the concatenation of parts and flushes the stream.
func (c *Conn) WriteMessage(messageType uint8, parts ...[]byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err := c.queueMessageLocked(messageType, parts); err != nil {
		return err
	}
	return c.stream.Flush()
}

// QueueMessage is WriteMessage, except that the message may wait for the next one.
func (c *Conn) QueueMessage(messageType uint8, parts ...[]byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.queueMessageLocked(messageType, parts)
}

func (c *Conn) queueMessageLocked(messageType uint8, parts [][]byte) error {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if length <= MaxFrameBytes {
		return c.writeFrameLocked(messageType, parts...)
	}
	return c.writeFragmentsLocked(messageType, length, parts)
}

func (c *Conn) writeFragmentsLocked(messageType uint8, length int, parts [][]byte) error {
	if err := c.writeFrameLocked(frameFragment, wire.AppendUint([]byte{messageType}, uint64(length))); err != nil {
		return err
	}
	if c.offer.IsActive() {
		return c.writeChunksLocked(slices.Concat(parts...))
	}
	var frame [][]byte
	frameBytes := 0
	for _, part := range parts {
		for len(part) > 0 {
			size := min(len(part), MaxFrameBytes-frameBytes)
			frame, part = append(frame, part[:size]), part[size:]
			frameBytes += size
			length -= size
			if frameBytes == MaxFrameBytes || length == 0 {
				if err := c.writeFrameLocked(frameFragment, frame...); err != nil {
					return err
				}
				frame, frameBytes = frame[:0], 0
			}
		}
	}
	return nil
}

func (c *Conn) writeChunksLocked(message []byte) error {
	for part := range c.offer.SplitMessage(message) {
		frameType := uint8(frameFragment)
		if part.IsReference {
			frameType = frameReference
		}
		if err := c.writeFrameLocked(frameType, part.Payload); err != nil {
			return err
		}
	}
	return nil
}

func (c *Conn) writeFrameLocked(frameType uint8, parts ...[]byte) error {
	if err := c.stream.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	return c.stream.WriteFrame(frameType, parts...)
}

// ReadMessage returns the next message, which the caller owns. It fails if the
// message exceeds maxBytes or if one frame makes no progress for frameTimeout.
func (c *Conn) ReadMessage(maxBytes int, frameTimeout time.Duration) (messageType uint8, payload []byte, err error) {
	messageType, payload, err = c.readFrame(frameTimeout)
	if err != nil {
		return 0, nil, err
	}
	length := uint64(len(payload))
	isFragmented := messageType == frameFragment
	if isFragmented {
		decoder := wire.NewDecoder(payload)
		messageType, length = decoder.ReadUint8(), decoder.ReadUint()
		if err := decoder.Finish(); err != nil {
			return 0, nil, fmt.Errorf("decode fragment header: %w", err)
		}
	}
	if length > uint64(maxBytes) {
		return 0, nil, fmt.Errorf("%w: message has %d bytes, above the limit of %d", wire.ErrMalformed, length, maxBytes)
	}
	if isFragmented {
		payload, err = c.readFragments(int(length), frameTimeout)
	}
	return messageType, payload, err
}

func (c *Conn) readFragments(length int, frameTimeout time.Duration) ([]byte, error) {
	message := make([]byte, 0, length)
	for len(message) < length {
		frameType, content, err := c.readFrame(frameTimeout)
		if err == nil && frameType == frameReference && c.chunks != nil {
			frameType = frameFragment
			content, err = c.chunks.GetChunk(content)
		}
		if err != nil {
			if c.chunks != nil {
				c.chunks.AddPartial(append(message, c.stream.GetPartialPayload()...))
			}
			return nil, err
		}
		if missing := length - len(message); frameType != frameFragment || len(content) == 0 || len(content) > missing {
			return nil, fmt.Errorf("%w: frame of type %d and %d bytes, expected a fragment of 1 to %d bytes", wire.ErrMalformed, frameType, len(content), missing)
		}
		message = append(message, content...)
	}
	return message, nil
}

func (c *Conn) readFrame(timeout time.Duration) (uint8, []byte, error) {
	frameType, payload, err := c.stream.ReadFrameWithin(timeout)
	c.receivedBytes.Add(int64(len(payload)))
	return frameType, payload, err
}
