package nativeapi

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/service"
	"github.com/delvane/peerlog/internal/syncutil"
	"github.com/delvane/peerlog/internal/transport"
	"github.com/delvane/peerlog/internal/wire"
)

// Limits of one stream.
const (
	// The reader pauses at maxHeldBytes of requests and responses. That is 200 ms of 1 KB writes at 200,000 per second.
	maxHeldBytes = 64 << 20
	// A response is not known to be large until its request is accepted, so
	// beyond maxResponseBytes a large one is replaced by a retryable error.
	maxResponseBytes   = 64 << 20
	largeResponseBytes = 4 << 10
	// overheadBytes is charged for each request, response and key besides its content.
	overheadBytes = 256
	// maxIdleBufferBytes bounds the encoding buffer that a stream keeps.
	maxIdleBufferBytes = 64 << 10
)

// reply is a result that waits for the writer.
type reply struct {
	callID   uint64
	response *protocol.Response
	refusal  *protocol.Error
	bytes    int
}

// requestStream has one reader and one writer goroutine. The backend's goroutines add replies.
type requestStream struct {
	server     *Server
	stream     *transport.Stream
	wakeWriter chan struct{}
	wakeReader chan struct{}

	mutex         sync.Mutex // guards the fields below
	requestBytes  int        // of the requests in the backend
	responseBytes int        // of the replies not yet written
	replies       []reply
	cancels       map[uint64]context.CancelFunc // of the requests that may block
	needsMembers  bool
	sentView      protocol.View
	needsView     bool
	// These two cover the time since the last heartbeat check.
	hasWritten, hasReadPart bool
}

func (s *Server) serveRequests(ctx context.Context, stream *transport.Stream) {
	ctx, cancel := context.WithCancel(ctx)
	r := &requestStream{
		server: s, stream: stream, wakeWriter: make(chan struct{}, 1), wakeReader: make(chan struct{}, 1),
		cancels: map[uint64]context.CancelFunc{}, needsView: true,
	}
	s.addStream(r)
	defer s.removeStream(r)
	defer context.AfterFunc(ctx, func() { _ = stream.SetWriteDeadline(time.Now().Add(flushTimeout)) })()
	// Either failure ends the stream, and the client retries what was unanswered.
	var reader sync.WaitGroup
	reader.Go(func() {
		_ = r.readRequests(ctx)
		cancel()
	})
	_ = r.writeReplies(ctx)
	cancel()
	stream.Close()
	reader.Wait()
}

func (r *requestStream) readRequests(ctx context.Context) error {
	assembler := protocol.MessageAssembler{MaxBytes: protocol.MaxRequestMessageBytes}
	for {
		frameType, payload, err := r.stream.ReadFrame()
		if err != nil {
			return err
		}
		message, err := assembler.Add(frameType, payload)
		if err != nil {
			return err
		}
		switch frameType {
		case protocol.FrameRequest:
			err = r.submitRequest(ctx, message)
		case protocol.FrameCancel:
			err = r.cancelRequest(message)
		case protocol.FramePart:
			r.mutex.Lock()
			r.hasReadPart = true
			r.mutex.Unlock()
		case protocol.FrameGetMembers:
			r.mutex.Lock()
			r.needsMembers = true
			r.mutex.Unlock()
			syncutil.Notify(r.wakeWriter)
		default:
			err = fmt.Errorf("unexpected frame type %d on a request stream", frameType)
		}
		if err != nil {
			return err
		}
	}
}

func (r *requestStream) submitRequest(ctx context.Context, message []byte) error {
	callID, encoded, err := protocol.SplitCallID(message)
	if err != nil {
		return err
	}
	requestBytes := len(message) + overheadBytes
	if err := r.reserveBytes(ctx, requestBytes); err != nil {
		return err
	}
	request, err := protocol.DecodeRequest(encoded)
	if err != nil {
		r.addReply(callID, requestBytes, false, nil, err)
		return nil
	}
	isWrite := request.NeedsLeader()
	done := func(response *protocol.Response, err error) { r.addReply(callID, requestBytes, isWrite, response, err) }
	if request.Kind.IsBlocking() {
		ctx, done = r.makeCancellable(ctx, callID, done)
	}
	r.server.backend.Submit(ctx, service.Caller{Key: r.stream.Peer()}, request, done)
	return nil
}

