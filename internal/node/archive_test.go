package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestArchiveHoldsTheFloorOnlyWhileTheSmallestDiskHasRoom(t *testing.T) {
	const smallDiskBytes = 64 << 20
	for smallPosition := range 2 { // the leader has it in at most one run
		diskSizes := [3]int64{1 << 30, 1 << 30, 1 << 30}
		diskSizes[smallPosition] = smallDiskBytes
		runOnDisks(t, diskSizes, func(t *testing.T, c *testCluster, _ limitedDisks) {
			leader, small := c.waitForLeader(c.voters), c.voters[smallPosition]
			c.mustExecute(leader, &protocol.Request{Kind: protocol.KindSetRetention, Index: 4 << 20})
			c.mustExecute(leader, &protocol.Request{
				Kind: protocol.KindRegisterArchive, Name: "records", Prefixes: []string{leader.name},
			})
			c.overwrite(16)
			status := c.getStatus(leader)
			require.Zero(t, status.Retention.FloorLogIndex, "the disks have room for four times the retention")
			require.False(t, status.Archives[0].IsOvertaken)
			require.Greater(t, status.Archives[0].RetentionUsed, 3.0)

			for range 20 { // more than the small disk in all, and no put is refused
				c.overwrite(3)
			}
			c.waitForCompleteVoters(c.voters)
			require.True(t, c.getStatus(leader).Archives[0].IsOvertaken)
			require.True(t, c.getStatus(small).IsReady)
			require.Greater(t, c.getStatus(small).LogBytes, int64(16<<20), "the floor must rise only as far as needed")
			require.Less(t, c.getStatus(small).LogBytes, int64(28<<20), "a reserve of 24 MiB and a margin of a fifth")

			c.mustExecute(leader, &protocol.Request{Kind: protocol.KindDropArchive, Name: "records"})
			time.Sleep(2 * time.Second)
			require.Empty(t, c.getStatus(leader).Archives)
			c.waitForStatus(c.voters[2:], func(status Status) bool { return status.LogBytes < 16<<20 })
		})
	}
}
