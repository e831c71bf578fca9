package feed

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

func TestBurstOfEntriesWaitsForCleaning(t *testing.T) {
	const diskBytes = 64 << 20
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNode(voter, "")
		depot := c.addNode(follower, "")
		c.useFastDisks()
		disk := storetest.NewLimitedDisk(vfs.NewMem(), diskBytes, syscall.ENOSPC)
		depot.limitedDisk = disk
		c.start()
		c.checkConverges(5*time.Second, depot)

		c.preload("live/", diskBytes/16)
		for range diskBytes * 3 / 2 >> 19 {
			c.put(1<<19, "position")
			time.Sleep(500 * time.Microsecond) // the burst is shorter than the pause between two rounds of cleaning
		}
		c.checkConverges(time.Minute, depot)
		require.Zero(t, disk.RefusalCount.Load(), "the log must leave the working space")
	})
}
