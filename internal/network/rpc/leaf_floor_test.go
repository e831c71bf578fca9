package rpc_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestStalledLeafIsReadWithinTheDeadlineAndLaterWithoutDelay(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "leaf"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		requireReadFrom(t, client, true, "leaf", 2)
		cluster.update(func() { cluster.leaf.stalledAt = 2 })
		requireSuccess(t, client, newPut("unseen by the leaf"))
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, err := client.Execute(ctx, newRead(true))
		require.NoError(t, err)

		time.Sleep(2 * time.Second)
		startTime := time.Now()
		requireReadFrom(t, client, true, "leaf", 2)
		require.Equal(t, 2*oneWayDelay, time.Since(startTime))
	})
}
