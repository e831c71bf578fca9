package fleet

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

const treeLayout = "voter1 voter2 voter3 relay1<voter3 follower1<voter2 follower2<follower1 leaf1<follower2 leaf2<follower2"

func TestCollectFindsEveryNodeAndDialsOnlyVoters(t *testing.T) {
	runCluster(t, treeLayout, func(t *testing.T, c *testCluster) {
		view := c.collectView("client1")
		require.Equal(t, "voter1", view.Leader)
		require.EqualValues(t, 3, view.Term)
		require.Equal(t, []string{"voter1", "voter2", "voter3", "relay1", "follower1", "follower2", "leaf1", "leaf2"}, listNames(view.Nodes))
		require.Empty(t, view.ListProblems())
		require.Equal(t, "follower2", c.collectNode("leaf1").Upstream)
		for _, peer := range c.nodes["client1"].GetPeers() {
			require.Contains(t, []membership.Role{membership.RoleVoter, membership.RoleRelay}, c.members.FindByKey(peer.Key).Role)
		}
	})
}

func TestLagDoesNotIncludeTheAgeOfTheReport(t *testing.T) {
	runCluster(t, treeLayout, func(t *testing.T, c *testCluster) {
		for name, delay := range map[string]time.Duration{"follower1": 20, "follower2": 50, "leaf1": 300} {
			c.updateNode(name, func(n *testNode) { n.applyDelay = delay * time.Millisecond })
		}
		time.Sleep(2 * reportInterval)
		for range 10 {
			time.Sleep(reportInterval / 7)
			require.EqualValues(t, 300+3*oneWayDelay.Milliseconds(), *c.collectNode("leaf1").Lag)
		}
	})
}

func TestLeaderHasNoLagBehindADistantVoter(t *testing.T) {
	runCluster(t, "voter1 voter2 voter3", func(t *testing.T, c *testCluster) {
		c.network.SetDelay("client1", "voter3", 5*oneWayDelay)
		for _, n := range c.collectView("client1").Nodes {
			require.Zero(t, *n.Lag, n.Name)
		}
	})
}

func TestFailedNodeIsOfflineWithItsErrorUntilItReturns(t *testing.T) {
	runCluster(t, treeLayout, func(t *testing.T, c *testCluster) {
		leaf := c.nodes["leaf1"]
		leaf.server.Close()
		leaf.server.ReportFailure(leaf.server.config.GetReport(), syscall.ENOSPC)
		leaf.stop()
		for _, delay := range []time.Duration{time.Second, time.Minute} {
			time.Sleep(delay)
			row := c.collectNode("leaf1")
			require.Equal(t, []any{HealthOffline, true, "storage failed: no space left on device"}, []any{row.Health, row.HasFailed, row.Note})
		}
		c.startNode("leaf1")
		time.Sleep(2 * reportInterval)
		require.Empty(t, c.collectView("client1").ListProblems())
	})
}

func TestOfflineNodeKeepsItsLastContactThroughRestartsAndMoves(t *testing.T) {
	runCluster(t, treeLayout, func(t *testing.T, c *testCluster) {
		c.network.Isolate("leaf1")
		stopTime := time.Now()
		requireOffline := func() {
			t.Helper()
			time.Sleep(time.Minute)
			problems := c.collectView("client1").ListProblems()
			leaf := problems[len(problems)-1]
			require.Equal(t, []any{"leaf1", HealthOffline, "follower2"}, []any{leaf.Name, leaf.Health, leaf.Upstream})
			require.InDelta(t, time.Since(stopTime), *leaf.ContactAge, float64(2*reportInterval))
			require.InDelta(t, time.Since(stopTime).Milliseconds(), *leaf.Lag, float64(2*reportInterval.Milliseconds()))
		}
		requireOffline()
		c.nodes["voter2"].stop()
		c.startNode("voter2")
		requireOffline()
		c.nodes["voter2"].stop()
		c.updateNode("follower1", func(n *testNode) { n.report.Upstream = c.nodes["voter3"].key })
		requireOffline()

		// The old report stays at voter3, and loses to the new one at voter1.
		c.updateNode("leaf1", func(n *testNode) { n.report.Upstream = c.nodes["voter1"].key })
		c.network.Heal()
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"voter2"}, listNames(c.collectView("client1").ListProblems()))
		require.Equal(t, "voter1", c.collectNode("leaf1").Upstream)
	})
}

func TestSilentVoterDelaysCollectBriefly(t *testing.T) {
	runCluster(t, treeLayout, func(t *testing.T, c *testCluster) {
		c.network.Isolate("voter3")
		startTime := time.Now()
		voter := c.collectNode("voter3")
		require.Less(t, time.Since(startTime), lateReplyTimeout+20*oneWayDelay) // simulated time
		require.Equal(t, []any{HealthOffline, "no reply"}, []any{voter.Health, voter.Note})
	})
}

