package transport_test

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/testkit/race"
)

// repeatEvery calls action at each interval until stop is called.
func repeatEvery(interval time.Duration, action func()) (stop func()) {
	done := make(chan struct{})
	var task sync.WaitGroup
	task.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(interval):
				action()
			}
		}
	})
	return func() {
		close(done)
		task.Wait()
	}
}

// gapRecorder finds the longest time between events.
type gapRecorder struct {
	mutex    sync.Mutex
	lastTime time.Time
	longest  time.Duration
}

func (r *gapRecorder) recordEvent() (longest time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.lastTime.IsZero() {
		r.longest = max(r.longest, time.Since(r.lastTime))
	}
	r.lastTime = time.Now()
	return r.longest
}

func TestRoamingLeafResumes(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name              string
		isSeen, isRelayed bool
		limit             time.Duration
	}{
		{"seen direct", true, false, 500 * time.Millisecond},
		{"seen relayed", true, true, 500 * time.Millisecond},
		{"silent direct", false, false, 2200 * time.Millisecond},
		{"silent relayed", false, true, 2200 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			runCluster(t, "voter1 relay1 relay2 leaf1", func(t *testing.T, c *cluster) {
				for _, name := range []string{"voter1", "relay1", "relay2"} {
					c.network.SetDelay("leaf1", name, 40*time.Millisecond)
					c.network.SetDelay(name, "leaf1", 40*time.Millisecond)
				}
				leaf, voter := c.nodes["leaf1"], c.nodes["voter1"]
				leaf.config.RelayOnly = test.isRelayed
				c.startAll()
				stream := leaf.connect(t, voter, transport.StreamFeed)
				var longest time.Duration
				for trial := range 10 {
					time.Sleep(3*time.Second + time.Duration(trial)*57*time.Millisecond)
					require.NoError(t, exchangeFrame(stream))
					c.network.BlackHole("leaf1")
					longest = max(longest, measureDuration(func() {
						if test.isSeen {
							leaf.NotifyNetworkChange(nil)
							if trial%2 == 1 { // a wake is followed by the new address
								time.Sleep(10 * time.Millisecond)
								leaf.NotifyNetworkChange(nil)
							}
						}
						<-stream.Done()
						stream = leaf.connect(t, voter, transport.StreamFeed)
					}))
				}
				t.Log("longest time to the first reply:", longest)
				require.Less(t, longest, test.limit)
			})
		})
	}
}

// movingHost has one interface, which can lose its route and change its address.
type movingHost struct {
	transport.Network
	lastOctet atomic.Uint32
	isOffline atomic.Bool
}

func (h *movingHost) ListLocalIPs() ([]netip.Addr, error) {
	return []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, byte(h.lastOctet.Load())})}, nil
}

func (h *movingHost) Dial(ctx context.Context, address string) (net.Conn, error) {
	if h.isOffline.Load() {
		return nil, syscall.ENETUNREACH
	}
	return h.Network.Dial(ctx, address)
}

func TestInterfaceChangeIsDetected(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 leaf1", func(t *testing.T, c *cluster) {
		leaf, voter := c.nodes["leaf1"], c.nodes["voter1"]
		host := &movingHost{Network: leaf.config.Network}
		leaf.config.Network = host
		c.startAll()
		stream := leaf.connect(t, voter, transport.StreamFeed)
		for _, outage := range []time.Duration{0, 2 * time.Second, time.Minute} {
			time.Sleep(1100 * time.Millisecond)
			c.network.BlackHole("leaf1")
			host.isOffline.Store(true)
			time.Sleep(outage)
			host.isOffline.Store(false)
			host.lastOctet.Add(1)
			require.Less(t, measureDuration(func() {
				<-stream.Done()
				stream = leaf.reconnect(t, voter, transport.StreamFeed)
			}), 700*time.Millisecond)
		}
	})
}

func TestHarmlessNetworkChangeKeepsConnections(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 leaf1", func(t *testing.T, c *cluster) {
		c.startAll()
		stream := c.nodes["leaf1"].connect(t, c.nodes["voter1"], transport.StreamFeed)
		for range 20 {
			c.nodes["leaf1"].NotifyNetworkChange(nil)
			time.Sleep(507 * time.Millisecond)
		}
		require.NoError(t, exchangeFrame(stream))
	})
}

