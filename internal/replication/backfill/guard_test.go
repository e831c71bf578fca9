package backfill

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestGuardFindsTheVoterWithTheLongestRetention(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder := c.voters[2]
		requireLongestLog := func(expected bool, removed *testNode, remaining ...*testNode) {
			t.Helper()
			var keys []identity.Key
			for _, voter := range remaining {
				keys = append(keys, voter.member.Key)
			}
			for _, leader := range []*testNode{removed, remaining[0]} {
				guard := NewGuard(leader.filler)
				guard.SurveyRemovedVoter(t.Context(), removed.member.Key, keys)
				require.Equal(t, expected, guard.HasLongestLog(removed.member.Key), "leader %s", leader.member.Name)
			}
		}
		c.addVersion2Entry()
		c.appendEvents(4000, holder)
		c.startNodes(holder)
		c.startFromSnapshot(c.voters[0], holder, 256<<10)
		c.appendEvents(200, holder)
		c.startFromSnapshot(c.voters[1], holder, 256<<10)
		require.NotEqual(t, c.voters[0].ListRanges()[0].AfterIndex, c.voters[1].ListRanges()[0].AfterIndex)
		requireLongestLog(false, c.voters[0], c.voters[1])
		requireLongestLog(false, c.voters[1], c.voters[0])
		requireLongestLog(true, holder, c.voters[:2]...)

		c.restartWithRetention(c.voters[1], 8<<20) // less than the holder's, but enough for its log
		requireLongestLog(false, holder, c.voters[:2]...)
	})
}

// isLastVoterGuarded reports whether the leader finds that voters[2] has the longest log.
func (c *testCluster) isLastVoterGuarded() bool {
	guard, removed := NewGuard(c.voters[0].filler), c.voters[2].member.Key
	guard.SurveyRemovedVoter(c.t.Context(), removed, []identity.Key{c.voters[0].member.Key, c.voters[1].member.Key})
	return guard.HasLongestLog(removed)
}

// startHolderAndLeader starts voters[2] with the whole log, and voters[0] with a short retention.
func (c *testCluster) startHolderAndLeader() (holder *testNode) {
	holder = c.voters[2]
	c.addVersion2Entry()
	c.appendEvents(4000, holder)
	c.startNodes(holder)
	c.startFromSnapshot(c.voters[0], holder, 256<<10)
	return holder
}

func TestGuardComparesAVoterThatHasNotCaughtUp(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder := c.startHolderAndLeader()
		c.startFromSnapshot(c.voters[1], holder, 256<<10)
		holder.isUnready.Store(true)
		require.True(t, c.isLastVoterGuarded(), "not ready")

		holder.isUnready.Store(false)
		c.appendEvents(2000, c.voters[:2]...)
		require.NoError(t, c.voters[0].Maintain(t.Context()))
		require.Greater(t, c.voters[0].ListRanges()[0].AfterIndex, holder.Position().RaftIndex)
		require.True(t, c.isLastVoterGuarded(), "lagging")

		time.Sleep(recordTimeout)
		holder.stop()
		require.True(t, c.isLastVoterGuarded(), "stopped")
	})
}

// startRepair restarts voter with a snapshot of source, and with its log pending salvage.
func (c *testCluster) startRepair(voter, source *testNode) {
	voter.stop()
	voter.Reopen(c.t, vfs.NewMem())
	voter.installFrom(source)
	voter.isSalvagePending.Store(true)
	c.startNodes(voter)
	time.Sleep(recordTimeout)
}

// requireGuardVerdict checks the removal of voters[2], both with that voter and with voters[0] as the leader.
func (c *testCluster) requireGuardVerdict(expected bool) {
	c.t.Helper()
	removed, remaining := c.voters[2].member.Key, []identity.Key{c.voters[0].member.Key, c.voters[1].member.Key}
	for _, leader := range []*testNode{c.voters[0], c.voters[2]} {
		guard := NewGuard(leader.filler)
		guard.SurveyRemovedVoter(c.t.Context(), removed, remaining)
		require.Equal(c.t, expected, guard.HasLongestLog(removed), "leader %s", leader.member.Name)
	}
}

