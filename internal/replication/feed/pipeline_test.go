package feed

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBacklogIsWrittenWhileTheCommitBeforeItIsApplied(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNode(voter, "")
		node := c.addNode(voter, "")
		c.useFastDisks()
		c.start()
		node.isCutOff.Store(true)
		firstIndex := c.put(minPipelinedBytes, "a")
		secondIndex := c.put(10, "b")
		local := &replica{log: node.log, store: node.store, isPipelined: true, verifiedIndex: math.MaxUint64}

		local.mutex.Lock() // blocks the apply
		require.NoError(t, local.commitReceived(slices.Clone(c.entries[firstIndex-1:firstIndex])))
		result := make(chan error, 1)
		go func() { result <- local.commitReceived(slices.Clone(c.entries[firstIndex-1:])) }() // with a duplicate
		synctest.Wait()
		writtenIndex, _ := node.log.Last()
		appliedIndex := node.store.Position().RaftIndex
		local.mutex.Unlock()
		require.Equal(t, secondIndex, writtenIndex)
		require.Less(t, appliedIndex, firstIndex)

		require.NoError(t, <-result)
		require.Equal(t, secondIndex, node.store.Position().RaftIndex)
	})
}
