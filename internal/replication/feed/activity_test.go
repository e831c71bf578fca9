package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestLeafThatAppliesEntriesOfAStaleUpstreamIsNotOffline(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, truck := c.addNode(voter, ""), c.addNode(leaf, "", "a")
		c.start()
		c.checkConverges(5*time.Second, truck)
		isOffline := func() bool { return truck.subscriber.GetActivity() == protocol.FeedOffline }
		source.isCutOff.Store(true)
		c.waitUntil(10*time.Second, "the leaf is offline", isOffline)

		source.isCutOff.Store(false) // only for the commit, so that the source stays stale
		raftIndex := c.put(10, "a")
		source.isCutOff.Store(true)
		c.waitForIndex(time.Second, raftIndex, truck)
		require.False(t, isOffline())
		c.waitUntil(10*time.Second, "the leaf is offline again", isOffline)
	})
}
