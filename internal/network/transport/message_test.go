package transport_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/network/transport"
)

func TestQueueMessageOnceUsesOneHealthyPath(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 relay1", func(t *testing.T, c *cluster) {
		c.startAll()
		sender, receiver := c.nodes["voter1"], c.nodes["voter2"]
		var receivedCount atomic.Int64
		receiver.HandleMessages(func(transport.Message) { receivedCount.Add(1) })
		sender.connect(t, receiver, transport.StreamRaftAppend)
		time.Sleep(5 * time.Second)
		const messageCount, messageBytes = 100, 100
		countCopies := func(send func([]byte) error) int {
			countBytes := func() (total int) {
				for _, conn := range sender.listConnections(receiver, "control") {
					total += int(conn.SentBytes)
				}
				return total
			}
			receivedCount.Store(0)
			before := countBytes()
			for range messageCount {
				require.NoError(t, send(make([]byte, messageBytes)))
				time.Sleep(time.Millisecond)
			}
			time.Sleep(100 * time.Millisecond)
			require.EqualValues(t, messageCount, receivedCount.Load())
			return (countBytes() - before) / (messageCount * messageBytes)
		}
		sendOnce := func(payload []byte) error { return sender.QueueMessageOnce(nil, receiver.key, 1, payload) }
		require.Equal(t, 2, countCopies(func(payload []byte) error { return sender.SendMessage(receiver.key, 1, payload) }))
		require.Equal(t, 1, countCopies(sendOnce))

		c.network.SetBlocked("voter1", "voter2", true)
		time.Sleep(time.Second)
		require.Equal(t, 1, countCopies(sendOnce), "through the relay")
	})
}
