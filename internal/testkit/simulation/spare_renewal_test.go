package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

// runDuringUpload calls check with a lease of 6 s whose client has begun a put that takes 20 s.
func runDuringUpload(t *testing.T, check func(*testing.T, *cluster, *siteClient, *client.Lease)) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		truck := c.openClient("truck", "B", c.clientConfig)
		c.limitConnections(truck.host, 50_000)
		lease, err := truck.NewLease(t.Context(), 6*time.Second)
		require.NoError(t, err)
		result := make(chan error, 1)
		put := client.Txn{Then: []client.Op{client.OpPut("map", newIncompressibleValue(1_000_000))}}
		truck.TxnAsync(t.Context(), put, func(_ client.TxnResult, err error) { result <- err })
		time.Sleep(time.Second)
		check(t, c, truck, lease)
		require.NoError(t, <-result)
	})
}

func TestRepeatedRenewalExcludesAnAbandonedRevocation(t *testing.T) {
	runDuringUpload(t, func(t *testing.T, c *cluster, truck *siteClient, lease *client.Lease) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, truck.RevokeLease(ctx, lease.ID()), client.ErrUnknownOutcome)
		time.Sleep(time.Minute)
		require.NoError(t, lease.Err())
		_, err := c.admin.GetLease(t.Context(), lease.ID())
		require.NoError(t, err)
	})
}

func TestRepeatedRenewalReportsARevocation(t *testing.T) {
	runDuringUpload(t, func(t *testing.T, c *cluster, _ *siteClient, lease *client.Lease) {
		require.NoError(t, c.admin.RevokeLease(t.Context(), lease.ID()))
		time.Sleep(lease.TTL() / 2)
		require.ErrorIs(t, lease.Err(), client.ErrLeaseNotFound)
	})
}

func TestClientKeepsASpareConnectionFromItsFirstRenewal(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		truck := c.openClient("truck", "B", c.clientConfig)
		_, err := truck.NewLease(t.Context(), 30*time.Second)
		require.NoError(t, err)
		countSocketsAfter := func(delay time.Duration) (socketCount int) {
			time.Sleep(delay)
			c.network.applyToHost(truck.host, func(network *simnet.Network, _ string) { socketCount = network.CountSockets() })
			return socketCount
		}
		initialCount := countSocketsAfter(5 * time.Second)
		require.Greater(t, countSocketsAfter(3*time.Minute), initialCount)
	})
}
