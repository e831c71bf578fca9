package etcdapi

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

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
	caller, err := s.prepare(ctx, request)
	if err != nil {
		return nil, err
	}
	response, err := s.service.Execute(ctx, caller, request)
	if protocol.GetCode(err) == protocol.CodeUnavailable && !s.service.HasLeader() {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	if err != nil {
		return nil, convertError(err)
	}
	s.waitUntilApplied(ctx, response.LogIndex)
	return response, nil
}

// prepare admits the call and copies its request ID to request.
func (s *Server) prepare(ctx context.Context, request *protocol.Request) (service.Caller, error) {
	if request.Txn.GetSize() > s.config.MaxRequestBytes { // the other size limits are not etcd's and keep their messages
		return service.Caller{}, rpctypes.ErrGRPCRequestTooLarge
	}
	caller, err := s.admit(ctx)
	if err != nil || !request.IsWrite() {
		return caller, err
	}
	switch ids := metadata.ValueFromIncomingContext(ctx, requestIDKey); {
	case len(ids) == 0:
	case len(ids) > 1 || ids[0] == "":
		err = status.Errorf(codes.InvalidArgument, "peerlog: metadata %q has the values %q, expected one that is not empty", requestIDKey, ids)
	default:
		request.ID.Name = ids[0]
	}
	return caller, err
}

// waitUntilApplied makes a forwarded write visible on this voter before its
// caller learns of it. etcd does so, and clients rely on it when a serializable
// read or a watch follows. Other roles are allowed to lag.
func (s *Server) waitUntilApplied(ctx context.Context, logIndex uint64) {
	if s.service.GetLogIndex() >= logIndex || !s.isVoter() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	_ = s.service.WaitForLogIndex(ctx, logIndex) // the write is committed either way
}

func (s *Server) isVoter() bool {
	self := s.service.Members().FindByKey(s.service.Self())
	return self != nil && self.Role == membership.RoleVoter && !self.Learner
}
