package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

// A release with an expired context waits for at most 2 s, so these tests need simulated time.

func TestUnlockAndRevokeWorkWithTheirOwnOrAnExpiredContext(t *testing.T) {
	runInThreeSites(t, func(t *testing.T, c *cluster) {
		ctx := t.Context()
		expired, cancel := context.WithCancel(ctx)
		cancel()
		for index, selectContext := range []func(own context.Context) context.Context{
			func(own context.Context) context.Context { return own },
			func(context.Context) context.Context { return expired },
		} {
			name := fmt.Sprint("lock-", index)
			lease, err := c.admin.NewLease(ctx, time.Hour)
			require.NoError(t, err)
			unlocked, err := lease.Lock(ctx, name+"/a")
			require.NoError(t, err)
			revoked, err := lease.Lock(ctx, name+"/b")
			require.NoError(t, err)

			require.NoError(t, unlocked.Unlock(selectContext(unlocked.Context())))
			require.ErrorIs(t, unlocked.Err(), client.ErrUnlocked)
			described, err := c.admin.GetLease(ctx, lease.ID())
			require.NoError(t, err)
			require.Equal(t, []string{revoked.Key()}, described.Keys)
			require.NoError(t, lease.Revoke(selectContext(lease.Context())))
			require.ErrorIs(t, lease.Err(), client.ErrLeaseRevoked)
			require.ErrorIs(t, revoked.Err(), client.ErrLeaseRevoked)
			require.Empty(t, c.listLockQueue(name))
		}
	})
}

func TestUnlockWithAnExpiredContextOutlastsAStalledCluster(t *testing.T) {
	runInThreeSites(t, func(t *testing.T, c *cluster) {
		held, err := c.admin.Lock(t.Context(), "dock", time.Hour)
		require.NoError(t, err)
		expired, cancel := context.WithCancel(t.Context())
		cancel()
		heal, start := stallDisks(c.listVoters()...), time.Now()
		require.ErrorIs(t, held.Unlock(expired), client.ErrUnknownOutcome)
		require.LessOrEqual(t, time.Since(start), 2*time.Second)
		heal()
		c.assertLockIsFree("dock")
	})
}

func TestHandleEndsBeforeItsReleaseIsSent(t *testing.T) {
	runInThreeSites(t, func(t *testing.T, c *cluster) {
		truck := c.openClient("truck", "C", c.clientConfig)
		for name, release := range map[string]func(*client.Lock) error{
			"unlocked": func(held *client.Lock) error { return held.Unlock(t.Context()) },
			"revoked":  func(held *client.Lock) error { return held.GetLease().Revoke(t.Context()) },
		} {
			held, err := truck.Lock(t.Context(), name, time.Minute)
			require.NoError(t, err)
			result := make(chan error, 1)
			go func() { result <- release(held) }()
			time.Sleep(time.Millisecond)
			require.Empty(t, result, "the reply takes a wide-area round trip")
			require.Error(t, held.Err(), name)
			require.Error(t, held.Context().Err(), name)
			require.Error(t, held.GetLease().Context().Err(), name)
			require.NoError(t, <-result)
		}
	})
}
