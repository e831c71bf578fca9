package grpcserver

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

// A stream's data is a sequence of messages:
//
//	compressed (1 byte, always 0 here) | length (4 bytes, big-endian) | protobuf
const prefixBytes = 5

const (
	contentType    = "application/grpc"
	sendQuotaBytes = 128 << 10
)

var (
	errNoRequest  = status.Error(codes.Internal, "stream ended before a whole request message")
	errNoMetadata = errors.New("grpcserver does not send response metadata")
)

// Call is one gRPC call. As a context it ends when the client cancels, the
// connection closes or the call's status is written.
type Call struct {
	context.Context
	cancel     context.CancelFunc
	connection *connection
	streamID   uint32
	metadata   []hpack.HeaderField

	// Used by the reader only.
	start           AsyncHandler
	isIgnoringInput bool

	isInputEnded atomic.Bool
	mutex        sync.Mutex // guards the next two fields, unless start is set
	input        []byte
	usedCredit   int           // consumed input that the client may not yet replace
	inputReady   chan struct{} // nil if start is set, like outputReady

	unwrittenBytes atomic.Int64
	outputReady    chan struct{}
	output         output // used by the writer only
}

type callKey struct{}

// GetCall returns the call of a handler's context, or of one derived from it.
func GetCall(ctx context.Context) *Call { return ctx.Value(callKey{}).(*Call) }

