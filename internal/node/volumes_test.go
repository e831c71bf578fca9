package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
)

const testLogPath = "data/replica/log"

func createEmptyFiles(t *testing.T, fileSystem vfs.FS, paths ...string) {
	for _, path := range paths {
		require.NoError(t, fileSystem.MkdirAll(fileSystem.PathDir(path), 0o700))
		require.NoError(t, disk.ReplaceFile(fileSystem, path, nil))
	}
}

// lateMountedFS has its mount only once isMounted is set.
type lateMountedFS struct {
	mountedFS
	isMounted atomic.Bool
}

func (m *lateMountedFS) Stat(path string) (vfs.FileInfo, error) {
	if m.isMounted.Load() {
		return m.mountedFS.Stat(path)
	}
	return m.FS.Stat(path)
}

func TestVoterWaitsForARecordedVolumeDespiteOldFiles(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.mustExecute(c.waitForLeader(c.voters), makeCreate("key", ""))
		v := c.voters[0]
		require.NoError(t, v.stop())
		path := v.getPartPath(logName)
		mounted := newMountedFS(t, path)
		mounted.FS, v.dataFS = v.dataFS, &mounted
		c.start(v)
		c.waitForLeader(c.voters)
		require.NoError(t, v.stop())

		late := &lateMountedFS{mountedFS: mounted}
		v.dataFS = late
		require.NoError(t, mounted.FS.Rename(path, "/volume"))
		createEmptyFiles(t, v.dataFS, path+"/manifest")
		c.start(v)
		time.Sleep(5*reopenDelay + reopenDelay/2) // between two openings
		require.Contains(t, v.readLog(), "mount its volume")
		require.NoError(t, v.dataFS.RemoveAll(path))
		require.NoError(t, mounted.FS.Rename("/volume", path))
		late.isMounted.Store(true)
		c.waitForLeader(c.voters)
		require.Contains(t, c.readModIndexes(v), "key")
		require.NotContains(t, v.readLog(), "data is damaged")
	})
}

func TestOpeningChecksTheRecordedVolumeBeforeItResumesAnInstall(t *testing.T) {
	for name, test := range map[string]struct {
		isMounted, deletesRecord bool
		fileName                 string
		expectedErr              error
	}{
		"bare mount point":      {expectedErr: errVolumeMissing},
		"unlabeled volume":      {isMounted: true, fileName: "other", expectedErr: errVolumeMissing},
		"another node's volume": {isMounted: true, deletesRecord: true, fileName: "volume-0", expectedErr: errVolumeMissing},
		"new disk":              {isMounted: true},
		"deleted record":        {deletesRecord: true},
	} {
		t.Run(name, func(t *testing.T) {
			mounted, config := newMountedFS(t, testLogPath), &Config{DataDirectory: "data", Role: membership.RoleFollower}
			require.NoError(t, mounted.MkdirAll(testLogPath, 0o700))
			d, err := OpenDataDirectory(mounted, config, identity.Key{1})
			require.NoError(t, err)
			require.NoError(t, d.recordVolumes(false))
			require.NoError(t, d.Close())
			require.NoError(t, mounted.RemoveAll(testLogPath))
			require.NoError(t, mounted.MkdirAll(testLogPath, 0o700))
			createEmptyFiles(t, mounted, "data/incoming/log/manifest")
			if test.fileName != "" {
				createEmptyFiles(t, mounted, testLogPath+"/segment", testLogPath+"/"+test.fileName)
			}
			if test.deletesRecord {
				require.NoError(t, mounted.Remove("data/mounted-log"))
			}
			if !test.isMounted {
				mounted.mountPoint = "other"
			}
			d, err = OpenDataDirectory(mounted, config, identity.Key{1})
			require.ErrorIs(t, err, test.expectedErr)
			expectedPath := "data/incoming/log/manifest"
			if err == nil {
				expectedPath = testLogPath + "/manifest"
				require.NoError(t, d.Close())
			}
			require.Contains(t, listReplicaFiles(t, mounted, "data"), expectedPath)
		})
	}
}

func TestRepairKeepsAVolumeThatWasMountedAfterItBegan(t *testing.T) {
	d := &DataDirectory{fs: newMountedFS(t, testLogPath), path: "data"}
	paths := []string{"data/damaged/state/CHECKPOINT", testLogPath + "/manifest"}
	createEmptyFiles(t, d.fs, paths...)
	require.NoError(t, d.recordVolumes(false))
	require.ErrorContains(t, d.quarantineReplica(), "was mounted during a repair")
	require.Equal(t, paths, listReplicaFiles(t, d.fs, "data"))
}

func TestPlaceholderFileIsNoLog(t *testing.T) {
	d := &DataDirectory{fs: vfs.NewMem(), path: "data"}
	createEmptyFiles(t, d.fs, testLogPath+"/.keep", "data/replica/state/CHECKPOINT")
	require.ErrorContains(t, d.CheckLogPresent(), "mount its volume")
}

func TestSecondRepairCopiesTheUnsalvagedLogToANewVolume(t *testing.T) {
	d := &DataDirectory{fs: newMountedFS(t, testLogPath), path: "data"}
	createEmptyFiles(t, d.fs, "data/damaged/log/first", "data/damaged/"+replacedName, testLogPath+"/second")
	require.NoError(t, d.quarantineReplica())
	require.Equal(t, []string{testLogPath + "/damaged/earlier/first", testLogPath + "/damaged/second"},
		listReplicaFiles(t, d.fs, "data"))
}

