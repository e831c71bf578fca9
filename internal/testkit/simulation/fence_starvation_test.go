package simulation

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

// startTimeouts makes a put of sender end with an unknown outcome every 5 ms.
func startTimeouts(t *testing.T, sender *siteClient) (stop func()) {
	abandoned := startBlockingLoop(5*time.Millisecond, func(int) error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		defer cancel()
		_, _ = sender.Put(ctx, "abandoned", nil)
		return nil
	})
	return func() { abandoned.stop(t, "abandoned put") }
}

func requireLargePuts(t *testing.T, sender *siteClient, valueBytes int) {
	for range 5 {
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		_, err := sender.Put(ctx, "large", newIncompressibleValue(valueBytes))
		cancel()
		require.NoError(t, err)
	}
}

func TestTimeoutsUnderLossDoNotStarveALargeWriteOfTheirClient(t *testing.T) {
	for _, remedy := range []client.LossRemedy{client.LossDuplicate, client.LossSpread} {
		t.Run(string(remedy), func(t *testing.T) {
			runInReferenceSites(t, func(t *testing.T, c *cluster) {
				config := c.clientConfig
				config.LossRemedy = remedy
				sender := c.openClient("sender", "C", config)
				c.network.simulated.SetLoss(sender.name, c.getLeader().name, 0.1)
				puts, _ := c.startUniquePuts(sender, "small/", 10*time.Millisecond, 100)
				defer puts.stop(t, "small put")
				time.Sleep(3 * time.Second) // until the loss is noticed
				defer startTimeouts(t, sender)()
				requireLargePuts(t, sender, 1_000_000)
			})
		})
	}
}

func TestTimeoutsOfOneProcessDoNotStarveAnotherOfItsKey(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		config := c.clientConfig
		config.SharesWriteFence, config.PeerCacheFile = true, filepath.Join(c.directory, "script.peers")
		defer startTimeouts(t, c.openClient("fast", "B", config))()
		slow := c.openClient("slow", "B", config)
		c.limitConnections(slow.host, slowLinkRate)
		time.Sleep(time.Second)
		requireLargePuts(t, slow, 10_000)
	})
}
