package transport_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

// checkRemovalAfterDials dials the voters for well over the time that the detection takes.
func (n *node) checkRemovalAfterDials() error {
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); {
		n.dialSeeds()
	}
	return n.CheckRemoval()
}

func TestNodeThatMissedItsRemovalLearnsOfIt(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"voter3", "follower1", "leaf1", "relay1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, "voter1 voter2 voter3 follower1 leaf1 relay1", func(t *testing.T, c *cluster) {
				c.startAll()
				outdated := c.members
				require.NoError(t, c.nodes[name].checkRemovalAfterDials())
				c.nodes[name].shutDown()
				c.changeMembers(removeMember(name))
				removed := c.startWithMembers(name, outdated)
				require.ErrorIs(t, removed.checkRemovalAfterDials(), transport.ErrRemoved)
				<-removed.Removed()
			})
		})
	}
}

func TestRemovedVoterLearnsOfItFromARelayAlone(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 relay1", func(t *testing.T, c *cluster) {
		c.startAll()
		outdated := c.members
		c.replaceAllVoters()
		current := c.nodes["voter6"]
		removed := c.startWithMembers("voter1", outdated)
		require.ErrorIs(t, removed.checkRemovalAfterDials(), transport.ErrRemoved)
		require.False(t, removed.IsTrusted(current.key), "it needs no link after its removal")
	})
}

func TestRelayStopsANodeOnlyWithTheSignatureOfAVoter(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 leaf1", func(t *testing.T, c *cluster) {
		leaf := c.nodes["leaf1"]
		leaf.config.RelayOnly = true
		c.startAll()
		next, err := c.members.Replace(removeMember("leaf1")(slices.Clone(c.members.Members())))
		require.NoError(t, err)
		c.nodes["relay1"].SetMembers(next)
		require.NoError(t, leaf.checkRemovalAfterDials())
		c.nodes["voter1"].SetMembers(next)
		require.ErrorIs(t, leaf.checkRemovalAfterDials(), transport.ErrRemoved)
	})
}

func TestRemovedVoterRunsUntilAMajorityHasAppliedItsRemoval(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 voter4", func(t *testing.T, c *cluster) {
		c.startAll()
		next, err := c.members.Replace(removeMember("voter1")(slices.Clone(c.members.Members())))
		require.NoError(t, err)
		removed := c.nodes["voter1"]
		c.nodes["voter2"].SetMembers(next)
		require.NoError(t, removed.checkRemovalAfterDials())
		c.nodes["voter3"].SetMembers(next)
		require.ErrorIs(t, removed.checkRemovalAfterDials(), transport.ErrRemoved)
	})
}

func TestLaggingVoterDoesNotStopANewMember(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1", func(t *testing.T, c *cluster) {
		c.startAll()
		c.changeMembers(slices.Clone)
		added := c.addNode("follower1")
		next, err := c.members.Replace(addMember(added)(slices.Clone(c.members.Members())))
		require.NoError(t, err)
		added.config.Seeds = c.nodes["voter1"].config.Seeds
		require.NoError(t, c.startWithMembers("follower1", next).checkRemovalAfterDials())
	})
}

func TestEndsCloseTheCircuitsOfARemovedRelay(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 leaf1", func(t *testing.T, c *cluster) {
		leaf, voter := c.nodes["leaf1"], c.nodes["voter1"]
		leaf.config.RelayOnly = true
		c.startAll()
		stream := leaf.connect(t, voter, transport.StreamFeed)
		next, err := c.members.Replace(removeMember("relay1")(slices.Clone(c.members.Members())))
		require.NoError(t, err)
		voter.SetMembers(next) // neither the relay nor the leaf hears of it
		require.Error(t, exchangeFrame(stream))
		time.Sleep(5 * time.Second)
		_, err = leaf.tryConnect(voter, transport.StreamFeed)
		require.ErrorIs(t, err, transport.ErrUnreachable)

		leaf.SetMembers(next)
		leaf.dialSeeds()
		time.Sleep(2 * time.Second)
		require.False(t, leaf.IsTrusted(c.nodes["relay1"].key), "a seed that is known to be removed")
	})
}

func TestTruckKeysCannotLocateAnotherTruck(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 follower1 leaf7 leaf8 client7", func(t *testing.T, c *cluster) {
		c.changeMembers(func(members []membership.Member) []membership.Member {
			members[3].Read = membership.Prefixes{"config/", "truck/7/"}
			members[4].Read = membership.Prefixes{"config/", "truck/8/"}
			members[5].Read = membership.Prefixes{"config/", "truck/7/jobs/"}
			return members
		})
		c.startAll()
		own, other := c.nodes["leaf7"], c.nodes["leaf8"]
		for _, stolen := range []*node{own, c.nodes["client7"]} {
			routes, err := stolen.ProbeRoutes(context.Background(), other.key)
			require.NoError(t, err)
			require.Len(t, routes, 1, "only the relay")
			require.ErrorContains(t, routes[0].Err, "no grant to reach the leaf")
			stolen.connect(t, c.nodes["follower1"], transport.StreamRequest)
		}
		c.nodes["client7"].connect(t, own, transport.StreamRequest)
		c.nodes["follower1"].connect(t, other, transport.StreamRequest)

		own.shutDown()
		own.config.Seeds = append(slices.Clone(own.config.Seeds), other.getSeed())
		_, err := c.start("leaf7").tryConnect(other, transport.StreamRequest)
		require.ErrorContains(t, err, "no connection from another leaf")
	})
}
