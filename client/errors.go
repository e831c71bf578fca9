package client

import (
	"errors"

	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/rpc"
)

// The error of a write matches exactly one of these, with [errors.Is].
var (
	// ErrNotApplied means that this call changed nothing and never will.
	ErrNotApplied = errors.New("not applied")
	// ErrUnknownOutcome means that the write may have applied, or may still apply.
	// Repeating a write that has a [RequestID] resolves it.
	ErrUnknownOutcome = errors.New("outcome unknown")
)

// An error may also match one of these causes, or the error of its context.
var (
	ErrKeyNotFound       = errors.New("key not found")
	ErrCompareFailed     = errors.New("compare failed")
	ErrUnavailable       = errors.New("no node can serve the request")
	ErrOverloaded        = errors.New("overloaded")
	ErrQuotaExceeded     = errors.New("the cluster is at its limit of request IDs, sessions or leases")
	ErrInvalidArgument   = errors.New("invalid argument")
	ErrTooLarge          = errors.New("above a size limit")
	ErrPermissionDenied  = errors.New("permission denied")
	ErrNotHeld           = errors.New("the leaf does not hold these keys")
	ErrCompacted         = errors.New("log index is compacted")
	ErrFutureIndex       = errors.New("log index is in the future")
	ErrLeaseNotFound     = errors.New("lease has expired or never existed")
	ErrRequestIDExpired  = errors.New("request ID is too old to check")
	ErrRequestIDConflict = errors.New("request ID was used with another payload")
	ErrMembershipRefused = errors.New("member change refused")
	ErrClosed            = rpc.ErrClosed
)

var causesByCode = map[protocol.Code]error{
	protocol.CodeNotLeader:         ErrUnavailable,
	protocol.CodeUnavailable:       ErrUnavailable,
	protocol.CodeStorageFailure:    ErrUnavailable,
	protocol.CodeOverloaded:        ErrOverloaded,
	protocol.CodeQuotaExceeded:     ErrQuotaExceeded,
	protocol.CodeInvalidArgument:   ErrInvalidArgument,
	protocol.CodeEmptyKey:          ErrInvalidArgument,
	protocol.CodeDuplicateKey:      ErrInvalidArgument,
	protocol.CodeLeaseExists:       ErrInvalidArgument,
	protocol.CodeLeaseTTLTooLarge:  ErrInvalidArgument,
	protocol.CodeTooLarge:          ErrTooLarge,
	protocol.CodeTooManyOperations: ErrTooLarge,
	protocol.CodeKeyNotFound:       ErrKeyNotFound,
	protocol.CodePermissionDenied:  ErrPermissionDenied,
	protocol.CodeNotHeld:           ErrNotHeld,
	protocol.CodeCompacted:         ErrCompacted,
	protocol.CodeFutureIndex:       ErrFutureIndex,
	protocol.CodeLeaseNotFound:     ErrLeaseNotFound,
	protocol.CodeRequestIDExpired:  ErrRequestIDExpired,
	protocol.CodeRequestIDConflict: ErrRequestIDConflict,
	protocol.CodeMembershipRefused: ErrMembershipRefused,
}

// Error is the type of the errors of requests. Test it with [errors.Is].
type Error struct {
	// OldestIndex is the oldest available log index, with [ErrCompacted].
	OldestIndex uint64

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
func (e *Error) Is(target error) bool { return target == e.outcome || target == e.cause }

func (e *Error) Unwrap() error { return e.detail }

func convertError(err error, isWrite bool) error {
	if err == nil {
		return nil
	}
	converted := &Error{detail: err}
	code := protocol.GetCode(err)
	if typed, ok := errors.AsType[*protocol.Error](err); ok {
		converted.cause, converted.OldestIndex = causesByCode[code], typed.Index
	}
	switch {
	case isWrite && code == protocol.CodeUnknownOutcome:
		converted.outcome = ErrUnknownOutcome
	case isWrite:
		converted.outcome = ErrNotApplied
	}
	return converted
}

var errCompareFailed = &Error{outcome: ErrNotApplied, detail: ErrCompareFailed}
