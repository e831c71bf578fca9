package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

// The renewals are a few milliseconds apart, so most need no entry, and the last one falls anywhere in the slack.
func TestLeaseOutlastsARenewalThatSkipsTheLog(t *testing.T) {
	const ttl = time.Second
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		holder := c.clients[1]
		for renewalCount := 1; renewalCount < 16; renewalCount += 2 {
			granted, err := holder.GrantLease(t.Context(), ttl)
			require.NoError(t, err)
			var sentAt time.Time
			for range renewalCount {
				sentAt = time.Now()
				_, err := holder.RenewLease(t.Context(), granted.ID)
				require.NoError(t, err)
			}
			c.requireWithin(2*ttl, "expiry", func(ctx context.Context) error {
				for {
					_, err := c.clients[0].GetLease(ctx, granted.ID, client.Local())
					if err != nil {
						require.ErrorIs(t, err, client.ErrLeaseNotFound)
						return nil
					}
					time.Sleep(5 * time.Millisecond)
				}
			})
			require.GreaterOrEqual(t, time.Since(sentAt), ttl, "the lease ended early after %d renewals", renewalCount)
		}
	})
}

func TestCoveredRenewalNeedsAQuorumButNoDisk(t *testing.T) {
	runInReferenceSites(t, func(t *testing.T, c *cluster) {
		holder := c.clients[0]
		renewUnderFault := func(startFault func() (heal func())) error {
			granted, err := holder.GrantLease(t.Context(), time.Minute)
			require.NoError(t, err)
			time.Sleep(50 * time.Millisecond) // every voter syncs the grant
			defer startFault()()
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			_, err = holder.RenewLease(ctx, granted.ID)
			return err
		}
		leader := c.getLeader()
		require.NoError(t, renewUnderFault(func() func() { return stallDisks(c.listVoters()...) }))
		require.Error(t, renewUnderFault(func() func() {
			return c.network.partition(getHosts(leader), getHosts(exclude(c.listVoters(), leader)...))
		}))
	})
}
