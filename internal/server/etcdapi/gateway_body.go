package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/base/share"
)

const (
	discardTimeout = 5 * time.Second
	// A caller that has sent minPausedBytes of a message, which hold memory, may pause for bodyPauseTimeout.
	minPausedBytes   = 64 << 10
	bodyPauseTimeout = keepaliveTimeout
	// openStreamDiscardTimeout is short because the client of a chunked stream may never end its body.
	openStreamDiscardTimeout = 100 * time.Millisecond
)

var errMalformedStream = status.Error(codes.InvalidArgument, "peerlog: a request of the body is malformed or too large")

// discardBody reads the rest of body, for at most timeout. A client that sends all of its request before it
// reads would otherwise get a connection reset instead of the refusal.
func discardBody(writer http.ResponseWriter, body io.Reader, timeout time.Duration) (isComplete bool) {
	controller := http.NewResponseController(writer) // its calls fail only if the client has left
	_ = controller.SetReadDeadline(time.Now().Add(timeout))
	if _, err := io.Copy(io.Discard, body); err != nil {
		return false
	}
	return controller.SetReadDeadline(time.Time{}) == nil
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
	// isMalformed is set once a request has failed to decode. No later one is read.
	isMalformed atomic.Bool
	// partialBytes have been read since the last complete message.
	partialBytes atomic.Int64

	mutex       sync.Mutex         // a streaming call reads in a goroutine that can outlive its handler
	reservation *share.Reservation // nil once released
	// readBytes bounds what the decoder holds, and lastReadBytes what it has read beyond a complete message.
	readBytes, lastReadBytes int64
}

func (b *reservedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.readWithinTimeout(buffer)
	if errors.Is(err, io.EOF) {
		b.hasReachedEOF.Store(true)
	}
	if refusal := b.reserveBytes(byteCount); refusal != nil {
		if err == nil && !b.isStreaming.Load() {
			discardBody(b.writer, b.ReadCloser, discardTimeout)
		}
		return 0, refusal
	}
	return byteCount, err
}

func (b *reservedBody) readWithinTimeout(buffer []byte) (byteCount int, err error) {
	if b.partialBytes.Load() < minPausedBytes {
		byteCount, err = b.ReadCloser.Read(buffer)
	} else {
		controller := http.NewResponseController(b.writer) // its calls fail only if the client has left
		_ = controller.SetReadDeadline(time.Now().Add(bodyPauseTimeout))
		// After the timeout the deadline stays, so that nothing waits for the rest of the body.
		if byteCount, err = b.ReadCloser.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
			_ = controller.SetReadDeadline(time.Time{})
		}
	}
	b.partialBytes.Add(int64(byteCount))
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

// discardRemainder follows the route of request. A stream cannot announce that its connection closes, as
// handleCallError does, so its connection must stay usable if the client ends the body.
func (b *reservedBody) discardRemainder(request *http.Request) (isComplete bool) {
	if request.ContentLength == 0 || b.hasReachedEOF.Load() {
		return true
	}
	if request.Header.Get("Expect") != "" && !b.hasReadBytes() { // the client has not begun to send the body
		return false
	}
	timeout := discardTimeout
	if b.isStreaming.Load() && request.ContentLength < 0 {
		_ = http.NewResponseController(b.writer).Flush() // the client may end its body only after the error
		if !b.isMalformed.Load() {
			timeout = openStreamDiscardTimeout
		}
	}
	return discardBody(b.writer, b.ReadCloser, timeout)
}

// finishMessage stops counting a message of a streaming call, which the decoder has returned.
func (b *reservedBody) finishMessage() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.readBytes = b.lastReadBytes
	b.partialBytes.Store(0)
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
	getGatewayClient(s.ctx).replaceHold(nil) // the route has flushed the previous response
	err := s.ClientStream.RecvMsg(message)
	if errors.Is(err, io.EOF) && s.body.isMalformed.Load() { // the earlier requests have their responses
		return errMalformedStream
	}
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