func TestProblemsAreOrderedByRoleAndHealth(t *testing.T) {
	runCluster(t, treeLayout, func(t *testing.T, c *testCluster) {
		c.network.Isolate("leaf1")
		c.updateNode("leaf2", func(n *testNode) { n.report.IsReady, n.report.IsCatchingUp = false, true })
		c.updateNode("follower2", func(n *testNode) { n.report.Staleness = time.Minute })
		c.updateNode("voter2", func(n *testNode) { n.applyDelay = 7 * time.Second })
		c.updateNode("voter3", func(n *testNode) { n.report.IsReady = false })
		time.Sleep(10 * time.Second)
		var actual []string
		for _, n := range c.collectView("client1").ListProblems() {
			actual = append(actual, n.Name+" "+n.FormatState())
		}
		require.Equal(t, []string{"voter3 not_ready", "voter2 lagging", "follower2 lagging", "leaf2 catching_up", "leaf1 offline"}, actual)
	})
}

func TestNarrowClientAndLeafLearnNothingAboutOtherNodes(t *testing.T) {
	runCluster(t, treeLayout, func(t *testing.T, c *testCluster) {
		view := c.collectView("client2")
		require.True(t, view.IsRestricted)
		require.Equal(t, []string{"voter1", "voter2", "voter3"}, listNames(view.Nodes))
		for _, name := range []string{"client2", "leaf1", "relay1"} {
			for _, asked := range []string{"voter2", "follower2"} {
				result := queryNode(t.Context(), c.nodes[name].Transport, c.nodes[asked].key, query{includesOthers: true})
				require.NoError(t, result.err)
				require.Len(t, result.reply.reports, 1, "%s asks %s", name, asked)
				require.Empty(t, result.reply.voter.Writes)
			}
		}
		for name, expectedCount := range map[string]int{"leaf1": 1, "follower2": 8} {
			view, err := c.nodes[name].server.GetView()
			require.NoError(t, err)
			require.Len(t, view.Nodes, expectedCount, name)
		}
	})
	require.True(t, MayViewFleet(&membership.Member{Role: membership.RoleClient, Read: membership.AllPrefixes}))
	require.False(t, MayViewFleet(&membership.Member{Role: membership.RoleLeaf, Read: membership.AllPrefixes}))
}

func TestLeafChangesOnlyItsOwnReport(t *testing.T) {
	runCluster(t, "voter1 voter2 leaf1 leaf2", func(t *testing.T, c *testCluster) {
		pushReports := func(reports ...Report) error {
			stream, err := c.nodes["leaf1"].OpenStream(t.Context(), c.nodes["voter1"].key, transport.StreamFleet)
			require.NoError(t, err)
			request := appendReports(nil, stream.Version(), reports)
			return sendRequest(t.Context(), stream, messagePush, request, func(*wire.Decoder) {})
		}
		own := Report{Key: c.nodes["leaf1"].key, Note: "\x1b[2J\nvoter1\t\xff", Upstream: c.nodes["voter2"].key, hopCount: 10_000}
		other := Report{Key: c.nodes["leaf2"].key, IsReady: true}
		require.ErrorContains(t, pushReports(other), "not that of the sender")
		require.ErrorContains(t, pushReports(own, other), "only about itself")
		require.NoError(t, pushReports(own))
		require.Nil(t, c.collectNode("leaf2").ContactAge)
		leaf := c.collectNode("leaf1")
		require.Equal(t, []string{" [2J voter1  ", "voter1"}, []string{leaf.Note, leaf.Upstream})
		time.Sleep(offlineAge + time.Second)
		require.Equal(t, HealthOffline, c.collectNode("leaf1").Health)
	})
}

func TestTableForgetsRemovedMembers(t *testing.T) {
	leaf := membership.Member{Name: "leaf", Key: identity.Key{2}, Role: membership.RoleLeaf}
	members, err := membership.NewList([]membership.Member{{Name: "voter", Key: identity.Key{1}, Role: membership.RoleVoter}, leaf})
	require.NoError(t, err)
	stored := table{entries: map[identity.Key]entry{}}
	stored.add(members, []Report{{Key: identity.Key{1}}, {Key: leaf.Key}, {Key: identity.Key{3}}})
	require.Len(t, stored.appendSince(nil, 0), 1)
	members, err = members.Replace(slices.Clone(members.Members()[:1]))
	require.NoError(t, err)
	stored.add(members, nil)
	require.Empty(t, stored.appendSince(nil, 0))
}
