package etcdapi

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/state/lock"
)

const (
	// defaultLockTTL is the TTL of the lease that etcd grants to a request without one.
	defaultLockTTL = time.Minute
	// revokeTimeout bounds the revocation of that lease after a failure. Nobody renews it, so it also expires.
	revokeTimeout = time.Second
)

// etcd's errors of the Election service.
var (
	errNotElected       = status.Error(codes.Unknown, "election: not leader")
	errNoElectionLeader = status.Error(codes.Unknown, "election: no leader")
	errMissingLeaderKey = status.Error(codes.Unknown, `"leader" field must be provided`)
)

func (s *Server) serveCampaign(ctx context.Context, request *acquireRequest) (*campaignResponse, error) {
	return s.acquireHold(ctx, request, true)
}

func (s *Server) acquireHold(ctx context.Context, request *acquireRequest, isCampaign bool) (*campaignResponse, error) {
	caller, err := s.admit(ctx)
	if err != nil {
		return nil, err
	}
	requestID, err := s.getRequestID(ctx)
	if err != nil {
		return nil, err
	}
	backend, lease := s.service.Bind(caller), request.Lease
	var prepareJoin func(context.Context) error
	if lease == 0 {
		response, err := backend.Execute(ctx, &protocol.Request{
			Kind: protocol.KindGrantLease, TTL: defaultLockTTL, ID: protocol.RequestID{Name: requestID},
		})
		if err != nil {
			return nil, s.convertRequestError(err)
		}
		lease = response.Lease.ID
		if requestID != "" { // which now names the lease
			requestID = protocol.FormatLockLeaseName(lease, requestID)
			prepareJoin = func(ctx context.Context) error { return refreshLockLease(ctx, backend, lease) }
		}
	}
	waitCtx, cancel := s.newWaitContext(ctx)
	defer cancel(nil)
	grant, err := lock.Acquire(waitCtx, backend, lock.Runner{Context: s.ctx, Go: s.workers.Go}, lock.Request{
		Name: request.Name, Lease: lease, Value: request.Value, Mode: lock.ModeResume, IsCampaign: isCampaign,
		RequestID: requestID, PrepareJoin: prepareJoin, PrepareGrant: s.makeVisible, KnownIndex: s.service.GetLogIndex(),
	})
	if err == nil {
		if grant.IsReplay {
			markReplay(ctx)
		}
		leader := &leaderKey{Name: request.Name, Key: grant.Key, Revision: int64(grant.Token), Lease: lease}
		return &campaignResponse{Header: s.newHeader(grant.LogIndex), Leader: leader}, nil
	}
	// Without a request ID, no retry can find the lease that this call granted, or resume its wait.
	if request.Lease == 0 && requestID == "" {
		revokeCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), revokeTimeout)
		defer cancel()
		_, _ = backend.Execute(revokeCtx, &protocol.Request{Kind: protocol.KindRevokeLease, Lease: lease})
	}
	return nil, s.convertAcquireError(waitCtx, err)
}

// refreshLockLease gives lease all of defaultLockTTL. An earlier call with the same request ID may have granted it,
// so it may have expired, or be about to.
func refreshLockLease(ctx context.Context, backend lock.Backend, lease int64) error {
	_, err := backend.Execute(ctx, &protocol.Request{Kind: protocol.KindRenewLease, Lease: lease})
	if protocol.GetCode(err) != protocol.CodeLeaseNotFound {
		return err
	}
	_, err = backend.Execute(ctx, &protocol.Request{Kind: protocol.KindGrantLease, Lease: lease, TTL: defaultLockTTL})
	if protocol.GetCode(err) == protocol.CodeLeaseExists { // a concurrent retry has granted it
		return nil
	}
	return err
}

