package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeafLeavesASiteThatIsCutOff(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		voters := c.addNodes(2, voter, "B")
		// Whichever role the leaf prefers, its own site has enough candidates for a whole search.
		localVoters, depots := c.addNodes(maxImprovementJoins+1, voter, "A"), c.addNodes(4, follower, "A")
		truck := c.addNodes(1, leaf, "A")[0]
		c.start()
		c.checkConverges(10*time.Second, append(depots, truck)...)
		for _, inside := range slices.Concat(localVoters, depots) {
			inside.isCutOff.Store(true)
			for _, outside := range voters {
				c.network.Partition([]string{inside.host}, []string{outside.host})
			}
		}
		c.waitUntil(20*time.Second, "the leaf uses the majority", func() bool {
			return slices.Contains(voters, truck.findUpstream())
		})
		c.waitForIndex(time.Second, c.put(10, "truck/0/a"), truck)
	})
}

func TestFollowersThatReachOnlyFullVotersGetAnUpstream(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, followers := c.addNode(voter, ""), c.addNodes(DefaultMaxChildren+2, follower)
		for _, node := range followers {
			c.network.SetNAT(node.host, true)
		}
		c.start()
		c.waitForIndex(30*time.Second, c.put(10, "a"), followers...)

		for _, node := range followers {
			c.network.SetNAT(node.host, false)
		}
		c.waitUntil(3*time.Minute, "the voter is back within its limit", func() bool {
			return source.server.children.countChildren(follower) <= DefaultMaxChildren
		})
		c.checkConverges(5*time.Second, followers...)
		require.Equal(t, DefaultMaxChildren, source.server.children.countChildren(follower))
	})
}

func TestNodeWithZeroMaxChildrenFeedsNoFollower(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, depot := c.addNode(voter, ""), c.addNode(follower, "")
		other, truck := c.addNode(follower, ""), c.addNode(leaf, "", "a")
		depot.maxChildren = new(0)
		truck.pinnedUpstream = depot.Name
		c.start()
		c.checkConverges(10*time.Second, depot, other, truck)
		c.network.Partition([]string{source.host}, []string{other.host})
		lastIndex := c.put(10, "a")
		c.waitForIndex(time.Minute, lastIndex, depot, truck)
		time.Sleep(time.Minute) // other asks for a slot beyond the limit after 10 s
		require.Less(t, other.store.Position().LogIndex, lastIndex)
		require.Equal(t, ServerStatus{LeafCount: 1}, depot.server.GetStatus())
	})
}
