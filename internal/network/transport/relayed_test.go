package transport_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

func (c *cluster) getRelayOf(conn transport.ConnectionStatus) *node {
	for _, node := range c.nodes {
		if node.key == conn.Relay {
			return node
		}
	}
	c.t.Fatalf("connection %+v is not relayed", conn)
	return nil
}

func TestRelayOnlyNodesTakePart(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 relay2 relay3 relay4 follower1 leaf1 client1", func(t *testing.T, c *cluster) {
		for _, name := range []string{"voter1", "follower1", "leaf1"} {
			c.nodes[name].config.RelayOnly = true
		}
		c.startAll()
		for _, pair := range [][2]string{{"leaf1", "follower1"}, {"follower1", "voter1"}, {"client1", "leaf1"}} {
			from, to := c.nodes[pair[0]], c.nodes[pair[1]]
			stream := from.connect(t, to, transport.StreamFeed)
			time.Sleep(10 * time.Second)
			require.NoError(t, exchangeFrame(stream))
			require.Equal(t, transport.PathRelayed, from.getPath(to))
		}
		relay := c.nodes["relay1"]
		if relay.getPath(c.nodes["voter1"]) == transport.PathNone { // the voter registers at two of the four
			relay = c.getRelayOf(c.nodes["follower1"].listConnections(c.nodes["voter1"], "data")[0])
		}
		relay.connect(t, c.nodes["voter1"], transport.StreamFeed)
	})
}

func TestNodeBehindNATDialsBack(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 follower1 leaf1", func(t *testing.T, c *cluster) {
		c.network.SetNAT("follower1", true)
		c.startAll()
		leaf, follower := c.nodes["leaf1"], c.nodes["follower1"]
		require.Less(t, measureDuration(func() { leaf.connect(t, follower, transport.StreamFeed) }), 400*time.Millisecond)
		time.Sleep(10 * time.Second)
		connections := leaf.listConnections(follower, "data")
		require.Len(t, connections, 1)
		require.Equal(t, transport.PathDirect, connections[0].Path)
		require.False(t, connections[0].IsOutbound)
	})
}

func TestBothEndsMoveAtOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 relay2 follower1 leaf1", func(t *testing.T, c *cluster) {
		for _, name := range []string{"follower1", "relay1", "relay2"} {
			c.network.SetDelay("leaf1", name, 40*time.Millisecond)
			c.network.SetDelay(name, "leaf1", 40*time.Millisecond)
		}
		c.startAll()
		leaf, follower := c.nodes["leaf1"], c.nodes["follower1"]
		stream := leaf.connect(t, follower, transport.StreamFeed)
		time.Sleep(3 * time.Second)
		duration := measureDuration(func() {
			for _, node := range []*node{leaf, follower} {
				c.network.Roam(node.name, node.name+"-moved")
				node.NotifyNetworkChange(nil)
			}
			<-stream.Done()
			stream = leaf.connect(t, follower, transport.StreamFeed)
		})
		t.Log("time to the first reply:", duration)
		require.Less(t, duration, 800*time.Millisecond)
		require.Equal(t, transport.PathDirect, leaf.getPath(follower))
	})
}

// Every address that a node knows of the fleet is stale at once, and the relays,
// which have the new ones, are slow. Retries must not multiply the load on them.
func TestWholeFleetMovesWithSlowRelays(t *testing.T) {
	t.Parallel()
	for _, relayDelay := range []time.Duration{40 * time.Millisecond, 300 * time.Millisecond} {
		names := "voter1 voter2 voter3 voter4 voter5 relay1 relay2"
		var fleet []string
		for index := range 4 {
			fleet = append(fleet, fmt.Sprint("follower", index), fmt.Sprint("leaf", 2*index), fmt.Sprint("leaf", 2*index+1))
		}
		runCluster(t, names+" "+strings.Join(fleet, " "), func(t *testing.T, c *cluster) {
			c.startAll()
			getUpstream := func(index int) *node {
				if index%3 == 0 {
					return c.nodes["voter1"]
				}
				return c.nodes[fleet[index/3*3]]
			}
			var streams []*transport.Stream
			for index, name := range fleet {
				streams = append(streams, c.nodes[name].connect(t, getUpstream(index), transport.StreamFeed))
			}
			countDials := func() (total int) {
				for _, node := range c.nodes {
					total += node.config.Network.(*simnet.Host).GetDialCount()
				}
				return total
			}
			time.Sleep(2 * time.Second)
			initialCount := countDials()
			for _, name := range fleet {
				for _, relay := range []string{"relay1", "relay2"} {
					c.network.SetDelay(name, relay, relayDelay)
					c.network.SetDelay(relay, name, relayDelay)
				}
				c.network.Roam(name, name+"-moved")
			}
			var nodes sync.WaitGroup
			for index, name := range fleet {
				nodes.Go(func() {
					if index%3 == 0 { // the relays first tell the leaves that their upstreams are where they were
						time.Sleep(relayDelay * 3)
					}
					c.nodes[name].NotifyNetworkChange(nil)
					<-streams[index].Done()
					c.nodes[name].reconnect(t, getUpstream(index), transport.StreamFeed)
				})
			}
			duration := measureDuration(nodes.Wait)
			time.Sleep(10 * time.Second)
			dialsPerNode := float64(countDials()-initialCount) / float64(len(fleet))
			t.Logf("relays %v away: resumed after %v with %.1f dials per node", relayDelay, duration, dialsPerNode)
			assert.Less(t, duration, 20*relayDelay+200*time.Millisecond)
			assert.Less(t, dialsPerNode, 9.5)
		})
	}
}

