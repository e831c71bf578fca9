package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/delvane/peerlog/internal/testkit/simnet"
)

func TestUploadThroughALeafDoesNotCostAnEtcdCallerItsLease(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, _, leaf *machine) {
		c.limitConnections(c.getLeader().host, 50_000)
		connection := c.openEtcdConnection(leaf)
		leases := pb.NewLeaseClient(connection)
		granted, err := leases.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 5})
		require.NoError(t, err)
		renewals, err := leases.LeaseKeepAlive(t.Context())
		require.NoError(t, err)
		result := make(chan error, 1)
		go func() {
			put := &pb.PutRequest{Key: []byte("app/map"), Value: newIncompressibleValue(1_000_000)}
			_, err := pb.NewKVClient(connection).Put(t.Context(), put)
			result <- err
		}()

		// The renewals overtake this abandoned revocation, which must then not apply.
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err = leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: granted.ID})
		require.Error(t, err)
		for range 60 {
			require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: granted.ID}))
			renewed, err := renewals.Recv()
			require.NoError(t, err)
			require.Positive(t, renewed.TTL)
			time.Sleep(time.Second)
		}
		require.NoError(t, <-result)
	})
}

func TestRenewalsOfALeafNeedNoFurtherConnection(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, _, leaf *machine) {
		leases := pb.NewLeaseClient(c.openEtcdConnection(leaf))
		granted, err := leases.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 3600})
		require.NoError(t, err)
		renewals, err := leases.LeaseKeepAlive(t.Context())
		require.NoError(t, err)
		countIdleSockets := func() (socketCount int) {
			time.Sleep(3 * time.Minute)
			c.network.applyToHost(leaf.host, func(network *simnet.Network, _ string) { socketCount = network.CountSockets() })
			return socketCount
		}
		initialCount := countIdleSockets()
		require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: granted.ID}))
		renewed, err := renewals.Recv()
		require.NoError(t, err)
		require.Positive(t, renewed.TTL)
		require.LessOrEqual(t, countIdleSockets(), initialCount)
	})
}
