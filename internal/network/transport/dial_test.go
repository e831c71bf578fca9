package transport_test

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

func TestCallersShareOneDialPerLane(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 client1", func(t *testing.T, c *cluster) {
		voter, client := c.start("voter1"), c.start("client1")
		voter.Handle(transport.StreamRequest, func(stream *transport.Stream) {
			assert.Equal(t, client.key, stream.Peer())
			assert.Equal(t, client.BootID(), stream.PeerBootID())
			echoFrames(stream)
		})
		var callers sync.WaitGroup
		duration := measureDuration(func() {
			for range 50 {
				callers.Go(func() {
					_, err := client.tryConnect(voter, transport.StreamRequest)
					assert.NoError(t, err)
				})
			}
			callers.Wait()
		})
		require.Equal(t, 4*20*time.Millisecond, duration, "TCP, TLS, hello and the echo")
		require.EqualValues(t, 1, voter.HandshakeCount())
		client.connect(t, voter, transport.StreamRaftControl)
		require.EqualValues(t, 2, voter.HandshakeCount())
	})
}

func TestStreamToSelf(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1", func(t *testing.T, c *cluster) {
		voter := c.start("voter1")
		require.Equal(t, voter.key, voter.connect(t, voter, transport.StreamRequest).Peer())
		require.Zero(t, voter.HandshakeCount())
	})
}

func TestDialErrorsNameTheCause(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 client1 client2 client3", func(t *testing.T, c *cluster) {
		voter := c.start("voter1")
		requireError := func(from, to *node, expected error, text string) {
			t.Helper()
			_, err := from.tryConnect(to, transport.StreamRequest)
			require.ErrorIs(t, err, expected)
			require.ErrorContains(t, err, text)
		}

		c.nodes["client1"].config.ClusterID = identity.NewClusterID()
		requireError(c.start("client1"), voter, transport.ErrWrongCluster, c.nodes["client1"].config.ClusterID.String())

		nonMember := c.addNode("client9")
		nonMember.config.Seeds = voter.config.Seeds
		requireError(c.start("client9"), voter, transport.ErrNotMember, nonMember.key.String())
		requireError(voter, nonMember, transport.ErrUnknownPeer, nonMember.key.ShortString())

		c.nodes["client2"].config.Seeds = []transport.Seed{{Key: c.nodes["voter2"].key, Role: membership.RoleVoter, Addresses: []string{"voter1:1"}}}
		requireError(c.start("client2"), c.nodes["voter2"], transport.ErrWrongKey, "found "+voter.key.ShortString())

		client := c.start("client3")
		requireError(client, c.nodes["voter2"], transport.ErrUnreachable, "connection refused")
		requireError(voter, client, transport.ErrUnreachable, "clients accept no connections")

		stream := client.connect(t, voter, transport.StreamRaftControl)
		require.ErrorIs(t, stream.WriteFrame(1, make([]byte, transport.StreamRaftControl.MaxFrameBytes()+1)), wire.ErrFrameTooLarge)
		require.NoError(t, exchangeFrame(stream), "a refused frame leaves the stream intact")

		voter.Handle(transport.StreamWatch, nil)
		_, err := client.tryConnect(voter, transport.StreamWatch)
		require.ErrorContains(t, err, "does not serve watch streams")

		client.Close()
		requireError(client, voter, transport.ErrClosed, "closed")
	})
}

func TestBadPreambleIsAnswered(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1", func(t *testing.T, c *cluster) {
		c.start("voter1")
		for opening, expected := range map[string]string{
			"PLOG\x02\x00":     "protocol version mismatch: received version 2, expected 1",
			"PUT / HTTP/1.1\n": `starts with "PUT "`,
			"PLOG\x01\x01":     "is not a relay",
		} {
			conn, err := c.network.Host("other").Dial(t.Context(), "voter1:1")
			require.NoError(t, err)
			_, err = conn.Write(append([]byte(opening), make([]byte, 16)...))
			require.NoError(t, err)
			reply, err := io.ReadAll(conn)
			require.NoError(t, err)
			require.Contains(t, string(reply), expected)
			conn.Close()
		}
	})
}

func TestMemberListChanges(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1", func(t *testing.T, c *cluster) {
		voter := c.nodes["voter1"]
		for _, name := range []string{"leaf1", "leaf2"} {
			c.addNode(name).config.Seeds = voter.config.Seeds
		}
		c.nodes["leaf2"].config.RelayOnly = true
		c.startAll()
		founding := c.members
		for _, name := range []string{"leaf1", "leaf2"} {
			leaf := c.nodes[name]
			_, err := leaf.tryConnect(voter, transport.StreamFeed)
			require.ErrorIs(t, err, transport.ErrNotMember)

			c.changeMembers(func(members []membership.Member) []membership.Member {
				return append(members, membership.Member{Name: name, Key: leaf.key, Role: membership.RoleLeaf})
			})
			voter.SetMembers(founding) // older, so ignored
			var stream *transport.Stream
			require.Less(t, measureDuration(func() { stream = leaf.connect(t, voter, transport.StreamFeed) }), 1500*time.Millisecond)

			c.changeMembers(func(members []membership.Member) []membership.Member { return members[:len(members)-1] })
			require.Less(t, measureDuration(func() { <-stream.Done() }), 50*time.Millisecond)
			_, err = leaf.tryConnect(voter, transport.StreamFeed)
			require.ErrorIs(t, err, transport.ErrNotMember)
		}

		c.changeMembers(func(members []membership.Member) []membership.Member { return members[:1] })
		require.False(t, voter.IsTrusted(c.nodes["relay1"].key), "a removed seed")
	})
}

