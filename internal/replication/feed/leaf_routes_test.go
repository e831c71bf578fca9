package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeafMissesNoKeyWhenItsFeedServerInstallsASnapshot(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, server, leaves := c.addNode(voter, ""), c.addFeedServers(1)[0], c.addNodes(2, leaf)
		source.retentionBytes = 128 << 10
		c.useFastDisks()
		c.start()
		c.put(100, "truck/0/deleted", "truck/1/unchanged")
		c.checkConverges(time.Minute, leaves...)
		c.network.Partition([]string{source.host}, []string{server.host, leaves[0].host, leaves[1].host})
		time.Sleep(time.Minute)
		c.deleteKey("truck/0/deleted")
		c.put(100, "truck/0/skipped")
		for range 256 {
			c.put(32<<10, "other")
		}
		time.Sleep(time.Minute)
		snapshotCount := server.subscriber.GetStatus().SnapshotCount
		c.network.SetBlocked(source.host, server.host, false)
		c.network.SetBlocked(server.host, source.host, false)
		c.checkConverges(time.Minute, server)
		require.Greater(t, server.subscriber.GetStatus().SnapshotCount, snapshotCount)
		c.checkConverges(time.Minute, leaves...)
		c.put(100, "truck/0/routed", "truck/1/routed")
		c.checkConverges(time.Second, leaves...)
	})
}
