package transport_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/network/transport"
)

const (
	kilobit = 1000 / 8
	megabit = 1000 * kilobit
)

const (
	frameUpload = iota + 1
	frameDownload
)

func newRandomPayload(byteCount int) []byte {
	payload := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload) // never fails
	return payload
}

// bulkTransfer is one long frame in either direction, on a stream that an opener has to a server.
type bulkTransfer struct {
	stream  *transport.Stream
	payload []byte
}

func openBulkTransfer(t *testing.T, opener, server *node, byteCount int) *bulkTransfer {
	payload := newRandomPayload(byteCount)
	server.Handle(transport.StreamFeed, func(stream *transport.Stream) {
		for {
			frameType, received, err := stream.ReadFrame()
			reply := payload
			if frameType == frameUpload {
				reply = fmt.Append(nil, bytes.Equal(received, payload))
			}
			if err != nil || stream.WriteFrame(frameType, reply) != nil || stream.Flush() != nil {
				return
			}
		}
	})
	stream, err := opener.OpenStream(t.Context(), server.key, transport.StreamFeed)
	require.NoError(t, err)
	time.Sleep(time.Second)
	return &bulkTransfer{stream: stream, payload: payload}
}

func (b *bulkTransfer) run(direction uint8) error {
	request, expectedReply := []byte(nil), b.payload
	if direction == frameUpload {
		request, expectedReply = b.payload, []byte("true")
	}
	if err := errors.Join(b.stream.WriteFrame(direction, request), b.stream.Flush()); err != nil {
		return err
	}
	_, reply, err := b.stream.ReadFrame()
	if err == nil && !bytes.Equal(reply, expectedReply) {
		return errors.New("the payload has arrived changed")
	}
	return err
}

func (b *bulkTransfer) start(direction uint8) <-chan error {
	result := make(chan error, 1)
	go func() { result <- b.run(direction) }()
	return result
}

func (b *bulkTransfer) measure(t *testing.T, direction uint8) time.Duration {
	return measureDuration(func() { require.NoError(t, b.run(direction)) })
}

func (b *bulkTransfer) getWireTime(bytesPerSecond int) time.Duration {
	return time.Duration(len(b.payload)) * time.Second / time.Duration(bytesPerSecond)
}

func (c *cluster) limitLink(name string, bytesPerSecond int) {
	c.network.SetUplink(name, bytesPerSecond)
	c.network.SetDownlink(name, bytesPerSecond)
}

// measureLongestExchange exchanges small frames on stream until result arrives.
func measureLongestExchange(t *testing.T, stream *transport.Stream, result <-chan error) (longest time.Duration) {
	for {
		select {
		case err := <-result:
			require.NoError(t, err)
			return longest
		case <-time.After(300 * time.Millisecond):
			longest = max(longest, measureDuration(func() { require.NoError(t, exchangeFrame(stream)) }))
		}
	}
}

func TestTransferFillsASlowLinkButNotItsQueue(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name           string
		bytesPerSecond int
		direction      uint8
		serverVersion  version.Protocol
	}{
		{name: "upload at 128 kbit/s", bytesPerSecond: 128 * kilobit, direction: frameUpload},
		{name: "download at 128 kbit/s", bytesPerSecond: 128 * kilobit, direction: frameDownload},
		{name: "download at 2 Mbit/s", bytesPerSecond: 2 * megabit, direction: frameDownload},
		{name: "upload to version 2", bytesPerSecond: 256 * kilobit, direction: frameUpload, serverVersion: version.V2},
	} {
		t.Run(test.name, func(t *testing.T) {
			runCluster(t, "voter1 client1", func(t *testing.T, c *cluster) {
				client, voter := c.nodes["client1"], c.nodes["voter1"]
				voter.config.MaxVersion = test.serverVersion
				c.network.UseSmallPackets()
				c.limitLink("client1", test.bytesPerSecond)
				c.startAll()
				other := client.connect(t, voter, transport.StreamRequest)
				transfer := openBulkTransfer(t, client, voter, 20*test.bytesPerSecond)
				var longestExchange time.Duration
				duration := measureDuration(func() {
					result := transfer.start(test.direction)
					time.Sleep(2 * time.Second) // the first window is not measured
					longestExchange = measureLongestExchange(t, other, result)
				})
				t.Log("transfer:", duration, "longest exchange:", longestExchange)
				require.Less(t, duration, 23*time.Second)
				require.Less(t, longestExchange, 500*time.Millisecond)
			})
		})
	}
}

