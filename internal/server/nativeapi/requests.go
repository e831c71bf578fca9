package nativeapi

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/service"
)

// Limits of one stream.
const (
	// The reader pauses at maxHeldBytes of requests and responses. That is 200 ms of 1 KB writes at 200,000 per second.
	maxHeldBytes = 64 << 20
	// A response is not known to be large until its request is accepted, so
	// beyond maxResponseBytes a large one is replaced by a retryable error.
	maxResponseBytes   = 64 << 20
	largeResponseBytes = 4 << 10
	// overheadBytes is charged for each request and response besides its content.
	overheadBytes = 256
	// A stream holds unreservedBytes freely, and reserves more of the node's memory in steps of reservationStepBytes.
	unreservedBytes      = 8 << 10
	reservationStepBytes = 64 << 10
	// reservationRetryInterval is how often a reader at its member's share checks for memory that others have freed.
	reservationRetryInterval = 20 * time.Millisecond
	// minBacklogBytes of unread requests take the reader several milliseconds.
	minBacklogBytes = 256 << 10
	// maxIdleBufferBytes bounds the encoding buffer that a stream keeps.
	maxIdleBufferBytes = 64 << 10
)

// reply is a result that waits for the writer.
type reply struct {
	callID   uint64
	response *protocol.Response
	refusal  *protocol.Error
	bytes    int
	hold     *share.Hold // nil for a small response
	// entry, unless it is zero, must commit for the result to hold. With isCommit there is no result, and it has.
	entry    protocol.EntryID
	isCommit bool
}

// encode appends the message of the reply to buffer.
func (r *reply) encode(buffer []byte, readerVersion version.Protocol) (frameType uint8, message []byte) {
	responseType, errorType := uint8(protocol.FrameResponse), uint8(protocol.FrameError)
	if r.entry != (protocol.EntryID{}) {
		responseType, errorType = protocol.FrameEarlyResponse, protocol.FrameEarlyError
		buffer = protocol.AppendEntryID(buffer, r.entry)
	}
	switch {
	case r.isCommit:
		return protocol.FrameCommitted, buffer
	case r.refusal != nil:
		return errorType, protocol.AppendError(wire.AppendUint(buffer, r.callID), r.refusal)
	default:
		return responseType, protocol.AppendResponse(wire.AppendUint(buffer, r.callID), r.response)
	}
}

// requestStream has one reader and one writer goroutine. The backend's goroutines add replies.
type requestStream struct {
	server        *Server
	stream        *transport.Stream
	clientVersion version.Protocol // below that of stream at the exit of an older client's tunnel
	caller        service.Caller
	members       memberSender
	disconnect    func()
	wakeWriter    chan struct{}
	wakeReader    chan struct{}
	allowsEarly   bool             // the reader's
	isBehind      bool             // the reader's: minBacklogBytes wait for it
	reportedEntry protocol.EntryID // the writer's: the last committed entry that it has sent

	mutex          sync.Mutex         // guards the fields below
	requestBytes   int                // of the requests in the backend
	responseBytes  int                // of the replies not yet written
	reservation    *share.Reservation // for requestBytes and responseBytes
	isFinished     bool               // no further reply will be written
	replies        []reply
	cancels        map[uint64]context.CancelFunc // of the requests that may block
	needsMembers   bool
	sentView       protocol.View
	needsView      bool
	needsPong      bool
	awaitedEntry   protocol.EntryID // of the last FrameAwaitEntry
	confirmedEntry protocol.EntryID // of the last early outcome that has become final
	hasWritten     bool             // since the last heartbeat check
}

