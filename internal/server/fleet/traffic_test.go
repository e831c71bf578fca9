package fleet

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var fleetSize = flag.Int("fleet-size", 40, "number of read-only nodes in TestReportsBypassTheLeader; a tenth are followers")

// sumBytes totals the connections of the node name to the peers that are, or are not, the admin client.
func (c *testCluster) sumBytes(name string, isToClient bool) (byteCount uint64) {
	for _, peer := range c.nodes[name].GetPeers() {
		if member := c.members.FindByKey(peer.Key); isToClient && member.Admin || !isToClient && isReporting(member) {
			for _, connection := range peer.Connections {
				if connection.Lane == "data" {
					byteCount += connection.SentBytes + connection.ReceivedBytes
				}
			}
		}
	}
	return byteCount
}

func TestReportsBypassTheLeader(t *testing.T) {
	layout, followerCount := "voter1 voter2 follower0<voter2", *fleetSize/10
	for number := 1; number < *fleetSize; number++ {
		if number < followerCount {
			layout += fmt.Sprintf(" follower%d<follower%d", number, (number-1)/3)
		} else {
			layout += fmt.Sprintf(" leaf%d<follower%d", number, number%followerCount)
		}
	}
	runCluster(t, layout, func(t *testing.T, c *testCluster) {
		const reportCount = 3
		startBytes := c.sumBytes("voter2", false)
		time.Sleep(reportCount * reportInterval)
		bytesPerReport := (c.sumBytes("voter2", false) - startBytes) / uint64(reportCount**fleetSize)
		require.InDelta(t, 100, bytesPerReport, 50)
		require.Zero(t, c.sumBytes("voter1", false))
		view := c.collectView("client1")
		require.Len(t, view.Nodes, 2+*fleetSize)
		require.Empty(t, view.ListProblems())
		t.Logf("%d bytes per report at the root; one Collect took %d bytes at the leader and %d at the root",
			bytesPerReport, c.sumBytes("voter1", true), c.sumBytes("voter2", true))
	})
}