func TestUpgradeToDirectLosesNoRequest(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 client1", func(t *testing.T, c *cluster) {
		c.network.Partition([]string{"voter1"}, []string{"client1"})
		c.startAll()
		client, voter := c.nodes["client1"], c.nodes["voter1"]
		stream := client.connect(t, voter, transport.StreamRequest)
		abandoned := client.connect(t, voter, transport.StreamRequest)
		time.Sleep(30 * time.Second)
		require.Equal(t, transport.PathRelayed, client.getPath(voter))

		c.network.Heal()
		require.Less(t, measureDuration(func() { <-stream.Draining() }), 6*time.Second)
		require.NoError(t, exchangeFrame(stream), "the old path still answers")
		require.Equal(t, 20*time.Millisecond, measureDuration(func() { client.connect(t, voter, transport.StreamRequest) }))
		stream.Close()
		require.InDelta(t, 5, measureDuration(func() { <-abandoned.Done() }).Seconds(), 0.3)
		require.Len(t, client.listConnections(voter, "data"), 1)
	})
}

func TestLossOfOneRelay(t *testing.T) {
	t.Parallel()
	for fault, limit := range map[string]time.Duration{"stop": 400 * time.Millisecond, "isolate": 2500 * time.Millisecond} {
		t.Run(fault, func(t *testing.T) {
			runCluster(t, "voter1 relay1 relay2 leaf1", func(t *testing.T, c *cluster) {
				leaf, voter := c.nodes["leaf1"], c.nodes["voter1"]
				leaf.config.RelayOnly = true
				c.startAll()
				stream := leaf.connect(t, voter, transport.StreamFeed)
				used := c.getRelayOf(leaf.listConnections(voter, "data")[0])
				require.Less(t, measureDuration(func() {
					if fault == "stop" {
						used.stop()
					} else {
						c.network.Isolate(used.name)
					}
					<-stream.Done()
					leaf.connect(t, voter, transport.StreamFeed)
				}), limit)
			})
		})
	}
}

func TestRelayLimitsCircuitsPerKey(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 client1 client2", func(t *testing.T, c *cluster) {
		c.relayConfig.MaxCircuitsPerKey = 2
		c.addNodeWithSameKey("client3", c.nodes["client1"])
		for _, name := range []string{"client1", "client2", "client3"} {
			c.nodes[name].config.RelayOnly = true
		}
		c.startAll()
		voter := c.nodes["voter1"]
		c.nodes["client1"].connect(t, voter, transport.StreamRequest)
		c.nodes["client1"].connect(t, voter, transport.StreamRaftControl)
		_, err := c.nodes["client3"].tryConnect(voter, transport.StreamRequest)
		require.ErrorIs(t, err, transport.ErrRelayLimit)
		c.nodes["client2"].connect(t, voter, transport.StreamRequest)

		c.crash("client1")
		time.Sleep(2 * time.Second)
		c.nodes["client3"].connect(t, voter, transport.StreamRequest)
	})
}

func TestRelayLimitsBytesPerKey(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 leaf1", func(t *testing.T, c *cluster) {
		c.relayConfig.MaxBytesPerSecondPerKey = 1 << 20
		c.nodes["leaf1"].config.RelayOnly = true
		c.startAll()
		stream := c.nodes["leaf1"].connect(t, c.nodes["voter1"], transport.StreamFeed)
		require.InDelta(t, 8, measureDuration(func() { // 4 MiB there, then back
			require.NoError(t, stream.WriteFrame(1, make([]byte, 4<<20)))
			_, _, err := stream.ReadFrame()
			require.NoError(t, err)
		}).Seconds(), 0.5)
	})
}

func TestRelayClosesCircuitsOfARemovedKey(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 leaf1", func(t *testing.T, c *cluster) {
		c.nodes["leaf1"].config.RelayOnly = true
		c.startAll()
		stream := c.nodes["leaf1"].connect(t, c.nodes["voter1"], transport.StreamFeed)
		reduced, err := c.members.Replace(c.members.Members()[:2])
		require.NoError(t, err)
		c.nodes["relay1"].SetMembers(reduced) // the voter has not heard yet
		require.Less(t, measureDuration(func() { <-stream.Done() }), 50*time.Millisecond)
	})
}