// The incumbent is half-open: one end has lost it and the other has not noticed.
func TestHalfOpenIncumbentIsReplaced(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		for range 8 { // random keys give both orders
			for _, firstDialer := range []string{"follower1", "follower2"} {
				runCluster(t, "voter1 follower1 follower2", func(t *testing.T, c *cluster) {
					c.startAll()
					stale, fresh := c.nodes["follower1"], c.nodes["follower2"]
					if firstDialer == stale.name {
						stale.connect(t, fresh, transport.StreamFeed)
					} else {
						fresh.connect(t, stale, transport.StreamFeed)
					}
					c.network.BlackHole(fresh.name)
					if restarts {
						fresh.stop()
						fresh.config.ListenAddress = "follower2:2"
						fresh.config.Seeds = append(slices.Clone(fresh.config.Seeds),
							transport.Seed{Key: stale.key, Role: stale.config.Role, Addresses: []string{"follower1:1"}})
						c.start(fresh.name)
					} else {
						fresh.NotifyNetworkChange(nil)
						time.Sleep(250 * time.Millisecond)
					}
					require.Less(t, measureDuration(func() { fresh.connect(t, stale, transport.StreamFeed) }), 350*time.Millisecond)
					time.Sleep(300 * time.Millisecond)
					require.Equal(t, 20*time.Millisecond, measureDuration(func() { stale.connect(t, fresh, transport.StreamFeed) }))
					time.Sleep(2 * time.Second)
					require.Len(t, stale.listConnections(fresh, "data"), 1)
					status, _ := stale.GetPeer(fresh.key)
					require.False(t, status.HasDuplicate)
				})
			}
		}
	}
}

func TestRecoveryDoesNotDependOnOutageLength(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2", func(t *testing.T, c *cluster) {
		c.startAll()
		for _, outage := range []time.Duration{time.Second, 5 * time.Second, 25 * time.Second, 5 * time.Minute} {
			c.network.Isolate("voter2")
			time.Sleep(outage)
			c.network.Heal()
			require.Less(t, measureDuration(func() { c.nodes["voter1"].reconnect(t, c.nodes["voter2"], transport.StreamRaftAppend) }), 500*time.Millisecond)
		}
	})
}

func TestClientNoticesASilentPeer(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 client1", func(t *testing.T, c *cluster) {
		c.startAll()
		stream := c.nodes["client1"].connect(t, c.nodes["voter1"], transport.StreamRequest)
		time.Sleep(200 * time.Millisecond)
		c.network.Isolate("voter1")
		require.Less(t, measureDuration(func() {
			for !stream.IsStalled() {
				time.Sleep(time.Millisecond)
			}
		}), 360*time.Millisecond)
		c.network.Heal()
		time.Sleep(100 * time.Millisecond)
		require.False(t, stream.IsStalled())
		require.NoError(t, exchangeFrame(stream))

		c.network.BlackHole("client1")
		require.Less(t, measureDuration(func() {
			<-stream.Done()
			stream = c.nodes["client1"].connect(t, c.nodes["voter1"], transport.StreamRequest)
		}), 720*time.Millisecond, "400 ms and 2 round trips of silence, up to 2 ticks, then 4 round trips")

		c.network.SetBlocked("client1", "voter1", true)
		require.Less(t, measureDuration(func() { <-stream.Done() }), 2*time.Second, "one-way black hole")
	})
}

func TestSaturatedLinkIsNotTakenForDead(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 leaf1", func(t *testing.T, c *cluster) {
		leaf, voter := c.nodes["leaf1"], c.nodes["voter1"]
		leaf.config.MaxVersion = version.V2 // which gets no send window
		c.startAll()
		leaf.Handle(transport.StreamFeed, discardFrames)
		control := leaf.connect(t, voter, transport.StreamRaftControl)
		c.network.SetBandwidth("voter1", "leaf1", 500_000) // the leaf's window of 2 MiB is a queue of 4 s
		bulk, err := voter.OpenStream(t.Context(), leaf.key, transport.StreamFeed)
		require.NoError(t, err)
		require.NoError(t, bulk.WriteFrame(1, make([]byte, 20<<20)))
		require.Greater(t, measureDuration(func() { require.NoError(t, exchangeFrame(control)) }), 3*time.Second)
	})
}

// startAppends keeps frames flowing as a leader does, and reports each echo.
func startAppends(t *testing.T, from, to *node, onEcho func()) (stop func()) {
	var stream *transport.Stream
	var readers sync.WaitGroup
	stopWriter := repeatEvery(2*time.Millisecond, func() {
		if stream != nil {
			select {
			case <-stream.Draining():
			case <-stream.Done():
			default:
				if stream.WriteFrame(1, make([]byte, 1000)) == nil {
					_ = stream.Flush() // Done reports a failure
				}
				return
			}
			stream.Close()
		}
		opened, err := from.OpenStream(t.Context(), to.key, transport.StreamRaftAppend)
		if stream = opened; assert.NoError(t, err) {
			readers.Go(func() {
				for _, _, err := opened.ReadFrame(); err == nil; _, _, err = opened.ReadFrame() {
					onEcho()
				}
			})
		}
	})
	return func() {
		stopWriter()
		stream.Close()
		readers.Wait()
	}
}