// Value implements context.Context.
func (c *Call) Value(key any) any {
	if key == (callKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// GetMetadata returns the values of a lowercase key in the request's metadata.
func (c *Call) GetMetadata(key string) (values []string) {
	for _, field := range c.metadata {
		if field.Name == key {
			values = append(values, field.Value)
		}
	}
	return values
}

// GetTLSState returns nil on a plaintext connection.
func (c *Call) GetTLSState() *tls.ConnectionState { return c.connection.tlsState }

// Reply ends the call with err or, if that is nil, with response. It does not
// block, and response must not change afterwards.
func (c *Call) Reply(response proto.Message, err error) {
	c.connection.enqueue(command{kind: commandFinish, call: c, response: response, err: err})
}

// reject ends the call from the reader.
func (c *Call) reject(err error) {
	c.isIgnoringInput = true
	c.Reply(nil, err)
}

// cutMessage returns the first message of input. Its size, with the prefix, is 0 if it is incomplete.
func (c *Call) cutMessage(input []byte) (message []byte, size int, err error) {
	if len(input) < prefixBytes {
		return nil, 0, nil
	}
	length, limit := binary.BigEndian.Uint32(input[1:]), c.connection.server.config.MaxMessageBytes
	switch {
	case input[0] != 0:
		return nil, 0, status.Error(codes.Unimplemented, "compressed messages are not supported")
	case uint64(length) > uint64(limit):
		return nil, 0, status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", length, limit)
	case len(input)-prefixBytes < int(length):
		return nil, 0, nil
	}
	return input[prefixBytes:][:length], prefixBytes + int(length), nil
}

// receiveData takes the content of a DATA frame, which is valid during the call only.
func (c *Call) receiveData(data []byte, paddingBytes int, isEnd bool) {
	if c.isInputEnded.Load() {
		return
	}
	if c.start == nil && !c.isIgnoringInput {
		c.bufferInput(data, paddingBytes, isEnd)
		return
	}
	c.isInputEnded.Store(isEnd)
	if c.isIgnoringInput {
		return
	}
	if len(c.input) > 0 {
		c.input = append(c.input, data...)
		data = c.input
	}
	message, size, err := c.cutMessage(data)
	switch {
	case err != nil:
		c.reject(err)
	case size > 0:
		c.input, c.isIgnoringInput = nil, true
		c.start(c, message)
	case isEnd:
		c.reject(errNoRequest)
	case len(c.input) == 0:
		c.input = append(c.input, data...)
	}
}

func (c *Call) bufferInput(data []byte, paddingBytes int, isEnd bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if window := c.connection.getStreamWindow(); len(c.input)+len(data) > window {
		c.reject(status.Errorf(codes.ResourceExhausted, "client exceeded the flow control window of %d bytes", window))
		return
	}
	c.input = append(c.input, data...)
	c.isInputEnded.Store(isEnd)
	c.returnCreditLocked(paddingBytes)
	syncutil.Notify(c.inputReady)
}

func (c *Call) returnCreditLocked(size int) {
	if c.usedCredit += size; c.usedCredit >= c.connection.getStreamWindow()/4 {
		c.connection.enqueue(command{kind: commandGrantCredit, call: c, value: uint32(c.usedCredit)})
		c.usedCredit = 0
	}
}

// RecvMsg decodes the next request into message. It returns io.EOF after the last.
func (c *Call) RecvMsg(message any) error {
	for {
		c.mutex.Lock()
		encoded, size, err := c.cutMessage(c.input)
		remainingBytes, isEnded := len(c.input), c.isInputEnded.Load()
		if c.input = c.input[size:]; len(c.input) == 0 {
			c.input = nil
		}
		c.returnCreditLocked(size)
		c.mutex.Unlock()
		switch {
		case err != nil:
			return err
		case size > 0:
			return DecodeRequest(encoded, adaptMessage(message))
		case isEnded && remainingBytes > 0:
			return errNoRequest
		case isEnded:
			return io.EOF
		}
		if err := c.waitFor(c.inputReady); err != nil {
			return err
		}
	}
}

// receiveOnly decodes the request of a unary call.
func (c *Call) receiveOnly(message any) error {
	if err := c.RecvMsg(message); !errors.Is(err, io.EOF) {
		return err
	}
	return errNoRequest
}

// SendMsg sends one response. Calls of it must not overlap.
func (c *Call) SendMsg(message any) error {
	for c.unwrittenBytes.Load() >= sendQuotaBytes {
		if err := c.waitFor(c.outputReady); err != nil {
			return err
		}
	}
	if err := c.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	data, err := appendMessage(nil, adaptMessage(message))
	if err != nil {
		return err
	}
	c.unwrittenBytes.Add(int64(len(data)))
	c.connection.enqueue(command{kind: commandSend, call: c, data: data})
	return nil
}

func (c *Call) waitFor(ready <-chan struct{}) error {
	select {
	case <-ready:
		return nil
	case <-c.Done():
		return status.FromContextError(c.Err()).Err()
	}
}

// DecodeRequest decodes encoded into request, which does not alias it. Its error is a status error.
func DecodeRequest(encoded []byte, request proto.Message) error {
	if err := proto.Unmarshal(encoded, request); err != nil {
		return status.Errorf(codes.Internal, "grpc: failed to unmarshal the received message: %v", err)
	}
	return nil
}

func appendMessage(buffer []byte, message proto.Message) ([]byte, error) {
	start := len(buffer)
	buffer, err := proto.MarshalOptions{}.MarshalAppend(append(buffer, make([]byte, prefixBytes)...), message)
	if err != nil {
		return nil, status.Errorf(codes.Internal, "grpc: error while marshaling: %v", err)
	}
	binary.BigEndian.PutUint32(buffer[start+1:], uint32(len(buffer)-start-prefixBytes))
	return buffer, nil
}

func adaptMessage(message any) proto.Message {
	if current, ok := message.(proto.Message); ok {
		return current
	}
	return protoadapt.MessageV2Of(message.(protoadapt.MessageV1))
}

// serverStream implements grpc.ServerStream.
type serverStream struct{ *Call }

func (s serverStream) Context() context.Context   { return s.Call }
func (serverStream) SetHeader(metadata.MD) error  { return errNoMetadata }
func (serverStream) SendHeader(metadata.MD) error { return errNoMetadata }
func (serverStream) SetTrailer(metadata.MD)       { panic(errNoMetadata) }
