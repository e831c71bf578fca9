package backfill

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// logFloor commits a policy whose floor is the entry floorIndex on nodes. Entry N ends at log index N.
func (c *testCluster) logFloor(floorIndex uint64, nodes ...*testNode) {
	policy := store.RetentionPolicy{Bytes: 1 << 30, Floor: store.Floor{RaftIndex: floorIndex, LogIndex: floorIndex}}
	batch := record.Batch{BaseLogIndex: c.logIndex, LastLogIndex: c.logIndex}
	batch.Changes = []record.Change{store.NewRetentionPolicyChange(policy, 0)}
	c.entries = append(c.entries, wal.Entry{Index: uint64(len(c.entries) + 1), Term: c.term, Data: batch.Encode()})
	c.appendEvents(0, nodes...)
}

// reopenAsVoter makes n obey the floor, with a retention_bytes that would allow no copy.
func (n *testNode) reopenAsVoter(fileSystem vfs.FS) {
	n.Options.IsVoter, n.Options.RetentionBytes = true, 1
	n.Reopen(n.cluster.t, fileSystem)
}

func TestNewVoterCopiesExactlyTheLogAboveTheFloor(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		added := c.voters[2]
		added.reopenAsVoter(vfs.NewMem())
		c.appendEvents(3000, c.voters[:2]...)
		c.logFloor(100, c.voters[:2]...)
		added.installFrom(c.voters[0])
		c.startNodes(c.voters...)
		added.waitUntilComplete(10 * time.Second)
		require.Len(t, added.ListRanges(), 1)
		require.EqualValues(t, 100, added.ListRanges()[0].AfterIndex)
		added.requireCompacted(100)
	})
}

func TestVoterNeverGivesUpAGapAboveTheFloor(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.appendEvents(30, c.follower)
		c.logFloor(10, c.follower)
		for _, voter := range c.voters {
			voter.reopenAsVoter(vfs.NewMem())
			voter.installFrom(c.follower)
		}
		c.startNodes(c.voters...)
		time.Sleep(time.Minute)
		_, err := c.voters[1].FindRaftIndex(11)
		require.ErrorIs(t, err, store.ErrBackfillPending)
		require.Contains(t, c.voters[1].filler.GetStatus().Error, "`peerlog retention expire 31`")

		c.logFloor(32, c.voters...)
		c.voters[1].waitUntilComplete(2 * maxRetryDelay)
	})
}

func TestCopyAboveTheFloorLeavesSpaceForTheLiveLog(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		added, small := c.voters[2], &storetest.SmallDisk{FS: vfs.NewMem(), TotalBytes: 6 << 20}
		added.reopenAsVoter(small)
		c.appendEvents(8<<20/eventBytes, c.voters[1])
		c.logFloor(0, c.voters[1])
		added.installFrom(c.voters[1])
		c.startNodes(c.voters[1:]...)
		time.Sleep(time.Minute)
		require.Contains(t, added.filler.GetStatus().Error, "the disk has no space")
		require.Positive(t, added.Log.GetHistoryBytes())
		require.Positive(t, added.GetDiskSpace().GetHeadroomBytes())
	})
}

func TestReportOfAVoterOfProtocolVersion2ComesFromASurvey(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		older := c.voters[1]
		older.maxVersion = version.V2
		c.appendEvents(30, c.voters[:2]...)
		c.startNodes(c.voters[:2]...)
		report, err := QueryReport(t.Context(), c.voters[0].transport, older.member.Key, 20)
		require.NoError(t, err)
		require.True(t, report.IsComplete)
		require.EqualValues(t, 20, report.AppliedIndex)
		require.Zero(t, report.OldestIndex)
	})
}

func TestEveryVoterCopiesTheEventsBeforeALostRange(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		lagging := c.voters[1]
		for _, voter := range c.voters {
			voter.reopenAsVoter(vfs.NewMem())
			voter.Options.RetentionBytes = 0
			voter.Reopen(t, voter.Options.FS)
		}
		c.appendEvents(10, c.follower, lagging)
		olderEvents := lagging.listEvents()
		c.appendEvents(20, c.follower)
		c.logFounding(c.follower)
		for _, voter := range c.voters {
			voter.installFrom(c.follower)
		}
		c.startNodes(lagging, c.voters[0])
		time.Sleep(time.Minute)
		require.Contains(t, lagging.filler.GetStatus().Error, "waiting for", "the absent voter may hold the range")

		c.startNodes(c.voters[2])
		for _, voter := range c.voters {
			voter.waitUntilComplete(time.Minute)
			require.Zero(t, voter.FindCompleteStart())
			require.Equal(t, olderEvents, voter.listEvents())
			_, err := voter.FindEventRaftIndex(20)
			require.Equal(t, protocol.CodeCompacted, protocol.GetCode(err))
		}
	})
}