func TestDeadAddressesDoNotDelayALiveOne(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 client1", func(t *testing.T, c *cluster) {
		voter, _ := c.start("voter1"), c.start("voter2")
		c.nodes["client1"].config.Seeds = []transport.Seed{
			{Key: voter.key, Role: membership.RoleVoter, Addresses: []string{"nowhere:1", "voter2:1", "voter1:9", "voter1:1"}},
		}
		client := c.start("client1")
		require.Less(t, measureDuration(func() { client.connect(t, voter, transport.StreamRequest) }), 350*time.Millisecond)
		require.Equal(t, 4*20*time.Millisecond, measureDuration(func() { client.connect(t, voter, transport.StreamRaftControl) }),
			"the address that worked is tried first")
	})
}

func TestClientsSharingAKeyCoexist(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 client1", func(t *testing.T, c *cluster) {
		voter := c.start("voter1")
		streams := []*transport.Stream{c.start("client1").connect(t, voter, transport.StreamRequest)}
		for index := 2; index <= 20; index++ {
			streams = append(streams, c.start(c.addNodeWithSameKey(fmt.Sprint("client", index), c.nodes["client1"]).name).connect(t, voter, transport.StreamRequest))
		}
		streams = append(streams, c.start(c.addNodeWithSameKey("client21", voter).name).connect(t, voter, transport.StreamRequest))
		time.Sleep(10 * time.Second)
		for _, stream := range streams {
			require.NoError(t, exchangeFrame(stream))
		}
	})
}

func TestDuplicateKeyIsReportedAndEvictsNobody(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 follower1", func(t *testing.T, c *cluster) {
		voter, first := c.start("voter1"), c.start("follower1")
		stream := first.connect(t, voter, transport.StreamFeed)
		second := c.start(c.addNodeWithSameKey("follower2", first).name)
		for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); {
			_, err := second.tryConnect(voter, transport.StreamFeed)
			require.ErrorIs(t, err, transport.ErrDuplicateKey)
		}
		require.NoError(t, exchangeFrame(stream))
		status, _ := voter.GetPeer(first.key)
		require.True(t, status.HasDuplicate)
		require.Less(t, voter.HandshakeCount(), uint64(40))

		c.crash("follower1")
		second.connect(t, voter, transport.StreamFeed)
	})
}

func TestBackoffBoundsDialsToAPeerThatAcceptsThenCloses(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 leaf1", func(t *testing.T, c *cluster) {
		relay, leaf := c.start("relay1"), c.start("leaf1")
		for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			if _, isConnected := leaf.GetPeer(relay.key); isConnected {
				c.network.Reset("relay1")
			}
		}
		require.InDelta(t, 40, relay.HandshakeCount(), 20)
	})
}

func TestIdleConnectionsCloseAndRegistrationsStay(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 leaf1", func(t *testing.T, c *cluster) {
		c.startAll()
		voter, leaf := c.nodes["voter1"], c.nodes["leaf1"]
		stream := leaf.connect(t, voter, transport.StreamFeed)
		time.Sleep(time.Minute)
		require.NoError(t, exchangeFrame(stream))
		stream.Close()
		time.Sleep(2 * time.Minute)
		require.False(t, slices.ContainsFunc(voter.GetPeers(), func(peer transport.PeerStatus) bool { return peer.Key == leaf.key }))
		require.Equal(t, transport.PathDirect, leaf.getPath(c.nodes["relay1"]))
		require.EqualValues(t, 2, leaf.HandshakeCount())
	})
}

func TestOpenStreamHonoursItsContext(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 client1", func(t *testing.T, c *cluster) {
		c.network.Isolate("voter1")
		voter, client := c.start("voter1"), c.start("client1")
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		require.Equal(t, 100*time.Millisecond, measureDuration(func() {
			_, err := client.OpenStream(ctx, voter.key, transport.StreamRequest)
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}))
	})
}

func TestRedialStormIsPacedAndVotersBypassIt(t *testing.T) {
	t.Parallel()
	const clientCount = 300
	runCluster(t, "voter1 voter2 client1", func(t *testing.T, c *cluster) {
		voter := c.start("voter1")
		// These sockets send a preamble and stall in the handshake, or send nothing.
		c.network.SetDelay("stalled", "voter1", 0)
		c.network.SetDelay("voter1", "stalled", 0)
		for index := range 1300 {
			conn, err := c.network.Host("stalled").Dial(t.Context(), "voter1:1")
			require.NoError(t, err)
			defer conn.Close()
			if index < 200 {
				_, err = conn.Write(append([]byte("PLOG\x01\x00"), make([]byte, 16)...))
				require.NoError(t, err)
			}
		}
		var clients sync.WaitGroup
		for index := range clientCount {
			client := c.start(c.addNodeWithSameKey(fmt.Sprint("client", index+2), c.nodes["client1"]).name)
			clients.Go(func() {
				_, err := client.tryConnect(voter, transport.StreamRequest)
				assert.NoError(t, err)
			})
		}
		time.Sleep(30 * time.Millisecond)
		other := c.start("voter2")
		require.LessOrEqual(t, measureDuration(func() { other.connect(t, voter, transport.StreamRaftAppend) }), 4*20*time.Millisecond)
		require.Less(t, voter.HandshakeCount(), uint64(clientCount/2), "the storm is still being admitted")
		require.Less(t, measureDuration(clients.Wait), 4*time.Second)
		require.Less(t, voter.HandshakeCount(), uint64(clientCount+10), "a refusal costs no handshake")
	})
}
