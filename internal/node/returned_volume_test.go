package node

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/storage/disk"
)

var discardLogger = slog.New(slog.DiscardHandler)

// swapVolume moves the volume at path to savedPath, and the one at sourcePath, or an empty one, to path.
func swapVolume(t *testing.T, unmounted vfs.FS, path, savedPath, sourcePath string) {
	require.NoError(t, unmounted.MkdirAll(sourcePath, 0o700))
	require.NoError(t, unmounted.Rename(path, savedPath))
	require.NoError(t, unmounted.Rename(sourcePath, path))
}

// volumeCluster is a stopped testCluster whose voters have a volume at path.
type volumeCluster struct {
	*testCluster
	t         *testing.T
	paths     map[*testVoter]string
	unmounted map[*testVoter]vfs.FS
}

func newVolumeCluster(t *testing.T, c *testCluster, partName string) volumeCluster {
	cluster := volumeCluster{testCluster: c, t: t, paths: map[*testVoter]string{}, unmounted: map[*testVoter]vfs.FS{}}
	c.waitForLeader(c.voters)
	cluster.stopVoters()
	for _, v := range c.voters {
		mounted := newMountedFS(t, v.getPartPath(partName))
		cluster.paths[v], cluster.unmounted[v] = mounted.mountPoint, v.dataFS
		mounted.FS, v.dataFS = v.dataFS, &mounted
	}
	return cluster
}

func (c volumeCluster) stopVoters() {
	for _, v := range c.voters {
		require.NoError(c.t, v.stop())
		v.markerFS = vfs.NewMem()
	}
}

func (c volumeCluster) startVoters() {
	for _, v := range c.voters {
		c.start(v)
	}
}

func (c volumeCluster) createKey(key string) {
	c.startVoters()
	c.mustExecute(c.waitForLeader(c.voters), makeCreate(key, ""))
	c.stopVoters()
}

func (c volumeCluster) swapVolumes(voters []*testVoter, savedPath, sourcePath string) {
	for _, v := range voters {
		swapVolume(c.t, c.unmounted[v], c.paths[v], savedPath, sourcePath)
	}
}

// requireNoReadyVoter runs the voters for 20 s.
func (c volumeCluster) requireNoReadyVoter() {
	c.startVoters()
	time.Sleep(20 * time.Second)
	for _, v := range c.voters {
		output := v.readLog()
		require.NotContains(c.t, output[strings.LastIndex(output, "msg=starting"):], "msg=ready", v.name)
	}
	c.stopVoters()
}

func TestVotersRecoverFromAStartOnEmptyMounts(t *testing.T) {
	for _, partName := range []string{logName, stateName, ""} {
		t.Run(replicaName+" "+partName, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				cluster := newVolumeCluster(t, c, partName)
				cluster.createKey("key")
				cluster.swapVolumes(c.voters, "/volume", "/empty")
				cluster.requireNoReadyVoter()
				cluster.swapVolumes(c.voters, "/empty", "/volume")
				cluster.startVoters()
				require.Contains(t, c.readModIndexes(c.waitForLeader(c.voters)), "key")
			})
		})
	}
}

func TestVotersWithEarlierVolumesAreLost(t *testing.T) {
	for _, partName := range []string{logName, ""} {
		t.Run(replicaName+" "+partName, func(t *testing.T) { checkEarlierVolumes(t, partName) })
	}
}

func checkEarlierVolumes(t *testing.T, partName string) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		cluster := newVolumeCluster(t, c, partName)
		cluster.createKey("first")
		for _, v := range c.voters {
			_, err := vfs.Clone(v.dataFS, cluster.unmounted[v], cluster.paths[v], "/earlier")
			require.NoError(t, err)
		}
		cluster.createKey("second")
		cluster.swapVolumes(c.voters, "/latest", "/earlier")
		cluster.requireNoReadyVoter()
		cluster.requireNoReadyVoter() // with renewed tokens

		cluster.swapVolumes(c.voters, "/earlier", "/latest")
		cluster.createKey("third")

		cluster.startVoters() // one rolled-back volume needs no operator
		c.waitForLeader(c.voters)
		rolledBack := c.voters[0]
		require.NoError(t, rolledBack.stop())
		require.NoError(t, cluster.unmounted[rolledBack].RemoveAll("/earlier/trust"))
		cluster.swapVolumes(c.voters[:1], "/latest", "/earlier")
		c.start(rolledBack)
		c.waitForLeader(c.voters)
		require.Contains(t, c.readModIndexes(rolledBack), "second")
	})
}

func TestInterruptedUndoKeepsTheStateAndTheLossRecord(t *testing.T) {
	for _, originalTrust := range []core.Trust{core.TrustUnverified, core.TrustLost} {
		for operationCount, isUndone := 0, false; !isUndone; operationCount++ {
			d := newDirectoryWithLogVolume(t)
			mounted := d.fs.(mountedFS)
			if originalTrust == core.TrustLost {
				require.NoError(t, d.getTrustRecord().WriteTrustRecord(core.TrustLost))
			}
			swapVolume(t, mounted.FS, testLogPath, "volume", "empty")
			require.NoError(t, d.recordVolumes(false))
			require.NoError(t, d.quarantineReplica())
			createEmptyFiles(t, d.fs, "data/replica/state/replacement", "data/replica/trust")
			swapVolume(t, mounted.FS, testLogPath, "empty", "volume")

			remainingCount := operationCount
			d.fs = errorfs.Wrap(mounted, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if remainingCount--; remainingCount < 0 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					return errorfs.ErrInjected
				}
				return nil
			}))
			isUndone = d.undoRepair(discardLogger) == nil
			d.fs = mounted
			require.NoError(t, d.undoRepair(discardLogger))
			require.Equal(t, []string{"data/replica/state/CHECKPOINT"}, listReplicaFiles(t, d.fs, d.GetStatePath()))
			trust, err := d.getTrustRecord().ReadTrustRecord()
			require.NoError(t, err)
			if isUndone || originalTrust == core.TrustLost {
				require.Equal(t, originalTrust, trust, "after %d operations", operationCount)
			}
		}
	}
}

func TestRepairLeavesTheQuotaFileOfAVolume(t *testing.T) {
	d := &DataDirectory{fs: newMountedFS(t, testLogPath), path: "data"}
	createEmptyFiles(t, d.fs, testLogPath+"/aquota.user", testLogPath+"/.keep")
	require.True(t, d.hasOnlyEmptyMounts())
	require.NoError(t, disk.CreateDirectory(d.fs, d.GetStatePath()))
	require.NoError(t, d.quarantineReplica())
	require.Equal(t, []string{testLogPath + "/.keep", testLogPath + "/aquota.user"}, listReplicaFiles(t, d.fs, "data"))
}
