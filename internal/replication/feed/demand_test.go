package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadOnALeafDoesNotCostAMessageForEachEntryOfTheUpstreamsBacklog(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		const entryCount, entryInterval = 200, 5 * time.Millisecond
		c.addNodes(1, voter, "A")
		node := c.addNode(leaf, "A", "other/")
		c.start()
		c.checkConverges(5*time.Second, node)

		// The voter confirms an index that it applies only after entryCount entries.
		demandedIndex := c.lastIndex.Add(entryCount)
		raftIndex, err := node.subscriber.ReadIndex(t.Context())
		require.NoError(t, err)
		require.Equal(t, demandedIndex, raftIndex)
		startTime, positions := time.Now(), map[uint64]bool{}
		for range entryCount {
			time.Sleep(entryInterval)
			c.put(10, "truck/0/a")
			positions[node.store.Position().RaftIndex] = true
		}
		require.NoError(t, node.store.WaitForRaftIndex(t.Context(), demandedIndex))
		require.Less(t, len(positions), 30)
		require.Less(t, time.Since(startTime), entryCount*entryInterval+leafIndexInterval+2*testDelay)
	})
}
