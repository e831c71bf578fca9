package feed

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/fleetlag"
)

func (c *testCluster) addFeedServers(count int) []*testNode {
	servers := c.addNodes(count, follower, testSites...)
	for _, server := range servers {
		server.FeedServer = true
	}
	return servers
}

// serverCluster has two voters and two feed servers in each site, under a load that makes its leaves busy.
type serverCluster struct {
	*testCluster
	voters, servers, depots, leaves, fleet []*testNode
}

func newServerCluster(c *testCluster) *serverCluster {
	s := &serverCluster{testCluster: c, voters: c.addNodes(6, voter, testSites...), servers: c.addFeedServers(6)}
	s.depots, s.leaves = c.addNodes(9, follower, testSites...), c.addNodes(3, leaf, testSites...)
	s.fleet = slices.Concat(s.depots, s.leaves)
	c.useFastDisks()
	return s
}

func (s *serverCluster) startUnderLoad(stopped ...*testNode) (stopLoad func()) {
	s.start(stopped...)
	stopLoad = s.startLoad(20*time.Millisecond, len(s.leaves), 100)
	s.t.Cleanup(stopLoad)
	s.waitUntil(30*time.Second, "the fleet is on the feed servers, with its standbys", func() bool {
		return s.isFleetOnServers() && !slices.ContainsFunc(s.fleet, func(node *testNode) bool {
			expectedCount := standbyServerCount
			if node.Role == leaf {
				expectedCount = 1
			}
			return node.subscriber.GetStatus().NeighborCount != expectedCount
		})
	})
	return stopLoad
}

// isFleetOnServers reports whether feed servers feed the fleet, and no voter or depot has any stream of it.
func (s *serverCluster) isFleetOnServers() bool {
	for _, node := range s.fleet {
		if upstream := node.findUpstream(); upstream == nil || !upstream.FeedServer {
			return false
		}
	}
	for _, node := range slices.Concat(s.voters, s.depots) {
		for _, c := range slices.Concat(node.server.children.listChildren(), node.server.neighbors.listChildren()) {
			if c.role != membership.RoleRelay && !node.server.isFeedServer(c.key) {
				return false
			}
		}
	}
	return true
}

// measureMaxLag returns the longest time for which one of nodes lacked a committed entry, within duration.
func (s *serverCluster) measureMaxLag(duration time.Duration, nodes []*testNode) (maxLag time.Duration) {
	var samples []indexSample
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(testDelay) {
		samples = append(samples, indexSample{time: time.Now(), raftIndex: s.lastIndex.Load()})
		for _, node := range nodes {
			appliedIndex := node.store.Position().RaftIndex
			isMissing := func(sample indexSample) bool { return sample.raftIndex > appliedIndex }
			if first := slices.IndexFunc(samples, isMissing); first >= 0 {
				maxLag = max(maxLag, time.Since(samples[first].time))
			}
		}
	}
	return maxLag
}

func TestFleetMeetsLagTargetWhileFeedServersFail(t *testing.T) {
	skipUnderRace(t)
	for name, injectFault := range map[string]func(s *serverCluster, server *testNode){
		"dead":   func(_ *serverCluster, server *testNode) { server.stop() },
		"silent": func(s *serverCluster, server *testNode) { s.network.Isolate(server.host) },
		"lagging": func(s *serverCluster, server *testNode) {
			for _, other := range slices.Concat(s.voters, s.servers) {
				s.network.SetDelay(other.host, server.host, 400*time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, c *testCluster) {
				s := newServerCluster(c)
				stopLoad := s.startUnderLoad()
				defer stopLoad()
				site := s.leaves[0].findUpstream().Site
				for _, server := range s.servers {
					if server.Site == site {
						injectFault(s, server)
					}
				}
				require.LessOrEqual(t, s.measureMaxLag(8*time.Second, s.fleet), fleetlag.Limit)
				require.True(t, s.isFleetOnServers())
			})
		})
	}
}

// runWithAndWithoutRelay covers both ways in which a node learns that its own link works.
func runWithAndWithoutRelay(t *testing.T, test func(t *testing.T, s *serverCluster)) {
	skipUnderRace(t)
	for relayCount := range 2 {
		t.Run(fmt.Sprint("relays=", relayCount), func(t *testing.T) {
			runTest(t, func(t *testing.T, c *testCluster) {
				s := newServerCluster(c)
				c.addNodes(relayCount, membership.RoleRelay, testSites...)
				test(t, s)
			})
		})
	}
}

