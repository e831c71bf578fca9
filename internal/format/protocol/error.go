package protocol

import (
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
)

// Code classifies an error. The values are part of the wire format. Every code
// except CodeUnknownOutcome means that this attempt changed nothing.
type Code uint8

// The error codes.
const (
	CodeUnknownOutcome    Code = iota + 1 // the write may or may not apply; retry with the same ID
	CodeNotLeader                         // retry at Error.Leader, which is zero if no leader is known
	CodeUnavailable                       // the node is starting, stopping or cut off; retry elsewhere
	CodeOverloaded                        // retry after a backoff
	CodeInvalidArgument                   // the request is malformed
	CodeEmptyKey                          // a key is empty
	CodeTooLarge                          // a key, request or response is above its limit
	CodeTooManyOperations                 // a transaction is above MaxTxnOperations or MaxTxnDepth
	CodeDuplicateKey                      // a transaction writes one key twice
	CodeKeyNotFound                       // KeepValue or KeepLease on a missing key
	CodePermissionDenied                  // the caller's grants do not cover the request
	CodeNotHeld                           // a leaf does not hold the requested keys
	CodeCompacted                         // the index is below Error.Index, the oldest available
	CodeFutureIndex                       // the index is above the current one
	CodeLeaseNotFound                     // the lease has expired or never existed
	CodeLeaseExists                       // a grant names the ID of a live lease
	CodeLeaseTTLTooLarge                  // a grant's TTL is above the limit
	CodeRequestIDExpired                  // the ID is too old to check against earlier attempts
	CodeRequestIDConflict                 // the ID was used with another payload
	CodeQuotaExceeded                     // the member is at its share of a quota, or the disks are nearly full
	CodeMembershipRefused                 // the member change is invalid or would lose the quorum
	CodeStorageFailure                    // the node could not read its disk; retry elsewhere
	CodeUnsupported                       // the request needs a newer node or cluster version
	CodeBehind                            // the node has not applied the minimum index
	// CodeRequestNameExpired is CodeRequestIDExpired for the name of an ordered request, whose session stays valid.
	CodeRequestNameExpired
	// CodeLockHeld, of version 3, refuses a transaction that would take a lock whose holder it does not read.
	CodeLockHeld
)

// Error is an error that crosses the wire.
type Error struct {
	Code    Code
	Message string
	Leader  identity.Key // with CodeNotLeader
	Index   uint64       // with CodeCompacted, and the minimum log index with CodeBehind; see also NewFencedError
	// LogIndex and RaftIndex, of version 2, are the node's, with CodeBehind or a code that ReportsAbsence.
	LogIndex, RaftIndex uint64
	// ClusterTime, of version 4, is set only by CheckAttemptAge.
	ClusterTime time.Duration
}

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewCompactedError reports that requested is below oldest, the oldest available log index.
func NewCompactedError(requested, oldest uint64) *Error {
	err := Errorf(CodeCompacted, "log index %d is compacted; the oldest available index is %d", requested, oldest)
	err.Index = oldest
	return err
}

func (e *Error) Error() string { return e.Message }

// GetCode returns the code of the Error in err's chain, or 0 if there is none.
func GetCode(err error) Code {
	if typed, ok := errors.AsType[*Error](err); ok {
		return typed.Code
	}
	return 0
}

// IsRetryable reports whether the same request can succeed later or on another node.
func (c Code) IsRetryable() bool {
	switch c {
	case CodeUnknownOutcome, CodeNotLeader, CodeUnavailable, CodeOverloaded, CodeStorageFailure, CodeBehind:
		return true
	default:
		return false
	}
}

// ReportsAbsence reports whether the error is a read of the state, which later reads must not contradict.
func (c Code) ReportsAbsence() bool { return c == CodeLeaseNotFound || c == CodeKeyNotFound }
