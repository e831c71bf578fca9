package outbox

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/network/transport"
)

const (
	// requestTimeout bounds the wait for the first frame of a stream.
	requestTimeout = 10 * time.Second
	// signatureTimeout is how long a caller that stalls after it has got its positions can delay the others.
	signatureTimeout = 3 * time.Second
)

// serveStream has one conversation of package queued with a caller.
func (o *Outbox) serveStream(ctx context.Context, stream *transport.Stream) {
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	o.config.Transport.LimitInput(stream, stream.Peer())
	frameType, payload, err := queued.ReceiveFrame(stream, requestTimeout)
	if err != nil {
		return
	}
	ctx, cancel := watchStream(ctx, stream)
	defer cancel()
	reply, err := o.serveRequest(ctx, stream, frameType, payload)
	queued.SendOutcome(stream, reply, err)
}

func (o *Outbox) serveRequest(
	ctx context.Context, stream *transport.Stream, frameType uint8, payload []byte,
) (reply []byte, err error) {
	caller := o.config.Transport.Members().FindByKey(stream.Peer())
	if caller == nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "the leaf's member list lacks key %s", stream.Peer())
	}
	if frameType == queued.FrameList || frameType == queued.FrameFlush { // neither may overlook an added file
		if err := o.config.Store.CheckDirectory(); err != nil {
			return nil, err
		}
	}
	switch frameType {
	case queued.FrameQueue:
		return nil, o.serveQueue(ctx, stream, payload)
	case queued.FrameList:
		return nil, o.serveList(stream, caller)
	case queued.FrameDismiss:
		return nil, o.serveDismiss(caller, string(payload))
	case queued.FrameFlush:
		err = o.Flush(ctx, func(status queued.Status) error {
			return queued.SendFrame(stream, queued.FrameProgress, encodeStatus(status))
		})
		return encodeStatus(o.GetStatus()), err
	case queued.FrameGetStatus:
		return encodeStatus(o.GetStatus()), nil
	default:
		return nil, protocol.Errorf(protocol.CodeInvalidArgument, "an outbox has no request of frame type %d", frameType)
	}
}

func encodeStatus(status queued.Status) []byte {
	encoded, err := json.Marshal(status)
	if err != nil {
		panic(err) // it has only numbers and text
	}
	return encoded
}

func (o *Outbox) serveQueue(ctx context.Context, stream *transport.Stream, payload []byte) error {
	unsigned, err := queued.DecodeBatch(payload)
	if err != nil {
		return err
	}
	_, err = o.appendWrites(ctx, stream.Peer(), unsigned.Writes, func(batch *queued.Batch) error {
		position := batch.Slice(0, 0)
		if err := queued.SendFrame(stream, queued.FramePosition, position.Append(nil)); err != nil {
			return err
		}
		// The deadline is absolute, because ReadFrameWithin would wait for as long as a slow sender makes progress.
		_ = stream.SetReadDeadline(time.Now().Add(signatureTimeout))
		frameType, signatures, err := stream.ReadFrame()
		if err != nil || frameType != queued.FrameSignatures {
			return errors.Join(errors.New("the leaf has received no signature"), err)
		}
		return batch.SetSignatures(stream.Peer(), signatures)
	})
	return err
}

func (o *Outbox) serveList(stream *transport.Stream, caller *membership.Member) error {
	var buffer []byte
	return o.config.Store.VisitWrites(func(entry *queued.Entry) error {
		if !canSee(caller, entry) {
			return nil
		}
		listed := *entry
		listed.Batch = entry.OmitLineages()
		buffer = listed.Append(buffer[:0])
		return stream.WriteFrame(queued.FrameEntry, buffer)
	})
}

func (o *Outbox) serveDismiss(caller *membership.Member, id string) error {
	position, err := queued.ParsePosition(id)
	if err != nil {
		return protocol.Errorf(protocol.CodeInvalidArgument, "%v", err)
	}
	entry, err := o.config.Store.ReadRejected(position)
	if err != nil {
		return err
	}
	if !canSee(caller, &entry) {
		return protocol.Errorf(protocol.CodePermissionDenied,
			"%s %q may not dismiss write %s, which another member has queued", caller.Role, caller.Name, position)
	}
	return o.config.Store.Dismiss(position)
}
