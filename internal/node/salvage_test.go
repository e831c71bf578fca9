package node

import (
	"bytes"
	"crypto/rand"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// damageLog changes the first occurrence of text in the files of the log.
func (v *testVoter) damageLog(t *testing.T, text string) {
	directory := (&DataDirectory{fs: v.dataFS, path: v.config.DataDirectory}).GetLogPath()
	names, err := v.dataFS.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path := v.dataFS.PathJoin(directory, name)
		content, err := disk.ReadFile(v.dataFS, path)
		require.NoError(t, err)
		if offset := bytes.Index(content, []byte(text)); offset >= 0 {
			content[offset] ^= 1
			require.NoError(t, disk.ReplaceFile(v.dataFS, path, content))
			return
		}
	}
	require.FailNow(t, "no file of the log contains "+text)
}

func TestRepairNeedsOnlyTheDamagedEntriesFromPeers(t *testing.T) {
	checkRepairKeepsLog(t, func(errorfs.Op) error { return nil })
}

func TestSalvageRetriesAfterAFullDisk(t *testing.T) {
	var attemptCount atomic.Int64
	checkRepairKeepsLog(t, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, replacedName) && attemptCount.Add(1) <= 3 {
			return syscall.ENOSPC
		}
		return nil
	})
	require.EqualValues(t, 4, attemptCount.Load())
}

func checkRepairKeepsLog(t *testing.T, injector errorfs.InjectorFunc) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const entryCount, valueBytes = 20, 4000
		leader := c.waitForLeader(c.voters)
		for number := range entryCount {
			put := makePut("key/%d", number)
			put.Value = make([]byte, valueBytes)
			_, _ = rand.Read(put.Value) // never fails
			c.mustExecute(leader, makeTxn(put))
		}
		time.Sleep(time.Second)
		damaged := c.listOthers(leader)[0]
		require.NoError(t, damaged.stop())
		damaged.damageLog(t, "key/5")
		damaged.dataFS = errorfs.Wrap(damaged.dataFS, injector)
		c.start(damaged)
		c.waitForLeader(c.voters)
		c.waitForStatus([]*testVoter{damaged}, func(status Status) bool {
			require.Less(t, status.Backfill.ReceivedBytes, int64(3*valueBytes))
			return status.Backfill.IsComplete && status.OldestLogIndex == 2
		})
		require.False(t, (&DataDirectory{fs: damaged.dataFS, path: damaged.config.DataDirectory}).isRepairing())
	})
}

func TestDamageDuringSalvageKeepsTheNewerReplica(t *testing.T) {
	d := &DataDirectory{fs: vfs.NewMem(), path: "data"}
	require.NoError(t, d.fs.MkdirAll(d.join(replicaName, "newer"), 0o700))
	require.NoError(t, d.fs.MkdirAll(d.join(damagedName), 0o700))
	require.NoError(t, disk.ReplaceFile(d.fs, d.join(damagedName, replacedName), nil))
	require.NoError(t, d.quarantineReplica())
	require.True(t, d.exists(damagedName+"/newer"))
	require.False(t, d.isDamagedReplicaReplaced())
}
