package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
)

func TestRetryOfAnEtcdLockWithoutALeaseGetsAWholeTTL(t *testing.T) {
	for _, retryDelay := range []time.Duration{50 * time.Second, 70 * time.Second} {
		t.Run(retryDelay.String(), func(t *testing.T) {
			runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, _ *machine) {
				const name = "app/dock"
				acquireLock := func(m *machine) error {
					ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
					defer cancel()
					ctx = metadata.AppendToOutgoingContext(ctx, "request-id", "job-1")
					return <-startEtcdLock(ctx, c.openEtcdConnection(m), etcdLockMethod, name, 0)
				}
				holder, err := c.admin.Lock(t.Context(), name, time.Minute)
				require.NoError(t, err)
				require.Error(t, acquireLock(c.getLeader()))
				time.Sleep(retryDelay)
				require.NoError(t, holder.Unlock(t.Context()))

				require.NoError(t, acquireLock(follower))
				time.Sleep(55 * time.Second)
				require.Len(t, c.listLockQueue(name), 1)
				for range 2 { // before and after the expiry
					require.NoError(t, acquireLock(follower))
					time.Sleep(10 * time.Second)
					require.Empty(t, c.listLockQueue(name), "a duplicate of the granted call extended the hold")
				}
			})
		})
	}
}
