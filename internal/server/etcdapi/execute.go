package etcdapi

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/server/service"
	"github.com/delvane/peerlog/internal/state/kv"
)

const (
	// replayKey is the header that marks the result of an earlier call with the same request ID.
	replayKey = "request-id-replay"
	// shutdownApplyTimeout leaves a reply time to be sent before the node closes its connections.
	shutdownApplyTimeout = 500 * time.Millisecond
)

// execute runs the request of a call with one response. Its errors are status errors.
func (s *Server) execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	response, hold, err := s.executeAndHold(ctx, request)
	hold.release()
	return response, err
}

// executeUnary is execute for a response that may be large. Its memory stays counted until gRPC has sent it.
func executeUnary[Message proto.Message](
	ctx context.Context, s *Server, request *protocol.Request, convert func(*protocol.Response) Message,
) (message Message, err error) {
	response, hold, err := s.executeAndHold(ctx, request)
	if err != nil {
		return message, err
	}
	message = convert(response)
	s.codec.attachHold(message, hold)
	return message, nil
}

// submitAndHold takes the hold within the done function, while the service still counts the result.
func (s *Server) submitAndHold(
	ctx context.Context, caller service.Caller, request *protocol.Request,
) (*protocol.Response, *outgoingHold, error) {
	conn := getConnection(ctx)
	holdResponse := func(response *protocol.Response) *outgoingHold {
		return newOutgoingHold(conn, s.service.GetMemory().HoldResponse(caller.Key, response, conn.disconnect))
	}
	if request.IsWrite() { // only Execute can abandon a write
		response, err := s.service.Execute(ctx, caller, request)
		return response, holdResponse(response), err
	}
	var outcome struct {
		response *protocol.Response
		hold     *outgoingHold
		err      error
		finished sync.WaitGroup
	}
	outcome.finished.Add(1)
	s.service.Submit(ctx, caller, request, func(response *protocol.Response, err error) {
		outcome.response, outcome.hold, outcome.err = response, holdResponse(response), err
		outcome.finished.Done()
	})
	outcome.finished.Wait()
	return outcome.response, outcome.hold, outcome.err
}

// executeAndHold is execute that leaves the release of the hold, which may be nil, to its caller.
func (s *Server) executeAndHold(
	ctx context.Context, request *protocol.Request,
) (*protocol.Response, *outgoingHold, error) {
	caller, err := s.prepare(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	response, hold, err := s.submitAndHold(ctx, caller, request)
	if kv.IsRequestSizeError(err) { // the leader's limit is below this node's
		return nil, nil, rpctypes.ErrGRPCRequestTooLarge
	}
	if err != nil {
		return nil, nil, s.convertRequestError(err)
	}
	if response.IsReplay {
		markReplay(ctx)
	}
	if request.Kind == protocol.KindGrantLease { // no local read shows a lease, and a wait would use up its TTL
		return response, hold, nil
	}
	if err := s.makeVisible(ctx, response.LogIndex); err != nil {
		hold.release()
		return nil, nil, err
	}
	return response, hold, nil
}

func (s *Server) convertRequestError(err error) error {
	if protocol.GetCode(err) == protocol.CodeUnavailable && !s.hasLeader() {
		return rpctypes.ErrGRPCNoLeader
	}
	return convertError(err)
}

// prepare admits the call and copies its request ID to request.
func (s *Server) prepare(ctx context.Context, request *protocol.Request) (service.Caller, error) {
	// The other size limits are not etcd's, and keep their messages.
	if request.Txn.GetSize() > s.config.MaxAcceptedBytes {
		return service.Caller{}, rpctypes.ErrGRPCRequestTooLarge
	}
	caller, err := s.admit(ctx)
	if err != nil || !request.IsWrite() {
		return caller, err
	}
	request.ID.Name, err = s.getRequestID(ctx)
	return caller, err
}

func markReplay(ctx context.Context) {
	_ = grpc.SetHeader(ctx, metadata.Pairs(replayKey, "true")) // it fails only once the call has ended
}

// makeVisible makes a forwarded write visible on this node before its caller learns of it. etcd does so, and its
// libraries rely on it when a serializable read or a watch follows. The error is that of an unknown outcome.
func (s *Server) makeVisible(ctx context.Context, logIndex uint64) error {
	if s.service.GetLogIndex() >= logIndex {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, func() { time.AfterFunc(shutdownApplyTimeout, cancel) })()
	switch err := s.service.MakeVisible(ctx, logIndex); {
	case err == nil:
		return nil
	case s.ctx.Err() != nil: // a follower or leaf serves its old state as soon as it has restarted
		return rpctypes.ErrGRPCStopped
	default:
		return rpctypes.ErrGRPCTimeout
	}
}

func (s *Server) isVoter() bool {
	self := s.service.Members().FindByKey(s.service.Self())
	return self != nil && self.Role == membership.RoleVoter && !self.Learner
}
