package feed

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
)

var testSites = []string{"A", "B", "C"}

// checkTree verifies the invariants that hold at every instant, and returns the greatest depth.
func (c *testCluster) checkTree() (maxDepth int) {
	for _, node := range c.nodes {
		if node.server != nil {
			require.LessOrEqual(c.t, node.server.GetStatus().FollowerCount, DefaultMaxChildren)
		}
		depth := 0
		for above := node; above != nil && above.subscriber != nil; above = above.findUpstream() {
			depth++
			require.LessOrEqual(c.t, depth, len(c.nodes), "%s is below a cycle", node.Name)
		}
		maxDepth = max(maxDepth, depth)
	}
	return maxDepth
}

func countSubscriptions(nodes []*testNode) (count int) {
	for _, node := range nodes {
		count += node.subscriber.GetStatus().SubscriptionCount
	}
	return count
}

func TestTreeFormsWithPreferences(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		voters := c.addNodes(4, voter, testSites...)
		followers, leaves := c.addNodes(18, follower, testSites...), c.addNodes(9, leaf, testSites...)
		readOnly := slices.Concat(followers, leaves)
		c.start()
		c.put(10, "truck/0/a")
		c.checkConverges(10*time.Second, readOnly...)
		c.waitUntil(3*time.Minute, "every node has an upstream of the preferred kind", func() bool {
			time.Sleep(time.Second)
			return !slices.ContainsFunc(readOnly, func(node *testNode) bool {
				upstream := node.findUpstream()
				return upstream == nil || upstream == voters[0] || upstream.Site != node.Site ||
					(node.Role == leaf && upstream.Role != voter)
			})
		})
		require.LessOrEqual(t, c.checkTree(), 4)
	})
}

func TestNewLeaderShedsChildrenWithoutInterruption(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		voters := c.addNodes(2, voter)
		leaves := c.addNodes(12, leaf)
		c.start()
		c.checkConverges(5*time.Second, leaves...)
		require.Zero(t, voters[0].server.GetStatus())
		c.leader.Store(voters[1])
		time.Sleep(time.Second)
		require.Equal(t, len(leaves), voters[1].server.GetStatus().LeafCount, "a leader change must cause no stampede")
		c.waitUntil(10*time.Second, "the leader has no children", func() bool {
			c.waitForIndex(250*time.Millisecond, c.put(10, "truck/0/a"), leaves[0])
			return voters[1].server.GetStatus() == ServerStatus{}
		})
		c.checkConverges(2*time.Second, leaves...)

		voters[0].stop()
		c.put(10, "truck/0/b")
		c.checkConverges(5*time.Second, leaves...) // from the leader, as a last resort
	})
}

func TestOrphansMoveWithoutTheirSubtreesOrTheLeader(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		voters, followers := c.addNodes(2, voter), c.addNodes(20, follower)
		c.addNode(membership.RoleRelay, "") // or the voters would answer the address lookups
		c.start()
		c.checkConverges(20*time.Second, followers...)
		c.waitUntil(10*time.Minute, "the tree is flat and the leader has no children", func() bool {
			time.Sleep(time.Second)
			depthCounts := map[int]int{}
			for _, node := range followers {
				depthCounts[node.subscriber.GetStatus().Depth]++
			}
			return voters[0].server.GetStatus() == ServerStatus{} && maps.Equal(depthCounts, map[int]int{1: 3, 2: 9, 3: 8})
		})
		time.Sleep(30 * time.Second) // unused connections close after 20 s
		inner := followers[slices.IndexFunc(followers, func(node *testNode) bool { return node.findUpstream() == voters[1] })]
		survivors := slices.DeleteFunc(followers, func(node *testNode) bool { return node == inner })
		others := slices.DeleteFunc(slices.Clone(survivors), func(node *testNode) bool {
			return node.findUpstream() == inner || node.subscriber.GetStatus().Depth == 3 // those may take the vacated slots
		})
		otherCount, totalCount := countSubscriptions(others), countSubscriptions(survivors)
		inner.stop()
		c.waitForIndex(time.Second, c.put(10, "a"), survivors...)
		require.Equal(t, otherCount, countSubscriptions(others))
		require.LessOrEqual(t, countSubscriptions(survivors)-totalCount, 2*DefaultMaxChildren)
		for range 4 {
			time.Sleep(10 * time.Second)
			for _, node := range survivors {
				peer, _ := voters[0].transport.GetPeer(node.Key)
				require.Empty(t, peer.Connections, node.Name)
			}
		}
	})
}

