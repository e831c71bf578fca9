package transport_test

import (
	"context"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

func echoOnce(t *testing.T, from, to *node) error {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	stream, err := from.OpenStream(ctx, to.key, transport.StreamRequest)
	if err != nil {
		return err
	}
	_ = stream.WriteFrame(1, []byte("x")) // the read reports a failure
	_ = stream.Flush()
	_, _, err = stream.ReadFrame()
	return err
}

func TestLeakedConnectionsLeaveRoomForOthers(t *testing.T) {
	runCluster(t, "voter1 voter2 client1 client2 client3", func(t *testing.T, c *cluster) {
		var members []membership.Member
		for name, node := range c.nodes {
			members = append(members, membership.Member{
				Name: name, Key: node.key, Role: node.config.Role, Admin: name == "client3",
			})
		}
		var err error
		c.members, err = membership.NewList(members)
		require.NoError(t, err)
		c.nodes["voter1"].config.MaxSockets = 32 // 21 common connections and 3 for admins
		voter := c.start("voter1")
		processCount := 0
		connectUntilRefused := func(name string) (count int) {
			for ; ; count++ {
				processCount++
				process := c.addNodeWithSameKey(fmt.Sprint("client", 100+processCount), c.nodes[name])
				if err := echoOnce(t, c.start(process.name), voter); err != nil {
					require.ErrorContains(t, err, "connections: the member holds")
					return count
				}
			}
		}
		require.Equal(t, 16, connectUntilRefused("client1"))
		require.Equal(t, 4, connectUntilRefused("client2"))
		require.Equal(t, 2, connectUntilRefused("client3"), "the admin's reserve")
		require.NoError(t, echoOnce(t, c.start("voter2"), voter))

		c.nodes["client101"].stop()
		c.nodes["client102"].stop()
		time.Sleep(time.Second)
		require.Positive(t, connectUntilRefused("client2"))
	})
}

func TestStreamsHaveAShareForEachMember(t *testing.T) {
	runCluster(t, "voter1 client1 client2", func(t *testing.T, c *cluster) {
		c.nodes["voter1"].config.MaxClientStreams = 11
		c.startAll()
		for range 8 {
			require.NoError(t, echoOnce(t, c.nodes["client1"], c.nodes["voter1"]))
		}
		require.Error(t, echoOnce(t, c.nodes["client1"], c.nodes["voter1"]))
		require.NoError(t, echoOnce(t, c.nodes["client2"], c.nodes["voter1"]))
	})
}

func TestUnreadBytesHaveAShareForEachMember(t *testing.T) {
	runCluster(t, "voter1 client1 client2", func(t *testing.T, c *cluster) {
		const capacityBytes, frameBytes, streamCount, fittingCount = 10 << 20, 1 << 20, 20, 8
		var limits share.Registry
		voter := c.nodes["voter1"]
		voter.config.MaxUnreadBytes, voter.config.Limits = capacityBytes, &limits
		c.startAll()
		getUsedBytes := func() int64 {
			usages := limits.ListUsages()
			return usages[slices.IndexFunc(usages, func(usage share.Usage) bool { return usage.Name == "unread_bytes" })].Used
		}
		resumed := make(chan struct{})
		voter.Handle(transport.StreamWatch, func(stream *transport.Stream) {
			<-resumed
			echoFrames(stream)
		})
		sendFrame := func(sender string) *transport.Stream {
			stream, err := c.nodes[sender].OpenStream(t.Context(), voter.key, transport.StreamWatch)
			require.NoError(t, err)
			_ = stream.WriteFrame(1, make([]byte, frameBytes)) // the read reports a failure
			_ = stream.Flush()
			time.Sleep(time.Second)
			return stream
		}
		var streams []*transport.Stream
		for range streamCount {
			streams = append(streams, sendFrame("client1"))
		}
		assert.InDelta(t, fittingCount*frameBytes, getUsedBytes(), frameBytes/10)
		assert.NoError(t, echoOnce(t, c.nodes["client1"], voter), "a small request of the member at its share")
		streams = append(streams, sendFrame("client2"))

		close(resumed)
		for index, stream := range streams {
			_, payload, err := stream.ReadFrame()
			if index < fittingCount || index == streamCount {
				require.NoError(t, err)
				require.Len(t, payload, frameBytes)
			} else {
				require.ErrorIs(t, err, io.EOF, "stream %d", index)
			}
		}
		require.Zero(t, getUsedBytes())
	})
}
