package etcdapi

import (
	"context"
	"net/http"
	"slices"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/metadata"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
)

const (
	// requestIDKey is the metadata key that carries a write's request ID.
	requestIDKey = "request-id"
	// binaryRequestIDKey carries any bytes. The gateway uses it, because it would drop a value of requestIDKey that is
	// not printable ASCII, and make the call without an ID.
	binaryRequestIDKey = requestIDKey + "-bin"
)

// requestIDHeaders have the same meaning under /v1/ and /v3/.
var requestIDHeaders = []string{"Request-Id", runtime.MetadataHeaderPrefix + "Request-Id"}

func listHeaderRequestIDs(headers http.Header) (ids []string) {
	for _, name := range requestIDHeaders {
		ids = append(ids, headers.Values(name)...)
	}
	return ids
}

// matchGatewayHeader leaves the requestIDHeaders to convertRequestIDHeaders.
func matchGatewayHeader(name string) (metadataKey string, isForwarded bool) {
	if slices.Contains(requestIDHeaders, http.CanonicalHeaderKey(name)) {
		return "", false
	}
	return runtime.DefaultHeaderMatcher(name)
}

func convertRequestIDHeaders(_ context.Context, request *http.Request) metadata.MD {
	return metadata.MD{binaryRequestIDKey: listHeaderRequestIDs(request.Header)}
}

// getRequestID returns the request ID of a gRPC call, or "" if it has none. Its errors are status errors.
func (s *Server) getRequestID(ctx context.Context) (string, error) {
	ids := metadata.ValueFromIncomingContext(ctx, requestIDKey)
	id, err := s.resolveRequestID(append(ids, metadata.ValueFromIncomingContext(ctx, binaryRequestIDKey)...))
	return id, convertError(err)
}

// resolveRequestID returns the one request ID among all that a call of any interface carries, or "" if it has none.
// It ignores none, because a retry would then apply twice.
func (s *Server) resolveRequestID(ids []string) (string, error) {
	switch ids = slices.Compact(ids); {
	case len(ids) == 0:
		return "", nil
	case len(ids) > 1 || ids[0] == "":
		return "", protocol.Errorf(protocol.CodeInvalidArgument,
			"the request-id values are %q, expected one that is not empty", ids)
	}
	self := s.service.Members().FindByKey(s.service.Self())
	if self == nil || s.usesTLS() { // the ID of a caller with a certificate has that caller's scope
		return ids[0], nil
	}
	return ids[0], kv.CheckScopeOfSender(ids[0], self)
}
