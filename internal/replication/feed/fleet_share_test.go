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
	runInLargeFleetWith(t, largeFleetLayout{serverCount: 3, relayCount: 1}, func(s *serverCluster) {
		s.leaves[1].subscriber.receiver.fleetShare.rank = 0.5 // so only leafCount prevents its fallback
		test(s)
	})
}

type largeFleetLayout struct {
	serverCount, relayCount int
	isRelayOnly             bool // the second leaf
}

func runInLargeFleetWith(t *testing.T, layout largeFleetLayout, test func(s *serverCluster)) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		s := &serverCluster{testCluster: c, voters: c.addNodes(3, voter, testSites...)}
		s.servers = c.addFeedServers(layout.serverCount)
		c.addNodes(layout.relayCount, membership.RoleRelay, testSites...)
		s.leaves = c.addNodes(2, leaf, testSites...)
		s.leaves[1].isRelayOnly = layout.isRelayOnly
		s.fleet = s.leaves
		c.start()
		c.waitUntil(time.Minute, "the leaves are on the feed servers", s.isFleetOnServers)
		time.Sleep(time.Minute)
		for index, node := range s.leaves {
			share := node.subscriber.receiver.fleetShare
			require.EqualValues(t, len(s.leaves), share.leafCount.Load())
			share.leafCount.Store(30_000)
			share.rank = float64(index * fallbackLeafCount) // a new subscription restores the true leafCount
			limits := transport.RedialLimits{IsEnabled: !share.mayFallBack(), IsUpstreamDirect: !node.isRelayOnly}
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
	// With the rank of runInLargeFleet, the new subscription would end the leaf's limits, and it would dial a standby.
	runInLargeFleetWith(t, largeFleetLayout{serverCount: 3, relayCount: 1}, func(s *serverCluster) {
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

func TestLeafOfALargeFleetSoonTriesAnotherSite(t *testing.T) {
	runInLargeFleetWith(t, largeFleetLayout{serverCount: 15, relayCount: 1}, func(s *serverCluster) {
		node := s.leaves[1]
		lost := node.findUpstream()
		for _, server := range s.servers {
			if server.Site == lost.Site && server != lost {
				s.network.Isolate(server.host)
			}
		}
		lost.stop()
		startTime := time.Now()
		s.waitUntil(30*time.Second, "the leaf is on another feed server", func() bool {
			return node.findUpstream() != nil && node.findUpstream() != lost
		})
		require.Less(s.t, time.Since(startTime), 3*fleetJoinStagger)
	})
}

func TestLeafOfALargeFleetReturnsFromALongOutageAtOnceWithFewHandshakes(t *testing.T) {
	runInLargeFleetWith(t, largeFleetLayout{serverCount: 6, relayCount: 3}, func(s *serverCluster) {
		const outageCount = 8
		node := s.leaves[1]
		startCount := node.transport.HandshakeCount()
		for step := range outageCount { // the outages end in different phases of the 5 s of an attempt
			s.network.Isolate(node.host)
			time.Sleep(14*time.Second + time.Duration(step)*700*time.Millisecond)
			s.network.Heal()
			s.waitUntil(minRetryDelay+20*testDelay, "the leaf has an upstream", func() bool {
				return node.findUpstream() != nil
			})
			time.Sleep(3 * time.Second)
		}
		handshakeCount := int(node.transport.HandshakeCount() - startCount)
		s.t.Logf("%d handshakes in %d outages", handshakeCount, outageCount)
		require.LessOrEqual(s.t, handshakeCount, 5*outageCount/2) // a return that reaches every relay costs 4
	})
}

func TestRelayedLeafOfALargeFleetWaitsForABusyFeedServer(t *testing.T) {
	runInLargeFleetWith(t, largeFleetLayout{serverCount: 9, relayCount: 6, isRelayOnly: true}, func(s *serverCluster) {
		node := s.leaves[1]
		s.network.SetAccessDelay(node.host, 40*time.Millisecond)
		for _, server := range s.servers {
			s.network.SetAccessDelay(server.host, 150*time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		startCount := node.transport.HandshakeCount()
		s.network.Reset(node.host)
		time.Sleep(10 * time.Second)
		require.NotNil(s.t, node.findUpstream())
		// One is for the circuit, and two are for the relays at which the leaf reserves its next one.
		// Rarely the search starts a second circuit. A dial that asks every relay costs 8 or more.
		require.LessOrEqual(s.t, int(node.transport.HandshakeCount()-startCount), 6)
	})
}

func TestLeafOfALargeFleetStillFindsARelayAfterAnOutage(t *testing.T) {
	runInLargeFleetWith(t, largeFleetLayout{serverCount: 3, relayCount: 2}, func(s *serverCluster) {
		node := s.leaves[1]
		s.network.Isolate(node.host)
		time.Sleep(25 * time.Second)
		for _, server := range s.servers {
			s.network.Partition([]string{node.host}, []string{server.host})
		}
		s.network.SetAccessDelay(node.host, 300*time.Millisecond) // every connect counts as hung
		s.network.Rejoin(node.host)
		s.waitUntil(30*time.Second, "the leaf has an upstream", func() bool { return node.findUpstream() != nil })
	})
}
