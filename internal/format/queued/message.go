package queued

import (
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// Each stream has one conversation, which FrameError can end at any point.
//
//	client to leaf, on a StreamOutbox:
//	  FrameQueue (unsigned batch) -> FramePosition (batch without writes), FrameSignatures -> FrameDone
//	  FrameList                   -> FrameEntry..., FrameDone
//	  FrameGetStatus              -> FrameDone (Status)
//	  FrameFlush                  -> FrameProgress (Status)..., FrameDone (Status)
//	  FrameDismiss (ID)           -> FrameDone
//	leaf to upstream, on a StreamUpload:
//	  FrameUpload (upload)        -> FrameProgress..., FrameDone (Result)
//	  from version 4 on, for a large upload:
//	  FrameUploadStart (SHA-256, size) -> FrameUploadOffset (bytes that the upstream has)
//	  FrameUploadPart..., FrameUpload (empty) -> FrameProgress..., FrameDone (Result)
//
// The leaf refuses a write, if at all, before FramePosition. The caller has then signed nothing, so that refusal
// holds even if the leaf is not honest.
const (
	FrameError = iota + 1
	FrameDone
	FrameQueue
	FramePosition
	FrameSignatures
	FrameList
	FrameEntry
	FrameGetStatus
	FrameFlush
	FrameProgress
	FrameDismiss
	FrameUpload
	FrameUploadStart
	FrameUploadOffset
	FrameUploadPart
)

// Stream is the part of a transport's stream that a conversation needs.
type Stream interface {
	WriteFrame(frameType uint8, parts ...[]byte) error
	Flush() error
	ReadFrameWithin(timeout time.Duration) (frameType uint8, payload []byte, err error)
}

// SendFrame writes and flushes one frame.
func SendFrame(stream Stream, frameType uint8, payload []byte) error {
	if err := stream.WriteFrame(frameType, payload); err != nil {
		return err
	}
	return stream.Flush()
}

// SendOutcome ends a conversation with err, or with payload if err is nil. The peer notices a failure by itself.
func SendOutcome(stream Stream, payload []byte, err error) {
	if err != nil {
		_ = SendFrame(stream, FrameError, protocol.AppendError(nil, protocol.ConvertError(err, protocol.CodeUnavailable)))
		return
	}
	_ = SendFrame(stream, FrameDone, payload)
}

// ReceiveFrame returns the next frame, or the *protocol.Error of a FrameError.
func ReceiveFrame(stream Stream, timeout time.Duration) (frameType uint8, payload []byte, err error) {
	frameType, payload, err = stream.ReadFrameWithin(timeout)
	if err != nil || frameType != FrameError {
		return frameType, payload, err
	}
	refusal, err := protocol.DecodeError(payload)
	if err != nil {
		return 0, nil, err
	}
	return 0, nil, refusal
}

// ExchangeFrames sends one frame, and returns the payload of the reply, which must have replyType.
// Each FrameProgress restarts the timeout.
func ExchangeFrames(
	stream Stream, frameType uint8, payload []byte, replyType uint8, timeout time.Duration,
) ([]byte, error) {
	if err := SendFrame(stream, frameType, payload); err != nil {
		return nil, err
	}
	receivedType, reply, err := ReceiveFrame(stream, timeout)
	for err == nil && receivedType == FrameProgress {
		receivedType, reply, err = ReceiveFrame(stream, timeout)
	}
	if err == nil && receivedType != replyType {
		err = fmt.Errorf("%w: the reply has frame type %d, expected %d", wire.ErrMalformed, receivedType, replyType)
	}
	return reply, err
}

// Status describes an outbox. It is sent as JSON.
type Status struct {
	// PendingCount writes are on the leaf's disk and have no outcome yet.
	PendingCount uint64 `json:"pending_count"`
	// RejectedCount writes were refused for good, and are kept until they are dismissed.
	RejectedCount uint64 `json:"rejected_count"`
	// UsedBytes is the disk space of both. The outbox refuses a write that would take it above LimitBytes.
	UsedBytes  int64 `json:"used_bytes"`
	LimitBytes int64 `json:"limit_bytes"`
	// LogIndex covers every write that the leaf has seen applied, also before a restart.
	LogIndex uint64 `json:"log_index"`
	// Delay says why the pending writes wait, if they do.
	Delay string `json:"delay,omitempty"`
}

// Entry is a batch as the leaf stores and lists it.
//
//	entry: writer | refusal | batch
type Entry struct {
	// Writer is the member name of the caller, or empty if the write is damaged.
	Writer string
	// Refusal has the code 0 while the writes are pending.
	Refusal Refusal
	Batch
}

// IsRejected reports whether the cluster has refused the entry's write for good.
func (e *Entry) IsRejected() bool { return e.Refusal.Code != 0 }

// Append appends the encoding of e.
func (e *Entry) Append(buffer []byte) []byte {
	return e.Batch.Append(e.Refusal.append(wire.AppendBytes(buffer, e.Writer)))
}

// DecodeEntry decodes the output of Entry.Append, which must have a write. The result aliases encoded.
func DecodeEntry(encoded []byte) (Entry, error) {
	decoder := wire.NewDecoder(encoded)
	entry := Entry{Writer: decoder.ReadString(), Refusal: readRefusal(decoder), Batch: readBatch(decoder)}
	if len(entry.Writes) == 0 {
		decoder.Failf("the entry has no write")
	}
	return entry, finishDecoding(decoder, "an entry of an outbox")
}
