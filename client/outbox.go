package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/network/transport"
)

// outboxReplyTimeout covers the syncs of other callers on a slow device.
const outboxReplyTimeout = 30 * time.Second

// Outbox is the durable queue of writes on the leaf that [Config.Node] selects. It works while that leaf is offline.
//
//   - A queued write survives restarts of the leaf, and applies once, after the writes that were queued before it.
//   - It applies with the grants that this Client's key has at that time. The leaf needs none, and cannot change it.
//   - Queued is not committed: no read shows the write until the cluster has applied it.
//   - If the cluster refuses it for good, or its compare fails, the leaf keeps it until [Outbox.Dismiss].
type Outbox struct{ link *outboxLink }

// Outbox returns the outbox of the Client's leaf.
func (c *Client) Outbox() Outbox { return Outbox{link: c.outbox} }

// OutboxStatus describes an outbox, with the writes of all of its callers.
type OutboxStatus = queued.Status

// QueueOption is a [RequestID].
type QueueOption interface {
	option
	isQueueOption()
}

func (RequestID) isQueueOption() {}

// Queue returns once the leaf has synced txn, with the ID under which [Outbox.List] shows it. The results of txn are
// discarded. The error of a full outbox is [ErrQuotaExceeded].
//
// An error matches [ErrNotApplied] if txn is not queued, and [ErrUnknownOutcome] if it may be. A write with a
// [RequestID] can then be queued again, and applies once. An ID with a window below 24 hours is refused, and a write
// with a plain string is rejected as unknown after 18 hours offline. So use [NewTimedID] or [SequenceID].
func (o Outbox) Queue(ctx context.Context, txn Txn, options ...QueueOption) (id string, err error) {
	ids, err := o.queueWrites(ctx, []queued.Write{newQueuedWrite(txn, collectOptions(options).requestID)})
	if err != nil {
		return "", err
	}
	return ids[0], nil
}

// QueueAll is like [Outbox.Queue] for up to 256 transactions with 1.5 MiB, and takes one sync. It queues all or none.
// Each then applies or is rejected by itself.
func (o Outbox) QueueAll(ctx context.Context, txns ...Txn) (ids []string, err error) {
	writes := make([]queued.Write, len(txns))
	for index, txn := range txns {
		writes[index] = newQueuedWrite(txn, "")
	}
	return o.queueWrites(ctx, writes)
}

func newQueuedWrite(txn Txn, requestID string) queued.Write {
	return queued.NewWrite(txn.convertInto(&protocol.Txn{}), requestID, time.Now().UnixMilli())
}

func (o Outbox) queueWrites(ctx context.Context, writes []queued.Write) (ids []string, err error) {
	if len(writes) > 0 {
		writes[0].Fences = o.link.signer.SignFences(o.link.client.rpc.ListUnrecordedFences())
	}
	if err := queued.CheckSize(writes); err != nil {
		return nil, convertError(err, true)
	}
	if err := o.link.client.committers.waitForAllEffects(ctx); err != nil {
		return nil, convertError(err, true)
	}
	batch, isSigned := queued.Batch{Writes: writes}, false
	err = o.link.converse(ctx, func() bool { return !isSigned }, func(stream *transport.Stream) error {
		if err := o.requestPositions(stream, &batch); err != nil {
			return err
		}
		// From here on nothing is retried, and no refusal is believed: a leaf could upload every signed copy.
		isSigned = true
		o.link.signer.Sign(&batch)
		signatures := batch.AppendSignatures(nil)
		_, err := queued.ExchangeFrames(stream, queued.FrameSignatures, signatures, queued.FrameDone, outboxReplyTimeout)
		return err
	})
	switch {
	case err != nil && isSigned:
		return nil, &Error{
			outcome: ErrUnknownOutcome, cause: ErrUnavailable, detail: fmt.Errorf("the write may be queued: %w", err),
		}
	case err != nil:
		return nil, &Error{outcome: ErrNotApplied, cause: getCause(err), detail: err}
	}
	for index := range writes {
		ids = append(ids, batch.GetPosition(index).String())
	}
	return ids, nil
}

