package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// startTwoLevels starts three followers below the only voter, and then one below one of those, with the other two
// as its neighbors.
func (c *testCluster) startTwoLevels() (inner []*testNode, node *testNode) {
	c.addNode(voter, "")
	inner, node = c.addNodes(DefaultMaxChildren, follower), c.addNode(follower, "")
	c.useFastDisks()
	c.start(node)
	c.waitUntil(time.Minute, "the voter is full", func() bool {
		return c.nodes[0].server.GetStatus().FollowerCount == len(inner)
	})
	node.start()
	c.checkConverges(10*time.Second, node)
	c.waitUntil(time.Minute, "the node has two neighbors", func() bool {
		return node.subscriber.GetStatus().NeighborCount == 2
	})
	time.Sleep(2 * returnDelay)
	return inner, node
}

// checkLag writes a key every 50 ms for duration, and requires node to show each within limit.
func (c *testCluster) checkLag(node *testNode, duration, limit time.Duration) {
	c.t.Helper()
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
		c.waitForIndex(limit, c.put(10, "a"), node)
	}
}

func TestFollowerPullsWhileItsPathToTheVoterIsBroken(t *testing.T) {
	t.Parallel()
	faults := map[string]func(c *testCluster, upstream *testNode){
		"the upstream is cut off": func(c *testCluster, upstream *testNode) { c.network.Isolate(upstream.host) },
		"the upstream receives late": func(c *testCluster, upstream *testNode) {
			for _, other := range c.nodes {
				c.network.SetDelay(other.host, upstream.host, 400*time.Millisecond)
			}
		},
	}
	for name, startFault := range faults {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, c *testCluster) {
				_, node := c.startTwoLevels()
				upstream := node.findUpstream()
				c.checkLag(node, time.Second, 60*time.Millisecond)
				pullCount := node.subscriber.GetStatus().PullCount
				startFault(c, upstream)
				c.checkLag(node, 5*time.Second, 250*time.Millisecond)
				require.Greater(t, node.subscriber.GetStatus().PullCount, pullCount)
				c.checkConverges(time.Second, node)
			})
		})
	}
}

func TestPausedUpstreamKeepsReadsAndStalenessCorrect(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		_, node := c.startTwoLevels()
		upstream := node.findUpstream()
		for _, other := range c.nodes {
			if other != node {
				c.network.SetDelay(other.host, upstream.host, 300*time.Millisecond)
			}
		}
		c.checkLag(node, time.Second, 250*time.Millisecond)
		for range 10 {
			c.checkLag(node, 300*time.Millisecond, 250*time.Millisecond)
			expected := c.put(10, "a")
			raftIndex, err := node.subscriber.ReadIndex(t.Context())
			require.NoError(t, err)
			require.GreaterOrEqual(t, raftIndex, expected)
			require.Less(t, node.subscriber.GetStaleness(), getStalenessLimit(2))
		}

		for _, other := range c.nodes {
			c.network.SetDelay(other.host, upstream.host, testDelay)
		}
		c.checkLag(node, 4*returnDelay, 250*time.Millisecond)
		require.Zero(t, node.subscriber.GetStatus().PullSource)
	})
}

func TestPausedUpstreamClaimsNoFreshnessForEntriesThatTheChildLacks(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, node := c.addNode(voter, ""), c.addNode(follower, "")
		c.start()
		c.checkConverges(5*time.Second, node)
		conn := c.openRawStream(node, source)
		join := joinRequest{role: follower, maxCost: maxCost}
		require.NoError(t, conn.WriteMessage(messageJoin, join.encode()))
		require.NoError(t, conn.WriteMessage(messageStart, node.encodeStart()))
		require.NoError(t, conn.WriteMessage(messagePause))
		startTime := time.Now()
		readFreshTime := func(raftIndex uint64) (freshTime time.Duration) {
			for endTime := time.Now().Add(3 * time.Second); time.Now().Before(endTime); {
				report := ping{clock: time.Since(startTime), raftIndex: raftIndex}
				require.NoError(t, conn.WriteMessage(messagePing, report.encode()))
				messageType, payload, err := conn.ReadMessage(maxDownwardBytes, time.Second)
				require.NoError(t, err)
				require.NotEqual(t, messageEntries, messageType)
				if messageType == messageHeartbeat {
					beat, err := wire.Decode(payload, readHeartbeat)
					require.NoError(t, err)
					freshTime = beat.freshTime
				}
			}
			return freshTime
		}
		oldIndex := c.lastIndex.Load()
		readFreshTime(oldIndex)
		newIndex, writeTime := c.put(10, "a"), time.Since(startTime)
		require.LessOrEqual(t, readFreshTime(oldIndex), writeTime)
		require.Greater(t, readFreshTime(newIndex), writeTime)
	})
}

// openRawStream stops the feed of node, so that the test can speak for it.
func (c *testCluster) openRawStream(node, peer *testNode) *fragment.Conn {
	node.subscriber.Close()
	stream, err := node.transport.OpenStream(c.t.Context(), peer.Key, transport.StreamFeed)
	require.NoError(c.t, err)
	return fragment.NewConn(stream)
}

func (n *testNode) encodeStart() []byte {
	return startRequest{position: n.store.Position(), filter: n.store.Filter()}.encode()
}

// readAnswer returns the type of the first message that is no announcement, or 0 if the stream ends.
func readAnswer(conn *fragment.Conn) uint8 {
	for {
		messageType, _, err := conn.ReadMessage(maxDownwardBytes, time.Second)
		if err != nil {
			return 0
		}
		if messageType != messageAnnouncement {
			return messageType
		}
	}
}

