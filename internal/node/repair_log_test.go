package node

import (
	"bytes"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

// findInLog returns the first file of the log that contains text, or an empty path.
func (v *testVoter) findInLog(t *testing.T, text string) (path string, content []byte, offset int) {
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
			return path, content, offset
		}
	}
	return "", nil, 0
}

// damageLog changes the first occurrence of text in the files of the log.
func (v *testVoter) damageLog(t *testing.T, text string) {
	path, content, offset := v.findInLog(t, text)
	require.NotEmpty(t, path, "no file of the log contains %s", text)
	content[offset] ^= 1
	require.NoError(t, disk.ReplaceFile(v.dataFS, path, content))
}

// measureLog returns the size of the log's files.
func (v *testVoter) measureLog(t *testing.T) (byteCount int64) {
	directory := (&DataDirectory{fs: v.dataFS, path: v.config.DataDirectory}).GetLogPath()
	names, err := v.dataFS.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		info, err := v.dataFS.Stat(v.dataFS.PathJoin(directory, name))
		require.NoError(t, err)
		byteCount += info.Size()
	}
	return byteCount
}

// listSegments returns the sorted sequence numbers of the segments that the voter has written itself.
func (v *testVoter) listSegments(t *testing.T) (numbers []string) {
	names, err := v.dataFS.List((&DataDirectory{fs: v.dataFS, path: v.config.DataDirectory}).GetLogPath())
	require.NoError(t, err)
	for _, name := range names {
		if number, _, isSegment := strings.Cut(name, "."); isSegment && len(number) == 16 && number[0] == '0' {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// isRepairing reports whether a repair has begun and has yet to install a snapshot.
func (d *DataDirectory) isRepairing() bool {
	return d.exists(repairRequestName) || store.HasFormerState(d.fs, d.GetStatePath())
}

const smallValueBytes = 4000

// putSmallValues puts each key/NUMBER in an entry of its own, and returns the leader once every voter has them.
func (c *testCluster) putSmallValues(entryCount int) *testVoter {
	leader := c.waitForLeader(c.voters)
	for number := range entryCount {
		put := makePut("key/%d", number)
		put.Value = make([]byte, smallValueBytes)
		_, _ = rand.Read(put.Value) // never fails
		c.mustExecute(leader, makeTxn(put))
	}
	time.Sleep(time.Second)
	return leader
}

func TestRepairNeedsOnlyTheDamagedEntriesFromPeers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader := c.putSmallValues(20)
		damaged := c.listOthers(leader)[0]
		require.NoError(t, damaged.stop())
		damaged.damageLog(t, "key/5")
		c.start(damaged)
		c.waitForLeader(c.voters)
		c.waitForStatus([]*testVoter{damaged}, func(status Status) bool {
			require.Less(t, status.Backfill.ReceivedBytes, int64(3*smallValueBytes))
			return status.Backfill.IsComplete && status.OldestLogIndex == 2
		})
		require.False(t, (&DataDirectory{fs: damaged.dataFS, path: damaged.config.DataDirectory}).isRepairing())
	})
}

func TestVoterResumesItsRepairAfterACrashAtEveryFileOperation(t *testing.T) {
	prepare := func(_ int, v *testVoter) { v.dataFS = vfs.NewCrashableMem() }
	runPreparedCluster(t, prepare, func(t *testing.T, c *testCluster) {
		const entryCount = 10
		leader := c.putSmallValues(entryCount)
		v := c.listOthers(leader)[0]
		require.NoError(t, v.stop())
		v.damageLog(t, "key/5")
		waitForRepair := func() {
			c.start(v)
			c.waitForStatus([]*testVoter{v}, func(status Status) bool {
				require.Less(t, status.Backfill.ReceivedBytes, int64(3*smallValueBytes))
				return status.IsReady && status.Backfill.IsComplete && status.OldestLogIndex == 2
			})
			require.Len(t, c.readModIndexes(v), entryCount)
			require.NoError(t, v.stop())
			require.False(t, (&DataDirectory{fs: v.dataFS, path: v.config.DataDirectory}).isRepairing())
		}

		memory, random := v.dataFS.(*vfs.MemFS), mathrand.New(mathrand.NewPCG(1, 2))
		directory := &DataDirectory{fs: memory, path: v.config.DataDirectory}
		var crashedDisks []vfs.FS
		var mutex sync.Mutex
		v.dataFS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			// The tests of package store crash within the install.
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && directory.exists(repairRequestName) {
				config := vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * (len(crashedDisks) % 2), RNG: random}
				crashedDisks = append(crashedDisks, memory.CrashClone(config))
			}
			return nil
		}))
		waitForRepair()
		require.Greater(t, len(crashedDisks), 50)
		for _, crashed := range crashedDisks {
			v.dataFS, v.markerFS = crashed, vfs.NewMem()
			waitForRepair()
		}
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
		// The share of the values that cleaning has moved to the state varies, so the filler depends on the log's size.
		const snapshotBytes, missingBytes = keyCount * 128 << 10, 1 << 20
		fillerBytes := diskBytes - damaged.measureLog(t) - snapshotBytes + missingBytes
		unlimited := damaged.dataFS.(*storetest.LimitedDisk).FS // the filler may need space that the state still uses
		require.NoError(t, disk.ReplaceFile(unlimited, directory.join("filler"), make([]byte, fillerBytes)))
		original := damaged.listSegments(t)
		c.start(damaged)
		time.Sleep(2 * reopenDelay)
		c.waitForLeader(c.voters)
		isNew := func(number string) bool { return !slices.Contains(original, number) }
		kept := slices.DeleteFunc(damaged.listSegments(t), isNew)
		require.Greater(t, len(kept), 1)
		firstPosition := slices.Index(original, kept[0])
		require.Positive(t, firstPosition)
		require.GreaterOrEqual(t, firstPosition+len(kept), len(original)-1, "only a spare may follow the kept segments")
		require.Equal(t, original[firstPosition:][:len(kept)], kept)
	})
}

