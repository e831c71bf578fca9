package feed

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
)

// addLeafCount makes the server count count more leaves than it has.
func (s *Server) addLeafCount(count int32) { s.children.counts[membership.RoleLeaf].Add(count) }

func TestHeartbeatCarriesTheIndexAndACurrentFreshTimeInALargeFleet(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNodes(1, voter, "A")
		server, node := c.addFeedServers(1)[0], c.addNode(leaf, "A", "other/")
		c.start()
		defer c.startLoad(20*time.Millisecond, 1, 10)()
		c.waitUntil(15*time.Second, "the leaf is on the feed server", func() bool { return node.findUpstream() == server })
		server.server.addLeafCount(DefaultServerMaxLeaves / 2)
		time.Sleep(heartbeatInterval / 3)
		c.put(10, "other/a") // a change between two heartbeats must not shift the index away from them
		time.Sleep(2 * time.Second)

		const heartbeatCount = 10
		getFreshTime := func() time.Duration {
			freshTime, _, _ := node.subscriber.receiver.freshness.getFreshTime()
			return freshTime
		}
		indexCount := 0
		for endTime := time.Now().Add(heartbeatCount * heartbeatInterval); time.Now().Before(endTime); {
			previousIndex, previousFreshTime := node.store.Position().RaftIndex, getFreshTime()
			time.Sleep(time.Millisecond)
			synctest.Wait()
			hasNewIndex, hasNewFreshTime := node.store.Position().RaftIndex > previousIndex, getFreshTime() > previousFreshTime
			require.Equal(t, hasNewIndex, hasNewFreshTime, "the index and the heartbeat arrive together")
			if hasNewIndex {
				indexCount++
				require.Less(t, node.subscriber.GetStaleness(), refreshInterval+6*testDelay)
			}
		}
		require.Equal(t, heartbeatCount, indexCount)
	})
}

// The test deadlocks if a heartbeat or a ping takes one of the mutexes.
func TestHeartbeatSharesNoMutexWithTheInputOfAFeedServer(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNodes(1, voter, "A")
		node, truck := c.addFeedServers(1)[0], c.addNode(leaf, "A", "truck/")
		c.start()
		c.waitUntil(15*time.Second, "the leaf is on the feed server", func() bool { return truck.findUpstream() == node })
		synctest.Wait()

		server, input := node.server, node.subscriber.receiver
		child := server.children.listChildren()[0]
		for _, mutex := range []*sync.Mutex{
			&input.mutex, &input.sources.mutex, &input.freshness.mutex, &server.children.mutex,
		} {
			mutex.Lock()
			defer mutex.Unlock()
		}
		child.observeClock(time.Hour)
		require.Equal(t, time.Hour, child.convertToChildClock(server.freshness.getClock()))
		require.Less(t, child.computeCurrentCost(), costFallback)
		require.Equal(t, 1, server.origin.getDepth())
	})
}
