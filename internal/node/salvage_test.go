package node

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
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
		if isUnmovedName(name) {
			continue
		}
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
	require.NoError(t, d.fs.MkdirAll(d.join(replicaName), 0o700))
	require.NoError(t, disk.ReplaceFile(d.fs, d.join(replicaName, "newer"), nil))
	require.NoError(t, d.fs.MkdirAll(d.join(damagedName), 0o700))
	require.NoError(t, disk.ReplaceFile(d.fs, d.join(damagedName, replacedName), nil))
	require.NoError(t, d.quarantineReplica())
	require.True(t, d.exists(damagedName+"/newer"))
	require.False(t, d.isDamagedReplicaReplaced())
}

func TestLongFullDiskCostsOnlyTheOldestSegmentsOfTheDamagedLog(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		damaged := c.listOthers(c.waitForLeader(c.voters))[0]
		for range 30 {
			require.NoError(t, c.putRandom("key"))
		}
		require.NoError(t, damaged.stop())
		damaged.damageLog(t, "PLOGMANI")
		var attemptCount atomic.Int64
		damaged.dataFS = errorfs.Wrap(damaged.dataFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isAttempt := operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, replacedName)
			if isAttempt && attemptCount.Add(1) <= 31 {
				return syscall.ENOSPC
			}
			return nil
		}))
		c.start(damaged)
		time.Sleep(40 * time.Second)
		require.Contains(t, damaged.readLog(), "deleting the oldest segment")
		c.waitForStatus([]*testVoter{damaged}, func(status Status) bool {
			require.Less(t, status.Backfill.ReceivedBytes, int64(2<<20))
			return status.Backfill.IsComplete
		})
	})
}

func TestSnapshotThatDoesNotFitCostsOnlyTheOldestSegmentsOfTheDamagedLog(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const diskBytes, keyCount = 20 << 20, 64
		c.limitDisks(syscall.ENOSPC, diskBytes, 8*diskBytes, 8*diskBytes)
		for number := range keyCount {
			require.NoError(t, c.putRandom(fmt.Sprint("key/", number)))
		}
		c.waitForLeader(c.voters)
		damaged := c.voters[0]
		require.NoError(t, damaged.stop())
		damaged.damageLog(t, "PLOGMANI")
		directory := &DataDirectory{fs: damaged.dataFS, path: damaged.config.DataDirectory}
		require.NoError(t, disk.ReplaceFile(directory.fs, directory.join("filler"), make([]byte, 5<<20)))
		listSegments := func(path string) []string {
			names, _ := directory.fs.List(path) // a missing directory has none
			slices.Sort(names)
			return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".segment") })
		}
		original := listSegments(directory.GetLogPath())
		var salvaged atomic.Value
		damaged.dataFS = errorfs.Wrap(damaged.dataFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, replacedName) {
				salvaged.CompareAndSwap(nil, listSegments(directory.findDamagedPath(logName)))
			}
			return nil
		}))
		c.start(damaged)
		time.Sleep(2 * reopenDelay)
		c.waitForStatus([]*testVoter{damaged}, func(status Status) bool {
			return status.IsReady && !status.IsSalvagePending
		})
		kept, _ := salvaged.Load().([]string)
		require.Greater(t, len(kept), 1)
		require.Less(t, len(kept), len(original))
		require.Equal(t, original[len(original)-len(kept):], kept)
	})
}

func TestSecondDamageKeepsTheUnsalvagedLog(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		v := c.listOthers(c.waitForLeader(c.voters))[0]
		for range 8 {
			require.NoError(t, c.putRandom("key"))
		}
		require.NoError(t, v.stop())
		v.damageLog(t, "PLOGMANI")
		directory := &DataDirectory{fs: v.dataFS, path: v.config.DataDirectory}
		v.dataFS = errorfs.Wrap(v.dataFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".history") {
				return syscall.ENOSPC
			}
			return nil
		}))
		c.start(v)
		time.Sleep(5 * reopenDelay)
		require.NoError(t, v.stop())
		require.True(t, directory.isDamagedReplicaReplaced())

		v.dataFS = directory.fs
		v.damageLog(t, "PLOGMANI")
		c.start(v)
		c.waitForStatus([]*testVoter{v}, func(status Status) bool {
			require.Less(t, status.Backfill.ReceivedBytes, int64(512<<10))
			return status.IsReady && status.Backfill.IsComplete && status.OldestLogIndex == 2
		})
	})
}
