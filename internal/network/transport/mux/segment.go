package mux

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/delvane/peerlog/internal/base/wire"
)

// A session is a sequence of segments. Integers are big-endian.
//
//	kind (1) | stream ID (4) | payload length (4) | payload
//
// The dialer's stream IDs are odd and the acceptor's even. Segments for a
// stream that has ended are ignored.
type segmentKind uint8

const (
	segmentOpen      segmentKind = iota + 1 // stream type (1)
	segmentData                             // stream bytes
	segmentPacedData                        // stream bytes; answered on arrival by segmentAck
	segmentAck                              // empty
	segmentCredit                           // additional window (4)
	segmentClose                            // error text, empty for a normal close
	segmentPing                             // sequence (8) | sender's clock (8)
	segmentPong                             // the ping's payload
	segmentMessage                          // opaque
	segmentDrain                            // empty: the sender opens no more streams
	segmentGoAway                           // opaque reason; the last segment
	segmentKindCount
)

const (
	segmentHeaderBytes = 9
	// MaxSegmentBytes is the largest payload of a segment, and so of a message.
	MaxSegmentBytes = 64 << 10
	maxReasonBytes  = 1024
	pingBytes       = 16
)

var payloadLimits = [segmentKindCount]struct{ min, max uint32 }{
	segmentOpen:      {1, 1},
	segmentData:      {1, MaxSegmentBytes},
	segmentPacedData: {1, MaxSegmentBytes},
	segmentCredit:    {4, 4},
	segmentClose:     {0, maxReasonBytes},
	segmentPing:      {pingBytes, pingBytes},
	segmentPong:      {pingBytes, pingBytes},
	segmentMessage:   {1, MaxSegmentBytes},
	segmentGoAway:    {0, maxReasonBytes},
}

type segmentHeader struct {
	kind     segmentKind
	streamID uint32
	length   int
}

func appendSegmentHeader(buffer []byte, header segmentHeader) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(header.kind)), header.streamID)
	return binary.BigEndian.AppendUint32(buffer, uint32(header.length))
}

func decodeSegmentHeader(data *[segmentHeaderBytes]byte) (segmentHeader, error) {
	kind, length := segmentKind(data[0]), binary.BigEndian.Uint32(data[5:])
	if kind < segmentOpen || kind >= segmentKindCount {
		return segmentHeader{}, fmt.Errorf("%w: unknown segment kind %d", wire.ErrMalformed, kind)
	}
	if limits := payloadLimits[kind]; length < limits.min || length > limits.max {
		return segmentHeader{}, fmt.Errorf("%w: segment of kind %d has %d bytes, expected %d to %d",
			wire.ErrMalformed, kind, length, limits.min, limits.max)
	}
	return segmentHeader{kind, binary.BigEndian.Uint32(data[1:]), int(length)}, nil
}

func truncateReason(reason []byte) []byte { return reason[:min(len(reason), maxReasonBytes)] }

// Buffers are borrowed only while they hold data, so an idle session or stream has none.
var (
	chunkPool = sync.Pool{New: func() any { return new([MaxSegmentBytes]byte) }}
	queuePool = sync.Pool{New: func() any { return new([]byte) }}
)

func acquireChunk() []byte { return chunkPool.Get().(*[MaxSegmentBytes]byte)[:0] }

func releaseChunk(chunk []byte) {
	if cap(chunk) == MaxSegmentBytes {
		chunkPool.Put((*[MaxSegmentBytes]byte)(chunk[:MaxSegmentBytes]))
	}
}
