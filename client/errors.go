package client

import (
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// The error of a write matches exactly one of these, with [errors.Is]. [MaxAttempts] has the only exception.
var (
	// ErrNotApplied means that this call changed nothing and never will.
	ErrNotApplied = errors.New("not applied")
	// ErrUnknownOutcome means that the write may have applied, or may still apply.
	// Repeating a write that has a [RequestID] resolves it, except after [ErrRequestIDExpired] or [ErrRequestIDConflict].
	ErrUnknownOutcome = errors.New("outcome unknown")
)

// ErrRequestIDConflict means that another write has used the [RequestID], and may have applied. This call changed
// nothing. Repeating it under a new ID could do the same work twice, so the error also matches [ErrUnknownOutcome].
var ErrRequestIDConflict = errors.New("request ID was used with another payload")

// An error may also match one of these causes, or the error of its context. If an attempt of a write got no result,
// the cause is [ErrUnavailable] or [ErrRequestIDExpired], and never the refusal of a later attempt.
var (
	ErrKeyNotFound       = errors.New("key not found")
	ErrCompareFailed     = errors.New("compare failed")
	ErrUnavailable       = errors.New("no node can serve the request")
	ErrOverloaded        = errors.New("overloaded")
	ErrQuotaExceeded     = errors.New("a quota or the voters' disk space is used up")
	ErrInvalidArgument   = errors.New("invalid argument")
	ErrTooLarge          = errors.New("above a size limit")
	ErrPermissionDenied  = errors.New("permission denied")
	ErrNotHeld           = errors.New("the leaf does not hold these keys")
	ErrCompacted         = errors.New("log index is compacted")
	ErrFutureIndex       = errors.New("log index is in the future")
	ErrLeaseNotFound     = errors.New("lease has expired or never existed")
	ErrRequestIDExpired  = errors.New("request ID is too old to check")
	ErrMembershipRefused = errors.New("member change refused")
	ErrUnsupported       = errors.New("the nodes need an upgrade")
	ErrClosed            = rpc.ErrClosed
)

// ErrBehind means that no usable node has reached the minimum index of a local read.
// [AllowOlder] drops the part of that minimum which comes from earlier results. [Error] has both indexes.
// It also matches [ErrUnavailable].
var ErrBehind = fmt.Errorf("%w: the node is behind", ErrUnavailable)

const behindAdvice = "to accept an older state, read with AllowOlder (--allow-older) and no minimum index"

var causesByCode = map[protocol.Code]error{
	protocol.CodeNotLeader:          ErrUnavailable,
	protocol.CodeUnavailable:        ErrUnavailable,
	protocol.CodeStorageFailure:     ErrUnavailable,
	protocol.CodeBehind:             ErrBehind,
	protocol.CodeUnsupported:        ErrUnsupported,
	protocol.CodeOverloaded:         ErrOverloaded,
	protocol.CodeQuotaExceeded:      ErrQuotaExceeded,
	protocol.CodeInvalidArgument:    ErrInvalidArgument,
	protocol.CodeEmptyKey:           ErrInvalidArgument,
	protocol.CodeDuplicateKey:       ErrInvalidArgument,
	protocol.CodeLeaseExists:        ErrInvalidArgument,
	protocol.CodeLeaseTTLTooLarge:   ErrInvalidArgument,
	protocol.CodeTooLarge:           ErrTooLarge,
	protocol.CodeTooManyOperations:  ErrTooLarge,
	protocol.CodeLockHeld:           ErrLocked,
	protocol.CodeKeyNotFound:        ErrKeyNotFound,
	protocol.CodePermissionDenied:   ErrPermissionDenied,
	protocol.CodeNotHeld:            ErrNotHeld,
	protocol.CodeCompacted:          ErrCompacted,
	protocol.CodeFutureIndex:        ErrFutureIndex,
	protocol.CodeLeaseNotFound:      ErrLeaseNotFound,
	protocol.CodeRequestIDExpired:   ErrRequestIDExpired,
	protocol.CodeRequestNameExpired: ErrRequestIDExpired,
	protocol.CodeMembershipRefused:  ErrMembershipRefused,
}

// Error is the type of the errors of requests. Test it with [errors.Is].
type Error struct {
	// OldestIndex is the oldest available log index, with [ErrCompacted]. With [ErrUnavailable], it is that of the
	// node, if a watch needs an earlier one and reaches no voter.
	OldestIndex uint64
	// MinIndex is the log index that the read needed, and NodeIndex that of the node, with [ErrBehind].
	MinIndex, NodeIndex uint64
	// IsReplay is set with the [ErrKeyNotFound] of a claim, if that is the result of an earlier call with the same
	// [RequestID]. The queue may have a job by now.
	IsReplay bool

	outcome error // nil for a read
	cause   error
	detail  error
}

func (e *Error) Error() string {
	if e.outcome == nil {
		return e.detail.Error()
	}
	return e.outcome.Error() + ": " + e.detail.Error()
}

// Is reports whether target is the outcome or the cause.
func (e *Error) Is(target error) bool {
	isImplied := target == ErrUnknownOutcome && errors.Is(e.outcome, ErrRequestIDConflict)
	return isImplied || target == e.outcome || errors.Is(e.cause, target)
}

func (e *Error) Unwrap() error { return e.detail }

// getCause returns nil if no cause of this package applies, as when a context has ended.
func getCause(err error) error { return causesByCode[rpc.GetCauseCode(err)] }

func convertError(err error, isWrite bool) error {
	if err == nil {
		return nil
	}
	converted := &Error{detail: err}
	code := protocol.GetCode(err)
	if typed, ok := errors.AsType[*protocol.Error](err); ok {
		converted.cause = getCause(err)
		if code == protocol.CodeBehind {
			converted.MinIndex, converted.NodeIndex = typed.Index, typed.LogIndex
			converted.detail = fmt.Errorf("%w; %s", err, behindAdvice)
		} else {
			converted.OldestIndex = typed.Index
		}
	}
	switch {
	case isWrite && (code == protocol.CodeUnknownOutcome || errors.Is(converted.cause, ErrRequestIDExpired)):
		converted.outcome = ErrUnknownOutcome
	case code == protocol.CodeRequestIDConflict:
		converted.outcome = ErrRequestIDConflict
	case isWrite:
		converted.outcome = ErrNotApplied
	}
	return converted
}

var errCompareFailed = &Error{outcome: ErrNotApplied, detail: ErrCompareFailed}
