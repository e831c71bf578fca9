package simulation

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestGoroutinesOfOneLeaseGetALockInOrderOfArrival(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		lease, err := c.admin.NewLease(t.Context(), time.Minute)
		require.NoError(t, err)
		holder, err := lease.Lock(t.Context(), "dock")
		require.NoError(t, err)
		const cancelledPosition = 2
		var waiters sync.WaitGroup
		granted := make(chan int, 8)
		for position := range cap(granted) {
			waiters.Go(func() {
				timeout := time.Minute
				if position == cancelledPosition {
					timeout = 100 * time.Millisecond
				}
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				held, err := lease.Lock(ctx, "dock")
				if position == cancelledPosition {
					assert.ErrorIs(t, err, client.ErrNotApplied)
				} else if assert.NoError(t, err) {
					granted <- position
					assert.NoError(t, held.Unlock(ctx))
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		require.NoError(t, holder.Unlock(t.Context()))
		waiters.Wait()
		close(granted)
		var order []int
		for position := range granted {
			order = append(order, position)
		}
		require.Equal(t, []int{0, 1, 3, 4, 5, 6, 7}, order)
	})
}

func TestUnlockReportsALossToAnOutage(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		first := c.openClient("first", "A", c.clientConfig)
		lost, err := first.Lock(t.Context(), "dock", 2*time.Second)
		require.NoError(t, err)
		heal := c.network.isolate(first.host)
		<-lost.Done()
		heal() // within the margin of Done, so the client can still delete the key
		_, err = c.admin.Lock(t.Context(), "dock", time.Minute)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, lost.Unlock(t.Context()), client.ErrCompareFailed)
	})
}
