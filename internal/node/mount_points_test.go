package node

import (
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// mountedFS treats mountPoint as a mount of another device, which a test cannot create without privileges.
type mountedFS struct {
	vfs.FS
	mountPoint string
	device     vfs.DeviceID
}

type mountedInfo struct {
	vfs.FileInfo
	device vfs.DeviceID
}

func (i mountedInfo) DeviceID() vfs.DeviceID { return i.device }

func isWithin(path, directory string) bool { return strings.HasPrefix(path+"/", directory+"/") }

func (m mountedFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := m.FS.Stat(path)
	if err == nil && isWithin(path, m.mountPoint) {
		info = mountedInfo{FileInfo: info, device: m.device}
	}
	return info, err
}

// Rename refuses to move a parent of the mount too. Linux allows that, but then fails to remove it.
func (m mountedFS) Rename(oldPath, newPath string) error {
	if isWithin(m.mountPoint, oldPath) || isWithin(oldPath, m.mountPoint) != isWithin(newPath, m.mountPoint) {
		return syscall.EXDEV
	}
	return m.FS.Rename(oldPath, newPath)
}

func newMountedFS(t *testing.T, mountPoint string) mountedFS {
	info, err := vfs.Default.Stat(t.TempDir()) // its device differs from that of every in-memory file
	require.NoError(t, err)
	return mountedFS{FS: vfs.NewMem(), mountPoint: mountPoint, device: info.DeviceID()}
}

// listReplicaFiles returns the regular files below the subdirectories of root.
func listReplicaFiles(t *testing.T, fileSystem vfs.FS, root string) (paths []string) {
	names, err := fileSystem.List(root)
	require.NoError(t, err)
	for _, name := range names {
		path := fileSystem.PathJoin(root, name)
		info, err := fileSystem.Stat(path)
		require.NoError(t, err)
		if info.IsDir() {
			paths = append(paths, listReplicaFiles(t, fileSystem, path)...)
		} else if root != "data" {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

func TestReplicaWithAMountPointIsMovedAsideWhollyOrNotAtAll(t *testing.T) {
	original := []string{
		"data/replica/log/manifest", "data/replica/log/segment", "data/replica/state/CHECKPOINT", "data/replica/trust",
	}
	for mountPoint, quarantined := range map[string][]string{
		"data/replica/log": {
			"data/damaged/state/CHECKPOINT", "data/damaged/trust",
			"data/replica/log/damaged/manifest", "data/replica/log/damaged/segment",
		},
		"data/replica/state": {
			"data/damaged/log/manifest", "data/damaged/log/segment",
			"data/damaged/trust", "data/replica/state/damaged/CHECKPOINT",
		},
		"data/replica": {
			"data/replica/damaged/log/manifest", "data/replica/damaged/log/segment",
			"data/replica/damaged/state/CHECKPOINT", "data/replica/damaged/trust",
		},
	} {
		t.Run(mountPoint, func(t *testing.T) {
			mounted, config := newMountedFS(t, mountPoint), &Config{DataDirectory: "data", Role: membership.RoleVoter}
			// runWithFailures fails each operation of move in turn, and requires that a reopening leaves before or after.
			runWithFailures := func(move func(*DataDirectory) error, before, after []string) {
				for allowedCount := 0; ; allowedCount++ {
					mounted.FS = vfs.NewMem()
					remainingCount := math.MaxInt
					failing := errorfs.Wrap(mounted, errorfs.InjectorFunc(func(operation errorfs.Op) error {
						if remainingCount--; remainingCount < 0 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
							return syscall.EIO
						}
						return nil
					}))
					directory, err := OpenDataDirectory(failing, config, identity.Key{1})
					require.NoError(t, err)
					for _, path := range before {
						require.NoError(t, mounted.MkdirAll(mounted.PathDir(path), 0o700))
						require.NoError(t, disk.ReplaceFile(mounted, path, nil))
					}
					if slices.Contains(before, quarantined[0]) {
						require.NoError(t, mounted.MkdirAll("data/damaged", 0o700))
					}
					remainingCount = allowedCount
					moveErr := move(directory)
					remainingCount = math.MaxInt
					require.NoError(t, directory.Close())
					directory, err = OpenDataDirectory(mounted, config, identity.Key{1})
					require.NoError(t, err)
					require.NoError(t, directory.Close())
					if actual := listReplicaFiles(t, mounted, "data"); moveErr == nil || !slices.Equal(before, actual) {
						require.Equal(t, after, actual)
						require.Equal(t, slices.Contains(after, quarantined[0]), directory.exists(damagedName))
					}
					if moveErr == nil {
						return
					}
					require.ErrorIs(t, moveErr, syscall.EIO)
				}
			}
			both := slices.Sorted(slices.Values(slices.Concat(original, quarantined)))
			discard := func(d *DataDirectory) error { return d.discard(replicaName) }
			runWithFailures(func(d *DataDirectory) error { return d.moveReplica(damagedName) }, original, quarantined)
			runWithFailures(discard, both, quarantined)
			runWithFailures(discard, original, nil)
		})
	}
}

func TestVoterRepairsALogOnItsOwnMount(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		v := c.listOthers(c.waitForLeader(c.voters))[0]
		require.NoError(t, c.putRandom("key"))
		require.NoError(t, v.stop())
		directory := &DataDirectory{fs: v.dataFS, path: v.config.DataDirectory}
		mounted := newMountedFS(t, directory.GetLogPath())
		mounted.FS, v.dataFS = v.dataFS, &mounted
		require.NoError(t, disk.ReplaceFile(directory.fs, directory.join(replicaName, logName, "manifest"), []byte("x")))
		c.start(v)
		time.Sleep(10 * reopenDelay)
		require.Contains(t, v.readLog(), "data is damaged")
		c.waitForLeader(c.voters)
		require.Contains(t, c.readModIndexes(v), "key")
		require.False(t, directory.isRepairing())

		require.NoError(t, v.stop())
		c.start(v)
		c.waitForLeader(c.voters)
		require.Contains(t, c.readModIndexes(v), "key", "after a restart")
	})
}

func TestDirectoryWithoutOwnerOpensOnlyIfItsMountIsEmpty(t *testing.T) {
	for _, mountPoint := range []string{"data/replica", "data/replica/log", "data/replica/state"} {
		for _, filePath := range []string{"", "data/replica/trust", mountPoint + "/manifest"} {
			mounted, config := newMountedFS(t, mountPoint), &Config{DataDirectory: "data", Role: membership.RoleVoter}
			require.NoError(t, mounted.MkdirAll(mountPoint+"/lost+found", 0o700))
			if filePath != "" {
				require.NoError(t, disk.ReplaceFile(mounted, filePath, nil))
			}
			directory, err := OpenDataDirectory(mounted, config, identity.Key{1})
			if filePath != "" {
				require.ErrorContains(t, err, "has data but no", filePath)
				continue
			}
			require.NoError(t, err, mountPoint)
			require.NoError(t, directory.Close())
		}
	}
}
