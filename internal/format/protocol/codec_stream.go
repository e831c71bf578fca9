package protocol

import (
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
)

// Frame types of the request and watch streams. The values are part of the wire format.
//
// A request stream starts with a view from the node. Responses come in any order.
// A watch stream carries one watch request, then watch responses until an end or an error.
const (
	FramePart          = iota + 1 // leading bytes of the next message of another type
	FrameRequest                  // call ID | request
	FrameCancel                   // call ID; ends a blocked request early
	FrameResponse                 // call ID | response
	FrameError                    // call ID | error; the call ID is 0 on a watch stream
	FrameView                     // view; sent on a change, and as a heartbeat while requests are pending
	FrameGetMembers               // empty, or from version 3 on the identity of the client's list
	FrameMembers                  // member list
	FrameWatchRequest             // watch request
	FrameWatchResponse            // watch response
	FrameWatchEnd                 // empty; the watch has passed its end index

	// The frames below are of version 2, and belong to the request stream.

	FrameAllowEarly    // empty; the client accepts early outcomes for the writes that follow
	FrameEarlyResponse // entry ID | call ID | response; it holds if the entry commits, and else a FrameError follows
	FrameEarlyError    // entry ID | call ID | error; likewise
	FrameCommitted     // entry ID; the leader sends it instead of the final results of that entry's early outcomes
	FrameAwaitEntry    // entry ID; asks for a FrameCommitted after each commit, until the node has reached the entry
	FramePing          // empty; asks for a FramePong
	FramePong          // empty
	FrameTunnel        // key; the first frame of a tunnel names the leader, and that of its exit the client

	// A peer of version 2 offers the chunks of an interrupted message, on a watch stream before the request. This
	// version ignores that and offers none, so neither end sends a reference to a chunk.

	FrameChunkOffer
	_ // a reference to a chunk

	// FrameMemberDelta is of version 3. It may answer a FrameGetMembers that names its base.
	FrameMemberDelta
	// FrameRequestGroup is of version 3. It stands for several FrameRequest messages; see RequestWriter.
	FrameRequestGroup
)

// HeartbeatInterval is the longest that a node stays silent on a request stream with pending requests.
const HeartbeatInterval = 200 * time.Millisecond

// IsBlocking reports whether a healthy node may hold a request of this kind indefinitely, so that FrameCancel applies.
func (k RequestKind) IsBlocking() bool { return k == KindLock || k == KindGetStateHash }

// Limits of an encoded message, with slack for the fields around the keys and values.
const (
	MaxRequestMessageBytes  = MaxRequestBytesCeiling + 64<<10
	MaxResponseMessageBytes = 2 * MaxResponseBytes
)

// maxPartBytes bounds a frame, so that the receiver of a long message on a slow
// link sees progress and can tell it from a silent peer.
const maxPartBytes = 32 << 10

// View is what one node knows about the cluster.
//
//	view: version | term | leader key | member list version | fields | [cluster version]
type View struct {
	Term           uint64
	Leader         identity.Key // zero if the node knows no leader
	MembersVersion uint64
	// IsInMinority is set by a voter that knows no leader and reaches no majority of voters.
	IsInMinority   bool
	ClusterVersion version.Protocol
	// IsLagging, of version 2, is set by a voter that has recently been behind the quorum.
	IsLagging bool
}

const (
	viewInMinority     = 1 << iota
	viewClusterVersion // version 2
	viewLagging
	viewFieldsEnd
)

// AppendView appends the encoding of view.
func AppendView(buffer []byte, view *View) []byte {
	buffer = wire.AppendUint(append(buffer, FormatVersion), view.Term)
	buffer = wire.AppendUint(append(buffer, view.Leader[:]...), view.MembersVersion)
	clusterVersion := uint64(view.ClusterVersion)
	fields := bitIf(view.IsInMinority, viewInMinority) | bitIf(clusterVersion != 0, viewClusterVersion)
	fields |= bitIf(view.IsLagging, viewLagging)
	return appendOptionalUint(wire.AppendUint(buffer, fields), clusterVersion)
}

// DecodeView decodes the output of AppendView.
func DecodeView(encoded []byte) (*View, error) {
	decoder := wire.NewDecoder(encoded)
	readVersion(decoder)
	view := &View{Term: decoder.ReadUint()}
	decoder.ReadFixed(view.Leader[:])
	view.MembersVersion = decoder.ReadUint()
	fields := readFields(decoder, viewFieldsEnd)
	view.IsInMinority, view.IsLagging = fields.has(viewInMinority), fields.has(viewLagging)
	view.ClusterVersion = version.Protocol(fields.readUint(viewClusterVersion))
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode view: %w", err)
	}
	return view, nil
}

// SplitCallID separates the call ID of a message from the rest.
func SplitCallID(message []byte) (callID uint64, rest []byte, err error) {
	decoder := wire.NewDecoder(message)
	callID = decoder.ReadUint()
	return callID, message[len(message)-decoder.Len():], decoder.Err()
}

// FrameWriter is the sending half of a stream.
type FrameWriter interface {
	WriteFrame(frameType uint8, parts ...[]byte) error
}

// MessageWriter splits messages into frames.
type MessageWriter struct {
	Stream FrameWriter
	parts  [2][]byte // a variadic call through an interface would allocate
}

// Write writes the concatenation of head, which must be short, and body.
func (w *MessageWriter) Write(frameType uint8, head, body []byte) error {
	for len(body) > maxPartBytes {
		if err := w.writeFrame(FramePart, head, body[:maxPartBytes]); err != nil {
			return err
		}
		head, body = nil, body[maxPartBytes:]
	}
	return w.writeFrame(frameType, head, body)
}

func (w *MessageWriter) writeFrame(frameType uint8, head, body []byte) error {
	w.parts = [2][]byte{head, body}
	err := w.Stream.WriteFrame(frameType, w.parts[:]...)
	w.parts = [2][]byte{}
	return err
}

// MessageAssembler joins the frames of a MessageWriter.
type MessageAssembler struct {
	MaxBytes int
	partial  []byte
}

// Add takes one frame. It returns the whole message unless frameType is FramePart.
func (a *MessageAssembler) Add(frameType uint8, payload []byte) ([]byte, error) {
	if len(a.partial)+len(payload) > a.MaxBytes {
		return nil, fmt.Errorf("%w: message is above the limit of %d bytes", wire.ErrMalformed, a.MaxBytes)
	}
	if a.partial != nil {
		payload = append(a.partial, payload...)
	}
	if frameType == FramePart {
		a.partial = payload
		return nil, nil
	}
	a.partial = nil
	return payload, nil
}
