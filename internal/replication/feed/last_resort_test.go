package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/snapshot"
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

// attachToOfflineDepot cuts truck and depot off from voters, and waits until depot feeds truck.
func (c *testCluster) attachToOfflineDepot(truck, depot *testNode, voters []*testNode) (restoreLink func()) {
	setBlocked := func(node *testNode, isBlocked bool) {
		for _, other := range voters {
			c.network.SetBlocked(node.host, other.host, isBlocked)
			c.network.SetBlocked(other.host, node.host, isBlocked)
		}
	}
	setBlocked(depot, true)
	setBlocked(truck, true)
	c.waitUntil(2*time.Minute, "the leaf is on the stale depot", func() bool {
		return truck.findUpstream() == depot && depot.server.isStale()
	})
	return func() { setBlocked(truck, false) }
}

func TestIdleLeafLeavesAStaleUpstreamAfterALongOutage(t *testing.T) {
	for isMetered, timeout := range map[bool]time.Duration{false: 10 * time.Second, true: 30 * time.Second} {
		t.Run(fmt.Sprint("metered=", isMetered), func(t *testing.T) {
			runTest(t, func(t *testing.T, c *testCluster) {
				voters, depot, truck := c.addNodes(2, voter), c.addNode(follower, ""), c.addNode(leaf, "", "own/")
				truck.isMetered = isMetered
				c.start()
				c.checkConverges(10*time.Second, depot, truck)
				for range 3 { // the delay between two searches is random
					restoreLink := c.attachToOfflineDepot(truck, depot, voters)
					time.Sleep(5 * time.Minute)
					restoreLink()
					c.waitUntil(timeout, "the leaf is on a voter", func() bool {
						return slices.Contains(voters, truck.findUpstream())
					})
				}
			})
		})
	}
}

func TestMeteredLeafReturnsToAFeedServerAfterALongOutage(t *testing.T) {
	for outage, timeout := range map[time.Duration]time.Duration{
		3 * time.Minute: 20 * time.Second, 20 * time.Minute: 125 * time.Second,
	} {
		t.Run(outage.String(), func(t *testing.T) {
			if outage > 3*time.Minute {
				skipUnderRace(t)
			}
			runTest(t, func(t *testing.T, c *testCluster) {
				c.addNodes(2, voter)
				server, truck := c.addFeedServers(1)[0], c.addNode(leaf, "", "own/")
				truck.isMetered = true
				c.start(server)
				c.checkConverges(time.Minute, truck)
				host := c.network.Host(truck.host)
				time.Sleep(outage / 2)
				dialCount := host.GetDialCount()
				time.Sleep(outage / 2)
				require.Less(t, host.GetDialCount()-dialCount, 50) // two for each search, at the shortest delays
				server.start()
				c.waitUntil(timeout, "the leaf is on the feed server", func() bool { return truck.findUpstream() == server })
			})
		})
	}
}

func TestLeafGivesUpItsStagedSnapshotToLeaveAStaleUpstream(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		voters, depot, truck := c.addNodes(2, voter), c.addNode(follower, ""), c.addNode(leaf, "", "own/")
		for _, node := range voters {
			node.retentionBytes = 1 << 20
		}
		c.useFastDisks()
		c.start(truck)
		c.checkConverges(10*time.Second, depot)
		for _, node := range voters {
			c.network.Partition([]string{depot.host}, []string{node.host})
		}
		c.preload("own/", 2<<20)
		c.limitDownlink(truck, 200<<10)
		time.Sleep(10 * time.Second)
		truck.start()
		c.waitUntil(time.Minute, "the snapshot advances", func() bool { return getDoneBytes(truck) > 200<<10 })
		restoreLink := c.attachToOfflineDepot(truck, depot, voters)
		stagedIndex, _ := truck.store.GetStagedProgress()
		require.NotZero(t, stagedIndex)
		time.Sleep(snapshot.ResumeTimeout + time.Minute)
		c.preload("other/", 4<<20)
		for _, node := range voters {
			require.Greater(t, node.compactLog(), stagedIndex)
		}
		restoreLink()
		c.checkConverges(time.Minute, truck)
	})
}
