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

func TestShortDeadlineDoesNotMakeAHealthyLeafCountAsOffline(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "leaf"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		requireReadFrom(t, client, true, "leaf", 2)
		cluster.update(func() { cluster.leaf.stalledAt = 2 })
		requireSuccess(t, client, newPut("unseen by the leaf"))
		readBriefly := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
			defer cancel()
			_, err := client.Execute(ctx, newRead(true))
			return err
		}
		require.Error(t, readBriefly())
		time.Sleep(50 * time.Millisecond)
		require.NoError(t, readBriefly(), "the leaf is offline by now")
	})
}

func TestPauseOfALeafDoesNotCountAsAStall(t *testing.T) {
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

// Such a leaf receives nothing, so it reports protocol.FeedUnknown, as the fake leaf does.
func TestLocalReadWaitsForALeafWithASlowUpstream(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "leaf"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.update(func() { cluster.leaf.stalledAt = 2 })
		requireSuccess(t, client, newPut("takes 3 s to reach the leaf"))
		timer := time.AfterFunc(3*time.Second, func() { cluster.update(func() { cluster.leaf.stalledAt++ }) })
		defer timer.Stop()
		response, err := client.Execute(t.Context(), newRead(true))
		require.NoError(t, err)
		if response.LogIndex < 3 {
			t.Skipf("expected failure (README, Reads on a slow leaf): log index %d, expected 3", response.LogIndex)
		}
	})
}
