package simulation

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestBlockedWatchesDelayNoOtherWatchOfTheirMember(t *testing.T) {
	const blockedCount, bulkKey, liveKey = 30, leafPrefix + "bulk", leafPrefix + "live"
	runWithLeafClient(t, func(c *cluster, _ *machine, truck *siteClient, _ string) {
		ctx, cancel := context.WithCancel(c.t.Context())
		defer cancel()
		for range blockedCount {
			events := truck.Watch(ctx, client.Key(bulkKey))
			go func() {
				for _, err := range events {
					if err == nil {
						<-ctx.Done()
					}
				}
			}()
		}
		next, stop := iter.Pull2(truck.Watch(ctx, client.Key(liveKey)))
		defer stop()
		for number := range 25 {
			_, err := c.admin.Put(ctx, bulkKey, newIncompressibleValue(200_000))
			require.NoError(c.t, err)
			_, err = c.admin.Put(ctx, liveKey, newIncompressibleValue(10_000))
			require.NoError(c.t, err)
			startTime := time.Now()
			_, err, _ = next()
			require.NoError(c.t, err)
			require.Less(c.t, time.Since(startTime), 3*time.Second, "event %d", number)
		}
	})
}
