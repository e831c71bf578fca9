package simulation

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func TestEtcdLeaseIsRenewedThroughASecondFollower(t *testing.T) {
	var followers []node.MemberSpec
	for _, name := range []string{"follower-1", "follower-2"} {
		follower := describeNode(name, membership.RoleFollower, "A")
		follower.Member.Write = []string{"service/"}
		followers = append(followers, follower)
	}
	runScript(t, settings{VoterCount: 1}, followers, func(t *testing.T, c *cluster) {
		machines := c.listMachines(membership.RoleFollower)
		c.requireKeyOn("initial", machines...)
		first, second := c.openEtcdConnection(machines[0]), c.openEtcdConnection(machines[1])
		ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
		defer cancel()
		granted, err := pb.NewLeaseClient(first).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 60})
		require.NoError(t, err)
		_, err = pb.NewKVClient(first).Put(ctx, &pb.PutRequest{Key: []byte("service/api"), Lease: granted.ID})
		require.NoError(t, err)

		renewals, err := pb.NewLeaseClient(second).LeaseKeepAlive(ctx)
		require.NoError(t, err)
		require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: granted.ID}))
		renewed, err := renewals.Recv()
		require.NoError(t, err)
		require.EqualValues(t, 60, renewed.TTL)
		described, err := pb.NewLeaseClient(second).LeaseTimeToLive(ctx,
			&pb.LeaseTimeToLiveRequest{ID: granted.ID, Keys: true})
		require.NoError(t, err)
		require.Equal(t, [][]byte{[]byte("service/api")}, described.Keys)
	})
}
