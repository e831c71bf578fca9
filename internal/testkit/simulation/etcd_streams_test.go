package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func withRequireLeader(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
}

func requireRenewal(t *testing.T, stream pb.Lease_LeaseKeepAliveClient, lease, expectedTTL int64) {
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: lease}))
	renewed, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, expectedTTL, renewed.TTL)
}

func TestLaggingFollowerHasALeaderAndRenewsEtcdLeases(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, _ *machine) {
		ctx, leases := withRequireLeader(t.Context()), pb.NewLeaseClient(c.openEtcdConnection(follower))
		granted, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 5})
		require.NoError(t, err)
		require.NotZero(t, granted.Header.RaftTerm)
		stream, err := leases.LeaseKeepAlive(ctx)
		require.NoError(t, err)
		defer addDiskFault([]*machine{follower}, int64(20*time.Second), getExtraSyncDelay)()
		for range 8 {
			requireRenewal(t, stream, granted.ID, 5)
			time.Sleep(time.Second)
		}
		_, err = leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 5})
		require.NoError(t, err)

		defer c.network.isolate(follower.host)()
		time.Sleep(4 * time.Second)
		_, err = leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 5})
		require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
		require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: granted.ID}))
		_, err = stream.Recv()
		require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
	})
}

func TestRefusedEtcdRenewalKeepsTheOtherLeasesOfItsStream(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, _, leaf *machine) {
		foreign, err := c.admin.NewLease(t.Context(), time.Minute)
		require.NoError(t, err)
		leases := pb.NewLeaseClient(c.openEtcdConnection(leaf))
		own, err := leases.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 60})
		require.NoError(t, err)
		shared, err := leases.LeaseKeepAlive(t.Context())
		require.NoError(t, err)
		requireRenewal(t, shared, own.ID, 60)
		requireRenewal(t, shared, int64(foreign.ID()), 0)
		requireRenewal(t, shared, own.ID, 60)

		single, err := leases.LeaseKeepAlive(t.Context())
		require.NoError(t, err)
		require.NoError(t, single.Send(&pb.LeaseKeepAliveRequest{ID: int64(foreign.ID())}))
		_, err = single.Recv()
		require.ErrorIs(t, err, rpctypes.ErrGRPCPermissionDenied)
	})
}

func TestLostPrefixEndsOnlyItsEtcdWatch(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, _, leaf *machine) {
		connection := c.openEtcdConnection(leaf)
		stream, lost := createEtcdWatch(t, connection, &pb.WatchCreateRequest{Key: []byte("app/lost")})
		kept := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("app/kept/key")}}
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: kept}))
		_, err := stream.Recv()
		require.NoError(t, err)

		narrowed := leaf.member
		narrowed.Read = []string{"app/kept/"}
		_, err = c.admin.ChangeMembers(t.Context(), client.MemberChange{Update: []client.Member{narrowed}})
		require.NoError(t, err)
		ended, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, lost.WatchId, ended.WatchId)
		require.True(t, ended.Canceled)
		require.Contains(t, ended.CancelReason, "app/lost")

		c.requirePut("app/kept/key")
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Len(t, response.Events, 1)
	})
}

func TestLostPrefixReportsNoRevisionBeforeTheWatchStart(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, _, leaf *machine) {
		const startRevision = 1000
		request := &pb.WatchCreateRequest{Key: []byte("app/lost"), StartRevision: startRevision}
		stream, _ := createEtcdWatch(t, c.openEtcdConnection(leaf), request)
		narrowed := leaf.member
		narrowed.Read = []string{"app/kept/"}
		_, err := c.admin.ChangeMembers(t.Context(), client.MemberChange{Update: []client.Member{narrowed}})
		require.NoError(t, err)
		ended, err := stream.Recv()
		require.NoError(t, err)
		require.True(t, ended.Canceled)
		require.EqualValues(t, startRevision, ended.CompactRevision)
	})
}

func TestFollowerLeavesTheRequestLimitToTheLeader(t *testing.T) {
	voter := describeNode("voter-1", membership.RoleVoter, "A")
	follower := describeNode("follower-1", membership.RoleFollower, "A")
	voter.Config.MaxRequestBytes, follower.Member.Write = 3<<20, []string{"app/"}
	runScript(t, settings{RetentionBytes: 64 << 20}, []node.MemberSpec{voter, follower}, func(t *testing.T, c *cluster) {
		store := pb.NewKVClient(c.openEtcdConnection(c.listMachines(membership.RoleFollower)[0]))
		_, err := store.Put(t.Context(), &pb.PutRequest{Key: []byte("app/key"), Value: make([]byte, 5<<19)})
		require.NoError(t, err)
		_, err = store.Put(t.Context(), &pb.PutRequest{Key: []byte("app/key"), Value: make([]byte, 3<<20)})
		require.ErrorIs(t, err, rpctypes.ErrGRPCRequestTooLarge)
	})
}