// requestPositions sends the unsigned batch, and sets the positions that the leaf assigns.
func (o Outbox) requestPositions(stream *transport.Stream, batch *queued.Batch) error {
	unsigned := batch.Append(nil)
	if stream.Version() < version.V4 {
		unsigned = new(batch.OmitLineages()).Append(nil)
	}
	reply, err := queued.ExchangeFrames(stream, queued.FrameQueue, unsigned, queued.FramePosition, outboxReplyTimeout)
	if err != nil {
		return err
	}
	assigned, err := queued.DecodeBatch(reply)
	batch.Epoch, batch.FirstSequence = assigned.Epoch, assigned.FirstSequence
	batch.Epoch.ClusterID = o.link.clusterID // the leaf must not redirect the write to another cluster
	if err == nil && assigned.Epoch.ClusterID != o.link.clusterID {
		err = protocol.Errorf(protocol.CodeInvalidArgument,
			"the leaf has cluster_id %s, and the client has %s", assigned.Epoch.ClusterID, o.link.clusterID)
	}
	return err
}

// sendRequest sends one frame, and passes visit each frame of the reply until it returns an error.
// It repeats the request after a failure of the leaf, unless that has listed a write.
func (o Outbox) sendRequest(
	ctx context.Context, frameType uint8, payload []byte, visit func(frameType uint8, payload []byte) error,
) error {
	hasListed := false
	return o.link.converse(ctx, func() bool { return !hasListed }, func(stream *transport.Stream) error {
		err := queued.SendFrame(stream, frameType, payload)
		for replyType := uint8(0); err == nil && replyType != queued.FrameDone; {
			var reply []byte
			if replyType, reply, err = queued.ReceiveFrame(stream, outboxReplyTimeout); err == nil {
				hasListed = replyType == queued.FrameEntry
				err = visit(replyType, reply)
			}
		}
		return err
	})
}

func (o Outbox) requestStatus(ctx context.Context, frameType uint8) (status OutboxStatus, err error) {
	err = o.sendRequest(ctx, frameType, nil, func(_ uint8, payload []byte) error {
		status = OutboxStatus{}
		return json.Unmarshal(payload, &status)
	})
	return status, convertError(err, false)
}

// GetStatus asks the leaf, and works offline.
func (o Outbox) GetStatus(ctx context.Context) (OutboxStatus, error) {
	return o.requestStatus(ctx, queued.FrameGetStatus)
}

// Flush waits until each write that is in the outbox now has applied or is rejected, however long the leaf is offline.
// A read with [MinIndex] of the status's LogIndex reflects them. With an error, the status is the last one received.
func (o Outbox) Flush(ctx context.Context) (OutboxStatus, error) {
	return o.requestStatus(ctx, queued.FrameFlush)
}

// List iterates over the rejected and the pending writes of this member in the order in which they were queued.
// An admin gets those of every member. An error ends it.
func (o Outbox) List(ctx context.Context) iter.Seq2[QueuedWrite, error] {
	return func(yield func(QueuedWrite, error) bool) {
		isStopped := false
		err := o.sendRequest(ctx, queued.FrameList, nil, func(frameType uint8, payload []byte) error {
			if frameType != queued.FrameEntry {
				return nil
			}
			entry, err := queued.DecodeEntry(payload)
			if err != nil {
				return err
			}
			if isStopped = !yield(convertQueuedWrite(&entry, o.link.signer.GetKey()), nil); isStopped {
				return errors.New("the caller has stopped the iteration")
			}
			return nil
		})
		if err != nil && !isStopped {
			yield(QueuedWrite{}, convertError(err, false))
		}
	}
}

// Dismiss deletes a rejected write of this member, or of any member for an admin. If the outbox has no rejected write
// with id, the error is [ErrKeyNotFound]. A pending write cannot be withdrawn, because it may have applied.
func (o Outbox) Dismiss(ctx context.Context, id string) error {
	err := o.sendRequest(ctx, queued.FrameDismiss, []byte(id), func(uint8, []byte) error { return nil })
	return convertError(err, false)
}
