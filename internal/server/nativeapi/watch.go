package nativeapi

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/service"
	"github.com/delvane/peerlog/internal/state/watch"
)

const (
	watchRequestTimeout = 10 * time.Second
	minProgressInterval = 10 * time.Millisecond
)

// serveWatch runs one watch. A slow client blocks the send function, and so only its own watch.
func (s *Server) serveWatch(ctx context.Context, stream *transport.Stream) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	_ = stream.SetReadDeadline(time.Now().Add(watchRequestTimeout))
	frameType, payload, err := stream.ReadFrame()
	if err == nil && frameType == protocol.FrameChunkOffer {
		frameType, payload, err = stream.ReadFrame()
	}
	if err != nil || frameType != protocol.FrameWatchRequest {
		return
	}
	_ = stream.SetReadDeadline(time.Time{})
	s.handlers.Go(func(context.Context) {
		_, _, _ = stream.ReadFrame() // returns when the client closes the stream
		cancel()
	})

	writer := protocol.MessageWriter{Stream: stream}
	send := func(frameType uint8, message []byte) error {
		if err := writer.Write(frameType, nil, message); err != nil {
			return err
		}
		return stream.Flush()
	}
	request, err := protocol.DecodeWatchRequest(payload)
	if err == nil {
		if request.ProgressInterval > 0 {
			request.ProgressInterval = max(request.ProgressInterval, minProgressInterval)
		}
		watchCtx, caller := watch.WithFlowControl(ctx, stream), service.Caller{Key: stream.Peer()}
		err = s.backend.Watch(watchCtx, caller, request, func(response *protocol.WatchResponse) error {
			encoded := protocol.AppendWatchResponse(nil, stream.Version(), response)
			defer s.getMemory().HoldEvents(stream.Peer(), len(encoded), cancel).Release()
			return send(protocol.FrameWatchResponse, encoded)
		})
	}
	// If the last frame is lost, the client resumes and gets the same ending.
	if err == nil {
		_ = send(protocol.FrameWatchEnd, nil)
	} else {
		refusal := protocol.ConvertError(err, protocol.CodeUnavailable)
		_ = send(protocol.FrameError, protocol.AppendError([]byte{0}, refusal))
	}
}