// reserveBytes waits until the stream has room for another request.
func (r *requestStream) reserveBytes(ctx context.Context, requestBytes int) error {
	for ctx.Err() == nil {
		r.mutex.Lock()
		if r.requestBytes+r.responseBytes < maxHeldBytes {
			r.requestBytes += requestBytes
			r.mutex.Unlock()
			return nil
		}
		r.mutex.Unlock()
		select {
		case <-r.wakeReader:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (r *requestStream) makeCancellable(ctx context.Context, callID uint64, done func(*protocol.Response, error)) (context.Context, func(*protocol.Response, error)) {
	ctx, cancel := context.WithCancel(ctx)
	r.mutex.Lock()
	r.cancels[callID] = cancel
	r.mutex.Unlock()
	return ctx, func(response *protocol.Response, err error) {
		r.mutex.Lock()
		delete(r.cancels, callID)
		r.mutex.Unlock()
		cancel()
		done(response, err)
	}
}

func (r *requestStream) cancelRequest(message []byte) error {
	callID, _, err := protocol.SplitCallID(message)
	r.mutex.Lock()
	cancel := r.cancels[callID]
	r.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
	return err
}

func (r *requestStream) addReply(callID uint64, requestBytes int, isWrite bool, response *protocol.Response, err error) {
	lostCode := protocol.CodeUnavailable
	if isWrite {
		lostCode = protocol.CodeUnknownOutcome
	}
	next := reply{callID: callID, bytes: overheadBytes}
	if err != nil {
		next.refusal = protocol.ConvertError(err, lostCode)
	} else {
		next.response, next.bytes = response, estimateResponseBytes(response)
	}
	r.mutex.Lock()
	if next.bytes >= largeResponseBytes && r.responseBytes >= maxResponseBytes {
		if !isWrite {
			lostCode = protocol.CodeOverloaded
		}
		next = reply{callID: callID, bytes: overheadBytes,
			refusal: protocol.Errorf(lostCode, "%d bytes of responses are waiting for this client", r.responseBytes)}
	}
	r.requestBytes -= requestBytes
	r.responseBytes += next.bytes
	r.replies = append(r.replies, next)
	isFirst := len(r.replies) == 1
	r.mutex.Unlock()
	if isFirst {
		syncutil.Notify(r.wakeWriter)
	}
}

func estimateResponseBytes(response *protocol.Response) int {
	size := overheadBytes + estimateTxnBytes(response.Txn) + len(response.Status) + 8*len(response.Leases)
	if response.Lease != nil {
		for _, key := range response.Lease.Keys {
			size += len(key)
		}
	}
	return size
}

func estimateTxnBytes(txn *protocol.TxnResult) (size int) {
	if txn == nil {
		return 0
	}
	for index := range txn.Results {
		result := &txn.Results[index]
		size += estimateTxnBytes(result.Txn)
		for index := range result.KeyValues {
			size += overheadBytes + len(result.KeyValues[index].Key) + len(result.KeyValues[index].Value)
		}
	}
	return size
}

// notify makes the writer send view if it is new, or as a heartbeat if the client is waiting in silence.
func (r *requestStream) notify(view protocol.View, isHeartbeatDue bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isHeartbeatDue {
		r.needsView = r.needsView || (!r.hasWritten && (r.requestBytes > 0 || r.hasReadPart))
		r.hasWritten, r.hasReadPart = false, false
	}
	if r.needsView = r.needsView || view != r.sentView; r.needsView {
		syncutil.Notify(r.wakeWriter)
	}
}

// writeReplies returns once ctx has ended and the replies until then are written.
func (r *requestStream) writeReplies(ctx context.Context) error {
	writer := protocol.MessageWriter{Stream: r.stream}
	var replies []reply
	var buffer []byte
	for {
		isLast := ctx.Err() != nil
		r.mutex.Lock()
		replies, r.replies = r.replies, replies[:0]
		needsView, needsMembers := r.needsView, r.needsMembers
		r.needsView, r.needsMembers, r.hasWritten = false, false, true
		r.mutex.Unlock()

		if err := r.writeClusterState(&writer, needsView, needsMembers); err != nil {
			return err
		}
		writtenBytes := 0
		for index, next := range replies {
			frameType := uint8(protocol.FrameResponse)
			if buffer = wire.AppendUint(buffer[:0], next.callID); next.refusal != nil {
				frameType, buffer = protocol.FrameError, protocol.AppendError(buffer, next.refusal)
			} else {
				buffer = protocol.AppendResponse(buffer, next.response)
			}
			if err := writer.Write(frameType, nil, buffer); err != nil {
				return err
			}
			replies[index] = reply{}
			writtenBytes += next.bytes
		}
		if cap(buffer) > maxIdleBufferBytes {
			buffer = nil
		}
		r.mutex.Lock()
		r.responseBytes -= writtenBytes
		r.mutex.Unlock()
		syncutil.Notify(r.wakeReader)
		if err := r.stream.Flush(); err != nil || isLast {
			return err
		}
		select {
		case <-r.wakeWriter:
		case <-ctx.Done():
		}
	}
}

func (r *requestStream) writeClusterState(writer *protocol.MessageWriter, needsView, needsMembers bool) error {
	if needsView {
		view := r.server.backend.GetView()
		r.mutex.Lock()
		r.sentView = view
		r.mutex.Unlock()
		if err := writer.Write(protocol.FrameView, nil, protocol.AppendView(nil, &view)); err != nil {
			return err
		}
	}
	if needsMembers {
		if members := r.server.backend.Members(); members != nil {
			return writer.Write(protocol.FrameMembers, nil, members.Append(nil))
		}
	}
	return nil
}
