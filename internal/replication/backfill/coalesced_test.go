package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/leaffilter"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// foundFromBackup gives the first two voters the newest state, and the events of the entries after the first
// skippedCount as one entry, in a range from Raft index 0. So does `peerlog recover --from`.
func (c *testCluster) foundFromBackup(skippedCount int) {
	original := &testNode{Replica: storetest.NewReplica(c.t, store.Options{}), cluster: c}
	require.NoError(c.t, original.Commit(c.entries))
	events := leaffilter.Batch{Prefixes: membership.AllPrefixes, IsEventsOnly: true}
	require.NoError(c.t, events.AddEntries(&leaffilter.Cache{}, c.entries[skippedCount:], nil))
	coalesced := events.TakeEntry()
	for _, voter := range c.voters[:2] {
		voter.installFrom(original)
		require.NoError(c.t, voter.CopyHistory(0, true, []wal.Entry{coalesced}))
	}
}

func TestLogThatEndsBeforeTheEventsOfABackupIsCompleted(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		returning := c.voters[2]
		c.appendEvents(5, returning)
		lostLogIndex := c.logIndex + 1
		c.appendEvents(10)
		c.foundFromBackup(len(c.entries) - 5)
		returning.installFrom(c.voters[0])
		c.startNodes(c.voters...)
		returning.waitUntilComplete(time.Second)
		returning.requireCompacted(lostLogIndex)
		require.Len(t, returning.listEvents(), 10)
	})
}

func TestGapThatEndsWithinACoalescedEntryIsFilled(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		late := c.voters[2]
		c.appendEvents(0, late)
		c.appendEvents(5, c.follower)
		late.installFrom(c.follower)
		c.term++
		c.appendEvents(5, late)
		c.foundFromBackup(0)
		c.startNodes(c.voters...)
		late.waitUntilComplete(time.Second)
		late.requireEventsFrom(0)
	})
}
