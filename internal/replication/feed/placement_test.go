package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
)

func (c *testCluster) waitForUpstreamRole(timeout time.Duration, role membership.Role, nodes ...*testNode) {
	c.t.Helper()
	c.waitUntil(timeout, fmt.Sprint("each node uses a ", role), func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool {
			upstream := node.findUpstream()
			return upstream == nil || upstream.Role != role || upstream == c.leader.Load()
		})
	})
}

func TestLeafUsesAFollowerOnlyWhileNoOtherVoterIsReachable(t *testing.T) {
	t.Parallel()
	for _, leafVersion := range []version.Protocol{version.V2, version.Current} {
		t.Run(fmt.Sprint(leafVersion), func(t *testing.T) {
			runTest(t, func(t *testing.T, c *testCluster) {
				voters, truck := c.addNodes(3, voter), c.addNode(leaf, "", "a")
				c.addNode(follower, "")
				truck.maxVersion = leafVersion
				c.start()
				c.waitForUpstreamRole(5*time.Second, voter, truck)
				c.network.Partition([]string{truck.host}, []string{voters[1].host, voters[2].host})
				c.waitForUpstreamRole(5*time.Second, follower, truck)
				c.put(10, "a")
				c.checkConverges(time.Second, truck)
				c.network.Heal()
				c.waitForUpstreamRole(time.Minute, voter, truck)
			})
		})
	}
}

func TestLongReplayOfALeafComesFromAFollower(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		voters, depot, truck := c.addNodes(3, voter), c.addNode(follower, ""), c.addNode(leaf, "", "a")
		for _, node := range c.nodes {
			node.longReplayBytes = 1 << 20
		}
		c.useFastDisks()
		c.start()
		c.checkConverges(5*time.Second, depot, truck)
		truck.stop()
		c.preload("a", 2<<20)
		c.checkConverges(5*time.Second, depot)
		truck.start()
		c.checkConverges(5*time.Second, truck)
		require.Greater(t, readCounter(t, depot.server.metrics.sentBytes), float64(2<<20))
		c.waitForUpstreamRole(10*time.Second, voter, truck)
		require.Zero(t, voters[0].server.GetStatus())
	})
}

func TestLeavesSpreadOverVotersThatReturn(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		voters, leaves := c.addNodes(3, voter), c.addNodes(16, leaf)
		c.start(voters[2])
		countLeaves := func() int { return voters[1].server.GetStatus().LeafCount }
		c.waitUntil(time.Minute, "one voter has every leaf", func() bool { return countLeaves() == len(leaves) })
		voters[2].start()
		c.put(10, "a")
		c.waitUntil(10*time.Minute, "it has at most 1.25 times its share", func() bool {
			return countLeaves() <= 10+crowdingMargin
		})
	})
}

func TestLeavesBeyondTheVotersCapacityBelongOnFollowers(t *testing.T) {
	var members []membership.Member
	for index, role := range slices.Concat(
		slices.Repeat([]membership.Role{voter}, 7), []membership.Role{follower}, slices.Repeat([]membership.Role{leaf}, 9600),
	) {
		key := identity.Key{3: byte(index), 2: byte(index >> 8), 4: 1}
		members = append(members, membership.Member{Name: fmt.Sprint("node-", index), Key: key, Role: role})
	}
	list, err := membership.NewList(members)
	require.NoError(t, err)
	fleet, voterLeafCount := newRoster(list), 0
	for _, child := range list.FilterByRole(leaf) {
		belongsOnVoter := fleet.isPreferredForLeaf(placement{child: child}, list.FilterByRole(voter)[0])
		require.NotEqual(t, belongsOnVoter, fleet.isPreferredForLeaf(placement{child: child}, list.FilterByRole(follower)[0]))
		if belongsOnVoter {
			voterLeafCount++
		}
	}
	require.InEpsilon(t, 6*leavesPerVoter, voterLeafCount, 0.05)
}