func TestGuardProtectsTheLongestLogDuringItsRepair(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder := c.startHolderAndLeader()
		c.startFromSnapshot(c.voters[1], holder, 256<<10)
		time.Sleep(recordTimeout)
		c.startRepair(holder, c.voters[0])
		c.requireGuardVerdict(true)
		require.Equal(t, []identity.Key{holder.member.Key}, c.voters[0].filler.GetStatus().LongerLogs)

		holder.isSalvagePending.Store(false) // the damaged log had no intact entry
		holder.waitUntilComplete(time.Minute)
		c.requireGuardVerdict(false)
	})
}

func TestGuardAcceptsTheRemovalOfAnEqualLogDuringItsRepair(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.addVersion2Entry()
		c.appendEvents(8000, c.voters...)
		for _, voter := range c.voters {
			c.restartWithRetention(voter, 256<<10)
		}
		time.Sleep(3 * time.Minute) // a restart holds the log for 2 minutes
		for _, voter := range c.voters {
			require.NoError(t, voter.Maintain(t.Context()))
			require.NotZero(t, voter.ListRanges()[0].AfterIndex)
		}
		time.Sleep(recordTimeout)
		c.startRepair(c.voters[2], c.voters[0])
		c.requireGuardVerdict(false)
	})
}

func TestGuardMakesAReplacementCopyFromAReturnedVoter(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder, replacement := c.startHolderAndLeader(), c.voters[1]
		// The replacement has the state that a survey during an outage of the holder leaves.
		replacement.installFrom(holder)
		replacement.MarkUnavailable(0, replacement.ListRanges()[0].AfterIndex)
		c.startNodes(replacement)
		replacement.waitUntilComplete(time.Minute)

		require.True(t, c.isLastVoterGuarded())
		replacement.waitUntilComplete(time.Minute)
		replacement.requireEventsFrom(0)
		require.False(t, c.isLastVoterGuarded())
	})
}

// resizableDisk reports freeBytes as its free space.
type resizableDisk struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (d *resizableDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: d.freeBytes.Load()}, nil
}

func TestGuardMakesAVoterUseASlightlyLargerDisk(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder, voter := c.startHolderAndLeader(), c.voters[1]
		disk := &resizableDisk{FS: voter.Options.FS}
		disk.freeBytes.Store(1 << 30)
		voter.Reopen(t, disk)
		c.startFromSnapshot(voter, holder, 64<<20)
		disk.freeBytes.Store(2000 << 10)
		for range 5 { // each drop lowers the limit, because freeBytes is constant
			require.NoError(t, voter.Maintain(t.Context()))
			time.Sleep(time.Second) // dropped segments count as free space until they are deleted
		}
		disk.freeBytes.Store(2400 << 10)
		require.NoError(t, voter.Maintain(t.Context()))
		c.restartWithRetention(holder, voter.GetRetention().LimitBytes)
		require.NoError(t, holder.Maintain(t.Context()))
		afterIndex := voter.ListRanges()[0].AfterIndex
		require.Less(t, holder.ListRanges()[0].AfterIndex, afterIndex)

		require.True(t, c.isLastVoterGuarded())
		voter.waitUntilComplete(time.Minute)
		require.Less(t, voter.ListRanges()[0].AfterIndex, afterIndex)
		require.False(t, c.isLastVoterGuarded())
	})
}

func TestTrimKeepsMostOfACopyOnASmallDisk(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder, voter := c.startHolderAndLeader(), c.voters[1]
		disk := &resizableDisk{FS: voter.Options.FS}
		disk.freeBytes.Store(32 << 20)
		voter.LogOptions.SegmentBytes = 4 << 20
		voter.Reopen(t, disk)
		c.startFromSnapshot(voter, holder, 16<<20)
		c.restartWithRetention(voter, voter.Log.Size()+voter.Log.GetHistoryBytes()-1)
		require.NoError(t, voter.Maintain(t.Context()))
		require.NotZero(t, voter.ListRanges()[0].AfterIndex)
		require.Less(t, voter.ListRanges()[0].AfterIndex, holder.Position().RaftIndex/2)
	})
}
