package etcdapi

import (
	"context"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/delvane/peerlog/internal/base/share"
)

// minTrackedBytes is above the capacity up to which gRPC frees a buffer without telling its pool.
const minTrackedBytes = 2 << 10

// outgoingHold keeps a response counted after its handler has returned. gRPC then still queues the
// encoding, for as long as the client does not read. It is the mem.BufferPool of that encoding.
type outgoingHold struct {
	hold *share.Hold
	stop func() bool
}

// newOutgoingHold also ends hold with conn, because gRPC does not free the buffers of a closed connection.
func newOutgoingHold(conn *connection, hold *share.Hold) *outgoingHold {
	if hold == nil {
		return nil
	}
	return &outgoingHold{hold: hold, stop: context.AfterFunc(conn.ctx, hold.Release)}
}

func (h *outgoingHold) Get(length int) *[]byte { return new(make([]byte, length)) }

func (h *outgoingHold) Put(*[]byte) { h.release() }

// release may be called more than once, and on nil.
func (h *outgoingHold) release() {
	if h != nil {
		h.stop()
		h.hold.Release()
	}
}

// encodedMessage is a message that needs no further encoding.
type encodedMessage struct{ buffers mem.BufferSlice }

// responseCodec is gRPC's protobuf codec, which also passes on encoded messages and tracks held ones.
type responseCodec struct {
	encoding.CodecV2
	holds   sync.Map // from a message that is about to be encoded to its *outgoingHold
	buffers bufferTracker
}

// attachHold makes the encoding of message release hold, which may be nil.
func (c *responseCodec) attachHold(message proto.Message, hold *outgoingHold) {
	if hold != nil {
		c.holds.Store(message, hold)
	}
}

func (c *responseCodec) Unmarshal(data mem.BufferSlice, message any) error {
	metered, isMetered := message.(*meteredMessage)
	if !isMetered {
		return c.CodecV2.Unmarshal(data, message)
	}
	metered.encodedBytes = data.Len()
	if _, isTxn := metered.message.(*pb.TxnRequest); isTxn {
		buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
		defer buffer.Free()
		if metered.refusal = checkProtobufTxnSize(buffer.ReadOnlyData()); metered.refusal != nil {
			return nil //nolint:nilerr // gRPC would report the refusal as Internal
		}
		data = mem.BufferSlice{buffer}
	}
	return c.CodecV2.Unmarshal(data, metered.message)
}

func (c *responseCodec) Marshal(message any) (mem.BufferSlice, error) {
	var queue *responseQueue
	switch wrapped := message.(type) {
	case *encodedMessage:
		return wrapped.buffers, nil
	case *meteredMessage:
		message, queue = wrapped.message, wrapped.queue
	}
	if attached, isHeld := c.holds.LoadAndDelete(message); isHeld {
		return c.marshalHeld(message.(proto.Message), attached.(*outgoingHold))
	}
	encoded, err := c.CodecV2.Marshal(message)
	if err != nil || queue == nil {
		return encoded, err
	}
	defer encoded.Free()
	buffer := queue.Get(encoded.Len())
	encoded.CopyTo(*buffer)
	byteCount := getQueuedBytes(buffer)
	return mem.BufferSlice{c.buffers.newBuffer(buffer, queue, func() { queue.subtract(byteCount) })}, nil
}

func (c *responseCodec) marshalHeld(message proto.Message, hold *outgoingHold) (mem.BufferSlice, error) {
	data, err := proto.Marshal(message)
	if err != nil {
		hold.release()
		return nil, err
	}
	return mem.BufferSlice{c.newHeldBuffer(data, hold)}, nil
}

// newHeldBuffer returns data as a buffer that releases hold when gRPC has sent or discarded it. hold may be nil.
func (c *responseCodec) newHeldBuffer(data []byte, hold *outgoingHold) mem.Buffer {
	if hold == nil {
		return mem.SliceBuffer(data)
	}
	data = slices.Grow(data, max(minTrackedBytes-len(data), 0))
	return c.buffers.newBuffer(&data, hold, hold.release)
}
