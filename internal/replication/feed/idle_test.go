package feed

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

// runIdleTest starts three voters, two relays, a follower and an idle leaf behind NAT, while other keys are written.
// It runs test for a default and a metered leaf, each with a direct and a relayed path.
func runIdleTest(t *testing.T, test func(t *testing.T, c *testCluster, truck *testNode)) {
	t.Parallel()
	for _, isMetered := range []bool{false, true} {
		for _, isRelayed := range []bool{false, true} {
			t.Run(fmt.Sprintf("metered=%v,relayed=%v", isMetered, isRelayed), func(t *testing.T) {
				if isMetered != isRelayed {
					skipUnderRace(t)
				}
				runTest(t, func(t *testing.T, c *testCluster) {
					c.addNodes(3, voter)
					c.addNodes(2, membership.RoleRelay)
					c.addNode(follower, "")
					truck := c.addNode(leaf, "", "own/")
					truck.isMetered, truck.isRelayOnly = isMetered, isRelayed
					c.network.SetNAT(truck.host, true)
					c.network.SetAccessDelay(truck.host, 30*time.Millisecond)
					c.start()
					c.checkConverges(10*time.Second, truck)
					defer c.startLoad(500*time.Millisecond, 4, 100)()
					c.waitUntil(time.Minute, "the leaf is idle with one connection", func() bool {
						return truck.isIdle() && len(truck.listConnections()) == 1
					})
					test(t, c, truck)
				})
			})
		}
	}
}

func (n *testNode) isIdle() bool { return n.subscriber.GetStatus().PollSeconds > 0 }

func (n *testNode) listConnections() (connections []transport.ConnectionStatus) {
	for _, peer := range n.transport.GetPeers() {
		connections = append(connections, peer.Connections...)
	}
	return connections
}

// waitForPoll returns just after the reply to a poll.
func (c *testCluster) waitForPoll(truck *testNode) {
	time.Sleep(2 * time.Second)
	c.waitUntil(time.Minute, "the leaf has polled", func() bool { return truck.subscriber.GetStaleness() < time.Second })
}

func TestIdleLeafOnlyPolls(t *testing.T) {
	skipUnderRace(t)
	runIdleTest(t, func(t *testing.T, c *testCluster, truck *testNode) {
		const pollCount = 2 * pollsPerIndex
		before, dialCount := truck.listConnections()[0], c.network.Host(truck.host).GetDialCount()
		interval, startIndex := truck.subscriber.receiver.idle.getPollInterval(), c.lastIndex.Load()
		for endTime := time.Now().Add(pollCount * interval); time.Now().Before(endTime); time.Sleep(time.Second) {
			require.Less(t, truck.subscriber.GetStaleness(), interval+time.Second)
			require.True(t, truck.isIdle())
		}
		connections := truck.listConnections()
		require.Len(t, connections, 1)
		after := connections[0]
		require.Equal(t, before.ID, after.ID)
		require.Equal(t, dialCount, c.network.Host(truck.host).GetDialCount())
		require.Less(t, after.SentBytes-before.SentBytes, uint64(pollCount*50))
		require.Less(t, after.ReceivedBytes-before.ReceivedBytes, uint64(pollCount*130))
		require.Greater(t, truck.store.Position().RaftIndex, startIndex)
	})
}

func TestIdleLeafGetsItsChangesAndReadsAtOnce(t *testing.T) {
	runIdleTest(t, func(t *testing.T, c *testCluster, truck *testNode) {
		c.waitForPoll(truck)
		c.waitForIndex(200*time.Millisecond, c.put(100, "own/route"), truck)
		time.Sleep(2 * pollTimeout)
		require.Equal(t, truck.isMetered, truck.isIdle())

		c.waitUntil(time.Minute, "the leaf is idle", truck.isIdle)
		otherIndex := c.put(100, "other")
		readIndex, err := truck.subscriber.ReadIndex(t.Context())
		require.NoError(t, err)
		require.GreaterOrEqual(t, readIndex, otherIndex)
		c.waitForIndex(100*time.Millisecond, readIndex, truck)

		c.waitUntil(time.Minute, "the leaf is idle", truck.isIdle)
		c.addNode(follower, "")
		c.commitMembers(c.listMembers())
		c.waitForIndex(200*time.Millisecond, c.lastIndex.Load(), truck)
	})
}

