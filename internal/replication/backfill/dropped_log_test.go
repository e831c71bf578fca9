package backfill

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fillableDisk reports no free space while isFull is set.
type fillableDisk struct {
	vfs.FS
	isFull atomic.Bool
}

func (d *fillableDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, nil
}

// startFromSnapshot starts voter with retentionBytes and a snapshot of source, and waits for its backfill.
func (c *testCluster) startFromSnapshot(voter, source *testNode, retentionBytes int64) {
	voter.Options.RetentionBytes = retentionBytes
	voter.Reopen(c.t, voter.Options.FS)
	voter.installFrom(source)
	c.startNodes(voter)
	voter.waitUntilComplete(time.Minute)
	require.NoError(c.t, voter.Maintain(c.t.Context()))
}

func TestFullDisksDoNotHideASilentHolder(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestarted=", isRestarted), func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				const retentionBytes = 64 << 20
				holder, others := c.voters[2], c.voters[:2]
				c.addVersion2Entry()
				c.appendEvents(2000, holder)
				c.startNodes(holder)
				disks := make([]fillableDisk, len(others))
				for index, voter := range others {
					disks[index].FS = voter.Options.FS
					voter.Reopen(t, &disks[index])
					c.startFromSnapshot(voter, holder, retentionBytes)
				}
				holder.stop()
				for index, voter := range others {
					disks[index].isFull.Store(true)
					require.NoError(t, voter.Maintain(t.Context()))
					require.NotZero(t, voter.ListRanges()[0].AfterIndex)
				}
				time.Sleep(time.Minute)
				for index := range disks {
					disks[index].isFull.Store(false)
				}
				// The second voter is still complete when the first one asks it.
				for _, voter := range others {
					if isRestarted {
						c.restartWithRetention(voter, retentionBytes)
					}
					require.NoError(t, voter.Maintain(t.Context()))
					time.Sleep(time.Minute)
				}
				for _, voter := range others {
					require.ErrorContains(t, voter.GetWithheldError(), "only the voters voter-2, which do not answer")
					require.False(t, c.isCompleteForGuard(voter))
				}

				c.startNodes(holder)
				for _, voter := range others {
					voter.waitUntilComplete(time.Minute)
					voter.requireEventsFrom(0)
				}
			})
		})
	}
}

func TestRaisedRetentionWaitsForNoSilentVoterAfterANewDisk(t *testing.T) {
	// The copy ends just below the new disk's own limit, or with the denial of every voter.
	for name, holderBytes := range map[string]int64{"own limit": 1 << 20, "denial": 128 << 10} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				trimmed, erased, holder := c.voters[0], c.voters[1], c.voters[2]
				c.addVersion2Entry()
				c.appendEvents(8000, trimmed, holder)
				for voter, retentionBytes := range map[*testNode]int64{trimmed: 128 << 10, holder: holderBytes} {
					c.restartWithRetention(voter, retentionBytes)
					require.NoError(t, voter.Maintain(t.Context()))
				}
				erased.installFrom(holder)
				erased.Options.RetentionBytes = 1 << 20
				erased.Reopen(t, erased.Options.FS)
				c.restartWithRetention(trimmed, 1<<20)
				c.startNodes(erased)
				erased.waitUntilComplete(time.Minute)
				require.NoError(t, erased.Maintain(t.Context()))

				holder.stop()
				for _, voter := range c.voters[:2] {
					c.restartWithRetention(voter, 64<<20)
				}
				for _, voter := range c.voters[:2] {
					require.NoError(t, voter.GetWithheldError())
					require.True(t, c.isCompleteForGuard(voter))
				}
			})
		})
	}
}

func TestCopyThatEndsJustBelowTheRetentionLimitCountsAsADrop(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		voter := c.voters[1]
		c.appendEvents(20, c.follower)
		voter.installFrom(c.follower)
		c.appendEvents(1000, voter)
		require.NoError(t, voter.Maintain(t.Context()))
		c.restartWithRetention(voter, 2*voter.Log.Size())
		require.NoError(t, voter.Maintain(t.Context()))
		require.False(t, voter.GetRetention().HasDroppedLog)

		ranges := voter.ListRanges()
		c.restartWithRetention(voter, voter.Log.Size()*33/32)
		require.NoError(t, voter.Maintain(t.Context()))
		require.Equal(t, ranges, voter.ListRanges())
		require.True(t, voter.GetRetention().HasDroppedLog)
	})
}

func TestFullDisksOfAllVotersCauseNoLaterWaitForASilentVoter(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const retentionBytes = 64 << 20
		c.addVersion2Entry()
		c.appendEvents(2000, c.voters...)
		for _, voter := range c.voters {
			voter.Options.RetentionBytes = retentionBytes
			voter.Reopen(t, &fillableDisk{FS: voter.Options.FS})
		}
		c.startNodes(c.voters...)
		for _, isFull := range []bool{true, false} {
			for _, voter := range c.voters {
				voter.Options.FS.(*fillableDisk).isFull.Store(isFull)
				require.NoError(t, voter.Maintain(t.Context()))
				require.NotZero(t, voter.ListRanges()[0].AfterIndex)
			}
			time.Sleep(time.Minute)
		}

		c.voters[2].stop()
		for _, voter := range c.voters[:2] {
			c.restartWithRetention(voter, retentionBytes)
			require.NoError(t, voter.GetWithheldError())
			require.True(t, c.isCompleteForGuard(voter))
		}
	})
}
