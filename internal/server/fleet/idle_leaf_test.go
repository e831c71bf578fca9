package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleLeafIsLiveWhileItPolls(t *testing.T) {
	const interval = 25 * time.Second
	runCluster(t, "voter1 follower1<voter1 leaf1<follower1", func(t *testing.T, c *testCluster) {
		upstream, leaf := c.nodes["follower1"].server, c.nodes["leaf1"].key
		c.updateNode("leaf1", func(n *testNode) { n.report.PollInterval = interval })
		time.Sleep(2 * reportInterval)
		pollLeaf := func(staleness time.Duration) {
			upstream.RenewReport(leaf, 7, interval, staleness)
			time.Sleep(interval)
		}
		for range 3 {
			pollLeaf(interval + time.Second)
			row := c.collectNode("leaf1")
			require.Equal(t, HealthOK, row.Health)
			require.EqualValues(t, 7, row.LogIndex, "the leaf has sent no report")
		}
		pollLeaf(2 * interval)
		require.Equal(t, HealthLagging, c.collectNode("leaf1").Health)
		time.Sleep(offlineAge + time.Second)
		require.Equal(t, HealthOffline, c.collectNode("leaf1").Health)

		c.nodes["follower1"].stop()
		c.startNode("follower1")
		c.updateNode("leaf1", func(n *testNode) { n.report.SubscriptionCount++ })
		time.Sleep(10 * time.Second)
		require.Equal(t, HealthOK, c.collectNode("leaf1").Health)
	})
}