func TestIdleLeafResumesAfterAnAddressChange(t *testing.T) {
	runIdleTest(t, func(t *testing.T, c *testCluster, truck *testNode) {
		c.waitForPoll(truck)
		c.network.BlackHole(truck.host)
		interval := truck.subscriber.receiver.idle.getPollInterval()
		c.waitForIndex(interval+4500*time.Millisecond, c.put(100, "own/silent"), truck)

		c.waitUntil(time.Minute, "the leaf is idle", truck.isIdle)
		c.waitForPoll(truck)
		c.network.BlackHole(truck.host)
		truck.transport.NotifyNetworkChange(nil)
		c.waitForIndex(time.Second, c.put(100, "own/seen"), truck)

		c.waitUntil(time.Minute, "the leaf is idle", truck.isIdle)
		c.waitForPoll(truck)
		c.network.BlackHole(truck.host)
		_, err := truck.subscriber.ReadIndex(t.Context())
		require.NoError(t, err, "a read does not wait for the next poll")
	})
}

func TestIdleLeafClaimsNothingThatItCannotKnow(t *testing.T) {
	runIdleTest(t, func(t *testing.T, c *testCluster, truck *testNode) {
		const limit = 2 * time.Second
		refreshStaleness := func() time.Duration { return truck.subscriber.RefreshStaleness(t.Context(), limit, time.Second) }
		c.waitForPoll(truck)
		time.Sleep(limit)
		require.Greater(t, truck.subscriber.GetStaleness(), limit)
		require.Less(t, refreshStaleness(), limit)

		// The loss of the quorum is reported without a poll.
		for _, node := range c.nodes[:3] {
			node.isCutOff.Store(true)
		}
		c.waitUntil(3500*time.Millisecond, "the leaf knows that its upstream is stale", func() bool {
			return truck.subscriber.GetUnpolledTime() == 0
		})
		for _, node := range c.nodes[:3] {
			node.isCutOff.Store(false)
		}
		c.waitUntil(3*time.Second, "the leaf is current again", func() bool {
			return truck.subscriber.GetStaleness() < limit
		})

		c.waitUntil(time.Minute, "the leaf is idle", truck.isIdle)
		c.waitForPoll(truck)
		c.network.Isolate(truck.host)
		isolationTime := time.Now()
		for time.Since(isolationTime) < 30*time.Second {
			time.Sleep(time.Second)
			require.GreaterOrEqual(t, truck.subscriber.GetStaleness(), time.Since(isolationTime))
		}
		require.Zero(t, truck.subscriber.GetUnpolledTime())
	})
}

func TestRelayWakesAnIdleLeaf(t *testing.T) {
	runIdleTest(t, func(t *testing.T, c *testCluster, truck *testNode) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		depot := c.nodes[5]
		stream, err := depot.transport.OpenStream(ctx, truck.Key, transport.StreamFleet)
		require.NoError(t, err)
		stream.Close()
		c.waitUntil(time.Minute, "the leaf has one connection again", func() bool {
			return len(truck.listConnections()) == 1
		})
		require.Equal(t, 1, truck.subscriber.GetStatus().SubscriptionCount)
	})
}

func TestLeafOfAnUpstreamOfVersion2StaysActive(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNode(voter, "").maxVersion = version.V2
		truck := c.addNode(leaf, "", "own/")
		truck.isMetered = true
		c.start()
		time.Sleep(2 * idleDelay)
		require.False(t, truck.isIdle())
		require.Less(t, truck.subscriber.GetStaleness(), time.Second)
		require.Equal(t, 1, truck.subscriber.GetStatus().SubscriptionCount)
	})
}

func TestIdleLeafHoldsNoLogAndStaysWithinIt(t *testing.T) {
	const retentionBytes = 512 << 10
	runTest(t, func(t *testing.T, c *testCluster) {
		upstream, truck := c.addNode(voter, ""), c.addNode(leaf, "", "own/")
		upstream.retentionBytes, truck.isMetered = retentionBytes, true
		c.start()
		c.waitUntil(time.Minute, "the leaf is idle", truck.isIdle)
		defer c.startLoad(100*time.Millisecond, 1, retentionBytes/100)()
		for range 2 * meteredPollInterval / time.Second {
			time.Sleep(time.Second)
			baseIndex, _ := upstream.log.Base()
			require.Less(t, upstream.log.EstimateBytesAfter(baseIndex), int64(2*retentionBytes))
			require.GreaterOrEqual(t, truck.store.Position().RaftIndex, baseIndex)
		}
	})
}