func TestChildrenLeaveASilentUpstreamBeforeTheTimeout(t *testing.T) {
	runTestForRoles(t, func(t *testing.T, c *testCluster, node *testNode) {
		c.start()
		c.checkConverges(5*time.Second, node)
		time.Sleep(time.Second)
		c.network.Isolate(node.findUpstream().host)
		c.waitForIndex(1300*time.Millisecond, c.put(10, "truck/0/a"), node)
	})
}

func TestLossOfARelayMovesNoChild(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, relays := c.addNode(voter, ""), c.addNodes(2, membership.RoleRelay)
		depot, leaves := c.addNode(follower, ""), c.addNodes(8, leaf)
		for _, node := range leaves {
			node.isRelayOnly, node.Addresses = true, nil
		}
		c.start()
		c.waitUntil(time.Minute, "the follower has every leaf", func() bool { return depot.server.GetStatus().LeafCount == len(leaves) })
		time.Sleep(10 * time.Second)
		handshakeCount := source.transport.HandshakeCount()
		c.network.Isolate(relays[0].host)
		c.waitForIndex(3*time.Second, c.put(10, "a"), leaves...)
		require.Zero(t, source.server.GetStatus().LeafCount)
		require.LessOrEqual(t, source.transport.HandshakeCount()-handshakeCount, uint64(len(leaves)))
	})
}

func TestLeavesSpreadOverFollowersThatReturn(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNode(voter, "")
		followers, leaves := c.addNodes(3, follower), c.addNodes(18, leaf)
		c.start(followers[1:]...)
		countLeaves := func() int { return followers[0].server.GetStatus().LeafCount }
		c.waitUntil(2*time.Minute, "one follower has every leaf", func() bool { return countLeaves() == len(leaves) })
		followers[1].start()
		followers[2].start()
		c.waitUntil(10*time.Minute, "it has at most 1.5 times its share", func() bool { return countLeaves() <= 9+crowdingMargin })
	})
}

func TestLagDoesNotGrowByASendIntervalPerHop(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNode(voter, "")
		followers := c.addNodes(13, follower)
		c.useFastDisks()
		c.start()
		c.checkConverges(8*time.Second, followers...)
		depth := c.checkTree()
		require.GreaterOrEqual(t, depth, 3)
		defer c.startLoad(2*time.Millisecond, 1, 10)()
		for trial := range 10 {
			time.Sleep(time.Duration(trial) * 7 * time.Millisecond)
			c.waitForIndex(replicaSendInterval+time.Duration(depth)*testDelay, c.put(10, "a"), followers...)
		}
	})
}

func TestOnlyTheTopOfAStaleSubtreeMoves(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNodes(3, voter)
		depot, leaves := c.addNode(follower, ""), c.addNodes(5, leaf)
		c.start(leaves...)
		c.checkConverges(5*time.Second, depot)
		for _, node := range leaves {
			node.pinnedUpstream = depot.Name
			node.start()
		}
		c.checkConverges(5*time.Second, leaves...)
		c.waitUntil(10*time.Second, "the leaves use the follower", func() bool {
			return !slices.ContainsFunc(leaves, func(node *testNode) bool { return node.findUpstream() != depot })
		})
		subscriptionCount := countSubscriptions(leaves)
		depot.findUpstream().isCutOff.Store(true)
		c.waitForIndex(3*time.Second, c.put(10, "truck/0/a"), depot, leaves[0])
		time.Sleep(5 * time.Second)
		require.Equal(t, subscriptionCount, countSubscriptions(leaves))
	})
}

func TestRelayOnlyFollowersYieldTheirSlots(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source := c.addNode(voter, "")
		c.addNode(membership.RoleRelay, "")
		relayed, direct, truck := c.addNodes(DefaultMaxChildren, follower), c.addNode(follower, ""), c.addNode(leaf, "", "a")
		for _, node := range relayed {
			node.isRelayOnly, node.Addresses = true, nil
		}
		c.start(direct, truck)
		c.checkConverges(20*time.Second, relayed...)
		direct.start()
		c.checkConverges(5*time.Second, direct)
		require.Equal(t, source, direct.findUpstream())
		truck.start()
		c.waitUntil(time.Minute, "the leaf uses the direct follower", func() bool { return truck.findUpstream() == direct })
		c.put(10, "a")
		c.checkConverges(10*time.Second, relayed...)
		for _, node := range relayed {
			require.Contains(t, []*testNode{source, direct}, node.findUpstream())
		}
	})
}

