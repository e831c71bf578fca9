package feed

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
)

func newTruckClient(name string, truckNumber int) membership.Member {
	return membership.Member{
		Name: name, Key: identity.GeneratePrivateKey().Public(), Role: membership.RoleClient,
		Read: membership.Prefixes{fmt.Sprintf("truck/%d/", truckNumber)},
	}
}

// editMembers commits a change as the leader would, and returns its raft index.
func (c *testCluster) editMembers(removedNames []string, added ...membership.Member) uint64 {
	next, err := c.members.Edit(removedNames, nil, added)
	require.NoError(c.t, err)
	batch := &record.Batch{}
	batch.SetMembers(c.members, next)
	c.members = next
	return c.commit(batch)
}

func (n *testNode) hasMember(name string) bool { return n.store.Members().FindByName(name) != nil }

func TestLeafGetsOnlyTheMemberChangesThatAffectIt(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		voter, leaves := c.addNode(membership.RoleVoter, ""), c.addNodes(2, membership.RoleLeaf)
		c.start()
		c.checkConverges(5*time.Second, leaves...)
		require.Equal(t, []membership.Member{*c.members.FindByKey(voter.Key), leaves[0].Member},
			leaves[0].store.Members().Members())

		c.waitForIndex(5*time.Second, c.editMembers(nil, newTruckClient("app", 0)), leaves...)
		require.True(t, leaves[0].hasMember("app"))
		require.EqualValues(t, 1, leaves[1].store.Members().Version())

		// The revocation is not the last change, and the leaf is away for both.
		leaves[0].stop()
		leaves[1].stop()
		c.editMembers([]string{"app"})
		raftIndex := c.editMembers(nil, newTruckClient("other", 7))
		leaves[0].start()
		leaves[1].start()
		c.waitForIndex(5*time.Second, raftIndex, leaves...)
		require.Equal(t, 2, leaves[0].store.Members().Len())
		require.EqualValues(t, 1, leaves[1].store.Members().Version())
		require.EqualValues(t, 1, leaves[1].transport.Members().Version())
	})
}

func TestLeafOfVersion2GetsItsProjectionAtEveryChange(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNode(membership.RoleVoter, "")
		leaf := c.addNodes(2, membership.RoleLeaf)[0]
		leaf.maxVersion = version.V2
		c.start()
		c.checkConverges(5*time.Second, leaf)
		c.waitForIndex(5*time.Second, c.editMembers(nil, newTruckClient("other", 1)), leaf)
		require.EqualValues(t, 2, leaf.store.Members().Version())
	})
}

func TestLeafNarrowsAWholeList(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNode(membership.RoleVoter, "")
		leaf := c.addNodes(2, membership.RoleLeaf)[0]
		c.start()
		c.checkConverges(5*time.Second, leaf)
		whole, err := c.members.Edit(nil, nil, []membership.Member{newTruckClient("other", 1)})
		require.NoError(t, err)
		leaf.subscriber.receiver.learnMembers(whole) // as from an upstream of version 2
		require.EqualValues(t, 2, leaf.transport.Members().Version())
		require.Equal(t, 2, leaf.transport.Members().Len())
	})
}

func TestLargeListReachesNodesAsDeltas(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNode(membership.RoleVoter, "")
		follower, relay := c.addNode(membership.RoleFollower, ""), c.addNode(membership.RoleRelay, "")
		oldFollower, oldLeaf := c.addNode(membership.RoleFollower, ""), c.addNodes(1, membership.RoleLeaf)[0]
		oldFollower.maxVersion, oldLeaf.maxVersion = version.V2, version.V2
		c.start()
		c.checkConverges(5*time.Second, follower, oldFollower, oldLeaf)
		var added []membership.Member
		for number := range membership.MaxVersion2Members {
			key := identity.Key{1, byte(number), byte(number >> 8)}
			added = append(added, membership.Member{Name: fmt.Sprint("c", number), Key: key, Role: membership.RoleClient})
		}
		c.waitForIndex(time.Minute, c.editMembers(nil, added...), follower, relay, oldLeaf)

		raftIndex := c.editMembers([]string{"c5"}, newTruckClient("app", 0))
		c.waitForIndex(time.Minute, raftIndex, follower, relay, oldLeaf)
		for _, node := range []*testNode{follower, relay, oldLeaf} {
			entries, err := node.log.Read(raftIndex, raftIndex, 0)
			require.NoError(t, err)
			require.Less(t, len(entries[0].Data), 1<<10, node.Name)
			require.True(t, node.hasMember("app") && !node.hasMember("c5"), node.Name)
		}
		follower.stop()
		follower.start()
		c.checkConverges(time.Minute, follower)
		require.Equal(t, c.members.Append(nil), follower.store.Members().Append(nil))

		require.EqualValues(t, 1, oldFollower.store.Members().Version())
		c.waitUntil(time.Minute, "the follower of version 2 learns the cause", func() bool {
			return strings.Contains(oldFollower.subscriber.GetStatus().Error, "upgrade this follower")
		})
		oldFollower.stop()
		oldFollower.maxVersion = version.V3
		oldFollower.start()
		c.checkConverges(time.Minute, oldFollower)
	})
}

func TestLaggingUpstreamUndoesNoRevocationOnALeaf(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		current, lagging := c.addNode(membership.RoleVoter, ""), c.addNode(membership.RoleVoter, "")
		leaf := c.addNodes(1, membership.RoleLeaf)[0]
		c.start()
		c.put(1<<20, "truck/0/map") // a snapshot would be larger than the replay
		c.checkConverges(time.Minute, leaf)
		leaf.stop()
		c.editMembers(nil, newTruckClient("app", 0))
		for number := range 16 {
			c.put(16<<10, fmt.Sprint("truck/0/", number))
		}
		laggingIndex := c.editMembers(nil, newTruckClient("other", 0))
		lagging.isCutOff.Store(true)
		c.editMembers([]string{"app"})

		// The first entry of the replay has the newest list.
		c.network.SetBandwidth(current.host, leaf.host, 32<<10)
		c.network.Isolate(lagging.host)
		leaf.start()
		c.waitUntil(time.Minute, "the leaf has the newest list", func() bool {
			return leaf.store.Members().Version() == c.members.Version()
		})
		c.network.Isolate(current.host)
		require.Less(t, leaf.store.Position().RaftIndex, laggingIndex)
		c.network.Rejoin(lagging.host)
		c.waitForIndex(time.Minute, laggingIndex, leaf)
		require.False(t, leaf.hasMember("app"))
		leaf.stop()
		leaf.start()
		require.False(t, leaf.hasMember("app"))
	})
}
