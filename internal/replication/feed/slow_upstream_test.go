package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
)

// addDepotsOfOneSite adds six followers, for which the two voters that do not lead have slots. One is in another site.
func (c *testCluster) addDepotsOfOneSite() []*testNode {
	c.addNodes(3, voter, testSites...)
	c.addNodes(1, membership.RoleRelay, "A")
	depots := c.addNodes(6, follower, "B")
	c.useFastDisks()
	return depots
}

func areAllOnVoters(nodes []*testNode) bool {
	return !slices.ContainsFunc(nodes, func(node *testNode) bool {
		upstream := node.findUpstream()
		return upstream == nil || upstream.Role != voter
	})
}

func TestDepotBehindNATPrefersRemoteVoterToRelayedDepot(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		depots := c.addDepotsOfOneSite()
		for _, depot := range depots {
			c.network.SetNAT(depot.host, true)
		}
		c.start()
		c.checkConverges(time.Minute, depots...)
		c.waitUntil(2*time.Minute, "voters feed every depot", func() bool { return areAllOnVoters(depots) })
	})
}

func TestDepotLeavesDepotWithSmallUplink(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		depots := c.addDepotsOfOneSite()
		c.start(depots[3:]...)
		c.checkConverges(time.Minute, depots[:3]...)
		for _, depot := range depots[3:] {
			depot.start()
		}
		c.checkConverges(time.Minute, depots...)
		require.False(t, areAllOnVoters(depots))
		for _, depot := range depots {
			c.network.SetUplink(depot.host, 100_000)
		}
		defer c.startLoad(50*time.Millisecond, 1, 10_000)()
		c.waitUntil(40*time.Second, "voters feed every depot", func() bool { return areAllOnVoters(depots) })
		time.Sleep(45 * time.Second) // beyond the delay of a search within the own site
		require.True(t, areAllOnVoters(depots))
		c.waitForIndex(time.Second, c.lastIndex.Load(), depots...)
	})
}