func newDirectoryWithLogVolume(t *testing.T) *DataDirectory {
	d := &DataDirectory{fs: newMountedFS(t, testLogPath), path: "data"}
	createEmptyFiles(t, d.fs, testLogPath+"/manifest", "data/replica/state/CHECKPOINT")
	require.NoError(t, d.recordVolumes(true))
	return d
}

func TestRepairThatBeganOnAnEmptyMountKeepsTheRecordedVolume(t *testing.T) {
	d := newDirectoryWithLogVolume(t)
	unmounted := d.fs.(mountedFS).FS
	require.NoError(t, unmounted.Rename(testLogPath, "volume"))
	require.NoError(t, unmounted.MkdirAll(testLogPath, 0o700))
	require.NoError(t, d.recordVolumes(false))
	require.NoError(t, d.quarantineReplica())

	require.NoError(t, unmounted.RemoveAll(testLogPath))
	require.NoError(t, unmounted.Rename("volume", testLogPath))
	require.NoError(t, d.recordVolumes(false))
	require.ErrorContains(t, d.quarantineReplica(), "was mounted during a repair")
	require.Contains(t, listReplicaFiles(t, d.fs, "data"), testLogPath+"/manifest")
}

func TestRepairKeepsAReturnedVolumeThatHasOpened(t *testing.T) {
	d := newDirectoryWithLogVolume(t)
	unmounted := d.fs.(mountedFS).FS
	require.NoError(t, unmounted.Rename(testLogPath, "volume"))
	require.NoError(t, unmounted.MkdirAll(testLogPath, 0o700))
	require.NoError(t, d.recordVolumes(false))
	require.NoError(t, d.quarantineReplica())

	require.NoError(t, unmounted.RemoveAll(testLogPath))
	require.NoError(t, unmounted.Rename("volume", testLogPath))
	require.NoError(t, d.recordVolumes(true))
	require.ErrorContains(t, d.quarantineReplica(), "was mounted during a repair")
	require.Contains(t, listReplicaFiles(t, d.fs, "data"), testLogPath+"/manifest")
}

func TestCopyReplacesARecordedVolumeOnlyWithoutItsRecord(t *testing.T) {
	for reopenCount := range 2 {
		d := newDirectoryWithLogVolume(t)
		unmounted := d.fs.(mountedFS).FS
		_, err := vfs.Clone(unmounted, unmounted, testLogPath, "copy")
		require.NoError(t, err)
		for range reopenCount {
			require.NoError(t, d.recordVolumes(true))
		}
		require.NoError(t, unmounted.RemoveAll(testLogPath))
		require.NoError(t, unmounted.Rename("copy", testLogPath))
		require.NoError(t, d.checkVolumes(), "a mounted volume may have been rolled back")
		d.fs = unmounted
		require.ErrorIs(t, d.checkVolumes(), errVolumeMissing)
		require.NoError(t, d.fs.Remove("data/mounted-log"))
		require.NoError(t, d.checkVolumes())
		require.NoError(t, d.recordVolumes(true))
	}
}

func TestEmptyReplicaVolumeAroundALogVolumeIsANewDisk(t *testing.T) {
	outer := newMountedFS(t, "data/replica")
	d := &DataDirectory{fs: mountedFS{FS: outer, mountPoint: testLogPath}, path: "data"}
	createEmptyFiles(t, d.fs, testLogPath+"/manifest", "data/mounted-replica")
	require.Len(t, d.listMountPoints(), 2)
	require.NoError(t, d.checkVolumes())
	require.ErrorIs(t, d.newMissingPartError(d.GetStatePath()), store.ErrCorrupt)

	require.NoError(t, d.fs.MkdirAll(d.GetStatePath(), 0o700))
	require.ErrorContains(t, d.newMissingPartError(d.GetStatePath()), "mount its volume")
}

func TestNewDiskMayHaveDotFilesAndQuotaFiles(t *testing.T) {
	for name, expectedErr := range map[string]error{".keep": nil, "aquota.user": nil, ".git/HEAD": errVolumeMissing} {
		d := newDirectoryWithLogVolume(t)
		require.NoError(t, d.fs.RemoveAll(testLogPath))
		createEmptyFiles(t, d.fs, testLogPath+"/"+name)
		require.ErrorIs(t, d.checkVolumes(), expectedErr, name)
	}
}

func TestVolumeKeepsItsTokenAfterAPowerLossInARenewal(t *testing.T) {
	for operationCount, isRenewed := 0, false; !isRenewed; operationCount++ {
		memory, mounted := vfs.NewCrashableMem(), newMountedFS(t, testLogPath)
		mounted.FS = memory
		d := &DataDirectory{fs: &mounted, path: "data"}
		require.NoError(t, disk.CreateDirectory(d.fs, testLogPath))
		require.NoError(t, d.recordVolumes(true))
		remainingCount := operationCount
		mounted.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingCount--; remainingCount < 0 {
				return errorfs.ErrInjected
			}
			return nil
		}))
		isRenewed = d.recordVolumes(true) == nil && remainingCount >= 0
		for _, mounted.FS = range []vfs.FS{memory.CrashClone(vfs.CrashCloneCfg{}), memory} {
			require.NoError(t, d.checkRepairOwnsVolumes(), "after %d operations", operationCount)
			require.NoError(t, d.recordVolumes(true))
			names, err := d.fs.List(testLogPath)
			require.NoError(t, err)
			require.Len(t, names, 2, "expected the label and one token")
		}
	}
}
