package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
)

func TestNewFollowersCopyOneImageOfAFollower(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		voter, source := c.addNode(membership.RoleVoter, ""), c.addNode(membership.RoleFollower, "")
		depots := c.addNodes(3, membership.RoleFollower)
		voter.maxChildren, source.minImageBytes, depots[0].maxVersion = new(1), 1, version.V2
		for _, depot := range depots {
			depot.maxChildren = new(0)
		}
		c.start(depots...)
		c.preload("static/", 4<<20)
		c.checkConverges(time.Minute, source)
		countFiles := func() int {
			names, err := source.disk.List("state")
			require.NoError(t, err)
			return len(names)
		}
		fileCount, stopLoad := countFiles(), c.startLoad(10*time.Millisecond, 3, 100)
		for _, depot := range depots {
			depot.start()
		}
		c.waitForIndex(time.Minute, c.lastIndex.Load(), depots...)
		require.Greater(t, countFiles(), fileCount, "the source has no image")
		stopLoad()
		c.checkConverges(time.Minute, depots...)
	})
}
