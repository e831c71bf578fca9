package etcdapi

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/lock"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/record"
)

// defaultLockTTL is the TTL of the lease that etcd grants to a request without one.
const defaultLockTTL = time.Minute

// etcd's errors of the Election service.
var (
	errNotElected       = status.Error(codes.Unknown, "election: not leader")
	errNoElectionLeader = status.Error(codes.Unknown, "election: no leader")
	errMissingLeaderKey = status.Error(codes.Unknown, `"leader" field must be provided`)
)

func (s *Server) serveCampaign(ctx context.Context, request *acquireRequest) (*campaignResponse, error) {
	caller, err := s.admit(ctx)
	if err != nil {
		return nil, err
	}
	lease := request.Lease
	if lease == 0 {
		response, err := s.execute(ctx, &protocol.Request{Kind: protocol.KindGrantLease, TTL: defaultLockTTL})
		if err != nil {
			return nil, err
		}
		lease = response.Lease.ID
	}
	ctx, cancel := s.newWaitContext(ctx)
	defer cancel(nil)
	acquired, logIndex, err := lock.Acquire(ctx, s.service.Bind(caller), request.Name, lease, request.Value)
	if err != nil {
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return nil, convertError(err)
	}
	return &campaignResponse{
		Header: s.newHeader(logIndex),
		Leader: &leaderKey{Name: request.Name, Key: acquired.Key, Revision: int64(acquired.Token), Lease: lease},
	}, nil
}

func (s *Server) serveLock(ctx context.Context, request *acquireRequest) (*lockResponse, error) {
	response, err := s.serveCampaign(ctx, request)
	if err != nil {
		return nil, err
	}
	return &lockResponse{Header: response.Header, Key: response.Leader.Key}, nil
}

func (s *Server) serveUnlock(ctx context.Context, request *nameRequest) (*lockResponse, error) {
	release := protocol.Operation{Kind: protocol.OperationDelete, KeyRange: protocol.KeyRange{Key: request.Name}}
	response, err := s.execute(ctx, newOperationRequest(release, protocol.ReadOptions{}))
	if err != nil {
		return nil, err
	}
	return &lockResponse{Header: s.newHeader(response.LogIndex)}, nil
}

func (s *Server) serveProclaim(ctx context.Context, request *leaderKeyRequest) (*lockResponse, error) {
	response, err := s.executeAsLeader(ctx, request.Leader, protocol.Operation{Kind: protocol.OperationPut, Value: request.Value, KeepLease: true})
	if err != nil {
		return nil, err
	}
	if !response.Txn.Succeeded {
		return nil, errNotElected
	}
	return &lockResponse{Header: s.newHeader(response.LogIndex)}, nil
}

func (s *Server) serveResign(ctx context.Context, request *leaderKeyRequest) (*lockResponse, error) {
	response, err := s.executeAsLeader(ctx, request.Leader, protocol.Operation{Kind: protocol.OperationDelete})
	if err != nil {
		return nil, err
	}
	return &lockResponse{Header: s.newHeader(response.LogIndex)}, nil
}

// executeAsLeader applies operation to the key of an election's leader, if it still leads.
func (s *Server) executeAsLeader(ctx context.Context, leader *leaderKey, operation protocol.Operation) (*protocol.Response, error) {
	if leader == nil {
		return nil, errMissingLeaderKey
	}
	operation.Key = leader.Key
	txn := lock.NewGuardedTxn(&protocol.Lock{Key: leader.Key, Token: clampToUnsigned(leader.Revision)}, operation)
	return s.execute(ctx, &protocol.Request{Kind: protocol.KindTxn, Txn: txn})
}

func (s *Server) serveLeader(ctx context.Context, request *nameRequest) (*leaderResponse, error) {
	caller, err := s.admit(ctx)
	if err != nil {
		return nil, err
	}
	holder, logIndex, err := lock.GetHolder(ctx, s.service.Bind(caller), request.Name)
	if err != nil {
		return nil, convertError(err)
	}
	if holder == nil {
		return nil, errNoElectionLeader
	}
	return &leaderResponse{Header: s.newHeader(logIndex), KeyValue: convertKeyValue(holder)}, nil
}

func (s *Server) serveObserve(_ any, stream grpc.ServerStream) error {
	return s.serveStream(stream, func(call streamCall) error {
		var request nameRequest
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		return lock.Observe(call.ctx, s.service.Bind(call.caller), request.Name, func(holder *record.KeyValue, logIndex uint64) error {
			return stream.SendMsg(&leaderResponse{Header: s.newHeader(logIndex), KeyValue: convertKeyValue(holder)})
		})
	})
}
