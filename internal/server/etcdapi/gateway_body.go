package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/base/share"
)

const discardTimeout = 5 * time.Second

var errMalformedStream = status.Error(codes.InvalidArgument, "peerlog: the first request of the body is malformed")

// discardBody reads the rest of body, for at most discardTimeout. A client that sends all of its request before it
// reads would otherwise get a connection reset instead of the refusal.
func discardBody(writer http.ResponseWriter, body io.Reader) (isComplete bool) {
	// The server sets a new deadline for the next request.
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(discardTimeout))
	_, err := io.Copy(io.Discard, body)
	return err == nil
}

// reservedBody is a request body whose reservation, like the decoder's buffer, covers its largest message so far.
// If the caller's share does not allow that, it cancels the call with the refusal as the cause.
type reservedBody struct {
	io.ReadCloser
	cancelCall      context.CancelCauseFunc
	maxMessageBytes int64
	hasReachedEOF   atomic.Bool
	writer          http.ResponseWriter
	// isStreaming is set for a call that takes several requests, and hasSentMessage after the first of them.
	isStreaming, hasSentMessage atomic.Bool

	mutex       sync.Mutex         // a streaming call reads in a goroutine that can outlive its handler
	reservation *share.Reservation // nil once released
	// readBytes bounds what the decoder holds, and lastReadBytes what it has read beyond a complete message.
	readBytes, lastReadBytes int64
}

func (b *reservedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if err == io.EOF {
		b.hasReachedEOF.Store(true)
	}
	if refusal := b.reserveBytes(byteCount); refusal != nil {
		if err == nil && !b.isStreaming.Load() {
			discardBody(b.writer, b.ReadCloser)
		}
		return 0, refusal
	}
	return byteCount, err
}

func (b *reservedBody) reserveBytes(byteCount int) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.reservation == nil {
		return http.ErrBodyReadAfterClose
	}
	b.readBytes, b.lastReadBytes = b.readBytes+int64(byteCount), int64(byteCount)
	if b.readBytes > b.maxMessageBytes {
		return &http.MaxBytesError{Limit: b.maxMessageBytes}
	}
	if refusal := b.reservation.Grow(b.readBytes); refusal != nil {
		b.cancelCall(convertOverload(refusal))
		return refusal
	}
	return nil
}

func (b *reservedBody) hasReadBytes() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.readBytes > 0
}

// finishMessage stops counting a message of a streaming call, which the decoder has returned.
func (b *reservedBody) finishMessage() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.readBytes = b.lastReadBytes
}

type reservedBodyKey struct{}

// bodyStream is the gRPC stream of a call whose requests come from body.
type bodyStream struct {
	grpc.ClientStream
	ctx  context.Context
	body *reservedBody
}

func (s bodyStream) SendMsg(message any) error {
	s.body.finishMessage()
	s.body.hasSentMessage.Store(true)
	return s.ClientStream.SendMsg(message)
}

// CloseSend fails a call whose first request is malformed. The routes treat that like the end of the body.
func (s bodyStream) CloseSend() error {
	if !s.body.hasSentMessage.Load() && s.body.hasReadBytes() {
		s.body.cancelCall(errMalformedStream)
		return nil
	}
	return s.ClientStream.CloseSend()
}

func (s bodyStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if err != nil {
		return cmp.Or(getBodyRefusal(s.ctx), err)
	}
	return nil
}

func (b *reservedBody) releaseReservation() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reservation.Release()
	b.reservation = nil
}

// getBodyRefusal returns the error with which a reservedBody has cancelled ctx, or nil.
func getBodyRefusal(ctx context.Context) error {
	if cause := context.Cause(ctx); status.Code(cause) == codes.ResourceExhausted || errors.Is(cause, errMalformedStream) {
		return cause
	}
	return nil
}

// handleCallError reports a refused body as overload. The routes report every error of a body as malformed input.
func handleCallError(
	ctx context.Context, routes *runtime.ServeMux, marshaler runtime.Marshaler,
	writer http.ResponseWriter, request *http.Request, err error,
) {
	if refusal := getBodyRefusal(request.Context()); refusal != nil {
		err = refusal
	}
	// In full-duplex mode net/http drops a connection whose body is unread, without telling the client.
	body, isReserved := request.Context().Value(reservedBodyKey{}).(*reservedBody)
	if isReserved && request.ContentLength != 0 && !body.hasReachedEOF.Load() {
		writer.Header().Set("Connection", "close")
	}
	runtime.DefaultHTTPErrorHandler(ctx, routes, marshaler, writer, request, err)
}
