package backfill

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
)

// beginRepair inverts a byte of the record with damagedData, unless that is nil, and reopens n as an empty replica.
func (n *testNode) beginRepair(damagedData []byte) {
	t, fileSystem := n.cluster.t, n.Options.FS
	require.NoError(t, n.Close())
	names, err := fileSystem.List(n.LogOptions.Directory)
	require.NoError(t, err)
	isDamaged := damagedData == nil
	for _, name := range names {
		path := fileSystem.PathJoin(n.LogOptions.Directory, name)
		content, err := disk.ReadFile(fileSystem, path)
		require.NoError(t, err)
		if offset := bytes.Index(content, damagedData); !isDamaged && offset >= 0 {
			content[offset+len(damagedData)/2] ^= 0xff
			require.NoError(t, disk.ReplaceFile(fileSystem, path, content))
			isDamaged = true
		}
	}
	require.True(t, isDamaged)
	for range 2 { // a crash repeats the call
		require.NoError(t, store.BeginRepair(n.Options.Directory, n.LogOptions))
	}
	require.NoError(t, n.Open())
}

func TestRepairKeepsCommittedEntriesAboveTheCommitIndex(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasDamagedSuffix, hasEarlierInstall, hasNoCommittedEntry, hasReplacedEntries bool
	}{
		"intact suffix":                   {},
		"damage within the suffix":        {hasDamagedSuffix: true},
		"suffix of an earlier install":    {hasEarlierInstall: true},
		"log without a committed entry":   {hasNoCommittedEntry: true},
		"suffix that replaced other ones": {hasReplacedEntries: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				c.reopenVotersWithFloor()
				added, holder, lagging, lost := c.voters[0], c.voters[1], c.voters[2], c.follower
				c.logFloor(0, lost, lagging)
				c.appendEvents(10, lost, lagging)
				if testCase.hasNoCommittedEntry {
					holder.installFrom(lost)
				}
				c.appendEvents(0, holder)
				if testCase.hasReplacedEntries {
					entries, logIndex := c.entries, c.logIndex
					c.appendEvents(8)
					holder.appendUncommitted(c.entries[len(entries):])
					c.entries, c.logIndex = entries[:len(entries):len(entries)], logIndex
					c.term++
				}
				var damagedData []byte
				c.appendEvents(2, lost)
				if testCase.hasDamagedSuffix {
					damagedData = c.entries[len(c.entries)-1].Data
				}
				damagedCount := len(c.entries)
				c.appendEvents(3, lost)
				holder.appendUncommitted(c.entries[holder.Position().RaftIndex:])
				lagging.installFrom(lost)
				if testCase.hasDamagedSuffix {
					require.NoError(t, lagging.CopyHistory(uint64(damagedCount-1), false, c.entries[damagedCount-1:damagedCount]))
				}
				c.term++
				c.appendEvents(10, lagging)
				if testCase.hasEarlierInstall {
					holder.installFrom(lagging)
				}
				holder.beginRepair(damagedData)
				holder.installFrom(lagging)
				added.installFrom(lagging)

				c.startNodes(c.voters...)
				for _, voter := range c.voters {
					voter.waitUntilComplete(time.Minute)
					require.Equal(t, decodeChanges(t, c.entries), voter.listEvents(), voter.member.Name)
				}
				require.False(t, holder.hasUnconfirmedFile())
			})
		})
	}
}

func TestSuffixIsDroppedWithAForeignLog(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		repaired := c.voters[1]
		c.appendEvents(2, repaired)
		c.appendEvents(2)
		repaired.appendUncommitted(c.entries[repaired.Position().RaftIndex:])
		repaired.beginRepair(nil)
		require.True(t, repaired.hasUnconfirmedFile())
		require.NoError(t, repaired.DropFormerLog())
		require.False(t, repaired.hasUnconfirmedFile())
	})
}
