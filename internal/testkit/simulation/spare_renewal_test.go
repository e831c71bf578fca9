package simulation

import (
	"context"
	"errors"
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
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		truck := c.openClient("truck", "B", c.clientConfig)
		c.limitConnections(truck.host, 12_000)
		lease, err := truck.NewLease(t.Context(), 6*time.Second)
		require.NoError(t, err)
		// The first put blocks the writer, which then takes the second one and the revocation in one batch.
		results := make(chan error, 2)
		for _, valueBytes := range []int{30_000, 240_000} {
			put := client.Txn{Then: []client.Op{client.OpPut("map", newIncompressibleValue(valueBytes))}}
			truck.TxnAsync(t.Context(), put, func(_ client.TxnResult, err error) { results <- err })
			time.Sleep(100 * time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		require.ErrorIs(t, truck.RevokeLease(ctx, lease.ID()), client.ErrUnknownOutcome)
		time.Sleep(time.Minute)
		require.NoError(t, lease.Err())
		_, err = c.admin.GetLease(t.Context(), lease.ID())
		require.NoError(t, err)
		require.NoError(t, errors.Join(<-results, <-results))
	})
}

func TestRepeatedRenewalReportsARevocation(t *testing.T) {
	runDuringUpload(t, func(t *testing.T, c *cluster, _ *siteClient, lease *client.Lease) {
		require.NoError(t, c.admin.RevokeLease(t.Context(), lease.ID()))
		time.Sleep(lease.TTL() / 2)
		require.ErrorIs(t, lease.Err(), client.ErrLeaseNotFound)
	})
}

// A second connection would double the circuits that lease holders need at a relay.
func TestRepeatedRenewalsNeedNoFurtherConnection(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		truck := c.openClient("truck", "B", c.clientConfig)
		c.limitConnections(truck.host, 50_000)
		lease, err := truck.NewLease(t.Context(), 6*time.Second)
		require.NoError(t, err)
		countSockets := func() (socketCount int) {
			c.network.applyToHost(truck.host, func(network *simnet.Network, _ string) { socketCount = network.CountSockets() })
			return socketCount
		}
		time.Sleep(time.Second)
		initialCount := countSockets()
		_, err = truck.Put(t.Context(), "map", newIncompressibleValue(1_000_000))
		require.NoError(t, err)
		require.NoError(t, lease.Err())
		require.Equal(t, initialCount, countSockets())
	})
}
