package transport_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

const slowRate = 128 * kilobit

// openSlowTransfer returns a transfer that takes 20 s.
func (c *cluster) openSlowTransfer(opener, server string) *bulkTransfer {
	c.network.UseSmallPackets()
	c.limitLink(opener, slowRate)
	return openBulkTransfer(c.t, c.nodes[opener], c.nodes[server], 20*slowRate)
}

func TestSlowTransferOutlastsItsSockets(t *testing.T) {
	t.Parallel()
	for name, breakSockets := range map[string]func(*cluster){
		"reset":         func(c *cluster) { c.network.Reset("leaf1") },
		"silent change": func(c *cluster) { c.network.BlackHole("leaf1") },
		"seen change": func(c *cluster) {
			c.network.BlackHole("leaf1")
			c.nodes["leaf1"].NotifyNetworkChange(nil)
		},
		"outage": func(c *cluster) {
			c.network.Isolate("leaf1")
			c.network.BlackHole("leaf1")
			time.Sleep(8 * time.Second)
			c.network.Heal()
		},
	} {
		for _, isRelayed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", relayed ", isRelayed), func(t *testing.T) {
				runCluster(t, "voter1 relay1 leaf1", func(t *testing.T, c *cluster) {
					c.nodes["leaf1"].config.RelayOnly = isRelayed
					c.startAll()
					transfer := c.openSlowTransfer("leaf1", "voter1")
					for _, direction := range []uint8{frameUpload, frameDownload} {
						result := transfer.start(direction)
						for range 3 {
							time.Sleep(5 * time.Second)
							breakSockets(c)
						}
						require.NoError(t, <-result)
					}
					require.Len(t, c.nodes["voter1"].listConnections(c.nodes["leaf1"], "data"), 1)
				})
			})
		}
	}
}

func TestSlowTransferMovesToARelayAndBack(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 leaf1", func(t *testing.T, c *cluster) {
		c.startAll()
		transfer := c.openSlowTransfer("leaf1", "voter1")
		result := transfer.start(frameDownload)
		time.Sleep(3 * time.Second)
		c.network.Partition([]string{"leaf1"}, []string{"voter1"})
		time.Sleep(5 * time.Second)
		require.True(t, transfer.stream.IsRelayed())
		c.network.Heal()
		require.NoError(t, <-result)
		require.False(t, transfer.stream.IsRelayed())
	})
}

// Both ends have opened a stream, so both dial.
func TestCrossedResumptionsLeaveOneSocket(t *testing.T) {
	t.Parallel()
	for range 4 { // random keys give both orders
		runCluster(t, "voter1 leaf1", func(t *testing.T, c *cluster) {
			c.startAll()
			transfer := c.openSlowTransfer("leaf1", "voter1")
			reverse := c.nodes["voter1"].connect(t, c.nodes["leaf1"], transport.StreamRequest)
			result := transfer.start(frameDownload)
			for range 8 {
				time.Sleep(2100 * time.Millisecond)
				c.network.Reset("leaf1")
			}
			require.NoError(t, <-result)
			require.NoError(t, exchangeFrame(reverse))
		})
	}
}

func TestTransferToAProcessThatHasEndedFailsPromptly(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		restarts bool
		limit    time.Duration
	}{
		"crash":   {limit: 50 * time.Millisecond},
		"restart": {restarts: true, limit: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, "voter1 client1", func(t *testing.T, c *cluster) {
				process := c.network.Host("voter1").StartProcess()
				c.nodes["voter1"].config.Network = process
				c.startAll()
				result := c.openSlowTransfer("client1", "voter1").start(frameUpload)
				time.Sleep(5 * time.Second)
				c.network.Reset("voter1")
				process.Kill()
				duration := measureDuration(func() {
					if test.restarts {
						c.nodes["voter1"].stop()
						c.nodes["voter1"].config.Network = c.network.Host("voter1")
						c.start("voter1")
					}
					require.ErrorIs(t, <-result, transport.ErrConnectionLost)
				})
				require.Less(t, duration, test.limit)
			})
		})
	}
}

func TestDetachedConnectionEnds(t *testing.T) {
	t.Parallel()
	for name, isRemoved := range map[string]bool{"timeout": false, "removal": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, "voter1 leaf1", func(t *testing.T, c *cluster) {
				c.startAll()
				leaf, voter := c.nodes["leaf1"], c.nodes["voter1"]
				result := c.openSlowTransfer("leaf1", "voter1").start(frameDownload)
				time.Sleep(5 * time.Second)
				c.network.Isolate("leaf1")
				c.network.Reset("leaf1")
				time.Sleep(3 * time.Second)
				require.Len(t, voter.listConnections(leaf, "data"), 1)
				if isRemoved {
					c.changeMembers(func(members []membership.Member) []membership.Member {
						return slices.DeleteFunc(members, func(member membership.Member) bool { return member.Key == leaf.key })
					})
					time.Sleep(time.Millisecond)
				} else {
					time.Sleep(13 * time.Second)
				}
				require.Empty(t, voter.listConnections(leaf, "data"))
				require.ErrorIs(t, <-result, transport.ErrConnectionLost)
			})
		})
	}
}

func TestSessionIDOfAnotherProcessResumesAndEndsNothing(t *testing.T) {
	t.Parallel()
	for name, sharesKey := range map[string]bool{"other key, same boot ID": false, "same key, other boot ID": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, "voter1 client1 client2", func(t *testing.T, c *cluster) {
				owner, other, voter := c.nodes["client1"], c.nodes["client2"], c.nodes["voter1"]
				if sharesKey {
					other = c.addNodeWithSameKey("client3", owner)
				} else {
					owner.config.BootID = identity.NewBootID()
					other.config.BootID = owner.config.BootID
				}
				c.startAll()
				ownerTransfer, otherTransfer := c.openSlowTransfer(owner.name, "voter1"), c.openSlowTransfer(other.name, "voter1")
				ownerResult, otherResult := ownerTransfer.start(frameDownload), otherTransfer.start(frameDownload)
				time.Sleep(5 * time.Second)
				other.CopySessionID(owner.Transport, voter.key)
				handshakeCount := owner.HandshakeCount()
				c.network.Reset(other.name)
				require.ErrorContains(t, <-otherResult, "the peer has not resumed the connection")
				require.NoError(t, <-ownerResult)
				require.Equal(t, handshakeCount, owner.HandshakeCount())
			})
		})
	}
}
