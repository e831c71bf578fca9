package rpc_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestLocalReadWaitsForALeafThatMakesProgress(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "leaf"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.update(func() { cluster.leaf.stalledAt = 2 })
		const writeCount = 3
		for range writeCount {
			requireSuccess(t, client, newPut("unseen by the leaf"))
		}
		for step := range time.Duration(writeCount) {
			timer := time.AfterFunc((step+1)*time.Second, func() { cluster.update(func() { cluster.leaf.stalledAt++ }) })
			defer timer.Stop()
		}
		requireReadFrom(t, client, true, "leaf", 2+writeCount)
	})
}

func TestStalledLeafServesOnlyAReadThatAcceptsAnOlderState(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "leaf"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		requireReadFrom(t, client, true, "leaf", 2)
		cluster.update(func() { cluster.leaf.stalledAt = 2 })
		requireSuccess(t, client, newPut("unseen by the leaf"))
		for _, timeout := range []time.Duration{30 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, err := client.Execute(ctx, newRead(true))
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		_, err := client.Execute(t.Context(), newRead(true))
		require.Equal(t, protocol.CodeBehind, protocol.GetCode(err))

		startTime := time.Now()
		olderRead := newRead(true)
		olderRead.Read.AllowsOlder = true
		response, err := client.Execute(t.Context(), olderRead)
		require.NoError(t, err)
		require.Equal(t, uint64(2), response.LogIndex)
		require.Equal(t, 2*oneWayDelay, time.Since(startTime))
		_, err = client.Execute(t.Context(), newRead(true))
		require.Equal(t, protocol.CodeBehind, protocol.GetCode(err), "the older result must not lower the floor")
	})
}

func TestLocalReadWaitsForAPausedLeaf(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "leaf"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		requireReadFrom(t, client, true, "leaf", 2)
		cluster.update(func() { cluster.leaf.stalledAt = 2 })
		requireSuccess(t, client, newPut("reaches the leaf after its pause"))
		time.AfterFunc(100*time.Millisecond, func() { cluster.network.Isolate("leaf") })
		time.AfterFunc(2500*time.Millisecond, func() { cluster.network.Rejoin("leaf") })
		timer := time.AfterFunc(4*time.Second, func() { cluster.update(func() { cluster.leaf.stalledAt++ }) })
		defer timer.Stop()
		requireReadFrom(t, client, true, "leaf", 3)
	})
}

func TestLocalReadWaitsForALeafWithASlowUpstream(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "leaf"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.update(func() { cluster.leaf.stalledAt = 2 })
		requireSuccess(t, client, newPut("takes 3 s to reach the leaf"))
		timer := time.AfterFunc(3*time.Second, func() { cluster.update(func() { cluster.leaf.stalledAt++ }) })
		defer timer.Stop()
		requireReadFrom(t, client, true, "leaf", 3)
	})
}
