package protocol

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/delvane/peerlog/internal/base/wire"
)

// A group is the payload of a FrameRequestGroup. It depends on no earlier frame, so an idle stream holds no state.
// journal/write-rate.md compares the codecs.
//
//	group: S2 block of (length | call ID | request)...
const (
	// maxGroupBytes bounds a group before its compression.
	maxGroupBytes = maxPartBytes
	// Below minGroupBytes, compression saves less than the headers of its packet.
	minGroupBytes = 256
	// After a group that did not shrink by an eighth, skipFactor times its bytes pass without an attempt.
	skipFactor = 64
)

var groupBuffers = sync.Pool{New: func() any { return new([]byte) }}

// RequestWriter writes requests in order, and compresses consecutive short ones where that pays.
type RequestWriter struct {
	Messages *MessageWriter
	// AllowsGroups needs a reader of version 3.
	AllowsGroups bool

	pending   []byte // the group before its compression
	skipBytes int
}

// Write writes the concatenation of head, which must be short, and body. It may wait for EndGroup.
func (w *RequestWriter) Write(head, body []byte) error {
	const maxLengthBytes = 3
	length := len(head) + len(body)
	if len(w.pending)+maxLengthBytes+length > maxGroupBytes {
		if err := w.EndGroup(); err != nil {
			return err
		}
	}
	if !w.AllowsGroups || w.skipBytes > 0 || maxLengthBytes+length > maxGroupBytes {
		w.skipBytes = max(w.skipBytes-length, 0)
		return w.Messages.Write(FrameRequest, head, body)
	}
	w.pending = append(append(wire.AppendUint(w.pending, uint64(length)), head...), body...)
	return nil
}

// EndGroup writes the requests that wait. It must precede any other frame, and the stream's Flush.
func (w *RequestWriter) EndGroup() error {
	group := w.pending
	w.pending = w.pending[:0]
	if len(group) >= minGroupBytes {
		buffer := groupBuffers.Get().(*[]byte)
		defer groupBuffers.Put(buffer)
		*buffer = s2.Encode(*buffer, group) //nolint:staticcheck // see journal/batch-format.md
		if len(*buffer) <= len(group)-len(group)/8 {
			return w.Messages.Write(FrameRequestGroup, nil, *buffer)
		}
		w.skipBytes = skipFactor * len(group)
	}
	return splitGroup(group, func(message []byte) error { return w.Messages.Write(FrameRequest, nil, message) })
}

// ReadRequestGroup passes each FrameRequest message of a group to visit, until that fails. A message is a new
// allocation, so a request that stays in memory does not keep the others there.
func ReadRequestGroup(compressed []byte, visit func(message []byte) error) error {
	if length, err := s2.DecodedLen(compressed); err == nil && length > maxGroupBytes {
		return fmt.Errorf("%w: request group expands to %d bytes, above the limit of %d",
			wire.ErrMalformed, length, maxGroupBytes)
	}
	buffer := groupBuffers.Get().(*[]byte)
	defer groupBuffers.Put(buffer)
	group, err := s2.Decode(*buffer, compressed)
	if err != nil {
		return fmt.Errorf("%w: decompress request group: %w", wire.ErrMalformed, err)
	}
	*buffer = group
	return splitGroup(group, func(message []byte) error { return visit(bytes.Clone(message)) })
}

func splitGroup(group []byte, visit func(message []byte) error) error {
	for decoder := wire.NewDecoder(group); decoder.Len() > 0; {
		message := decoder.ReadBytes()
		if err := decoder.Err(); err != nil {
			return fmt.Errorf("split request group: %w", err)
		}
		if err := visit(message); err != nil {
			return err
		}
	}
	return nil
}