// convertAcquireError returns one of etcd's errors for an unknown outcome if the key may remain in the queue.
func (s *Server) convertAcquireError(ctx context.Context, err error) error {
	_, isPending := errors.AsType[*lock.PendingError](err)
	switch {
	case isPending && s.ctx.Err() != nil:
		return rpctypes.ErrGRPCStopped
	case errors.Is(err, context.DeadlineExceeded): // the caller's own, which also means an unknown outcome
		return convertError(context.DeadlineExceeded)
	case isPending:
		return rpctypes.ErrGRPCTimeout
	case ctx.Err() != nil:
		return convertError(context.Cause(ctx))
	case protocol.GetCode(err) == protocol.CodeKeyNotFound: // the waiter's key was deleted, and the caller may retry
		return status.Errorf(codes.Aborted, "peerlog: %v", err)
	default:
		return convertError(err)
	}
}

func (s *Server) serveLock(ctx context.Context, request *acquireRequest) (*lockResponse, error) {
	response, err := s.acquireHold(ctx, request, false)
	if err != nil {
		return nil, err
	}
	return &lockResponse{Header: response.Header, Key: response.Leader.Key}, nil
}

func (s *Server) serveUnlock(ctx context.Context, request *unlockRequest) (*lockResponse, error) {
	return s.releaseHold(ctx, request.Key, lock.NewDeleteTxn(request.Key))
}

// releaseHold serves an Unlock or Resign, whose transaction is release.
func (s *Server) releaseHold(ctx context.Context, key []byte, release *protocol.Txn) (*lockResponse, error) {
	requestID, err := s.getRequestID(ctx)
	if err != nil {
		return nil, err
	}
	caller, err := s.admit(ctx)
	if err != nil {
		return nil, err
	}
	response, err := lock.ReleaseCurrent(ctx, s.service.Bind(caller), key, release, requestID)
	if err != nil {
		return nil, s.convertRequestError(err)
	}
	if response.IsReplay {
		markReplay(ctx)
	}
	if err := s.makeVisible(ctx, response.LogIndex); err != nil {
		return nil, err
	}
	return &lockResponse{Header: s.newHeader(response.LogIndex)}, nil
}

func (s *Server) serveProclaim(ctx context.Context, request *leaderKeyRequest) (*lockResponse, error) {
	if request.Leader == nil {
		return nil, errMissingLeaderKey
	}
	put := protocol.Operation{Kind: protocol.OperationPut, Value: request.Value, KeepLease: true}
	response, err := s.execute(ctx, &protocol.Request{Kind: protocol.KindTxn, Txn: newLeaderTxn(request.Leader, put)})
	if err != nil {
		return nil, err
	}
	if !response.Txn.Succeeded {
		return nil, errNotElected
	}
	return &lockResponse{Header: s.newHeader(response.LogIndex)}, nil
}

func (s *Server) serveResign(ctx context.Context, request *leaderKeyRequest) (*lockResponse, error) {
	if request.Leader == nil {
		return nil, errMissingLeaderKey
	}
	release := newLeaderTxn(request.Leader, protocol.Operation{Kind: protocol.OperationDelete})
	return s.releaseHold(ctx, request.Leader.Key, release)
}

// newLeaderTxn applies operation to the key of an election's leader, if it still leads.
func newLeaderTxn(leader *leaderKey, operation protocol.Operation) *protocol.Txn {
	operation.Key = leader.Key
	return lock.NewGuardedTxn(&protocol.Lock{Key: leader.Key, Token: clampToUnsigned(leader.Revision)}, operation)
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
		backend := s.service.Bind(call.caller)
		return lock.Observe(call.ctx, backend, request.Name, func(holder *record.KeyValue, logIndex uint64) error {
			// The watch keeps its memory while SendMsg blocks, and only a hold disconnects a client that does not read.
			disconnect := getConnection(call.ctx).disconnect
			defer s.service.GetMemory().HoldSingleEvent(call.caller.Key, len(holder.Value), disconnect).Release()
			return stream.SendMsg(&leaderResponse{Header: s.newHeader(logIndex), KeyValue: convertKeyValue(holder)})
		})
	})
}
