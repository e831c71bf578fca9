package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestRepairedLeafKeepsItsLogUpToAForcedRecovery(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, repaired := c.addNode(voter, ""), c.addNode(leaf, "", "key/")
		c.start()
		c.checkConverges(5*time.Second, repaired)
		firstIndex := repaired.store.Position().RaftIndex
		c.put(10, "key/kept")
		c.checkConverges(5*time.Second, repaired)
		keptIndex := repaired.store.Position().RaftIndex
		c.rollBack(source, 3, repaired)
		delete(c.expected, "key/lost")
		c.term += record.MinForcedTermSkip
		boundary := record.TermBoundary{RaftIndex: uint64(len(c.entries) + 1), Term: c.term}
		c.commit(&record.Batch{Changes: []record.Change{{Kind: record.KindSystemPut, KeyValue: boundary.Encode()}}})
		for range 5 {
			c.put(10, "key/later")
		}

		require.NoError(t, store.BeginRepair("state", wal.Options{FS: repaired.disk, Directory: "log", Sparse: true}))
		repaired.start()
		c.checkConverges(20*time.Second, repaired)
		oldest := repaired.store.ListRanges()[0]
		require.LessOrEqual(t, oldest.AfterIndex, firstIndex)
		require.GreaterOrEqual(t, oldest.ThroughIndex, keptIndex)
		require.Less(t, oldest.ThroughIndex, boundary.RaftIndex)
	})
}
