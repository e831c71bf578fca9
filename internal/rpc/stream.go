package rpc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/syncutil"
	"github.com/delvane/peerlog/internal/transport"
	"github.com/delvane/peerlog/internal/wire"
)

const (
	// openTimeout bounds a dial, and then the wait for the first frame.
	openTimeout = 5 * time.Second
	// A batch is what the writer or the reader handles per acquisition of the mutex.
	maxBatchBytes = 256 << 10
	maxBatchCalls = 512
)

var errDraining = errors.New("the connection is being replaced")

func (c *Client) openStream(ctx context.Context, key identity.Key, streamType transport.StreamType) (*transport.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	return c.config.Transport.OpenStream(ctx, key, streamType)
}

// serveStream dials link and serves the stream until it fails.
func (c *Client) serveStream(link *link) error {
	stream, err := c.openStream(c.ctx, link.key, transport.StreamRequest)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(c.ctx)
	group.Go(func() error { return c.readResponses(link, stream) })
	group.Go(func() error { return c.writeRequests(ctx, link, stream) })
	<-ctx.Done()
	stream.Close()
	return group.Wait()
}

// attempt is what the writer needs of a call, copied under the mutex.
type attempt struct {
	callID uint64
	id     protocol.RequestID
	origin protocol.Origin
	read   protocol.ReadOptions
	body   []byte
	ctx    context.Context
}

func (c *Client) writeRequests(ctx context.Context, link *link, stream *transport.Stream) error {
	writer := protocol.MessageWriter{Stream: stream}
	var attempts []attempt
	var head []byte
	for {
		c.mutex.Lock()
		attempts = c.takeAttemptsLocked(link, attempts[:0])
		cancelledIDs, needsMembers := link.cancelledIDs, link.needsMembers
		link.cancelledIDs, link.needsMembers = nil, false
		c.mutex.Unlock()

		var err error
		if needsMembers {
			err = writer.Write(protocol.FrameGetMembers, nil, nil)
		}
		for index := 0; index < len(cancelledIDs) && err == nil; index++ {
			err = writer.Write(protocol.FrameCancel, wire.AppendUint(nil, cancelledIDs[index]), nil)
		}
		for index := 0; index < len(attempts) && err == nil; index++ {
			next := &attempts[index]
			head = protocol.AppendRequestHeader(wire.AppendUint(head[:0], next.callID), next.id, next.origin, next.read)
			err = writer.Write(protocol.FrameRequest, head, next.body)
		}
		clear(attempts)
		if err != nil {
			return err
		}
		if len(attempts) > 0 {
			continue // flush only when the queue is empty
		}
		if err := stream.Flush(); err != nil {
			return err
		}
		select {
		case <-link.wakeWriter:
		case <-stream.Draining():
			return errDraining // the calls in flight are retried with their IDs
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// takeAttemptsLocked moves one batch of calls from the queues of link to link.sent.
func (c *Client) takeAttemptsLocked(link *link, attempts []attempt) []attempt {
	for batchBytes := 0; batchBytes < maxBatchBytes && len(attempts) < maxBatchCalls; {
		queue := &link.priorityQueue
		if len(*queue) == 0 && len(link.sent) < link.window {
			queue = &link.queue
		}
		if len(*queue) == 0 {
			break
		}
		call := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		if call.isFinished {
			continue
		}
		c.lastCallID++
		call.callID, call.sentAt = c.lastCallID, c.now
		link.sent[call.callID] = call
		next := attempt{call.callID, call.id, call.origin, call.read, call.body, call.ctx}
		if call.session != nil {
			next.id.FirstPending = call.session.firstPending
		}
		if call.read.Local && call.readsState() {
			next.read.MinIndex = max(call.read.MinIndex, c.readFloor)
		}
		attempts = append(attempts, next)
		batchBytes += len(call.body)
	}
	return attempts
}

// result is a decoded response or error frame.
type result struct {
	callID   uint64
	response *protocol.Response
	refusal  *protocol.Error
}

func (c *Client) readResponses(link *link, stream *transport.Stream) error {
	assembler := protocol.MessageAssembler{MaxBytes: protocol.MaxResponseMessageBytes}
	var results []result
	// Results that arrived before a failure are still valid.
	defer func() { c.handleResults(link, results) }()
	_ = stream.SetReadDeadline(time.Now().Add(openTimeout))
	for isFirst := true; ; isFirst = false {
		frameType, payload, err := stream.ReadFrame()
		if err != nil {
			return err
		}
		if isFirst {
			_ = stream.SetReadDeadline(time.Time{})
		}
		message, err := assembler.Add(frameType, payload)
		if err != nil {
			return err
		}
		isResult := frameType == protocol.FrameResponse || frameType == protocol.FrameError
		if isResult {
			decoded, err := decodeResult(frameType, message)
			if err != nil {
				return err
			}
			results = append(results, decoded)
			if stream.Buffered() > 0 && len(results) < maxBatchCalls {
				continue
			}
		}
		c.handleResults(link, results)
		clear(results)
		results = results[:0]
		if !isResult {
			if err := c.handleControlMessage(link, stream, frameType, message); err != nil {
				return err
			}
		}
	}
}

func decodeResult(frameType uint8, message []byte) (decoded result, err error) {
	if decoded.callID, message, err = protocol.SplitCallID(message); err != nil {
		return decoded, err
	}
	if frameType == protocol.FrameError {
		decoded.refusal, err = protocol.DecodeError(message)
	} else {
		decoded.response, err = protocol.DecodeResponse(message)
	}
	return decoded, err
}

// handleResults records that link is alive, and ends the attempts that results answer.
func (c *Client) handleResults(link *link, results []result) {
	c.mutex.Lock()
	defer c.unlockAndDeliver()
	link.heardAt, link.isSilent = c.now, false
	for _, result := range results {
		if call := link.sent[result.callID]; call != nil {
			delete(link.sent, result.callID)
			link.redialBackoff = 0
			c.handleResponseLocked(link, call, result.response, result.refusal)
		}
	}
	if len(link.queue) > 0 {
		syncutil.Notify(link.wakeWriter)
	}
}

func (c *Client) handleControlMessage(link *link, stream *transport.Stream, frameType uint8, message []byte) error {
	switch frameType {
	case protocol.FramePart:
	case protocol.FrameView:
		view, err := protocol.DecodeView(message)
		if err != nil {
			return err
		}
		c.handleView(link, stream, *view)
	case protocol.FrameMembers:
		members, err := membership.DecodeList(message)
		if err != nil {
			return err
		}
		c.handleMembers(link, members)
	default:
		return fmt.Errorf("unexpected frame type %d on a request stream", frameType)
	}
	return nil
}

func (c *Client) handleView(link *link, stream *transport.Stream, view protocol.View) {
	c.mutex.Lock()
	defer c.unlockAndDeliver()
	if link.isConnected && view == link.view {
		return // a heartbeat
	}
	link.isConnected, link.stream, link.view, link.lastError = true, stream, view, nil
	if c.config.GetMembers == nil && c.isNewerListLocked(view.MembersVersion) && c.isTrustedLocked(link.key) {
		link.needsMembers = true
		syncutil.Notify(link.wakeWriter)
	}
	c.updateLeaderLocked()
	c.dispatchWaitingLocked(true)
}
