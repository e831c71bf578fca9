package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

func TestLeafGetsCompactions(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNode(voter, "")
		truck := c.addNode(membership.RoleLeaf, "", "truck/")
		c.start()
		checkCompactionArrives := func() bool {
			pair := record.KeyValue{Key: []byte{record.CompactionTag}, Value: []byte{1}}
			c.commit(&record.Batch{Changes: []record.Change{{Kind: record.KindSystemPut, KeyValue: pair}}})
			c.checkConverges(time.Minute, truck)
			_, isFound, err := truck.store.Get(pair.Key, store.Query{Space: store.SpaceSystem})
			require.NoError(t, err)
			return isFound
		}
		c.put(10, "truck/key")
		c.checkConverges(time.Minute, truck)
		require.True(t, checkCompactionArrives())
	})
}
