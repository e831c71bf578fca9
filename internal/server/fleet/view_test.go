package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
)

func (c *testCluster) restartNode(name string) {
	c.nodes[name].stop()
	c.startNode(name)
}

// findOwnRow returns the row of a node on its own status page.
func (c *testCluster) findOwnRow(name string) *Node {
	view, err := c.nodes[name].server.GetView()
	require.NoError(c.t, err)
	for _, row := range view.Nodes {
		if row.Name == name {
			return row
		}
	}
	require.FailNow(c.t, "the view has no row of "+name)
	return nil
}

func TestReportWithALostSuccessorIsMarkedAsOutdated(t *testing.T) {
	const layout = "voter1 voter2 voter3 relay1<voter1 follower1<voter2 follower2<voter3 leaf1<follower1"
	runCluster(t, layout, func(t *testing.T, c *testCluster) {
		c.updateNode("leaf1", func(n *testNode) { n.report.Upstream = c.nodes["follower2"].key })
		time.Sleep(time.Minute)
		c.network.Isolate("leaf1")
		time.Sleep(time.Minute)
		leaf := c.collectNode("leaf1")
		require.Equal(t, []any{false, "follower2", ""}, []any{leaf.MayBeOutdated, leaf.FormatUpstream(), leaf.Note})

		c.nodes["follower2"].stop()
		c.nodes["voter3"].stop()
		leaf = c.collectNode("leaf1")
		require.True(t, leaf.MayBeOutdated, "the voter with the last report is down, and the row is %+v", leaf)
		c.startNode("follower2")
		c.startNode("voter3")
		time.Sleep(time.Minute)
		leaf = c.collectNode("leaf1")
		require.Equal(t, []string{"follower1?", "<=3m"}, []string{leaf.FormatUpstream(), leaf.FormatContactAge()})
		require.Contains(t, leaf.Note, "a later report may be missing")
		require.False(t, c.collectNode("follower2").MayBeOutdated)
	})
}

func TestLagIsUnknownOnThePageOfANodeThatIsCutOff(t *testing.T) {
	for _, name := range []string{"leaf1", "follower2", "voter2"} {
		runCluster(t, treeLayout, func(t *testing.T, c *testCluster) {
			c.network.Isolate(name)
			c.updateNode(name, func(n *testNode) { n.applyDelay, n.report.Upstream = time.Minute, identity.Key{} })
			row := c.findOwnRow(name)
			require.Equal(t, unknownText, row.FormatLag(), name)
			if name != "voter2" {
				require.Equal(t, unknownText, row.FormatContactAge(), name)
			}
		})
	}
}

func TestOldestIndexCrossesEveryHopOfVersion2(t *testing.T) {
	runCluster(t, treeLayout, func(t *testing.T, c *testCluster) {
		oldestTime := time.Now().Add(-3 * time.Hour)
		c.updateNode("leaf1", func(n *testNode) { n.report.OldestLogIndex, n.report.OldestTime = 12827, oldestTime })
		time.Sleep(3 * reportInterval)
		require.Equal(t, "12,827 (3h)", c.collectNode("leaf1").FormatOldest())

		c.nodes["follower1"].config.MaxVersion = version.V2
		c.restartNode("follower1")
		time.Sleep(time.Minute)
		leaf := c.collectNode("leaf1")
		require.Equal(t, []any{HealthOK, "12,827 (3h)"}, []any{leaf.Health, leaf.FormatOldest()})
	})
}

func TestNodesOfADeadVoterStayHealthyUntilTheirReportsAreOverdue(t *testing.T) {
	runCluster(t, "voter1 voter2 voter3 follower1<voter3", func(t *testing.T, c *testCluster) {
		getFollowerHealth := func() Health {
			view, err := c.nodes["voter1"].server.GetView()
			require.NoError(t, err)
			return view.Nodes[len(view.Nodes)-1].Health
		}
		require.Equal(t, HealthOK, getFollowerHealth())
		c.nodes["voter3"].stop()
		time.Sleep(viewLifetime)
		require.Equal(t, HealthOK, getFollowerHealth())
		time.Sleep(offlineAge)
		require.Equal(t, HealthOffline, getFollowerHealth())
	})
}

func TestOfflineNodeKeepsItsLastReportWhenItsVoterRestarts(t *testing.T) {
	runCluster(t, "voter1 voter2 voter3 follower1<voter3", func(t *testing.T, c *testCluster) {
		getFollower := func() *Node {
			view, err := c.nodes["voter1"].server.GetView()
			require.NoError(t, err)
			return view.Nodes[len(view.Nodes)-1]
		}
		c.network.Isolate("follower1")
		time.Sleep(time.Minute)
		require.Equal(t, "voter3", getFollower().Upstream)
		c.nodes["voter3"].stop()
		c.startNode("voter3")
		time.Sleep(time.Minute)
		follower := getFollower()
		require.Equal(t, []any{HealthOffline, "voter3"}, []any{follower.Health, follower.Upstream})
		require.Greater(t, *follower.ContactAge, 2*time.Minute)
	})
}