func TestSendWindowDoesNotLimitAFastPath(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		opener         string
		bytesPerSecond int
		roundTrip      time.Duration
		// extraRoundTrips covers the request and its reply, and the start of a connection whose link may be slow.
		extraRoundTrips time.Duration
	}{
		{opener: "follower1", bytesPerSecond: 250 * megabit, roundTrip: 80 * time.Millisecond, extraRoundTrips: 1},
		{opener: "follower1", bytesPerSecond: 1000 * megabit, roundTrip: 20 * time.Millisecond, extraRoundTrips: 1},
		{opener: "client1", bytesPerSecond: 1000 * megabit, roundTrip: 20 * time.Millisecond, extraRoundTrips: 4},
	} {
		runCluster(t, "voter1 "+test.opener, func(t *testing.T, c *cluster) {
			c.network.SetDefaultDelay(test.roundTrip / 2)
			c.limitLink(test.opener, test.bytesPerSecond)
			c.startAll()
			transfer := openBulkTransfer(t, c.nodes[test.opener], c.nodes["voter1"], 16<<20)
			limit := transfer.getWireTime(test.bytesPerSecond) * 102 / 100
			require.Less(t, transfer.measure(t, frameDownload), limit+test.extraRoundTrips*test.roundTrip, "%+v", test)
			time.Sleep(time.Minute)
			require.Less(t, transfer.measure(t, frameDownload), limit+test.roundTrip, "after a pause: %+v", test)
		})
	}
}

func TestStandbyConnectionStartsWithTheWindowOfTheActiveOne(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 client1", func(t *testing.T, c *cluster) {
		c.startAll()
		client := c.nodes["client1"]
		standby := openBulkTransfer(t, client, c.nodes["voter2"], 2<<20)
		require.NoError(t, openBulkTransfer(t, client, c.nodes["voter1"], 8<<20).run(frameUpload))
		time.Sleep(200 * time.Millisecond)
		c.nodes["voter1"].stop()
		time.Sleep(200 * time.Millisecond)
		require.Equal(t, 20*time.Millisecond, standby.measure(t, frameUpload))
		require.LessOrEqual(t, standby.measure(t, frameDownload), 40*time.Millisecond, "the node mirrors that rate")
	})
}

func TestSendWindowFollowsItsLink(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 leaf1", func(t *testing.T, c *cluster) {
		c.network.UseSmallPackets()
		c.limitLink("leaf1", 10*megabit)
		c.startAll()
		leaf, voter := c.nodes["leaf1"], c.nodes["voter1"]
		other, transfer := leaf.connect(t, voter, transport.StreamRequest), openBulkTransfer(t, leaf, voter, 1<<20)
		require.NoError(t, transfer.run(frameUpload))

		c.limitLink("leaf1", 256*kilobit)
		require.NoError(t, transfer.run(frameUpload))
		require.Less(t, measureLongestExchange(t, other, transfer.start(frameUpload)), 2500*time.Millisecond)

		// A longer route is no queue.
		c.limitLink("leaf1", 2*megabit)
		c.network.SetDefaultDelay(250 * time.Millisecond)
		time.Sleep(time.Minute)
		require.NoError(t, transfer.run(frameUpload))
		require.Less(t, transfer.measure(t, frameUpload), transfer.getWireTime(2*megabit)*5/4)
	})
}

func TestTransferStaysSlowThroughStalls(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 leaf1", func(t *testing.T, c *cluster) {
		c.startAll()
		c.network.UseSmallPackets()
		c.limitLink("leaf1", 64*kilobit)
		transfer := openBulkTransfer(t, c.nodes["leaf1"], c.nodes["voter1"], 1<<20)
		result := transfer.start(frameDownload)
		time.Sleep(5 * time.Second)
		for step := range 1200 {
			c.network.SetBlocked("leaf1", "voter1", step%40 >= 32) // as while lost packets are sent again
			time.Sleep(100 * time.Millisecond)
			require.Zero(t, transfer.stream.GetSlowTransferAge(), "step %d", step)
		}
		c.network.Heal()
		require.NoError(t, <-result)
		time.Sleep(10 * time.Second)
		require.Positive(t, transfer.stream.GetSlowTransferAge())
	})
}
