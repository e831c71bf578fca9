package transport_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/testkit/race"
)

// Both ends dial both lanes at nearly the same time. Every stream must get its
// reply, even on the connection that loses, and both ends must keep the same one.
func TestCrossedDialsLeaveOneSurvivor(t *testing.T) {
	t.Parallel()
	roundCount := 125
	if race.IsEnabled {
		roundCount = 16
	}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, "voter1 follower1 follower2", func(t *testing.T, c *cluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				drawDelay := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
				pair := []*node{c.nodes["follower1"], c.nodes["follower2"]}
				for index, node := range pair {
					other := pair[1-index]
					node.config.Seeds = []transport.Seed{{Key: other.key, Role: other.config.Role, Addresses: []string{other.config.ListenAddress}}}
					c.start(node.name)
				}
				crossedCount := 0
				for round := range roundCount {
					// Odd seeds restart one end, unnoticed in every other round.
					if restarted := pair[random.IntN(2)]; seed%2 == 1 && round%2 == 1 {
						c.crash(restarted.name)
						c.start(restarted.name)
					} else {
						c.network.Reset(restarted.name)
						if seed%2 == 1 {
							restarted.stop()
							c.start(restarted.name)
						}
						time.Sleep(time.Millisecond)
					}
					c.network.SetDelay("follower1", "follower2", drawDelay(30*time.Millisecond))
					c.network.SetDelay("follower2", "follower1", drawDelay(30*time.Millisecond))
					var dialers sync.WaitGroup
					for index, from := range pair {
						for _, streamType := range []transport.StreamType{transport.StreamRaftControl, transport.StreamFeed} {
							skew := drawDelay(30 * time.Millisecond)
							dialers.Go(func() {
								time.Sleep(skew)
								stream, err := from.OpenStream(t.Context(), pair[1-index].key, streamType)
								if !assert.NoError(t, err) {
									return
								}
								defer stream.Close()
								if stream.PeerBootID() == pair[1-index].BootID() {
									assert.NoError(t, exchangeFrame(stream), "round %d", round)
								}
							})
						}
					}
					dialers.Wait()
					for _, lane := range []string{"control", "data"} {
						if len(pair[0].listConnections(pair[1], lane)) > 1 {
							crossedCount++
						}
					}
					time.Sleep(1200 * time.Millisecond)
					for _, lane := range []string{"control", "data"} {
						left, right := pair[0].listConnections(pair[1], lane), pair[1].listConnections(pair[0], lane)
						require.Len(t, left, 1, "round %d", round)
						require.Len(t, right, 1, "round %d", round)
						require.Equal(t, left[0].ID, right[0].ID)
						require.Equal(t, transport.StateActive, left[0].State)
					}
				}
				t.Log("lanes that had two connections at once:", crossedCount)
				require.Greater(t, crossedCount, roundCount/8, "the dials must really cross")
			})
		})
	}
}

func TestVoterMeshSettles(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 voter4 voter5 voter6 voter7 relay1 relay2", func(t *testing.T, c *cluster) {
		c.network.SetNAT("voter6", true)
		c.nodes["voter7"].config.RelayOnly = true
		c.startAll()
		countHandshakes := func() (total uint64) {
			for _, node := range c.nodes {
				total += node.HandshakeCount()
			}
			return total
		}
		settledCount := countHandshakes()
		time.Sleep(25 * time.Second) // longer than the idle timeout
		require.Equal(t, settledCount, countHandshakes())
		for left := 1; left <= 7; left++ {
			for right := left + 1; right <= 7; right++ {
				for _, lane := range []string{"control", "data"} {
					connections := c.nodes[fmt.Sprint("voter", left)].listConnections(c.nodes[fmt.Sprint("voter", right)], lane)
					require.Len(t, connections, 2, "voters %d and %d", left, right)
					require.NotEqual(t, connections[0].Relay, connections[1].Relay)
					isDirect := func(conn transport.ConnectionStatus) bool { return conn.Path == transport.PathDirect }
					require.Equal(t, right != 7, slices.ContainsFunc(connections, isDirect))
				}
			}
		}
	})
}
