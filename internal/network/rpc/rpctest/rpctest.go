// Package rpctest lets a test see what one node answers, which a real client hides.
package rpctest

import (
	"context"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
)

// ExecuteOnce makes one attempt of request on node. It does not retry, follow
// the leader, or require the log index of earlier reads.
func ExecuteOnce(ctx context.Context, keyed *transport.Transport, node identity.Key, request *protocol.Request) (*protocol.Response, error) {
	stream, err := keyed.OpenStream(ctx, node, transport.StreamRequest)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	writer := protocol.MessageWriter{Stream: stream}
	if err = writer.Write(protocol.FrameRequest, wire.AppendUint(nil, 1), protocol.AppendRequest(nil, request)); err == nil {
		err = stream.Flush()
	}
	var frameType uint8
	var message []byte
	for err == nil && frameType != protocol.FrameResponse && frameType != protocol.FrameError {
		frameType, message, err = stream.ReadFrame()
	}
	if err == nil {
		_, message, err = protocol.SplitCallID(message)
	}
	if err != nil {
		return nil, err
	}
	if frameType == protocol.FrameResponse {
		return protocol.DecodeResponse(message)
	}
	refusal, err := protocol.DecodeError(message)
	if err != nil {
		return nil, err
	}
	return nil, refusal
}
