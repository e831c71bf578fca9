package share

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

var heavy, light = identity.Key{1}, identity.Key{2}

func acquireAll(pool *Pool, owner identity.Key) (count int) {
	for pool.TryAcquire(owner, 1) == nil {
		count++
	}
	return count
}

func TestMemberAloneGetsMostAndLeavesSome(t *testing.T) {
	pool := NewPool(Limit{Name: "watches", Capacity: 1000})
	require.Equal(t, 800, acquireAll(pool, heavy))
	require.EqualError(t, pool.TryAcquire(heavy, 1),
		"limit watches: the member holds 800 of its share of 800 and needs 1 more; the capacity is 1,000")
	require.Equal(t, 160, acquireAll(pool, light))
	pool.Release(heavy, 800)
	require.Equal(t, 640, acquireAll(pool, light))
}

func TestWaitersOfOneMemberDoNotDelayAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(Limit{Name: "response_bytes", Capacity: 100})
		require.NoError(t, pool.TryAcquire(heavy, 70))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		large, small := make(chan error, 1), make(chan error, 1)
		go func() { large <- pool.Acquire(ctx, heavy, 50) }()
		synctest.Wait()
		go func() { small <- pool.Acquire(t.Context(), heavy, 1) }()
		synctest.Wait()
		require.Empty(t, small, "a small amount passed an earlier waiter of the same member")
		require.NoError(t, pool.TryAcquire(light, 5))
		require.ErrorIs(t, <-large, context.DeadlineExceeded)
		require.NoError(t, <-small)
		require.ErrorAs(t, pool.Acquire(t.Context(), light, 81), new(*ExceededError))
	})
}

func TestRandomReservationsStayWithinCapacityAndFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 1000
		pool := NewPool(Limit{Name: "response_bytes", Capacity: capacity})
		var total atomic.Int64
		var tasks sync.WaitGroup
		for seed := range uint64(200) {
			tasks.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				reservation := pool.NewReservation(identity.Key{byte(seed % 5)})
				defer reservation.Release()
				reservation.TryGrow(random.Int64N(100))
				if amount := 1 + random.Int64N(pool.GetMaxAmount()); !reservation.TryGrow(amount) {
					assert.NoError(t, reservation.Reacquire(t.Context(), amount))
				}
				assert.Less(t, total.Add(reservation.GetAmount()), int64(capacity))
				time.Sleep(time.Duration(random.IntN(1000)))
				total.Add(-reservation.GetAmount())
			})
		}
		tasks.Wait()
		require.Zero(t, pool.GetUsage().Used)
		require.Empty(t, pool.held)
	})
}

func TestRegistryReportsNearlyUsedShare(t *testing.T) {
	var registry Registry
	getName := func(identity.Key) string { return "dispatch" }
	pool := registry.NewPool(Limit{Name: "watches", Capacity: 1000})
	acquireAll(registry.NewPool(Limit{Name: "replay_slots", Capacity: 5, IsQueue: true}), heavy)
	require.NoError(t, pool.TryAcquire(heavy, 719))
	require.Empty(t, registry.ListWarnings(getName))
	require.NoError(t, pool.TryAcquire(heavy, 1))
	require.Equal(t, []string{"limit watches: 720 of 1,000 used; dispatch holds 720 of its share of 800"},
		registry.ListWarnings(getName))

	gatherer := prometheus.NewPedanticRegistry()
	gatherer.MustRegister(&registry)
	families, err := gatherer.Gather()
	require.NoError(t, err)
	require.Equal(t, "peerlog_limit_used_ratio", families[3].GetName())
	require.InDelta(t, 0.9, families[3].GetMetric()[0].GetGauge().GetValue(), 1e-9)
}

func TestStalledReceiverIsDisconnectedOnlyForAWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(Limit{Name: "response_bytes", Capacity: 100})
		defer pool.Hold(light, 5, func() { t.Error("the member that holds less was disconnected") }).Release()
		disconnected := make(chan struct{}, 1)
		stalled := pool.Hold(heavy, 70, func() { disconnected <- struct{}{} })
		time.Sleep(time.Hour)
		require.Empty(t, disconnected)
		go func() {
			<-disconnected
			stalled.Release()
		}()
		require.NoError(t, pool.Acquire(t.Context(), heavy, 20))
		stalled.Release()
		require.EqualValues(t, 25, pool.GetUsage().Used)
	})
}
