package etcdapi

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/delvane/peerlog/internal/grpcserver"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/service"
)

const (
	// requestIDKey is the metadata key that carries a write's request ID.
	requestIDKey = "request-id"
	// applyTimeout bounds how long a lagging voter delays the reply to a committed write.
	applyTimeout = time.Second
)

// execute runs the request of a call with one response. Its errors are status errors.
func (s *Server) execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	caller, err := s.prepare(grpcserver.GetCall(ctx), request)
	if err != nil {
		return nil, err
	}
	response, err := s.service.Execute(ctx, caller, request)
	if err != nil {
		return nil, s.convertRequestError(err)
	}
	if s.isUnapplied(response) {
		s.waitUntilApplied(ctx, response)
	}
	return response, nil
}

// submit is execute without blocking. It replies to call with the result of convert.
func (s *Server) submit(call *grpcserver.Call, request *protocol.Request, convert func(*protocol.Response) proto.Message) {
	caller, err := s.prepare(call, request)
	if err != nil {
		call.Reply(nil, err)
		return
	}
	s.service.Submit(call, caller, request, func(response *protocol.Response, err error) {
		switch {
		case err != nil:
			call.Reply(nil, s.convertRequestError(err))
		case s.isUnapplied(response):
			go func() { // ends with the call, which Shutdown awaits or cancels
				s.waitUntilApplied(call, response)
				call.Reply(convert(response), nil)
			}()
		default:
			call.Reply(convert(response), nil)
		}
	})
}

// prepare admits call and copies its request ID to request.
func (s *Server) prepare(call *grpcserver.Call, request *protocol.Request) (service.Caller, error) {
	if request.Txn.GetSize() > s.config.MaxRequestBytes { // the other size limits are not etcd's and keep their messages
		return service.Caller{}, rpctypes.ErrGRPCRequestTooLarge
	}
	caller, err := s.admit(call)
	ids := call.GetMetadata(requestIDKey)
	switch {
	case err != nil || len(ids) == 0 || !request.IsWrite():
	case len(ids) > 1 || ids[0] == "":
		err = status.Errorf(codes.InvalidArgument, "peerlog: metadata %q has the values %q, expected one that is not empty", requestIDKey, ids)
	default:
		request.ID.Name = ids[0]
	}
	return caller, err
}

func (s *Server) convertRequestError(err error) error {
	if protocol.GetCode(err) == protocol.CodeUnavailable && !s.service.HasLeader() {
		return rpctypes.ErrGRPCNoLeader
	}
	return convertError(err)
}

// isUnapplied reports whether this voter has yet to apply a write that it forwarded.
// etcd applies a write before it replies, and clients rely on that when a
// serializable read or a watch follows. Other roles are allowed to lag.
func (s *Server) isUnapplied(response *protocol.Response) bool {
	return s.service.GetLogIndex() < response.LogIndex && s.isVoter()
}

func (s *Server) waitUntilApplied(ctx context.Context, response *protocol.Response) {
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	_ = s.service.WaitForLogIndex(ctx, response.LogIndex) // the write is committed either way
}

func (s *Server) isVoter() bool {
	self := s.service.Members().FindByKey(s.service.Self())
	return self != nil && self.Role == membership.RoleVoter && !self.Learner
}
