package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShortLivedConnectionMakesProgress(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		nodes := []*testNode{c.follower, c.leaf}
		for _, n := range nodes {
			c.missEvents(n, 5000, c.voters...)
			n.upstream = c.voters[1].member.Key
			c.network.SetBandwidth("voter-1", n.member.Name, 32<<10)
		}
		c.startNodes(append(nodes, c.voters...)...)
		time.Sleep(4 * time.Second)
		for _, n := range nodes {
			n.stop()
			require.NotEmpty(t, n.listEvents(), "events on %s", n.member.Name)
		}
	})
}

func TestBackfillEndsOnceRetentionHasPassedItsGap(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		n := c.follower
		n.Options.RetentionBytes = 256 << 10
		n.Reopen(t, n.Options.FS)
		c.missEvents(n, 3000, c.voters...)
		for _, voter := range c.voters {
			c.network.SetBandwidth(voter.member.Name, n.member.Name, 64<<10)
		}
		nodes := append([]*testNode{n}, c.voters...)
		c.startNodes(nodes...)
		appendForDuration := func(duration time.Duration) {
			for range duration / time.Second {
				c.appendEvents(200, nodes...)
				time.Sleep(time.Second)
			}
		}
		appendForDuration(20 * time.Second)
		receivedBytes := n.filler.GetStatus().ReceivedBytes
		require.Positive(t, receivedBytes)
		appendForDuration(10 * time.Second)
		require.Equal(t, receivedBytes, n.filler.GetStatus().ReceivedBytes)
		n.waitUntilComplete(time.Second)
	})
}
