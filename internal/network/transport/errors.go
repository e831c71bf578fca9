package transport

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/network/transport/mux"
)

// The causes that errors of this package wrap. A frame above its limit wraps wire.ErrFrameTooLarge.
var (
	ErrClosed = errors.New("transport is closed")
	// ErrUnknownPeer means that the dialed key is not in this process's member list or seeds.
	ErrUnknownPeer = errors.New("unknown peer")
	// ErrNotMember means that the peer does not have this process's key in its member list.
	ErrNotMember = errors.New("not a member")
	// ErrRemoved is a kind of ErrNotMember: the peer's list is newer than the last one known to have the key.
	ErrRemoved error = removedError{}
	// ErrPeerOutdated accompanies ErrNotMember if the peer's list is older than one that has the key,
	// or if the peer is a leaf, which cannot tell.
	ErrPeerOutdated = errors.New("the peer's member list is outdated, or a leaf's partial one")

	// ErrOtherSuccession is a kind of ErrUnreachable: one end has yet to adopt the successor cluster of the other.
	ErrOtherSuccession = fmt.Errorf("%w: the cluster has a successor", ErrUnreachable)

	ErrWrongKey     = errors.New("wrong key")
	ErrWrongCluster = errors.New("wrong cluster")
	ErrVersion      = errors.New("protocol version mismatch")
	ErrDuplicateKey = errors.New("duplicate key")
	ErrBusy         = errors.New("too many handshakes")
	ErrUnreachable  = errors.New("unreachable")
	ErrRelayLimit   = errors.New("relay limit reached")

	// ErrConnectionLost is wrapped by the error of every stream whose connection has ended.
	ErrConnectionLost = mux.ErrConnectionLost

	errPeerShutdown = errors.New("shutting down")
)

type removedError struct{}

func (removedError) Error() string { return "removed from the cluster" }
func (removedError) Unwrap() error { return ErrNotMember }

// refusalCauses maps wire codes to causes. Code 0 means acceptance, or a refusal with no typed cause.
var refusalCauses = []error{
	1: ErrVersion, 2: ErrBusy, 3: ErrWrongCluster, 4: ErrNotMember, 5: ErrDuplicateKey,
	6: ErrUnreachable, 7: ErrRelayLimit, 8: errPeerShutdown, 9: ErrRemoved, 10: ErrOtherSuccession,
}

const (
	maxRetryAfter       = 10 * time.Second
	maxRefusalTextBytes = 512
)

// refusal is an error that crosses the wire:
//
//	code (1) | retry-after in ms (varint) | text (length-prefixed)
type refusal struct {
	cause      error
	retryAfter time.Duration
	text       string
}

func (r *refusal) Error() string { return r.text }
func (r *refusal) Unwrap() error { return r.cause }

func newRefusal(cause error, retryAfter time.Duration, format string, arguments ...any) error {
	return &refusal{cause, retryAfter, fmt.Sprintf("%v: %s", cause, fmt.Sprintf(format, arguments...))}
}

func getRetryAfter(err error) time.Duration {
	if refused, ok := errors.AsType[*refusal](err); ok {
		return min(refused.retryAfter, maxRetryAfter)
	}
	return 0
}

func encodeRefusal(err error) []byte {
	code := 0
	for index, cause := range refusalCauses {
		if cause != nil && errors.Is(err, cause) {
			code = index
		}
	}
	text := err.Error()
	encoded := wire.AppendUint([]byte{byte(code)}, uint64(getRetryAfter(err).Milliseconds()))
	return wire.AppendBytes(encoded, text[:min(len(text), maxRefusalTextBytes)])
}

func decodeRefusal(data []byte) error {
	decoder := wire.NewDecoder(data)
	code, milliseconds, text := decoder.ReadUint8(), decoder.ReadUint(), decoder.ReadString()
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("decode refusal: %w", err)
	}
	// The text may come from an unauthenticated peer and be printed on a terminal.
	quoted := strconv.Quote(text)
	refused := &refusal{
		retryAfter: time.Duration(min(milliseconds, uint64(maxRetryAfter.Milliseconds()))) * time.Millisecond,
		text:       "peer says: " + quoted[1:len(quoted)-1],
	}
	if int(code) < len(refusalCauses) {
		refused.cause = refusalCauses[code]
	}
	return refused
}

// Frame types of every reply in the handshake and on query streams.
const (
	frameAccept uint8 = iota + 1
	frameRefuse       // a refusal
)

// encodeReply returns the frame type and payload that report err, or else carry payload.
func encodeReply(payload []byte, err error) (uint8, []byte) {
	if err != nil {
		return frameRefuse, encodeRefusal(err)
	}
	return frameAccept, payload
}

// decodeReply converts the results of ReadFrame.
func decodeReply(frameType uint8, payload []byte, err error) ([]byte, error) {
	switch {
	case err != nil:
		return nil, err
	case frameType == frameRefuse:
		return nil, decodeRefusal(payload)
	case frameType != frameAccept:
		return nil, fmt.Errorf("%w: reply has frame type %d", wire.ErrMalformed, frameType)
	}
	return payload, nil
}
