package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A scan takes no simulated time, so the test looks at how much of the backlog the first entry covers.
func TestLeafWithNoChangesResumesBeforeItsBacklogIsScanned(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		const valueBytes, writeCount = maxReadBytes / 8, 32
		c.addNodes(1, voter)
		idle := c.addNode(leaf, "", "idle/")
		c.start()
		c.preload("idle/", 8*maxReadBytes) // a replay is then cheaper than a snapshot
		c.checkConverges(5*time.Second, idle)
		stopIndex := idle.store.Position().RaftIndex
		idle.stop()
		for range writeCount {
			c.put(valueBytes, "other")
		}
		idle.start()
		c.checkConverges(5*time.Second, idle)

		require.Zero(t, idle.subscriber.GetStatus().SnapshotCount)
		entries, err := idle.log.Read(stopIndex+1, c.lastIndex.Load(), maxReadBytes)
		require.NoError(t, err)
		require.Len(t, entries, 2)
		require.LessOrEqual(t, entries[0].Index, stopIndex+maxReadBytes/valueBytes+1)
	})
}
