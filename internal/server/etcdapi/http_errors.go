package etcdapi

import (
	"errors"
	"net/http"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/jobqueue"
)

// errorClass is how the HTTP API reports a kind of error. Programs depend on both fields.
type errorClass struct {
	statusCode int
	name       string
}

var (
	classInvalid     = errorClass{http.StatusBadRequest, "invalid_argument"}
	classTooLarge    = errorClass{http.StatusRequestEntityTooLarge, "too_large"}
	classUnavailable = errorClass{http.StatusServiceUnavailable, "unavailable"}
	classExpiredID   = errorClass{http.StatusConflict, "request_id_expired"}
	classCompare     = errorClass{http.StatusPreconditionFailed, "compare_failed"}
)

// errorClasses omits the codes of classUnavailable.
var errorClasses = map[protocol.Code]errorClass{
	protocol.CodeUnknownOutcome:     {http.StatusGatewayTimeout, "timeout"},
	protocol.CodeOverloaded:         {http.StatusTooManyRequests, "overloaded"},
	protocol.CodeQuotaExceeded:      {http.StatusTooManyRequests, "quota_exceeded"},
	protocol.CodeInvalidArgument:    classInvalid,
	protocol.CodeEmptyKey:           classInvalid,
	protocol.CodeDuplicateKey:       classInvalid,
	protocol.CodeLeaseTTLTooLarge:   classInvalid,
	protocol.CodeTooLarge:           classTooLarge,
	protocol.CodeTooManyOperations:  classTooLarge,
	protocol.CodePermissionDenied:   {http.StatusForbidden, "permission_denied"},
	protocol.CodeNotHeld:            {http.StatusForbidden, "not_held"},
	protocol.CodeKeyNotFound:        {http.StatusNotFound, "key_not_found"},
	protocol.CodeLeaseNotFound:      {http.StatusNotFound, "lease_not_found"},
	protocol.CodeCompacted:          {http.StatusGone, "compacted"},
	protocol.CodeFutureIndex:        {http.StatusBadRequest, "future_index"},
	protocol.CodeRequestIDConflict:  {http.StatusConflict, "request_id_conflict"},
	protocol.CodeRequestIDExpired:   classExpiredID,
	protocol.CodeRequestNameExpired: classExpiredID,
	protocol.CodeLockHeld:           {http.StatusLocked, "locked"},
	protocol.CodeUnsupported:        {http.StatusNotImplemented, "unsupported"},
}

// compareError says what the failed compare of a write means.
type compareError string

func (e compareError) Error() string { return string(e) }

func newArgumentError(cause error) error {
	return protocol.Errorf(protocol.CodeInvalidArgument, "%v", cause)
}

type errorJSON struct {
	Error string `json:"error"`
	Code  string `json:"code"`
	// MayHaveApplied means that this write, or another with its request ID, may have applied.
	MayHaveApplied bool `json:"may_have_applied"`
	// OldestIndex is the next available log index, if the code is "compacted".
	OldestIndex uint64 `json:"oldest_index,omitempty"`
}

func describeAPIError(err error) (statusCode int, described errorJSON) {
	code := protocol.GetCode(err)
	class, isListed := errorClasses[code]
	if _, isCompare := errors.AsType[compareError](err); isCompare {
		class = classCompare
	} else if !isListed {
		class = classUnavailable
	}
	described = errorJSON{Error: err.Error(), Code: class.name}
	described.MayHaveApplied = code == protocol.CodeUnknownOutcome || class.statusCode == http.StatusConflict
	if failure, isClaim := errors.AsType[*jobqueue.ClaimError](err); isClaim && failure.HasMovedJobs {
		described.MayHaveApplied = true
	}
	if code == protocol.CodeCompacted {
		described.OldestIndex = protocol.ConvertError(err, code).Index
	}
	return class.statusCode, described
}

func writeAPIError(writer http.ResponseWriter, err error) {
	statusCode, described := describeAPIError(err)
	writeJSON(writer, statusCode, described)
}
