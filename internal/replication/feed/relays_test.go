package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/fleetlag"
)

// relayedLogRate is the bytes per second that runWithRelayedDepots logs.
const relayedLogRate = 100_000

// runWithRelayedDepots starts one feed server, relays in its site, and depots that use only relays.
func runWithRelayedDepots(t *testing.T, depotCount int, test func(s *serverCluster, relays []*testNode)) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		s := &serverCluster{testCluster: c, voters: c.addNodes(1, voter, testSites[0]), servers: c.addFeedServers(1)}
		relays := c.addNodes(4, membership.RoleRelay, testSites[0])
		s.depots = c.addNodes(depotCount, follower, testSites[0])
		for _, depot := range s.depots {
			depot.isRelayOnly, depot.Addresses = true, nil
		}
		c.useFastDisks()
		c.start()
		defer c.startLoad(20*time.Millisecond, 1, relayedLogRate/50)()
		c.waitUntil(time.Minute, "the feed server has every depot", func() bool {
			return len(s.servers[0].server.children.listChildren()) == depotCount
		})
		time.Sleep(5 * time.Second)
		test(s, relays)
	})
}

// getFeedRelay returns the relay through which the node's upstream feeds it.
func (n *testNode) getFeedRelay() identity.Key {
	peer, _ := n.transport.GetPeer(n.subscriber.GetStatus().Upstream)
	return peer.Connections[len(peer.Connections)-1].Relay
}

func findRelay(relays []*testNode, key identity.Key) *testNode {
	for _, relay := range relays {
		if relay.Key == key {
			return relay
		}
	}
	return nil
}

func TestCircuitsToOneFeedServerUseSeveralRelays(t *testing.T) {
	runWithRelayedDepots(t, 12, func(s *serverCluster, _ []*testNode) {
		usedRelays := map[identity.Key]bool{}
		for _, depot := range s.depots {
			usedRelays[depot.getFeedRelay()] = true
		}
		require.Greater(s.t, len(usedRelays), 1)
	})
}

func TestDepotLeavesASlowRelay(t *testing.T) {
	runWithRelayedDepots(t, 1, func(s *serverCluster, relays []*testNode) {
		depot := s.depots[0]
		slowRelay := findRelay(relays, depot.getFeedRelay())
		s.network.SetUplink(slowRelay.host, relayedLogRate*9/10)
		time.Sleep(10 * time.Second)
		require.NotEqual(s.t, slowRelay.Key, depot.getFeedRelay())
		require.LessOrEqual(s.t, s.measureMaxLag(5*time.Second, s.depots), fleetlag.Limit)
	})
}

func TestDepotWithASlowLinkKeepsItsRelay(t *testing.T) {
	runWithRelayedDepots(t, 1, func(s *serverCluster, _ []*testNode) {
		depot := s.depots[0]
		handshakeCount := depot.transport.HandshakeCount()
		s.network.SetDownlink(depot.host, relayedLogRate*9/10)
		time.Sleep(30 * time.Second)
		require.Greater(s.t, s.measureMaxLag(time.Second, s.depots), fleetlag.Limit)
		require.Equal(s.t, handshakeCount, depot.transport.HandshakeCount())
	})
}

func TestLeafThatReachesOneRelayIsServed(t *testing.T) {
	for _, serverCount := range []int{0, 1} {
		t.Run(fmt.Sprint("feed servers=", serverCount), func(t *testing.T) {
			runTest(t, func(_ *testing.T, c *testCluster) { checkOneRelayIsEnough(c, serverCount) })
		})
	}
}

func checkOneRelayIsEnough(c *testCluster, serverCount int) {
	c.addNode(voter, testSites[0])
	c.addFeedServers(serverCount)
	relays, leaves := c.addNodes(4, membership.RoleRelay, testSites...), c.addNodes(4, leaf, testSites...)
	for index, node := range leaves {
		node.isRelayOnly, node.Addresses = true, nil
		for _, relay := range relays {
			c.network.SetBlocked(node.host, relay.host, relay != relays[index])
		}
	}
	c.start()
	c.waitForIndex(30*time.Second, c.put(10, "truck/0/a"), leaves...)
	c.waitUntil(time.Minute, "any feed server has every leaf", func() bool {
		return serverCount == 0 || !slices.ContainsFunc(leaves, func(node *testNode) bool {
			upstream := node.findUpstream()
			return upstream == nil || !upstream.FeedServer
		})
	})
}
