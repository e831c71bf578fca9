package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func TestCallersSeeNoErrorThroughLeaderFailures(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{Voters: 3})
	c := openClient(t, func(config *client.Config) {
		loaded := must(client.LoadConfig(cluster.GetClientConfigPath("A")))
		loaded.RetryTimeout = config.RetryTimeout
		*config = loaded
	})
	ctx := t.Context()
	lock := must(c.Lock(ctx, "lock", longTTL))
	var appendCount atomic.Int64
	var isStopping atomic.Bool
	var goroutines sync.WaitGroup
	stop := func() {
		isStopping.Store(true)
		goroutines.Wait()
	}
	defer stop()
	for range 8 {
		goroutines.Go(func() {
			for !isStopping.Load() {
				_, err := c.Append(ctx, "topic", fmt.Append(nil, appendCount.Add(1)), client.If(lock.Guard()))
				if !assert.NoError(t, err) {
					return
				}
			}
		})
	}
	// Nothing else writes, so the events have consecutive log indexes.
	watched := make(chan map[string]bool, 1)
	go func() {
		values := map[string]bool{}
		defer func() { watched <- values }()
		expectedIndex := lock.Token() + 1
		for event, err := range c.FollowLog(ctx, client.Key("topic"), expectedIndex) {
			if !assert.NoError(t, err) || !assert.Equal(t, expectedIndex, event.ModIndex) || len(event.Value) == 0 {
				return
			}
			assert.False(t, values[string(event.Value)], "value %s was applied twice", event.Value)
			values[string(event.Value)] = true
			expectedIndex++
		}
	}()
	waitForWrites := func() {
		target := appendCount.Load() + 100
		require.Eventually(t, func() bool { return appendCount.Load() >= target }, time.Minute, time.Millisecond)
	}

	waitForWrites()
	require.NoError(t, c.MoveLeader(ctx, ""))
	waitForWrites()
	leader := must(cluster.WaitForLeader(ctx))
	require.NoError(t, leader.Pause())
	waitForWrites()
	require.NoError(t, leader.Resume())
	waitForWrites()
	must(cluster.WaitForLeader(ctx)).Kill()
	waitForWrites()
	stop()
	must(c.Append(ctx, "topic", nil))
	require.Len(t, <-watched, int(appendCount.Load()))
	require.NoError(t, lock.Unlock(ctx))
}

func TestIsolatedHolderIsDoneBeforeTheNextOneAcquires(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{Voters: 1, UseProxy: true})
	holderConfig, host, err := cluster.AddClientHost("holder", "A")
	require.NoError(t, err)
	holder := openClient(t, func(config *client.Config) { *config = holderConfig })
	successor := openClient(t, func(config *client.Config) { *config = must(client.LoadConfig(cluster.GetClientConfigPath("A"))) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	lease := must(holder.NewLease(ctx, longTTL))
	lost := must(holder.Lock(ctx, "lock", 5*time.Second))
	heal := cluster.Network.Partition(netproxy.Hosts(host), netproxy.AnyHost)
	waitCtx, cancelWait := context.WithTimeout(ctx, time.Second)
	defer cancelWait()
	_, err = lease.Lock(waitCtx, "other")
	require.ErrorIs(t, err, client.ErrUnknownOutcome, "the lease may have joined the queue")
	acquired := must(successor.Lock(ctx, "lock", longTTL))
	select {
	case <-lost.Done():
	default:
		t.Fatal("two holders at once")
	}
	require.ErrorIs(t, lost.Err(), client.ErrLeaseNotRenewed)
	require.Greater(t, acquired.Token(), lost.Token())
	heal()
	_, err = holder.Put(ctx, "state", nil, client.If(lost.Guard()))
	require.ErrorIs(t, err, client.ErrCompareFailed)
	require.ErrorIs(t, lost.Unlock(ctx), client.ErrCompareFailed)
	must(successor.Put(ctx, "state", nil, client.If(acquired.Guard())))
}
