package etcdapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/server/service"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// The HTTP API under /v1/ has what etcd's lacks: appended events, jobs and the outbox. It shares the connections of
// the gateway, and so its certificates and limits.

const staleWaitInterval = 2 * time.Second

// apiCall is one request of the HTTP API. It is the jobqueue.Backend of its caller.
type apiCall struct {
	server  *Server
	caller  service.Caller
	client  *gatewayClient
	writer  http.ResponseWriter
	request *http.Request
}

func (g *gateway) newAPIHandler() http.Handler {
	mux := http.NewServeMux()
	for pattern, serve := range map[string]func(*apiCall) error{
		"POST /v1/append":   bindPost((*apiCall).appendEvent),
		"POST /v1/put":      bindPost((*apiCall).putKey),
		"POST /v1/enqueue":  bindPost((*apiCall).enqueueTxn),
		"POST /v1/claim":    bindPost((*apiCall).claimJob),
		"POST /v1/complete": bindPost((*apiCall).completeJob),
		"POST /v1/retry":    bindPost((*apiCall).retryJob),
		"POST /v1/renew":    bindPost((*apiCall).renewLease),
		"GET /v1/events":    (*apiCall).streamEvents,
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			client := getGatewayClient(request.Context())
			defer client.replaceHold(nil)
			// The service checks the member list for each request, so a removed key gets nothing.
			caller := service.Caller{Forward: true, Key: client.caller}
			call := &apiCall{server: g.server, caller: caller, client: client, writer: writer, request: request}
			if err := serve(call); err != nil {
				writeAPIError(writer, err)
			}
		})
	}
	return admitOrigins(g.server.config.AllowedOrigins, mux)
}

// requestIDField is in the body of each write.
type requestIDField struct {
	RequestID *string `json:"request_id"`
}

func (f *requestIDField) getRequestIDField() *requestIDField { return f }

// apiResult is a successful response. A nil body is omitted.
type apiResult struct {
	statusCode int
	body       any
}

// bindPost returns a handler that decodes the body for serve.
func bindPost[Body any, Pointer interface {
	*Body
	getRequestIDField() *requestIDField
}](serve func(call *apiCall, body Pointer, requestID string) (apiResult, error)) func(*apiCall) error {
	return func(call *apiCall) error {
		reservation := call.server.service.GetMemory().GetReceivePool().NewReservation(call.caller.Key)
		reader := &reservedBody{
			ReadCloser: call.request.Body, writer: call.writer, reservation: reservation, cancelCall: func(error) {},
			maxMessageBytes: call.server.getMaxBodyBytes(),
		}
		defer reader.releaseReservation()
		document, err := io.ReadAll(reader)
		if tooLarge, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
			return protocol.Errorf(protocol.CodeTooLarge, "request body is above the limit of %d bytes", tooLarge.Limit)
		} else if err != nil {
			return protocol.Errorf(protocol.CodeOverloaded, "read the request body: %v", err)
		}
		// DecodeObject stops at the same syntax errors, and describes them.
		if errors.Is(checkJSONTxnSize(document), rpctypes.ErrTooManyOps) {
			return protocol.Errorf(protocol.CodeTooManyOperations,
				"transaction is above the limit of %d compares and operations or %d levels",
				protocol.MaxTxnOperations, protocol.MaxTxnDepth)
		}
		body := Pointer(new(Body))
		if err := jsonform.DecodeObject(document, body); err != nil {
			return newArgumentError(err)
		}
		requestID, err := call.selectRequestID(body.getRequestIDField().RequestID)
		if err != nil {
			return err
		}
		result, err := serve(call, body, requestID)
		switch {
		case err != nil:
		case result.body == nil:
			call.writer.WriteHeader(result.statusCode)
		default:
			writeJSON(call.writer, result.statusCode, result.body)
		}
		return err
	}
}

func (c *apiCall) selectRequestID(fromBody *string) (string, error) {
	ids := listHeaderRequestIDs(c.request.Header)
	if fromBody != nil {
		ids = append(ids, *fromBody)
	}
	return c.server.resolveRequestID(ids)
}

// Execute runs a write.
func (c *apiCall) Execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	response, err := c.server.service.Execute(ctx, c.caller, request)
	if err != nil {
		return nil, err
	}
	memory := c.server.service.GetMemory()
	c.client.replaceHold(memory.HoldResponse(c.caller.Key, response, c.client.conn.disconnect))
	if response.IsReplay {
		c.writer.Header().Set(replayKey, "true") // an empty claim and a failed guard have no field for it
	}
	if c.makeVisible(ctx, request, response) != nil {
		return nil, protocol.Errorf(protocol.CodeUnknownOutcome, "this node has not applied the write in time")
	}
	return response, nil
}

// makeVisible ensures that the node's later reads reflect the changes of request, or fail.
func (c *apiCall) makeVisible(ctx context.Context, request *protocol.Request, response *protocol.Response) error {
	hasJob := response.Txn != nil && response.Txn.Succeeded && len(response.Txn.Results) > 0
	switch {
	case request.Kind == protocol.KindRenewLease: // it changes no key, and a wait would use up its TTL
	case request.Kind == protocol.KindClaim && !hasJob:
	case request.Kind == protocol.KindClaim && len(response.Txn.Results[0].KeyValues) > 0:
		return c.makeClaimVisible(ctx, response.LogIndex, response.Txn.Results[0].KeyValues[0].Lease)
	default:
		return c.server.makeVisible(ctx, response.LogIndex)
	}
	return nil
}

var errStaleNode = protocol.Errorf(protocol.CodeUnavailable, "this node lags or is offline, so it may not see a job")

// Watch runs a wait for a job. The caller cannot move to another node, so on a stale one the wait fails after each
// staleWaitInterval, and the claim asks the leader instead.
func (c *apiCall) Watch(
	ctx context.Context, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error,
) error {
	request.ProgressInterval, request.IgnoresMarks = staleWaitInterval, true
	isFirst := true
	return c.watchLog(ctx, request, func(response *protocol.WatchResponse) error {
		if response.IsStale && !isFirst {
			return errStaleNode
		}
		isFirst = false
		return send(response)
	})
}

func (c *apiCall) watchLog(
	ctx context.Context, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error,
) error {
	return c.server.service.WatchWholeLog(ctx, c.caller, request, send)
}