func TestRepairBeforeTheFirstFloorDeletesOnlyTheLogBeyondRetentionBytes(t *testing.T) {
	const diskBytes, keyCount = 20 << 20, 64
	holdVersion := func(_ int, v *testVoter) {
		v.foundAtHeldVersion2(t)
		v.config.RetentionBytes = 32 << 20
	}
	runPreparedCluster(t, holdVersion, func(t *testing.T, c *testCluster) {
		for number := range keyCount {
			require.NoError(t, c.putRandom(fmt.Sprint("key/", number)))
		}
		c.waitForLeader(c.voters)
		damaged := c.voters[0]
		require.NoError(t, damaged.stop())
		damaged.damageLog(t, "PLOGMANI")
		directory := &DataDirectory{fs: damaged.dataFS, path: damaged.config.DataDirectory}
		const snapshotBytes, missingBytes = keyCount * 128 << 10, 1 << 20
		fillerBytes := diskBytes - damaged.measureLog(t) - snapshotBytes + missingBytes
		require.NoError(t, disk.ReplaceFile(directory.fs, directory.join("filler"), make([]byte, fillerBytes)))
		damaged.dataFS = storetest.NewLimitedDisk(damaged.dataFS, diskBytes, syscall.ENOSPC)
		oldestSegment := damaged.listSegments(t)[0]

		c.start(damaged)
		time.Sleep(time.Minute)
		require.Equal(t, oldestSegment, damaged.listSegments(t)[0])
		c.waitForStatus([]*testVoter{damaged}, func(status Status) bool {
			return !status.IsReady && status.Feed != nil && status.Feed.State == feed.StateDiskFull
		})

		require.NoError(t, damaged.stop())
		damaged.config.RetentionBytes = 2 << 20
		c.start(damaged)
		time.Sleep(2 * reopenDelay)
		c.waitForLeader(c.voters)
		require.NotEqual(t, oldestSegment, damaged.listSegments(t)[0])
	})
}

func TestSecondDamageKeepsTheFormerLog(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		v := c.listOthers(c.waitForLeader(c.voters))[0]
		for range 8 {
			require.NoError(t, c.putRandom("key"))
		}
		require.NoError(t, v.stop())
		v.damageLog(t, "PLOGMANI")
		directory := &DataDirectory{fs: v.dataFS, path: v.config.DataDirectory}
		v.dataFS = errorfs.Wrap(v.dataFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".data") {
				return syscall.EACCES
			}
			return nil
		}))
		c.start(v)
		time.Sleep(5 * reopenDelay)
		require.NoError(t, v.stop())
		require.True(t, directory.isRepairing())

		v.dataFS = directory.fs
		v.damageLog(t, "PLOGMANI")
		c.start(v)
		c.waitForStatus([]*testVoter{v}, func(status Status) bool {
			require.Less(t, status.Backfill.ReceivedBytes, int64(512<<10))
			return status.IsReady && status.Backfill.IsComplete && status.OldestLogIndex == 2
		})
	})
}

func TestLeafWhoseSnapshotDoesNotFitKeepsTheNewestPartOfItsLog(t *testing.T) {
	const diskBytes, keyCount, putCount = 16 << 20, 24, 64
	addresses := []string{"leaf:7000"}
	spec := MemberSpec{
		Member: membership.Member{Name: "leaf", Role: membership.RoleLeaf, Read: []string{"key/"}, Addresses: addresses},
		Config: Config{
			ListenAddress: addresses[0], AdvertiseAddresses: addresses, MarkerFile: filepath.Join(t.TempDir(), "marker"),
		},
	}
	runCluster(t, func(t *testing.T, c *testCluster) {
		member := c.members.FindByName("leaf")
		config, err := LoadConfig(GetConfigPath(c.directory, member))
		require.NoError(t, err)
		config.RetentionBytes = segmentsPerRetention * minSegmentBytes
		leaf := &testVoter{name: member.Name, key: member.Key, config: config, dataFS: vfs.NewMem(), markerFS: vfs.NewMem()}
		c.start(leaf)
		c.client.SetMembers(c.members)
		c.waitForStatus([]*testVoter{leaf}, func(status Status) bool { return status.IsReady })
		for number := range putCount {
			require.NoError(t, c.putRandom(fmt.Sprint("key/", number%keyCount)))
		}
		isCurrent := func(status Status) bool { return status.IsReady && status.LogIndex == putCount+1 }
		c.waitForStatus([]*testVoter{leaf}, isCurrent)
		require.NoError(t, leaf.stop())

		leaf.damageLog(t, "PLOGMANI")
		limited := storetest.NewLimitedDisk(leaf.dataFS, diskBytes, syscall.ENOSPC)
		usage, err := limited.GetDiskUsage("")
		require.NoError(t, err)
		require.NoError(t, disk.ReplaceFile(limited, "filler", make([]byte, usage.AvailBytes-1<<20)))
		leaf.dataFS = limited
		c.start(leaf)
		c.waitForStatus([]*testVoter{leaf}, func(status Status) bool {
			return isCurrent(status) && status.OldestLogIndex < putCount && status.Backfill.ReceivedBytes == 0
		})
		require.Contains(t, leaf.readLog(), "needs its space")
		require.NotContains(t, leaf.readLog(), "discarding the data")
	}, spec)
}