func TestFollowersCutOffFromTheVotersFormNoCycle(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, followers := c.addNode(voter, ""), c.addNodes(8, follower)
		c.start()
		c.checkConverges(10*time.Second, followers...)
		c.network.Isolate(source.host)
		for range 1500 {
			time.Sleep(testDelay + time.Microsecond)
			c.checkTree()
		}
		c.network.Heal()
		c.put(10, "a")
		c.checkConverges(15*time.Second, followers...)
	})
}

func TestTreeSurvivesRandomFaults(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		seed := rand.Uint64()
		t.Log("seed", seed)
		random := rand.New(rand.NewPCG(seed, 0))
		voters := c.addNodes(2, voter)
		readOnly := slices.Concat(c.addNodes(10, follower, testSites...), c.addNodes(4, leaf, testSites...))
		c.start()
		stopLoad := c.startLoad(50*time.Millisecond, 5, 100)
		defer stopLoad()
		shown := map[*testNode]uint64{}
		for range 40 {
			switch node := readOnly[random.IntN(len(readOnly))]; random.IntN(7) {
			case 0:
				c.network.Reset(node.host)
			case 1:
				c.network.BlackHole(node.host)
			case 2:
				c.network.Isolate(node.host)
			case 3:
				c.network.Heal()
			case 4:
				c.leader.Store(voters[random.IntN(len(voters))])
			case 5:
				c.network.Reset(voters[random.IntN(len(voters))].host)
			case 6: // a disk that is a little old
				old := node.copyDisk()
				time.Sleep(200 * time.Millisecond)
				if node.subscriber.CheckReadable() == nil {
					shown[node] = node.store.Position().LogIndex
				}
				node.stop()
				node.disk = old
				node.start()
			}
			for range random.IntN(100) {
				time.Sleep(testDelay + time.Microsecond)
				c.checkTree()
				for _, node := range readOnly {
					if node.subscriber.CheckReadable() == nil {
						logIndex := node.store.Position().LogIndex
						require.GreaterOrEqual(t, logIndex, shown[node], node.Name)
						shown[node] = logIndex
					}
				}
			}
		}
		c.network.Heal()
		stopLoad()
		c.checkConverges(20*time.Second, readOnly...)
	})
}

var (
	treeFollowers = flag.Int("followers", 0, "followers in TestLargeTree, which is skipped without any")
	treeLeaves    = flag.Int("leaves", 0, "leaves in TestLargeTree")
)

// TestLargeTree prints figures for journal/feed-tree.md. It takes minutes at hundreds of followers.
func TestLargeTree(t *testing.T) {
	if *treeFollowers == 0 {
		t.Skip("needs -followers")
	}
	runTest(t, func(t *testing.T, c *testCluster) {
		voters := c.addNodes(7, voter, testSites...)
		followers := c.addNodes(*treeFollowers, follower, testSites...)
		readOnly := slices.Concat(followers, c.addNodes(*treeLeaves, leaf, testSites...))
		countHandshakes := func() (count uint64) {
			for _, node := range voters {
				count += node.transport.HandshakeCount()
			}
			return count
		}
		var handshakeCount uint64
		runPhase := func(name string, run func()) {
			subscriptionCount := countSubscriptions(readOnly)
			run()
			startTime := time.Now()
			c.waitForIndex(time.Minute, c.put(10, "a"), readOnly...)
			remoteCount := 0
			for _, node := range readOnly {
				if upstream := node.findUpstream(); upstream != nil && upstream.Site != node.Site {
					remoteCount++
				}
			}
			t.Logf("%s: readable everywhere after %v, depth %d, %d upstreams at another site, leader's children %+v, %d subscriptions, %d handshakes on voters",
				name, time.Since(startTime), c.checkTree(), remoteCount, voters[0].server.GetStatus(), countSubscriptions(readOnly)-subscriptionCount, countHandshakes()-handshakeCount)
			handshakeCount = countHandshakes()
		}
		c.start()
		runPhase("cold start", func() {})
		runPhase("one minute later", func() { time.Sleep(time.Minute) })
		runPhase("every connection reset", func() {
			for _, node := range readOnly {
				c.network.Reset(node.host)
			}
		})
		runPhase("a tenth of the followers cut off for 10 s, six times", func() {
			for range 6 {
				for _, index := range rand.Perm(len(followers))[:len(followers)/10] {
					c.network.Isolate(followers[index].host)
				}
				time.Sleep(10 * time.Second)
				c.network.Heal()
			}
		})
		runPhase("one minute later", func() { time.Sleep(time.Minute) })
	})
}
