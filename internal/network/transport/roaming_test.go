package transport_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/delvane/peerlog/internal/network/transport"
)

// moveNode gives a node a new address, and tells only that node.
func (c *cluster) moveNode(moved *node, oldHost, newHost string) {
	c.network.Roam(oldHost, newHost)
	moved.NotifyNetworkChange([]string{newHost + ":1"})
}

// The node that moves cannot dial a peer behind NAT, whose own connections are
// half-open. The peer must act on the new address record, not on a timeout.
func TestPeerBehindNATFollowsAMove(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		mover, peer   string
		isMoverNATed  bool
		delay, limit  time.Duration
		isMoverOpener bool
	}{
		{mover: "voter1", peer: "voter2", delay: 22 * time.Millisecond, limit: 400 * time.Millisecond},
		{mover: "leaf1", peer: "follower1", delay: 40 * time.Millisecond, limit: 700 * time.Millisecond, isMoverOpener: true},
		{mover: "leaf1", peer: "follower1", delay: 40 * time.Millisecond, limit: 550 * time.Millisecond, isMoverOpener: true, isMoverNATed: true},
	} {
		t.Run(fmt.Sprint(test.mover, " behind NAT ", test.isMoverNATed), func(t *testing.T) {
			runCluster(t, "voter1 voter2 relay1 relay2 follower1 leaf1", func(t *testing.T, c *cluster) {
				for name := range c.nodes {
					c.network.SetDelay(test.mover, name, test.delay)
					c.network.SetDelay(name, test.mover, test.delay)
				}
				c.network.SetNAT(test.peer, true)
				c.network.SetNAT(test.mover, test.isMoverNATed)
				c.startAll()
				mover := c.nodes[test.mover]
				opener, target := c.nodes[test.peer], mover
				if test.isMoverOpener {
					opener, target = target, opener
				}
				var longest time.Duration
				host := test.mover
				for trial := range 4 {
					opener.connect(t, target, transport.StreamFeed)
					time.Sleep(8*time.Second + time.Duration(trial)*37*time.Millisecond)
					stream := opener.connect(t, target, transport.StreamFeed)
					newHost := fmt.Sprint("moved", trial)
					longest = max(longest, measureDuration(func() {
						c.moveNode(mover, host, newHost)
						select {
						case <-stream.Done():
						case <-stream.Draining():
						}
						opener.reconnect(t, target, transport.StreamFeed)
					}))
					host = newHost
				}
				t.Log("longest time to the first reply:", longest)
				assert.Less(t, longest, test.limit)
			})
		})
	}
}

func TestShortStreamsDoNotEvictAReservation(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 voter4 voter5 relay1 leaf1", func(t *testing.T, c *cluster) {
		leaf, voter := c.nodes["leaf1"], c.nodes["voter1"]
		leaf.config.RelayOnly = true
		c.startAll()
		stream := leaf.connect(t, voter, transport.StreamFeed)
		measureRedial := func() time.Duration {
			time.Sleep(2 * time.Second)
			c.network.BlackHole("leaf1")
			leaf.NotifyNetworkChange(nil)
			stream.Close()
			return measureDuration(func() { stream = leaf.connect(t, voter, transport.StreamFeed) })
		}
		reservedDuration := measureRedial()
		time.Sleep(2 * time.Second)
		for number := 2; number <= 5; number++ {
			leaf.connect(t, c.nodes[fmt.Sprint("voter", number)], transport.StreamFeed).Close()
		}
		assert.LessOrEqual(t, measureRedial(), reservedDuration+10*time.Millisecond)
	})
}

func TestReservationLostInARelayRestartFallsBackToAQuery(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 leaf1", func(t *testing.T, c *cluster) {
		leaf, voter := c.nodes["leaf1"], c.nodes["voter1"]
		leaf.config.RelayOnly = true
		c.startAll()
		stream := leaf.connect(t, voter, transport.StreamFeed)
		time.Sleep(2 * time.Second)
		c.nodes["relay1"].stop()
		c.start("relay1")
		<-stream.Done()
		time.Sleep(2 * time.Second)
		leaf.connect(t, voter, transport.StreamFeed) // one dial, with no retry
	})
}

func TestRedialUsesTheNearerRelay(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 relay2 leaf1", func(t *testing.T, c *cluster) {
		leaf, voter := c.nodes["leaf1"], c.nodes["voter1"]
		leaf.config.RelayOnly = true
		c.startAll()
		stream := leaf.connect(t, voter, transport.StreamFeed)
		firstRelay := c.getRelayOf(leaf.listConnections(voter, "data")[0])
		c.network.SetDelay("leaf1", firstRelay.name, 40*time.Millisecond)
		time.Sleep(10 * time.Second)
		c.network.BlackHole("leaf1")
		duration := measureDuration(func() {
			leaf.NotifyNetworkChange(nil)
			<-stream.Done()
			leaf.connect(t, voter, transport.StreamFeed)
		})
		assert.NotEqual(t, firstRelay.name, c.getRelayOf(leaf.listConnections(voter, "data")[0]).name)
		assert.Less(t, duration, 350*time.Millisecond)
	})
}

func TestSilentChangeDoesNotCountAgainstTheNearerRelay(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 relay2 leaf1", func(t *testing.T, c *cluster) {
		leaf, voter := c.nodes["leaf1"], c.nodes["voter1"]
		leaf.config.RelayOnly = true
		c.network.SetDelay("leaf1", "relay2", 40*time.Millisecond)
		c.startAll()
		stream := leaf.connect(t, voter, transport.StreamFeed)
		for trial := range 10 {
			time.Sleep(10*time.Second + time.Duration(trial)*70*time.Millisecond)
			c.network.Reset("relay2") // so the leaf replaces this connection first
			c.network.BlackHole("leaf1")
			select {
			case <-stream.Done():
			case <-stream.Draining():
			}
			stream.Close()
			stream = leaf.connect(t, voter, transport.StreamFeed)
			assert.Equal(t, c.nodes["relay1"].key, stream.Relay(), "trial %d", trial)
		}
	})
}