func TestDiscoveryWithoutRelays(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 voter4 voter5 follower1 leaf1 client1", func(t *testing.T, c *cluster) {
		c.startAll()
		leaf, follower := c.nodes["leaf1"], c.nodes["follower1"]
		stream := leaf.connect(t, follower, transport.StreamFeed)

		c.network.Roam("follower1", "depot")
		follower.NotifyNetworkChange(nil)
		require.Less(t, measureDuration(func() {
			<-stream.Done()
			leaf.connect(t, follower, transport.StreamFeed)
		}), 2500*time.Millisecond)

		// Every voter forgets the record, and then a minority is lost.
		time.Sleep(time.Minute)
		for index := 1; index <= 5; index++ {
			name := fmt.Sprint("voter", index)
			c.crash(name)
			c.start(name)
		}
		leaf.reconnect(t, c.nodes["voter1"], transport.StreamFeed)
		time.Sleep(5 * time.Second)
		c.crash("voter2")
		c.crash("voter3")
		c.nodes["client1"].connect(t, follower, transport.StreamRequest)
	})
}

func TestDiscoveryFallsBackToVotersWhenRelaysGoSilent(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 relay1 relay2 follower1 client1", func(t *testing.T, c *cluster) {
		c.startAll()
		c.network.Isolate("relay1")
		c.network.Isolate("relay2")
		time.Sleep(10 * time.Second)
		require.Less(t, measureDuration(func() { c.nodes["client1"].reconnect(t, c.nodes["follower1"], transport.StreamRequest) }), 8*time.Second)
	})
}

func TestLossOfEveryRelaySendsTheFleetToTheVotersGradually(t *testing.T) {
	const leafCount = 100
	names := "voter1 relay1"
	for index := range leafCount {
		names += fmt.Sprint(" leaf", index)
	}
	runCluster(t, names, func(t *testing.T, c *cluster) {
		c.startAll()
		voter := c.nodes["voter1"]
		c.nodes["relay1"].stop()
		for range 30 {
			previousCount := voter.HandshakeCount()
			time.Sleep(100 * time.Millisecond)
			require.Less(t, voter.HandshakeCount()-previousCount, uint64(leafCount/2))
		}
		require.Greater(t, voter.HandshakeCount(), uint64(leafCount))
	})
}

func TestOneConfiguredAddressIsEnough(t *testing.T) {
	t.Parallel()
	for _, known := range []string{"relay1", "voter1"} {
		t.Run(known, func(t *testing.T) {
			runCluster(t, "voter1 voter2 voter3 relay1 client1", func(t *testing.T, c *cluster) {
				seeds := slices.Clone(c.nodes["voter1"].config.Seeds)
				for index := range seeds {
					if seeds[index].Key != c.nodes[known].key {
						seeds[index].Addresses = nil
					}
				}
				for _, node := range c.nodes {
					node.config.Seeds = seeds
				}
				c.startAll()
				c.nodes["client1"].connect(t, c.nodes["voter3"], transport.StreamRequest)
				require.Equal(t, transport.PathDirect, c.nodes["client1"].getPath(c.nodes["voter3"]))
				require.Equal(t, transport.PathDirect, c.nodes["voter2"].getPath(c.nodes["voter3"]))
			})
		})
	}
}

// Every node changes its addresses once. A leaf hears of none of them but its upstream's.
func TestTrafficPerNodeDoesNotGrowWithTheFleet(t *testing.T) {
	t.Parallel()
	for _, relays := range []string{"relay1 relay2", ""} {
		names, followerCount := "voter1 voter2 voter3 voter4 voter5 voter6 voter7 "+relays, *fleetSize/5
		for index := range *fleetSize {
			names += fmt.Sprint([]string{" follower", " leaf"}[min(index/followerCount, 1)], index)
		}
		runCluster(t, names, func(t *testing.T, c *cluster) {
			c.startAll()
			var dialers sync.WaitGroup
			var leaves []*node
			for index := followerCount; index < *fleetSize; index++ {
				leaf, follower := c.nodes[fmt.Sprint("leaf", index)], c.nodes[fmt.Sprint("follower", index%followerCount)]
				leaves = append(leaves, leaf)
				dialers.Go(func() { leaf.reconnect(t, follower, transport.StreamFeed) })
			}
			dialers.Wait()
			countReceivedBytes := func(leaf *node) (total uint64) {
				for _, peer := range leaf.GetPeers() {
					for _, conn := range peer.Connections {
						total += conn.ReceivedBytes
					}
				}
				return total
			}
			time.Sleep(time.Second)
			before := map[*node]uint64{}
			for _, leaf := range leaves {
				before[leaf] = countReceivedBytes(leaf)
			}
			for name, node := range c.nodes {
				if role := node.config.Role; role == membership.RoleFollower || role == membership.RoleLeaf {
					node.NotifyNetworkChange([]string{name + ":1", name + ":2"})
				}
			}
			time.Sleep(time.Second)
			var maxBytes, maxHandshakes uint64
			for _, leaf := range leaves {
				maxBytes, maxHandshakes = max(maxBytes, countReceivedBytes(leaf)-before[leaf]), max(maxHandshakes, leaf.HandshakeCount())
			}
			t.Logf("relays %q: a leaf received at most %d bytes, and made at most %d handshakes", relays, maxBytes, maxHandshakes)
			require.Less(t, maxBytes, uint64(2500), "a record has about 150 bytes")
			require.Less(t, maxHandshakes, uint64(20))
		})
	}
}