func TestNeighborChecksEachPull(t *testing.T) {
	t.Parallel()
	tests := map[string]struct {
		role     membership.Role
		prepare  func(c *testCluster, position *store.Position)
		expected uint8
	}{
		"a follower": {role: follower, expected: messageEntries},
		"a leaf":     {role: leaf, expected: messageRefuse},
		"another history": {
			role: follower, expected: messageDiverged,
			prepare: func(_ *testCluster, position *store.Position) { position.Term++ },
		},
		"an empty follower": {
			role: follower, expected: messageRefuse,
			prepare: func(_ *testCluster, position *store.Position) { *position = store.Position{} },
		},
		"a stale neighbor": {
			role: follower, expected: messageRefuse,
			prepare: func(c *testCluster, _ *store.Position) {
				c.nodes[0].isCutOff.Store(true)
				time.Sleep(2 * getStalenessLimit(1))
			},
		},
		"a full uplink": {
			role: follower, expected: messageRefuse,
			prepare: func(c *testCluster, _ *store.Position) { c.nodes[1].server.load.Add(DefaultMaxChildren + 1) },
		},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, c *testCluster) {
				c.addNode(voter, "")
				neighbor, node := c.addNode(follower, ""), c.addNodes(1, test.role)[0]
				c.start()
				c.checkConverges(5*time.Second, neighbor, node)
				node.subscriber.Close()
				c.waitForIndex(5*time.Second, c.put(10, "secret"), neighbor)
				time.Sleep(time.Second)
				start := startRequest{position: node.store.Position(), filter: snapshot.Everything}
				if test.prepare != nil {
					test.prepare(c, &start.position)
				}
				conn := c.openRawStream(node, neighbor)
				require.NoError(t, conn.WriteMessage(messageNeighborHello))
				require.NoError(t, conn.WriteMessage(messageStart, start.encode()))
				require.Equal(t, test.expected, readAnswer(conn))
			})
		})
	}
}

func TestRemovedFollowerGetsNothingFromItsNeighbors(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		_, node := c.startTwoLevels()
		c.network.Isolate(node.findUpstream().host)
		c.checkLag(node, 300*time.Millisecond, 250*time.Millisecond)
		require.NotZero(t, node.subscriber.GetStatus().PullSource)
		position := node.store.Position()
		c.commitMembers(c.members.Members()[:len(c.nodes)-1])
		c.put(10, "secret")
		time.Sleep(10 * time.Second)
		require.Equal(t, position, node.store.Position())
	})
}

func TestBacklogComesFromAnIdleNeighbor(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		const backlogBytes = 4 << 20
		inner, node := c.startTwoLevels()
		upstream := node.findUpstream()
		upstream.server.load.Add(2 * liveLoad)
		for _, other := range inner {
			c.network.SetUplink(other.host, 2<<20)
		}
		others := slices.DeleteFunc(slices.Clone(inner), func(other *testNode) bool { return other == upstream })
		c.network.Isolate(node.host)
		time.Sleep(500 * time.Millisecond)
		c.network.Reset(node.host)
		c.preload("big", backlogBytes)
		c.checkConverges(10*time.Second, inner...)
		sentBytes := readCounter(t, upstream.server.metrics.sentBytes)
		c.network.Rejoin(node.host)
		c.checkConverges(10*time.Second, node)
		require.Less(t, readCounter(t, upstream.server.metrics.sentBytes)-sentBytes, backlogBytes/4.0)

		c.checkLag(node, 3*returnDelay, 250*time.Millisecond)
		require.Zero(t, node.subscriber.GetStatus().PullSource)
		for _, other := range others {
			require.Zero(t, other.server.load.Load())
			_, isHeld := other.log.GetOldestHold()
			require.False(t, isHeld, "a paused neighbor must not hold the log")
		}
	})
}

func TestBacklogLeavesASourceWithASlowPath(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		const backlogBytes, slowBytesPerSecond = 4 << 20, 200 << 10
		inner, node := c.startTwoLevels()
		fast := inner[slices.IndexFunc(inner, func(other *testNode) bool { return other != node.findUpstream() })]
		fast.server.load.Add(2 * liveLoad) // so that it is the last choice
		c.limitDownlink(node, slowBytesPerSecond)
		c.network.SetBandwidth(fast.host, node.host, 20*slowBytesPerSecond)
		c.network.Isolate(node.host)
		c.network.Reset(node.host)
		stopLoad := c.startLoad(20*time.Millisecond, 1, backlogBytes/200)
		time.Sleep(4 * time.Second)
		stopLoad()
		c.network.Rejoin(node.host)
		c.checkConverges(6*time.Second, node) // a slow path alone needs 20 s
	})
}

func TestEntriesOfTwoStreamsAreMerged(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		node := c.addNode(voter, "")
		c.start()
		local := &replica{log: node.log, store: node.store}
		commit := func(term uint64, indexes ...uint64) error {
			var entries []wal.Entry
			for _, index := range indexes {
				entries = append(entries, wal.Entry{Index: index, Term: term})
			}
			return local.commitReceived(entries)
		}
		require.NoError(t, commit(1, 2, 3))
		require.NoError(t, commit(1, 2, 3, 4, 5, 4, 5, 6))
		require.ErrorContains(t, commit(2, 6, 7), "raft index 6 arrived with term 2, but was applied with term 1")
		require.Error(t, commit(1, 5, 8))
		staged, err := local.openImport(snapshot.Everything)
		require.NoError(t, err)
		require.ErrorIs(t, commit(1, 7), errImporting)
		local.closeImport(staged)
		require.EqualValues(t, 6, node.store.Position().RaftIndex)
		require.NoError(t, commit(1, 7))
	})
}
