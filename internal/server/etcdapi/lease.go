package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/state/kv"
)

const (
	// maxLeaseSeconds is etcd's limit. It also keeps the conversion to time.Duration from overflowing.
	maxLeaseSeconds = 9_000_000_000
	// maxPendingRenewals bounds the renewals in flight on one stream. Each is a
	// logged write, and one stream carries all of a client's leases.
	maxPendingRenewals = 1024
	// otherLeaseTimeout is how long a refused renewal waits to see whether its stream carries other leases.
	otherLeaseTimeout = 100 * time.Millisecond
)

type leaseServer struct {
	pb.UnimplementedLeaseServer
	*Server
}

func convertToSeconds(duration time.Duration) int64 { return int64(duration / time.Second) }

func (s leaseServer) LeaseGrant(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	if request.TTL > maxLeaseSeconds {
		return nil, rpctypes.ErrGRPCLeaseTTLTooLarge
	}
	ttl := time.Duration(max(request.TTL, 1)) * time.Second
	response, err := s.execute(ctx, &protocol.Request{Kind: protocol.KindGrantLease, Lease: request.ID, TTL: ttl})
	if err != nil {
		return nil, err
	}
	return &pb.LeaseGrantResponse{Header: s.newHeader(response.LogIndex), ID: response.Lease.ID, TTL: convertToSeconds(response.Lease.TTL)}, nil
}

func (s leaseServer) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	response, err := s.execute(ctx, &protocol.Request{Kind: protocol.KindRevokeLease, Lease: request.ID})
	if err != nil {
		return nil, err
	}
	return &pb.LeaseRevokeResponse{Header: s.newHeader(response.LogIndex)}, nil
}

func (s leaseServer) LeaseTimeToLive(ctx context.Context, request *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	response, err := s.execute(ctx, &protocol.Request{Kind: protocol.KindGetLease, Lease: request.ID, IncludeKeys: request.Keys})
	if errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
		return &pb.LeaseTimeToLiveResponse{Header: s.newHeader(s.service.GetLogIndex()), ID: request.ID, TTL: -1}, nil
	}
	if err != nil {
		return nil, err
	}
	return &pb.LeaseTimeToLiveResponse{
		Header:     s.newHeader(response.LogIndex),
		ID:         request.ID,
		TTL:        convertToSeconds(max(response.Lease.Remaining, 0)),
		GrantedTTL: convertToSeconds(response.Lease.TTL),
		Keys:       response.Lease.Keys,
	}, nil
}

func (s leaseServer) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	response, err := s.execute(ctx, &protocol.Request{Kind: protocol.KindListLeases})
	if err != nil {
		return nil, err
	}
	leases := make([]*pb.LeaseStatus, len(response.Leases))
	for index, id := range response.Leases {
		leases[index] = &pb.LeaseStatus{ID: id}
	}
	return &pb.LeaseLeasesResponse{Header: s.newHeader(response.LogIndex), Leases: leases}, nil
}

// renewal is one request of a keep-alive stream. The outcome is set before done is closed.
type renewal struct {
	id       int64
	done     chan struct{}
	response *protocol.Response
	err      error
}

// LeaseKeepAlive pipelines renewals and answers them in order.
func (s leaseServer) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	if !s.isVoter() {
		stream = leaderlessStream{stream}
	}
	self := s.service.Members().FindByKey(s.service.Self())
	doLeasesOutliveNode := self == nil || self.Role.IsFullReplica() // the removal of a leaf ends its leases
	return s.serveStream(stream, func(call streamCall) error {
		pending, hasOtherLease := make(chan *renewal, maxPendingRenewals), make(chan struct{})
		s.workers.Go(func() {
			defer close(pending)
			if err := s.submitRenewals(call, stream, pending, hasOtherLease); !errors.Is(err, io.EOF) {
				call.cancel(err)
			}
		})
		for renewal := range pending {
			select {
			case <-renewal.done:
			case <-call.ctx.Done():
				return call.ctx.Err()
			}
			response := &pb.LeaseKeepAliveResponse{ID: renewal.id}
			switch {
			case renewal.err == nil:
				response.Header, response.TTL = s.newHeader(renewal.response.LogIndex), convertToSeconds(renewal.response.Lease.TTL)
			case protocol.GetCode(renewal.err) == protocol.CodeLeaseNotFound: // reported as TTL 0
				response.Header = s.newHeader(s.service.GetLogIndex())
			case doLeasesOutliveNode &&
				(kv.IsNotMemberError(renewal.err, s.service.Self()) || rpc.IsRejectionError(renewal.err)):
				// The denial concerns this node and not the lease, so the client must renew through another node.
				return protocol.Errorf(protocol.CodeUnavailable, "this node cannot renew leases: %v", renewal.err)
			case protocol.GetCode(renewal.err) == protocol.CodePermissionDenied:
				// An error would discard the replies for the other leases. TTL 0 makes the client give up this one.
				select {
				case <-hasOtherLease:
					response.Header = s.newHeader(s.service.GetLogIndex())
				case <-time.After(otherLeaseTimeout):
					return renewal.err
				}
			default:
				return s.convertRequestError(renewal.err)
			}
			if err := stream.Send(response); err != nil {
				return err
			}
		}
		return nil
	})
}

// leaderlessStream drops the require-leader metadata, which clientv3 always sends with its renewals. A follower or leaf
// knows of the leader only through its feed, which may lag, and a renewal that reaches no leader fails anyway.
type leaderlessStream struct{ pb.Lease_LeaseKeepAliveServer }

func (s leaderlessStream) Context() context.Context {
	return metadata.NewIncomingContext(s.Lease_LeaseKeepAliveServer.Context(), nil)
}

// submitRenewals closes hasOtherLease once the stream has named two leases.
func (s leaseServer) submitRenewals(
	call streamCall, stream pb.Lease_LeaseKeepAliveServer, pending chan<- *renewal, hasOtherLease chan<- struct{},
) error {
	var first *pb.LeaseKeepAliveRequest
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		first = cmp.Or(first, request)
		if request.ID != first.ID && hasOtherLease != nil {
			close(hasOtherLease)
			hasOtherLease = nil
		}
		next := &renewal{id: request.ID, done: make(chan struct{})}
		select {
		case pending <- next:
		case <-call.ctx.Done():
			return call.ctx.Err()
		}
		s.service.Submit(call.ctx, call.caller, &protocol.Request{Kind: protocol.KindRenewLease, Lease: request.ID}, func(response *protocol.Response, err error) {
			next.response, next.err = response, err
			close(next.done)
		})
	}
}
