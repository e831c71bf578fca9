package etcdapi

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/server/service"
	"github.com/delvane/peerlog/internal/state/kv"
)

// denyingService renews lease 1, and refuses every other with denial. It implements only what LeaseKeepAlive calls.
type denyingService struct {
	Service
	self    identity.Key
	members *membership.List
	denial  error
}

func (s *denyingService) Self() identity.Key        { return s.self }
func (s *denyingService) Members() *membership.List { return s.members }
func (*denyingService) HasLeader() bool             { return true }
func (*denyingService) GetTerm() uint64             { return 1 }
func (*denyingService) GetLogIndex() uint64         { return 1 }

func (s *denyingService) Submit(
	_ context.Context, _ service.Caller, request *protocol.Request, done func(*protocol.Response, error),
) {
	if request.Lease == 1 {
		done(&protocol.Response{Lease: &protocol.Lease{TTL: time.Minute}}, nil)
	} else {
		done(nil, s.denial)
	}
}

// renewalStream requests the renewal of leases, and records the TTL of each response.
type renewalStream struct {
	pb.Lease_LeaseKeepAliveServer
	leases, ttls []int64
}

func (*renewalStream) Context() context.Context { return context.Background() }

func (s *renewalStream) Recv() (*pb.LeaseKeepAliveRequest, error) {
	if len(s.leases) == 0 {
		return nil, io.EOF
	}
	request := &pb.LeaseKeepAliveRequest{ID: s.leases[0]}
	s.leases = s.leases[1:]
	return request, nil
}

func (s *renewalStream) Send(response *pb.LeaseKeepAliveResponse) error {
	s.ttls = append(s.ttls, response.TTL)
	return nil
}

func TestRemovedNodeDoesNotReportALiveLeaseAsEnded(t *testing.T) {
	self, caller := identity.Key{1}, identity.Key{2}
	for _, test := range []struct {
		name         string
		role         membership.Role
		removed      identity.Key
		expectedCode codes.Code
		expectedTTLs []int64
	}{
		{"removed voter", membership.RoleVoter, self, codes.Unavailable, []int64{60}},
		{"removed follower", membership.RoleFollower, self, codes.Unavailable, []int64{60}},
		{"removed and cut-off follower", membership.RoleFollower, identity.Key{}, codes.Unavailable, []int64{60}},
		{"removed leaf", membership.RoleLeaf, self, codes.OK, []int64{60, 0}},
		{"removed caller", membership.RoleVoter, caller, codes.OK, []int64{60, 0}},
	} {
		t.Run(test.name, func(t *testing.T) {
			voter := membership.Member{Name: "voter", Key: identity.Key{3}, Role: membership.RoleVoter}
			leaderMembers, err := membership.NewList([]membership.Member{voter})
			require.NoError(t, err)
			_, denial := kv.NewAccess(leaderMembers, test.removed, protocol.Origin{Forwarded: true})
			if test.removed.IsZero() { // the voters refuse the connection, so no leader answers
				denial = protocol.Errorf(protocol.CodePermissionDenied, "gave up after 5s: no node is reachable")
			}
			node := membership.Member{Name: "node", Key: self, Role: test.role}
			nodeMembers, err := membership.NewList([]membership.Member{voter, node})
			require.NoError(t, err)
			synctest.Test(t, func(t *testing.T) { // so that otherLeaseTimeout cannot pass on a busy machine
				server := &Server{
					service: &denyingService{self: self, members: nodeMembers, denial: denial},
					streams: share.NewPool(share.Limit{Capacity: 10}), ctx: t.Context(),
				}

				stream := &renewalStream{leases: []int64{1, 2}}
				err := leaseServer{Server: server}.LeaseKeepAlive(stream)
				server.workers.Wait()
				require.Equal(t, test.expectedCode, status.Code(err), "error: %v", err)
				require.Equal(t, test.expectedTTLs, stream.ttls)
			})
		})
	}
}