func TestVotersSurviveTheLossOfOnePath(t *testing.T) {
	t.Parallel()
	getActiveRelay := func(c *cluster) *node {
		connections := c.nodes["voter1"].listConnections(c.nodes["voter2"], "data")
		return c.getRelayOf(connections[slices.IndexFunc(connections, func(conn transport.ConnectionStatus) bool { return conn.State == transport.StateActive })])
	}
	for _, test := range []struct {
		name        string
		isRelayOnly bool
		fault       func(*cluster)
		finalPath   string
	}{
		{"direct both ways", false, func(c *cluster) { c.network.Partition([]string{"voter1"}, []string{"voter2"}) }, transport.PathDirect},
		{"direct outbound", false, func(c *cluster) { c.network.SetBlocked("voter1", "voter2", true) }, transport.PathDirect},
		{"direct inbound", false, func(c *cluster) { c.network.SetBlocked("voter2", "voter1", true) }, transport.PathDirect},
		{"relay silent", true, func(c *cluster) { c.network.Isolate(getActiveRelay(c).name) }, transport.PathRelayed},
		{"relay reset", true, func(c *cluster) { c.network.Reset(getActiveRelay(c).name) }, transport.PathRelayed},
	} {
		t.Run(test.name, func(t *testing.T) {
			runCluster(t, "voter1 voter2 relay1 relay2", func(t *testing.T, c *cluster) {
				c.network.SetDelay("voter1", "voter2", 15*time.Millisecond)
				c.network.SetDelay("voter2", "voter1", 15*time.Millisecond)
				leader, follower := c.nodes["voter1"], c.nodes["voter2"]
				leader.config.RelayOnly = test.isRelayOnly
				c.startAll()

				var messageGaps, appendGaps gapRecorder
				var sentCount, receivedCount uint64
				follower.HandleMessages(func(message transport.Message) {
					receivedCount++
					assert.Equal(t, receivedCount, binary.BigEndian.Uint64(message.Payload), "each message once, in order")
					messageGaps.recordEvent()
				})
				defer repeatEvery(10*time.Millisecond, func() {
					sentCount++
					assert.NoError(t, leader.SendMessage(follower.key, 1, binary.BigEndian.AppendUint64(nil, sentCount)))
				})()
				defer startAppends(t, leader, follower, func() { appendGaps.recordEvent() })()

				for trial := range 3 {
					if race.IsEnabled && trial > 0 {
						break
					}
					time.Sleep(time.Second + time.Duration(trial)*7*time.Millisecond)
					require.Len(t, leader.listConnections(follower, "control"), 2)
					require.Len(t, leader.listConnections(follower, "data"), 2)
					require.Equal(t, test.finalPath, leader.getPath(follower))
					test.fault(c)
					time.Sleep(3 * time.Second)
					c.network.Heal()
					time.Sleep(4 * time.Second)
				}
				t.Log("longest gaps: messages", messageGaps.recordEvent(), "appends", appendGaps.recordEvent())
				require.LessOrEqual(t, messageGaps.recordEvent(), 20*time.Millisecond)
				require.Less(t, appendGaps.recordEvent(), 150*time.Millisecond)
			})
		})
	}
}

func TestCloseDeliversFlushedFramesAndIsBounded(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 client1 leaf1", func(t *testing.T, c *cluster) {
		c.nodes["leaf1"].config.RelayOnly = true
		c.startAll()
		voter := c.nodes["voter1"]
		accepted := make(chan *transport.Stream)
		voter.Handle(transport.StreamRequest, func(stream *transport.Stream) {
			accepted <- stream
			<-stream.Done()
		})
		open := func(from *node) (local, remote *transport.Stream) {
			local, err := from.OpenStream(t.Context(), voter.key, transport.StreamRequest)
			require.NoError(t, err)
			return local, <-accepted
		}
		local, remote := open(c.nodes["client1"])
		_, stuck := open(c.nodes["leaf1"])

		// The relay stops reading, with a writer blocked behind it.
		time.Sleep(100 * time.Millisecond)
		c.network.Isolate("relay1")
		var writer sync.WaitGroup
		writer.Go(func() { assert.ErrorIs(t, stuck.WriteFrame(1, make([]byte, 40<<20)), transport.ErrClosed) })
		time.Sleep(100 * time.Millisecond)

		require.NoError(t, remote.WriteFrame(1, []byte("last reply")))
		require.NoError(t, remote.Flush())
		require.LessOrEqual(t, measureDuration(voter.stop), 500*time.Millisecond)
		writer.Wait()
		_, payload, err := local.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, "last reply", string(payload))
		_, _, err = local.ReadFrame()
		require.ErrorIs(t, err, transport.ErrConnectionLost)
	})
}
