package node

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/disk"
)

func TestPutsResumeOnceOtherFilesNoLongerUseTheDiskQuota(t *testing.T) {
	const quotaBytes = 16 << 20
	runCluster(t, func(t *testing.T, c *testCluster) {
		disks := c.limitDisks(syscall.EDQUOT, quotaBytes, quotaBytes, quotaBytes)
		c.setRetention(2 * quotaBytes)
		for _, limited := range disks {
			require.NoError(t, disk.ReplaceFile(limited, "/other", make([]byte, quotaBytes*3/4)))
		}
		var err error
		for err == nil {
			err = c.putRandom("key")
		}
		require.ErrorContains(t, err, "is nearly full")
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, c.putRandom("key"), "is nearly full")

		for _, limited := range disks {
			require.NoError(t, limited.Remove("/other"))
		}
		time.Sleep(5 * time.Second)
		c.overwrite(4)
	})
}

// sizelessDisk reports 0 blocks, as ramfs does.
type sizelessDisk struct{ vfs.FS }

func (sizelessDisk) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

func TestFileSystemThatReportsNoSizeIsNotFull(t *testing.T) {
	prepare := func(_ int, v *testVoter) { v.dataFS = sizelessDisk{v.dataFS} }
	runPreparedCluster(t, prepare, func(t *testing.T, c *testCluster) {
		c.waitForCompleteVoters(c.voters)
		c.overwrite(2)
		require.Zero(t, c.getStatus(c.voters[0]).Retention.FloorLogIndex)
	})
}
