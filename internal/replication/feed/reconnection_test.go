package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
)

func TestReconnectingLeafCostsTheFeedServersFewHandshakes(t *testing.T) {
	skipUnderRace(t)
	for _, isRelayOnly := range []bool{false, true} {
		t.Run(fmt.Sprint("relay-only=", isRelayOnly), func(t *testing.T) {
			runTest(t, func(t *testing.T, c *testCluster) { checkReconnectionHandshakes(t, c, isRelayOnly) })
		})
	}
}

func checkReconnectionHandshakes(t *testing.T, c *testCluster, isRelayOnly bool) {
	c.addNode(voter, testSites[0])
	c.addNodes(3, membership.RoleRelay, testSites...)
	servers, leaves := c.addFeedServers(9), c.addNodes(6, leaf, testSites...)
	for _, node := range leaves {
		node.isRelayOnly, node.Addresses = isRelayOnly, nil
		c.network.SetNAT(node.host, true)
		c.network.SetAccessDelay(node.host, 40*time.Millisecond)
	}
	c.start()
	defer c.startLoad(200*time.Millisecond, len(leaves), 10)()
	countHandshakes := func() (count uint64) {
		for _, server := range servers {
			count += server.transport.HandshakeCount()
		}
		return count
	}
	for _, outage := range []time.Duration{0, 8 * time.Second} {
		time.Sleep(70 * time.Second) // the transports forget the servers that they no longer use
		startCount := countHandshakes()
		for _, node := range leaves {
			if outage == 0 {
				c.network.Reset(node.host)
			} else {
				c.network.Isolate(node.host)
			}
		}
		time.Sleep(outage)
		c.network.Heal()
		time.Sleep(5 * time.Second)
		for _, node := range leaves {
			require.NotNil(t, node.findUpstream())
		}
		handshakeCount := int(countHandshakes() - startCount)
		t.Logf("%d handshakes after an outage of %v", handshakeCount, outage)
		maxCount := 4 * len(leaves) // a leaf returns to each server that it has asked for a less crowded slot
		if outage == 0 {
			maxCount = 2*len(leaves) - 1
		}
		require.LessOrEqual(t, handshakeCount, maxCount)
	}
}
