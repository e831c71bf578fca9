package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

// runInLargeFleet runs test with two leaves that take the fleet for 30,000. Only the first may fall back.
func runInLargeFleet(t *testing.T, test func(s *serverCluster)) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		s := &serverCluster{testCluster: c, voters: c.addNodes(3, voter, testSites...), servers: c.addFeedServers(3)}
		c.addNodes(1, membership.RoleRelay, testSites...)
		s.leaves = c.addNodes(2, leaf, testSites...)
		s.fleet = s.leaves
		c.start()
		c.waitUntil(time.Minute, "the leaves are on the feed servers", s.isFleetOnServers)
		time.Sleep(time.Minute)
		for index, node := range s.leaves {
			share := node.subscriber.receiver.fleetShare
			require.EqualValues(t, len(s.leaves), share.leafCount.Load())
			share.leafCount.Store(30_000)
			share.rank = float64(index) / 2
			limits := transport.RedialLimits{IsEnabled: !share.mayFallBack(), IsUpstreamDirect: true}
			node.transport.SetRedialLimits(limits)
		}
		test(s)
	})
}

func (s *serverCluster) requireNoContactWithVoters(node *testNode) {
	for _, other := range s.voters {
		peer, isConnected := node.transport.GetPeer(other.Key)
		require.False(s.t, isConnected || !peer.LastContact.IsZero(), "%s has dialed %s", node.Name, other.Name)
	}
}

func TestFewLeavesOfALargeFleetFallBack(t *testing.T) {
	runInLargeFleet(t, func(s *serverCluster) {
		for _, server := range s.servers {
			server.stop()
		}
		time.Sleep(relayedProbeDelay - time.Second)
		require.NotNil(s.t, s.leaves[0].findUpstream())
		require.Nil(s.t, s.leaves[1].findUpstream())
		s.requireNoContactWithVoters(s.leaves[1])

		for _, server := range s.servers {
			server.FeedServer = false
		}
		s.commitMembers(s.listMembers())
		for deadline := time.Now().Add(11 * time.Minute); s.leaves[1].findUpstream() == nil; time.Sleep(time.Second) {
			require.True(s.t, time.Now().Before(deadline), "no probe has shown that the list has no feed server")
		}
	})
}

func TestLeavesOfALargeFleetStayAwayFromVotersWithoutAQuorum(t *testing.T) {
	runInLargeFleet(t, func(s *serverCluster) {
		for _, node := range s.voters {
			node.isCutOff.Store(true)
		}
		time.Sleep(30 * time.Second)
		s.requireNoContactWithVoters(s.leaves[1])
	})
}

func TestLeafOfALargeFleetDialsLessInAnOutage(t *testing.T) {
	runInLargeFleet(t, func(s *serverCluster) {
		for _, node := range s.leaves {
			s.network.Isolate(node.host)
		}
		time.Sleep(5 * time.Minute) // an idle leaf notices at its next poll
		var dialCounts [2]int
		for index, node := range s.leaves {
			dialCounts[index] = -s.network.Host(node.host).GetDialCount()
		}
		time.Sleep(time.Minute)
		for index, node := range s.leaves {
			dialCounts[index] += s.network.Host(node.host).GetDialCount()
		}
		s.t.Logf("dials in a minute: %d without limits, %d with", dialCounts[0], dialCounts[1])
		require.Less(s.t, dialCounts[1], 7*60)
		require.Less(s.t, dialCounts[1], dialCounts[0])

		s.network.Heal()
		time.Sleep(2 * time.Second)
		require.NotNil(s.t, s.leaves[1].findUpstream())
	})
}

func TestLeafOfALargeFleetReplacesItsFeedServerWithOneHandshake(t *testing.T) {
	runInLargeFleet(t, func(s *serverCluster) {
		node := s.leaves[1]
		startCount := node.transport.HandshakeCount()
		lost := node.findUpstream()
		lost.stop()
		time.Sleep(2 * time.Second)
		require.NotNil(s.t, node.findUpstream())
		require.NotEqual(s.t, lost.Key, node.findUpstream().Key)
		require.EqualValues(s.t, 1, node.transport.HandshakeCount()-startCount)
	})
}
