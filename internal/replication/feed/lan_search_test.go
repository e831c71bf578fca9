package feed

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

func TestRestartedLeafSyncsFromTheDepotOnItsLAN(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNodes(3, voter)
		c.addNodes(2, membership.RoleRelay)
		c.addNode(follower, "").FeedServer = true
		offlineDepots := c.addNodes(40, follower)
		var wanHosts []string
		for _, node := range c.nodes {
			wanHosts = append(wanHosts, node.host)
		}
		depot, truck := c.addNode(follower, ""), c.addNode(leaf, "", "own/")
		depot.Addresses = nil
		truck.findLANUpstreams = func(context.Context) []identity.Key {
			truck.transport.SetLANAddress(depot.Key, depot.transport.ListenAddress())
			return []identity.Key{depot.Key}
		}
		c.start(offlineDepots...)
		c.checkConverges(time.Minute, depot, truck)
		truck.stop()
		c.waitForIndex(time.Second, c.put(100, "own/route"), depot)
		c.network.Partition(wanHosts, []string{depot.host, truck.host})
		time.Sleep(10 * time.Second)

		truck.start()
		c.checkConverges(5*time.Second, truck)
		require.Greater(t, truck.subscriber.GetStaleness(), 10*time.Second, "the depot's state is not the cluster's")
	})
}
