package node

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

const tightDiskBytes = 12 << 20

func TestBurstThatOutrunsCleaningGetsOnlyATemporaryRefusal(t *testing.T) {
	var isCleaningStalled atomic.Bool
	prepare := func(_ int, v *testVoter) {
		statePath := (&DataDirectory{fs: v.dataFS, path: v.config.DataDirectory}).GetStatePath()
		stall := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			for isCleaningStalled.Load() && operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, statePath) {
				time.Sleep(time.Second)
			}
			return nil
		})
		v.dataFS = errorfs.Wrap(storetest.NewLimitedDisk(v.dataFS, tightDiskBytes, syscall.ENOSPC), stall)
	}
	runPreparedCluster(t, prepare, func(t *testing.T, c *testCluster) {
		c.waitForCompleteVoters(c.voters)
		c.setRetention(2 << 20)
		isCleaningStalled.Store(true)
		defer isCleaningStalled.Store(false)
		var err error
		for err == nil {
			err = c.putRandom("position")
		}
		require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err), err)
		require.ErrorContains(t, err, "outrun the cleaning")

		isCleaningStalled.Store(false)
		require.NoError(t, c.putRandom("position"))
	})
}

func TestDiskLimitWarnsBeforeTheLogFillsTheDisks(t *testing.T) {
	diskSizes := [3]int64{tightDiskBytes, tightDiskBytes, tightDiskBytes}
	runOnDisks(t, diskSizes, func(t *testing.T, c *testCluster, _ limitedDisks) {
		c.setRetention(2 * tightDiskBytes)
		leader, warnedPutCount := c.waitForLeader(c.voters), 0
		for {
			warnings := c.getStatus(leader).LimitWarnings
			if err := c.putRandom("position"); err != nil {
				require.ErrorContains(t, err, "is nearly full")
				break
			}
			if slices.ContainsFunc(warnings, func(warning string) bool { return strings.Contains(warning, "disk_bytes") }) {
				warnedPutCount++
			} else {
				require.Zero(t, warnedPutCount, "the warning has ended while the disk fills")
			}
		}
		require.Greater(t, warnedPutCount, 2)
		require.Less(t, warnedPutCount, 2*putsPerMiB)
	})
}

// runWithFeedServer starts a fourth node, a follower on a disk of diskBytes, which is a standby if isStandby is set.
func runWithFeedServer(
	t *testing.T, isStandby bool, diskBytes int64, test func(t *testing.T, c *testCluster, follower *testVoter),
) {
	addresses := []string{"follower:7000"}
	spec := MemberSpec{
		Member: membership.Member{
			Name: "follower", Role: membership.RoleFollower, FeedServer: true, StandbyVoter: isStandby, Addresses: addresses,
		},
		Config: Config{
			ListenAddress: addresses[0], AdvertiseAddresses: addresses, MarkerFile: filepath.Join(t.TempDir(), "marker"),
		},
	}
	runCluster(t, func(t *testing.T, c *testCluster) {
		member := c.members.FindByName("follower")
		config, err := LoadConfig(GetConfigPath(c.directory, member))
		require.NoError(t, err)
		follower := &testVoter{
			name: member.Name, key: member.Key, config: config, markerFS: vfs.NewMem(),
			dataFS: storetest.NewLimitedDisk(vfs.NewMem(), diskBytes, syscall.ENOSPC),
		}
		c.start(follower)
		c.client.SetMembers(c.members)
		c.waitForCompleteVoters(c.voters)
		test(t, c, follower)
	}, spec)
}

func (c *testCluster) putRandomKeys(keyCount int) {
	c.t.Helper()
	for number := range keyCount {
		require.NoError(c.t, c.putRandom(fmt.Sprint("key/", number)))
	}
}

// waitForCatchUp waits until v is ready, and has applied every write so far.
func (c *testCluster) waitForCatchUp(v *testVoter) {
	c.t.Helper()
	logIndex := c.getStatus(c.waitForStatus(c.voters, func(status Status) bool { return status.IsLeader })).LogIndex
	c.waitForStatus([]*testVoter{v}, func(status Status) bool { return status.IsReady && status.LogIndex >= logIndex })
}

func TestDamagedStandbyFreesItsLogForTheRepair(t *testing.T) {
	const keyCount = 7 * putsPerMiB
	runWithFeedServer(t, true, tightDiskBytes, func(t *testing.T, c *testCluster, standby *testVoter) {
		c.putRandomKeys(keyCount)
		c.waitForCatchUp(standby)
		require.NoError(t, standby.stop())
		directory := &DataDirectory{fs: standby.dataFS, path: standby.config.DataDirectory}
		require.NoError(t, disk.ReplaceFile(directory.fs, directory.join(replicaName, stateName, "CHECKPOINT"), []byte("x")))

		c.start(standby)
		c.waitForCatchUp(standby)
		require.Contains(t, standby.readLog(), "needs its space")
		require.Len(t, c.readModIndexes(standby), keyCount)
	})
}
