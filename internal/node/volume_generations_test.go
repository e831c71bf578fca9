package node

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/disk"
)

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
	time.Sleep(time.Second) // of simulated time, in which each voter notices that it is ready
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
	time.Sleep(20*time.Second + reopenDelay/2) // between two openings
	for _, v := range c.voters {
		output := v.readLog()
		require.NotContains(c.t, output[strings.LastIndex(output, "msg=starting"):], "msg=ready", v.name)
	}
	c.stopVoters()
}

func (c volumeCluster) copyVolumes(targetPath string) {
	for _, v := range c.voters {
		_, err := vfs.Clone(v.dataFS, c.unmounted[v], c.paths[v], targetPath)
		require.NoError(c.t, err)
	}
}

func TestVotersRecoverFromAStartOnEmptyReplicaVolumes(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		cluster := newVolumeCluster(t, c, "")
		cluster.createKey("key")
		cluster.swapVolumes(c.voters, "/volume", "/empty")
		cluster.requireNoReadyVoter()
		cluster.swapVolumes(c.voters, "/empty", "/volume")
		cluster.startVoters()
		require.Contains(t, c.readModIndexes(c.waitForLeader(c.voters)), "key")
	})
}

func TestVotersWaitOnEarlierVolumes(t *testing.T) {
	for _, partName := range []string{logName, ""} {
		t.Run(replicaName+" "+partName, func(t *testing.T) { checkEarlierVolumes(t, partName) })
	}
}

func checkEarlierVolumes(t *testing.T, partName string) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		cluster := newVolumeCluster(t, c, partName)
		cluster.createKey("first")
		cluster.copyVolumes("/earlier")
		cluster.createKey("second")
		cluster.swapVolumes(c.voters, "/latest", "/earlier")
		cluster.requireNoReadyVoter()
		cluster.swapVolumes(c.voters, "/earlier", "/latest")
		cluster.createKey("third")

		rolledBack := c.voters[0]
		cluster.swapVolumes(c.voters[:1], "/latest", "/earlier")
		cluster.startVoters()
		time.Sleep(reopenDelay / 2)
		advice := regexp.MustCompile(`delete ([^"]+)`).FindAllStringSubmatch(rolledBack.readLog(), -1)
		require.NotEmpty(t, advice)
		require.NoError(t, rolledBack.dataFS.Remove(advice[len(advice)-1][1]))
		c.waitForLeader(c.voters)
		require.Contains(t, c.readModIndexes(rolledBack), "second")
	})
}

func TestSnapshotOfALogVolumeKeepsTheLossRecord(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		cluster := newVolumeCluster(t, c, logName)
		cluster.createKey("key")
		cluster.copyVolumes("/snapshot")
		cluster.swapVolumes(c.voters, "/volume", "/empty")
		cluster.requireNoReadyVoter()
		cluster.swapVolumes(c.voters, "/empty", "/snapshot")
		cluster.requireNoReadyVoter()
	})
}

// openReadyVoter records what an opening of d does, and then what readiness does.
func openReadyVoter(t *testing.T, d *DataDirectory) {
	require.NoError(t, d.checkVolumes())
	require.NoError(t, d.recordVolumes(true))
	require.NoError(t, d.incrementGenerations())
}

func TestVotersAcceptTheirVolumesAfterARollbackOfTheDataDirectory(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		cluster := newVolumeCluster(t, c, "")
		cluster.createKey("first")
		for _, v := range c.voters {
			_, err := vfs.Clone(v.dataFS, cluster.unmounted[v], v.dataFS.PathDir(cluster.paths[v]), "/image")
			require.NoError(t, err)
		}
		cluster.createKey("second")
		for _, v := range c.voters {
			swapVolume(t, cluster.unmounted[v], "/image/"+replicaName, "/earlier", cluster.paths[v])
			swapVolume(t, cluster.unmounted[v], v.dataFS.PathDir(cluster.paths[v]), "/latest", "/image")
		}
		cluster.startVoters()
		require.Contains(t, c.readModIndexes(c.waitForLeader(c.voters)), "second")
	})
}

func TestVolumeIsOutdatedAfterAMoveOffIt(t *testing.T) {
	d := newDirectoryWithLogVolume(t)
	openReadyVoter(t, d)
	mounted := d.fs.(mountedFS)
	_, err := vfs.Clone(mounted.FS, mounted.FS, testLogPath, "volume")
	require.NoError(t, err)
	earlier, _, err := d.readGenerations(testLogPath)
	require.NoError(t, err)
	d.fs = mounted.FS
	require.NoError(t, d.fs.Remove("data/mounted-log"))
	openReadyVoter(t, d)

	d.fs = mounted
	latest, _, err := d.readGenerations(testLogPath)
	require.NoError(t, err)
	require.NoError(t, d.checkVolumes(), "the files may move to a new volume")
	swapVolume(t, mounted.FS, testLogPath, "directory", "volume")
	require.ErrorContains(t, d.checkVolumes(), fmt.Sprintf("generation %d, expected %d", earlier.highest, latest.highest))
}

func TestAbandonedVolumeIsOutdatedAfterAnEarlierCopyIsAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDirectoryWithLogVolume(t)
		unmounted := d.fs.(mountedFS).FS
		openReadyVoter(t, d)
		_, err := vfs.Clone(unmounted, unmounted, testLogPath, "snapshot")
		require.NoError(t, err)
		openReadyVoter(t, d)
		time.Sleep(time.Second)

		swapVolume(t, unmounted, testLogPath, "abandoned", "snapshot")
		_, recorded, err := d.readGenerations(testLogPath)
		require.NoError(t, err)
		require.NoError(t, d.fs.Remove(d.getGenerationPath(recorded, recorded.highest)))
		openReadyVoter(t, d)
		swapVolume(t, unmounted, testLogPath, "snapshot", "abandoned")
		require.ErrorIs(t, d.checkVolumes(), errVolumeMissing)
	})
}

func TestLatestVolumeIsAcceptedAfterAPowerLossInAnIncrement(t *testing.T) {
	for operationCount, isIncremented := 0, false; !isIncremented; operationCount++ {
		memory, mounted := vfs.NewCrashableMem(), newMountedFS(t, testLogPath)
		mounted.FS = memory
		d := &DataDirectory{fs: &mounted, path: "data"}
		require.NoError(t, disk.CreateDirectory(d.fs, testLogPath))
		openReadyVoter(t, d)
		remainingCount := operationCount
		mounted.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingCount--; remainingCount < 0 {
				return errorfs.ErrInjected
			}
			return nil
		}))
		isIncremented = d.incrementGenerations() == nil && remainingCount >= 0
		for _, mounted.FS = range []vfs.FS{memory.CrashClone(vfs.CrashCloneCfg{}), memory} {
			require.NoError(t, d.checkGeneration(testLogPath), "after %d operations", operationCount)
			openReadyVoter(t, d)
			onVolume, recorded, err := d.readGenerations(testLogPath)
			require.NoError(t, err)
			require.Len(t, recorded.tokens, 1)
			require.Equal(t, recorded.tokens, onVolume.tokens)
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
