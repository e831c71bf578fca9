package backfill

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// appendUncommitted syncs entries on n, and leaves its commit index.
func (n *testNode) appendUncommitted(entries []wal.Entry) {
	require.NoError(n.cluster.t, n.Log.Append(entries, wal.HardState{}))
	require.NoError(n.cluster.t, n.Log.Sync())
}

func (c *testCluster) reopenVotersWithFloor() {
	for _, voter := range c.voters {
		voter.Options.IsVoter = true
		voter.Reopen(c.t, vfs.NewMem())
	}
}

func (n *testNode) hasUnconfirmedFile() bool {
	_, err := n.Options.FS.Stat(n.Options.FS.PathJoin(n.Options.Directory, "UNCONFIRMED"))
	return err == nil
}

// logFounding commits the unsettled policy of a successor, which records a range that no node offers as lost.
func (c *testCluster) logFounding(nodes ...*testNode) {
	foundingIndex := uint64(len(c.entries) + 1)
	batch := record.Batch{BaseLogIndex: c.logIndex, LastLogIndex: c.logIndex, Changes: []record.Change{
		store.NewClusterVersionChange(version.Current, foundingIndex),
		store.NewRetentionPolicyChange(store.RetentionPolicy{Bytes: 1 << 30}, foundingIndex),
	}}
	c.entries = append(c.entries, wal.Entry{Index: foundingIndex, Term: c.term, Data: batch.Encode()})
	c.appendEvents(0, nodes...)
}

func TestInstallKeepsCommittedEntriesAboveTheCommitIndex(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasLaterTerm, hasReplacedTail, isSuccession bool
	}{
		"snapshot of the same term":  {},
		"snapshot of a later term":   {hasLaterTerm: true},
		"suffix with a replaced end": {hasLaterTerm: true, hasReplacedTail: true},
		"succession":                 {hasLaterTerm: true, hasReplacedTail: true, isSuccession: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				c.reopenVotersWithFloor()
				added, holder, lagging, lost := c.voters[0], c.voters[1], c.voters[2], c.follower
				c.logFloor(0, lost, holder, lagging)
				c.appendEvents(10, lost, holder)
				c.appendEvents(5, lost)
				holder.appendUncommitted(c.entries[holder.Position().RaftIndex:])
				if testCase.hasReplacedTail {
					entries, logIndex := c.entries, c.logIndex
					c.appendEvents(3)
					holder.appendUncommitted(c.entries[len(entries):])
					c.entries, c.logIndex = entries[:len(entries):len(entries)], logIndex
				}
				lagging.installFrom(lost)
				if testCase.hasLaterTerm {
					c.term++
				}
				c.appendEvents(10, lagging)
				if testCase.isSuccession {
					c.logFounding(lagging)
				}
				holder.installFrom(lagging)
				added.installFrom(lagging)
				holder.Reopen(t, holder.Options.FS)
				require.Len(t, holder.listEvents(), 11, "an unconfirmed entry is not readable")

				// The other voters ask the holder before it has copied the entries that confirm its suffix.
				holder.isBehind.Store(true)
				c.startNodes(c.voters...)
				time.Sleep(time.Minute)
				holder.isBehind.Store(false)
				for _, voter := range c.voters {
					voter.waitUntilComplete(time.Minute)
					require.Equal(t, decodeChanges(t, c.entries), voter.listEvents(), voter.member.Name)
				}
				require.False(t, holder.hasUnconfirmedFile())
			})
		})
	}
}

func TestSuffixThatNoNodeCanConfirmStaysOnTheDiskUnread(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.reopenVotersWithFloor()
		holder, lost := c.voters[1], c.follower
		c.logFloor(0, lost, holder)
		c.appendEvents(5, lost)
		holder.appendUncommitted(c.entries[holder.Position().RaftIndex:])
		c.term++
		c.appendEvents(5, lost)
		for _, voter := range c.voters {
			voter.installFrom(lost)
		}
		c.startNodes(c.voters...)
		time.Sleep(time.Minute)
		require.Contains(t, holder.filler.GetStatus().Error, "silent followers: follower")
		require.Len(t, holder.listEvents(), 1)
		require.True(t, holder.hasUnconfirmedFile())
	})
}

func TestVotersCopyFromAFollowerWhatNoVoterHas(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.reopenVotersWithFloor()
		c.logFloor(0, c.follower, c.voters[1])
		c.appendEvents(30, c.follower)
		for _, voter := range c.voters {
			voter.installFrom(c.follower)
		}
		c.startNodes(append(c.voters, c.follower)...)
		for _, voter := range c.voters {
			voter.waitUntilComplete(time.Minute)
			require.Equal(t, decodeChanges(t, c.entries), voter.listEvents(), voter.member.Name)
		}
	})
}

func TestFollowerWithAnotherHistoryDeletesNothingOnAVoter(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.reopenVotersWithFloor()
		c.logFloor(0, append(c.voters, c.follower)...)
		entries, logIndex := c.entries, c.logIndex
		c.appendEvents(5, c.voters...)
		expected := c.voters[1].listEvents()
		c.entries, c.logIndex = entries[:len(entries):len(entries)], logIndex
		c.term++
		c.appendEvents(30, c.follower)
		for _, voter := range c.voters {
			voter.installFrom(c.follower)
		}
		c.startNodes(append(c.voters, c.follower)...)
		time.Sleep(time.Minute)
		require.Equal(t, expected, c.voters[1].listEvents())
		require.Contains(t, c.voters[1].filler.GetStatus().Error, "no voter has the log")
	})
}
