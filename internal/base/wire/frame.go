package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// A frame is the unit of every stream:
//
//	type (1) | payload length (4, big-endian) | payload

// FrameHeaderBytes is the size of the type and length fields.
const FrameHeaderBytes = 5

// maxEagerBytes is the largest allocation made on the strength of a length
// field alone. A longer payload grows as its bytes arrive.
const maxEagerBytes = 4 << 20

// ErrFrameTooLarge is wrapped by the error for a payload above its limit.
var ErrFrameTooLarge = errors.New("frame too large")

// CheckFrameLength returns an error if length exceeds limit.
func CheckFrameLength(frameType uint8, length uint64, limit int) error {
	if length > uint64(limit) {
		return fmt.Errorf("%w: type %d has %d bytes, above the limit of %d", ErrFrameTooLarge, frameType, length, limit)
	}
	return nil
}

// AppendFrameHeader appends the header of a frame with length payload bytes.
func AppendFrameHeader(buffer []byte, frameType uint8, length int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, frameType), uint32(length))
}

// AppendFrame appends a whole frame.
func AppendFrame(buffer []byte, frameType uint8, payload []byte) []byte {
	return append(AppendFrameHeader(buffer, frameType, len(payload)), payload...)
}

// FrameReader reads frames and never reads past the end of one.
type FrameReader struct {
	source io.Reader
	limit  int

	// The partial frame is kept, so that a read may resume after a timeout.
	header      [FrameHeaderBytes]byte
	headerBytes int
	payload     []byte
}

// NewFrameReader returns a reader that refuses payloads above limit bytes.
func NewFrameReader(source io.Reader, limit int) *FrameReader {
	return &FrameReader{source: source, limit: limit}
}

// ReadFrame returns the next frame in a new allocation. The error is io.EOF
// only between frames, and io.ErrUnexpectedEOF inside one.
func (r *FrameReader) ReadFrame() (frameType uint8, payload []byte, err error) {
	count, err := io.ReadFull(r.source, r.header[r.headerBytes:])
	r.headerBytes += count
	if err != nil {
		return 0, nil, r.convertEOF(err)
	}
	frameType = r.header[0]
	declaredLength := binary.BigEndian.Uint32(r.header[1:])
	if err := CheckFrameLength(frameType, uint64(declaredLength), r.limit); err != nil {
		return 0, nil, err
	}
	for length := int(declaredLength); len(r.payload) < length; {
		filled := len(r.payload)
		if filled == cap(r.payload) {
			r.payload = append(make([]byte, 0, min(length, max(maxEagerBytes, 4*filled))), r.payload...)
		}
		count, err := io.ReadFull(r.source, r.payload[filled:cap(r.payload)])
		r.payload = r.payload[:filled+count]
		if err != nil {
			return 0, nil, r.convertEOF(err)
		}
	}
	payload, r.payload, r.headerBytes = r.payload, nil, 0
	return frameType, payload, nil
}

// GetPartialPayload returns what a failed ReadFrame has read of its payload. The caller must not change it.
func (r *FrameReader) GetPartialPayload() []byte { return r.payload }

func (r *FrameReader) convertEOF(err error) error {
	if errors.Is(err, io.EOF) && r.headerBytes > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}