func TestFleetFallsBackToTreeAndReturns(t *testing.T) {
	runWithAndWithoutRelay(t, func(t *testing.T, s *serverCluster) {
		stopLoad := s.startUnderLoad()
		for _, server := range s.servers {
			s.network.Isolate(server.host)
		}
		time.Sleep(7 * time.Second)
		maxLag := s.measureMaxLag(2*time.Second, s.fleet)
		stopLoad()
		require.LessOrEqual(t, maxLag, fleetlag.Limit)
		s.network.Heal()
		s.waitUntil(time.Minute, "the fleet is on the feed servers again", s.isFleetOnServers)
		s.put(100, "truck/0/last")
		s.checkConverges(time.Second, s.fleet...)
	})
}

func TestMarkingFeedServersMovesTheFleet(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		s := newServerCluster(c)
		for _, server := range s.servers {
			server.FeedServer = false
		}
		c.start()
		c.checkConverges(time.Minute, slices.Concat(s.servers, s.fleet)...)
		for _, server := range s.servers {
			server.FeedServer = true
		}
		members := slices.Clone(c.members.Members())
		for index := range members {
			members[index].FeedServer = c.nodes[index].FeedServer
		}
		c.commitMembers(members)
		c.waitUntil(time.Minute, "the fleet is on the feed servers", s.isFleetOnServers)
	})
}

func TestReturningNodeDoesNotFallBack(t *testing.T) {
	runWithAndWithoutRelay(t, func(t *testing.T, s *serverCluster) {
		s.start()
		s.waitUntil(30*time.Second, "the fleet is on the feed servers", s.isFleetOnServers)
		for _, node := range s.fleet {
			s.network.Isolate(node.host)
		}
		time.Sleep(4 * time.Second)
		for _, node := range s.fleet {
			time.Sleep(370 * time.Millisecond)
			s.network.Rejoin(node.host)
			s.waitUntil(3*time.Second, "the node has an upstream", func() bool { return node.findUpstream() != nil })
			require.True(t, node.findUpstream().FeedServer, node.Name)
		}
	})
}

func TestPinnedLeafPrefersItsDepotAndThenFeedServer(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		s := newServerCluster(c)
		truck, depot := s.leaves[0], s.depots[1]
		truck.pinnedUpstream = depot.Name
		c.start()
		c.waitUntil(30*time.Second, "the depot feeds the leaf", func() bool { return truck.findUpstream() == depot })
		depot.stop()
		c.waitUntil(3*time.Second, "another node feeds the leaf", func() bool {
			return truck.findUpstream() != nil && truck.findUpstream() != depot
		})
		require.True(t, truck.findUpstream().FeedServer)
	})
}

func TestRestartedFeedServerRegainsItsShare(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNodes(3, voter, "A")
		servers, depots := c.addFeedServers(2), c.addNodes(12, follower, "A")
		servers[1].Site = "A"
		c.useFastDisks()
		c.start(servers[1])
		c.checkConverges(time.Minute, depots...)
		servers[1].start()
		c.waitUntil(2*time.Minute, "each server feeds about half", func() bool {
			return servers[0].server.GetStatus().FollowerCount <= 7 && servers[1].server.GetStatus().FollowerCount >= 5
		})
	})
}

func TestIdleLeafLeavesLaggingFeedServer(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		s := newServerCluster(c)
		truck := c.addNode(leaf, "A", "idle/")
		// Listed leaves that never start keep the share of each server above its load.
		absent := c.addNodes(20, leaf, testSites...)
		var slowServer atomic.Pointer[testNode]
		for _, server := range s.servers {
			server.observeDisk = func(operation errorfs.Op) error {
				if slowServer.Load() == server && operation.Kind == errorfs.OpFileSyncData {
					time.Sleep(300 * time.Millisecond)
				}
				return nil
			}
		}
		defer s.startUnderLoad(absent...)()
		c.waitUntil(10*time.Second, "a feed server feeds the leaf", func() bool {
			return truck.findUpstream() != nil && truck.findUpstream().FeedServer
		})
		lagging := truck.findUpstream()
		slowServer.Store(lagging)
		defer slowServer.Store(nil)
		c.waitUntil(15*time.Second, "the leaf has moved", func() bool {
			require.False(t, lagging.server.isStale())
			return truck.findUpstream() != lagging
		})
		require.True(t, truck.findUpstream().FeedServer)
	})
}
