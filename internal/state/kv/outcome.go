package kv

import (
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// An outcome is one byte, 0 for a response or 1 for an error, and then its protocol encoding. From cluster
// version 2 on, the outcome of a named request follows the byte 2, the last 24 bytes of its PayloadDigest and the
// 8 bytes of its RequestID.Call.
const (
	outcomeResponse = iota
	outcomeError
	outcomeOfCall
)

// isFinal reports whether err, which may be nil, is the outcome that a retry must
// repeat. A refusal is final too: otherwise a delayed duplicate could apply after
// the caller was told that the write failed.
func isFinal(err error) bool {
	if err == nil {
		return true
	}
	code := protocol.GetCode(err)
	return code != 0 && !code.IsRetryable()
}

// appendOutcome encodes an outcome so that every voter of the cluster version can replay it.
func (b *batchBuilder) appendOutcome(buffer []byte, response *protocol.Response, err error) []byte {
	if refusal, ok := errors.AsType[*protocol.Error](err); ok {
		return protocol.AppendError(append(buffer, outcomeError), refusal)
	}
	return protocol.AppendResponse(append(buffer, outcomeResponse), response)
}

func decodeOutcome(outcome []byte) (*protocol.Response, error) {
	switch {
	case len(outcome) == 0:
		return nil, fmt.Errorf("%w: stored outcome is empty", wire.ErrMalformed)
	case outcome[0] == outcomeResponse:
		return protocol.DecodeResponse(outcome[1:])
	}
	stored, err := protocol.DecodeError(outcome[1:])
	if err != nil {
		return nil, err
	}
	return nil, stored
}
