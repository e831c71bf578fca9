package backfill

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

// recordTimeout covers a round of refreshVoterLogs with a silent voter.
const recordTimeout = 10 * time.Second

func TestGuardRemembersTheLongerLogOfAStoppedVoter(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder := c.startHolderAndLeader()
		c.startFromSnapshot(c.voters[1], holder, 256<<10)
		time.Sleep(recordTimeout)
		holder.stop()
		require.True(t, c.isLastVoterGuarded())

		c.voters[1].stop()
		for _, voter := range c.voters[:2] {
			c.restartWithRetention(voter, 256<<10)
			require.Equal(t, []identity.Key{holder.member.Key}, voter.filler.GetStatus().LongerLogs, "after a restart")
		}
		require.True(t, c.isLastVoterGuarded(), "after a restart")
	})
}

func TestGuardProtectsAStoppedVoterAfterTheOthersGetItsRetention(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder := c.startHolderAndLeader()
		c.startFromSnapshot(c.voters[1], holder, 256<<10)
		time.Sleep(recordTimeout)
		retentionBytes := holder.GetRetention().LimitBytes
		holder.stop()
		for _, voter := range c.voters[:2] {
			c.restartWithRetention(voter, retentionBytes)
		}
		for _, voter := range c.voters[:2] {
			voter.waitUntilComplete(time.Minute)
			require.Equal(t, []identity.Key{holder.member.Key}, voter.filler.GetStatus().UncopiedLogs)
		}
		require.True(t, c.isLastVoterGuarded())
	})
}

func TestNewVoterGetsTheRecordOfAStoppedVoterFromAPeer(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder := c.startHolderAndLeader()
		time.Sleep(recordTimeout)
		holder.stop()
		c.startFromSnapshot(c.voters[1], holder, 256<<10)
		time.Sleep(recordTimeout)
		require.Equal(t, []identity.Key{holder.member.Key}, c.voters[1].filler.GetStatus().LongerLogs)
	})
}

func TestGuardAcceptsTheRemovalOfAStoppedVoterWithEqualRetention(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.addVersion2Entry()
		c.appendEvents(4000, c.voters...)
		for _, voter := range c.voters {
			c.restartWithRetention(voter, 256<<10)
		}
		dead := c.voters[2]
		dead.stop()
		c.appendEvents(4000, c.voters[:2]...)
		for _, voter := range c.voters[:2] {
			require.NoError(t, voter.Maintain(t.Context()))
			require.Greater(t, voter.ListRanges()[0].AfterIndex, dead.ListRanges()[0].AfterIndex)
			require.Contains(t, voter.filler.getVoterLogs(), dead.member.Key)
			require.Empty(t, voter.filler.GetStatus().LongerLogs)
			require.Empty(t, voter.filler.GetStatus().UncopiedLogs)
		}
		require.False(t, c.isLastVoterGuarded())
	})
}

func TestGuardComparesConfiguredLimitsExactly(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.addVersion2Entry()
		c.appendEvents(8000, c.voters...)
		logBytes := c.voters[2].Log.Size()
		for index, retentionBytes := range []int64{logBytes - 1, logBytes - 1, logBytes} {
			c.voters[index].Options.RetentionBytes = retentionBytes
			c.voters[index].Reopen(t, c.voters[index].Options.FS)
		}
		c.startNodes(c.voters...)
		time.Sleep(3 * time.Minute) // a restart holds the log for 2 minutes
		for _, voter := range c.voters {
			require.NoError(t, voter.Maintain(t.Context()))
		}
		require.Zero(t, c.voters[2].ListRanges()[0].AfterIndex)
		require.NotZero(t, c.voters[0].ListRanges()[0].AfterIndex)
		require.True(t, c.isLastVoterGuarded())
	})
}

func TestGuardMakesAVoterUseTheLastSixteenthOfItsRetention(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder := c.voters[2]
		c.addVersion2Entry()
		for _, voter := range c.voters {
			voter.LogOptions.SegmentBytes = 16 << 10
			voter.Reopen(t, voter.Options.FS)
		}
		c.appendEvents(8000, c.voters...)
		retentionBytes := holder.Log.Size() + 32<<10
		for _, voter := range c.voters[:2] {
			c.restartWithRetention(voter, holder.Log.Size()*31/32)
			require.NoError(t, voter.Maintain(t.Context()))
		}
		for _, voter := range c.voters {
			c.restartWithRetention(voter, retentionBytes)
		}
		require.NotZero(t, c.voters[0].ListRanges()[0].AfterIndex)

		require.True(t, c.isLastVoterGuarded())
		for _, voter := range c.voters[:2] {
			voter.waitUntilComplete(time.Minute)
			voter.requireEventsFrom(0)
		}
		require.False(t, c.isLastVoterGuarded())
	})
}

// startOnResizableDisks starts the voters with equal logs and ample space.
func (c *testCluster) startOnResizableDisks() []resizableDisk {
	c.addVersion2Entry()
	c.appendEvents(8000, c.voters...)
	disks := make([]resizableDisk, len(c.voters))
	for index, voter := range c.voters {
		disks[index].FS = voter.Options.FS
		disks[index].freeBytes.Store(1 << 30)
		voter.Options.RetentionBytes = 64 << 20
		voter.Reopen(c.t, &disks[index])
	}
	c.startNodes(c.voters...)
	time.Sleep(recordTimeout)
	return disks
}

// fillDisk makes voter drop its oldest entries for lack of space.
func (c *testCluster) fillDisk(voter *testNode, disk *resizableDisk) {
	disk.freeBytes.Store(2000 << 10)
	for range 5 { // each drop lowers the limit, because freeBytes is constant
		require.NoError(c.t, voter.Maintain(c.t.Context()))
		time.Sleep(time.Second)
	}
	require.True(c.t, voter.HasDroppedForDiskSpace())
}

func TestGuardProtectsAStoppedVoterWhileTheOtherDisksAreFull(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		disks := c.startOnResizableDisks()
		c.voters[2].stop()
		for index, voter := range c.voters[:2] {
			c.fillDisk(voter, &disks[index])
			require.Contains(t, voter.filler.GetStatus().LongerLogs, c.voters[2].member.Key)
		}
		require.True(t, c.isLastVoterGuarded())
	})
}

func TestLargerDisksCauseNoWaitForADeadVoterWithAnEqualLog(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		disks := c.startOnResizableDisks()
		var drops sync.WaitGroup
		for index, voter := range c.voters {
			drops.Go(func() { c.fillDisk(voter, &disks[index]) })
		}
		drops.Wait()
		time.Sleep(recordTimeout)
		c.voters[2].stop()
		for index, voter := range c.voters[:2] {
			disks[index].freeBytes.Store(1 << 30)
			c.restartWithRetention(voter, 64<<20)
		}
		for _, voter := range c.voters[:2] {
			require.NoError(t, voter.GetWithheldError())
			require.True(t, c.isCompleteForGuard(voter))
		}
		require.False(t, c.isLastVoterGuarded())
	})
}
