package etcdapi

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// etcdErrors holds the conditions that etcd has too. Clients match these strings.
var etcdErrors = map[protocol.Code]error{
	protocol.CodeUnknownOutcome:    rpctypes.ErrGRPCTimeout,
	protocol.CodeNotLeader:         rpctypes.ErrGRPCNoLeader,
	protocol.CodeEmptyKey:          rpctypes.ErrGRPCEmptyKey,
	protocol.CodeTooManyOperations: rpctypes.ErrGRPCTooManyOps,
	protocol.CodeDuplicateKey:      rpctypes.ErrGRPCDuplicateKey,
	protocol.CodeKeyNotFound:       rpctypes.ErrGRPCKeyNotFound,
	protocol.CodePermissionDenied:  rpctypes.ErrGRPCPermissionDenied,
	protocol.CodeCompacted:         rpctypes.ErrGRPCCompacted,
	protocol.CodeFutureIndex:       rpctypes.ErrGRPCFutureRev,
	protocol.CodeLeaseNotFound:     rpctypes.ErrGRPCLeaseNotFound,
	protocol.CodeLeaseExists:       rpctypes.ErrGRPCLeaseExist,
	protocol.CodeLeaseTTLTooLarge:  rpctypes.ErrGRPCLeaseTTLTooLarge,
}

// statusCodes classifies the other conditions, which keep their own message.
var statusCodes = map[protocol.Code]codes.Code{
	protocol.CodeUnavailable:       codes.Unavailable,
	protocol.CodeStorageFailure:    codes.Unavailable,
	protocol.CodeBehind:            codes.Unavailable,
	protocol.CodeInvalidArgument:   codes.InvalidArgument,
	protocol.CodeTooLarge:          codes.InvalidArgument,
	protocol.CodeRequestIDConflict: codes.AlreadyExists,
	protocol.CodeRequestIDExpired:  codes.FailedPrecondition,
	protocol.CodeLockHeld:          codes.Aborted,
	protocol.CodeNotHeld:           codes.FailedPrecondition,
	protocol.CodeQuotaExceeded:     codes.ResourceExhausted,
}

// convertLimitError names the limit in the status details, because clients match etcd's message.
func convertLimitError(etcdError, cause error) error {
	violations := []*errdetails.QuotaFailure_Violation{{Description: cause.Error()}}
	refusal := status.Convert(etcdError)
	detailed, err := refusal.WithDetails(&errdetails.QuotaFailure{Violations: violations})
	if err != nil { // the description is not UTF-8
		return refusal.Err()
	}
	return detailed.Err()
}

func convertOverload(cause error) error {
	return convertLimitError(rpctypes.ErrGRPCRequestTooManyRequests, cause)
}

// convertError returns err as a gRPC status error.
func convertError(err error) error {
	if _, isStatus := status.FromError(err); isStatus { // nil too
		return err
	}
	code := protocol.GetCode(err)
	if code == protocol.CodeOverloaded {
		return convertOverload(err)
	}
	if refusal, ok := errors.AsType[*protocol.Error](err); ok && refusal.IsDiskFull() {
		return convertLimitError(rpctypes.ErrGRPCNoSpace, err)
	}
	if converted, ok := etcdErrors[code]; ok {
		return converted
	}
	if statusCode, ok := statusCodes[code]; ok {
		return status.Errorf(statusCode, "peerlog: %v", err)
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return status.FromContextError(err).Err()
	}
	return status.Errorf(codes.Internal, "peerlog: %v", err)
}
