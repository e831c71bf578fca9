package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/network/transport"
)

func TestCircuitsOutlastAnUnreachableAddressOfTheRelay(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 relay1 leaf1", func(t *testing.T, c *cluster) {
		c.network.SetNAT("voter1", true)
		c.network.SetNAT("leaf1", true)
		c.network.Isolate("private")
		c.startAll()
		c.nodes["relay1"].NotifyNetworkChange([]string{"private:1"}) // the seeds still have the public address
		time.Sleep(3 * time.Second)
		c.nodes["leaf1"].connect(t, c.nodes["voter1"], transport.StreamFeed)
		require.Equal(t, transport.PathRelayed, c.nodes["leaf1"].getPath(c.nodes["voter1"]))
	})
}

func TestClientLearnsAMoveThatItMissedDuringItsOwn(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 client1", func(t *testing.T, c *cluster) {
		c.startAll()
		client, seed, moved := c.nodes["client1"], c.nodes["voter1"], c.nodes["voter2"]
		client.connect(t, seed, transport.StreamRequest)
		c.network.Roam("client1", "elsewhere")
		c.moveNode(moved, "voter2", "moved")
		time.Sleep(300 * time.Millisecond) // voter1 floods the record into the dead connection
		client.NotifyNetworkChange(nil)
		client.reconnect(t, seed, transport.StreamRequest)
		time.Sleep(3 * time.Second)
		client.connect(t, moved, transport.StreamRequest)
	})
}