func (s *Server) serveRequests(
	ctx context.Context, stream *transport.Stream, client identity.Key, clientVersion version.Protocol,
) {
	ctx, cancel := context.WithCancel(ctx)
	r := &requestStream{
		server: s, stream: stream, wakeWriter: make(chan struct{}, 1), wakeReader: make(chan struct{}, 1),
		cancels: map[uint64]context.CancelFunc{}, needsView: true, clientVersion: clientVersion,
		disconnect: cancel, reservation: s.getMemory().NewStreamReservation(client),
	}
	defer r.releaseMemory()
	r.caller = service.Caller{Key: client, Connection: s.lastStreamNumber.Add(1)}
	r.caller.IsVersion2 = clientVersion < version.V3
	r.members = memberSender{backend: s.backend, client: client, isVersion2: r.caller.IsVersion2}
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
	assembler := r.newAssembler()
	defer assembler.reservation.Release()
	refuse := func(callID uint64, err error) { r.refuseUnread(ctx, callID, err) }
	submit := func(message []byte) error { return r.submitRequest(ctx, message) }
	for {
		assembler.releaseComplete()
		frameType, payload, err := r.stream.ReadFrame()
		if err != nil {
			return err
		}
		frameType, message, err := assembler.add(frameType, payload, refuse)
		if err != nil {
			return err
		}
		r.isBehind = r.stream.Buffered() >= minBacklogBytes
		switch frameType {
		case protocol.FrameRequest:
			err = r.submitRequest(ctx, message)
		case protocol.FrameRequestGroup:
			err = protocol.ReadRequestGroup(message, submit)
		case protocol.FrameCancel:
			err = r.cancelRequest(message)
		case protocol.FrameChunkOffer: // ignored
		case protocol.FrameAllowEarly:
			r.allowsEarly = true
		case protocol.FrameAwaitEntry:
			err = r.awaitEntry(message)
		case protocol.FramePart:
			r.mutex.Lock()
			r.needsView = true // so that the sender of a long request sees progress
			r.mutex.Unlock()
			syncutil.Notify(r.wakeWriter)
		case protocol.FramePing:
			r.mutex.Lock()
			r.needsPong = true
			r.mutex.Unlock()
			syncutil.Notify(r.wakeWriter)
		case protocol.FrameGetMembers:
			err = r.members.setHeldList(message)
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
	var caller service.Caller
	if err == nil {
		caller, err = r.resolveCaller(request)
	}
	if err != nil {
		r.addReply(reply{callID: callID}, requestBytes, false, nil, err)
		return nil
	}
	if r.clientVersion < version.V3 {
		protocol.MarkPossibleCursor(request)
	}
	if r.allowsEarly && request.IsWrite() {
		write := &earlyWrite{stream: r, callID: callID, requestBytes: requestBytes}
		caller.Early, caller.IsBehind = write, r.isBehind
		r.server.backend.Submit(ctx, caller, request, write.finish)
		return nil
	}
	isWrite := request.NeedsLeader()
	done := func(response *protocol.Response, err error) {
		r.addReply(reply{callID: callID}, requestBytes, isWrite, response, err)
	}
	if request.Kind.IsBlocking() {
		ctx, done = r.makeCancellable(ctx, callID, done)
	}
	r.server.backend.Submit(ctx, caller, request, done)
	return nil
}

// reserveBytes waits until the stream has room for another request.
func (r *requestStream) reserveBytes(ctx context.Context, requestBytes int) error {
	for ctx.Err() == nil {
		r.mutex.Lock()
		heldBytes := r.requestBytes + r.responseBytes
		// An empty stream always takes one request, which is in memory already.
		if heldBytes < maxHeldBytes && (r.reservation.TryGrow(getReservedBytes(heldBytes+requestBytes)) || heldBytes == 0) {
			r.requestBytes += requestBytes
			r.mutex.Unlock()
			return nil
		}
		r.mutex.Unlock()
		select {
		case <-r.wakeReader:
		case <-time.After(reservationRetryInterval):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func getReservedBytes(heldBytes int) int64 {
	stepCount := (max(heldBytes-unreservedBytes, 0) + reservationStepBytes - 1) / reservationStepBytes
	return int64(stepCount * reservationStepBytes)
}

// releaseMemory follows the end of the reader and the writer.
func (r *requestStream) releaseMemory() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isFinished = true
	r.reservation.Release()
	releaseHolds(r.replies)
}

func releaseHolds(replies []reply) {
	for index := range replies {
		replies[index].hold.Release()
	}
}

func (r *requestStream) makeCancellable(
	ctx context.Context, callID uint64, done func(*protocol.Response, error),
) (context.Context, func(*protocol.Response, error)) {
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

// addReply completes next with its result, and queues it.
func (r *requestStream) addReply(next reply, requestBytes int, isWrite bool, response *protocol.Response, err error) {
	lostCode := protocol.CodeUnavailable
	if isWrite {
		lostCode = protocol.CodeUnknownOutcome
	}
	next.bytes = overheadBytes
	if err != nil {
		next.refusal = protocol.ConvertError(err, lostCode)
	} else {
		next.response, next.bytes = response, overheadBytes+service.MeasureResponse(response).GetBytes()
	}
	r.mutex.Lock()
	if next.bytes >= largeResponseBytes && r.responseBytes >= maxResponseBytes {
		if !isWrite {
			lostCode = protocol.CodeOverloaded
		}
		next = reply{callID: next.callID, bytes: overheadBytes,
			refusal: protocol.Errorf(lostCode, "%d bytes of responses are waiting for this client", r.responseBytes)}
	}
	if next.bytes >= largeResponseBytes && !r.isFinished {
		next.hold = r.server.getMemory().HoldResponse(r.caller.Key, next.response, r.disconnect)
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

// notify makes the writer send view if it is new, or as a heartbeat if the client is waiting in silence.
func (r *requestStream) notify(view protocol.View, isHeartbeatDue bool) {
	view = r.members.narrowView(view)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isHeartbeatDue {
		r.needsView = r.needsView || (!r.hasWritten && r.requestBytes > 0)
		r.hasWritten = false
	}
	if r.needsView = r.needsView || view != r.sentView; r.needsView {
		syncutil.Notify(r.wakeWriter)
	}
}

// writeReplies returns once ctx has ended and the replies until then are written.
func (r *requestStream) writeReplies(ctx context.Context) error {
	writer := protocol.MessageWriter{Stream: r.stream}
	var replies []reply
	defer func() { releaseHolds(replies) }()
	var buffer []byte
	for {
		isLast := ctx.Err() != nil
		r.mutex.Lock()
		replies, r.replies = r.replies, replies[:0]
		needsView, needsMembers, needsPong := r.needsView, r.needsMembers, r.needsPong
		awaitedEntry := r.awaitedEntry
		r.needsView, r.needsMembers, r.needsPong, r.hasWritten = false, false, false, true
		r.mutex.Unlock()

		if err := r.writeClusterState(&writer, needsView, needsMembers); err != nil {
			return err
		}
		if needsPong {
			if err := writer.Write(protocol.FramePong, nil, nil); err != nil {
				return err
			}
		}
		committed, err := r.writeCommittedEntry(&writer, awaitedEntry)
		if err != nil {
			return err
		}
		writtenBytes := 0
		for index, next := range replies {
			var frameType uint8
			next.response = r.members.fitResponse(next.response)
			frameType, buffer = next.encode(buffer[:0], r.clientVersion)
			if err := writer.Write(frameType, nil, buffer); err != nil {
				return err
			}
			next.hold.Release()
			replies[index] = reply{}
			writtenBytes += next.bytes
		}
		if cap(buffer) > maxIdleBufferBytes {
			buffer = nil
		}
		r.mutex.Lock()
		r.responseBytes -= writtenBytes
		r.reservation.Resize(min(r.reservation.GetAmount(), getReservedBytes(r.requestBytes+r.responseBytes)))
		r.mutex.Unlock()
		syncutil.Notify(r.wakeReader)
		if err := r.stream.Flush(); err != nil || isLast {
			return err
		}
		select {
		case <-r.wakeWriter:
		case <-committed:
		case <-ctx.Done():
		}
	}
}

func (r *requestStream) writeClusterState(writer *protocol.MessageWriter, needsView, needsMembers bool) error {
	if needsView {
		view := r.members.narrowView(r.server.backend.GetView())
		r.mutex.Lock()
		r.sentView = view
		r.mutex.Unlock()
		if err := writer.Write(protocol.FrameView, nil, protocol.AppendView(nil, &view)); err != nil {
			return err
		}
	}
	if needsMembers {
		return r.members.writeList(writer)
	}
	return nil
}
