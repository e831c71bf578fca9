package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

// moveToRealDisk restarts a voter that does not lead on the operating system's file system, and returns it.
func (c *testCluster) moveToRealDisk() *testVoter {
	v := c.listOthers(c.waitForLeader(c.voters))[0]
	require.NoError(c.t, v.stop())
	_, err := vfs.Clone(v.dataFS, vfs.Default, v.config.DataDirectory, v.config.DataDirectory)
	require.NoError(c.t, err)
	v.dataFS = vfs.Default
	c.start(v)
	c.waitForLeader(c.voters)
	return v
}

// failStorage returns while v waits to reopen its storage, which works again.
func (c *testCluster) failStorage(v *testVoter) {
	v.isSyncFailing.Store(true)
	c.mustExecute(c.waitForLeader(c.listOthers(v)), makeTxn(makePut("key")))
	time.Sleep(reopenDelay / 2)
	v.isSyncFailing.Store(false)
	require.Contains(c.t, v.readLog(), "storage failed")
}

// unmountDirectory leaves an empty directory at path, and returns the function that undoes that.
func unmountDirectory(t *testing.T, path string) (mount func()) {
	hiddenPath := filepath.Join(t.TempDir(), "unmounted")
	require.NoError(t, os.Rename(path, hiddenPath))
	require.NoError(t, os.Mkdir(path, 0o700))
	return func() {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(hiddenPath, path))
	}
}

func listNames(t *testing.T, path string) []string {
	names, err := vfs.Default.List(path)
	require.NoError(t, err)
	return names
}

func TestVoterWaitsForUnmountedStorageAndContinuesOnIt(t *testing.T) {
	for name, test := range map[string]struct {
		subdirectory string
		failsFirst   bool
	}{
		"failed disk":     {failsFirst: true},
		"healthy disk":    {},
		"failed log disk": {subdirectory: filepath.Join(replicaName, logName), failsFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				v := c.moveToRealDisk()
				if test.failsFirst {
					c.failStorage(v)
				}
				mountPoint := filepath.Join(v.config.DataDirectory, test.subdirectory)
				mount := unmountDirectory(t, mountPoint)
				time.Sleep(5 * reopenDelay)
				require.Empty(t, listNames(t, mountPoint))
				require.Contains(t, v.readLog(), "needs a restart")

				mount()
				c.mustExecute(c.waitForLeader(c.voters), makeTxn(makePut("later")))
				require.Contains(t, c.readModIndexes(v), "later")
				require.NotContains(t, v.readLog(), "damaged")
			})
		})
	}
}

func TestReopeningRefusesTheDiskOfAnotherCluster(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		v := c.moveToRealDisk()
		foreign := v.config
		foreign.ClusterID, foreign.DataDirectory = identity.NewClusterID(), t.TempDir()
		directory, err := OpenDataDirectory(vfs.Default, &foreign, v.key)
		require.NoError(t, err)
		require.NoError(t, directory.Close())

		c.failStorage(v)
		mount := unmountDirectory(t, v.config.DataDirectory)
		require.NoError(t, os.Rename(directory.join(ownerFileName), filepath.Join(v.config.DataDirectory, ownerFileName)))
		time.Sleep(5 * reopenDelay)
		require.Equal(t, []string{ownerFileName}, listNames(t, v.config.DataDirectory))
		require.Equal(t, 1, strings.Count(v.readLog(), "belongs to cluster "+foreign.ClusterID.String()))
		mount()
		c.waitForLeader(c.voters)
	})
}

func TestReopeningLocksTheDirectoryThatItFinds(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		v := c.moveToRealDisk()
		c.failStorage(v)
		// A disk that returns as another device has none of the old locks.
		oldPath := v.config.DataDirectory + ".old"
		require.NoError(t, os.Rename(v.config.DataDirectory, oldPath))
		require.NoError(t, os.CopyFS(v.config.DataDirectory, os.DirFS(oldPath)))
		c.waitForLeader(c.voters)
		requireDirectoryLocked(t, v.config, v.key)
	})
}

func TestDeletedLockFileLeavesTheDirectoryLocked(t *testing.T) {
	config := Config{DataDirectory: t.TempDir()}
	directory, err := OpenDataDirectory(vfs.Default, &config, identity.Key{1})
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, os.Remove(directory.join(lockFileName)))
	requireDirectoryLocked(t, config, identity.Key{1})
}

// requireDirectoryLocked opens the directory by another name, because vfs refuses a name that this process has locked.
func requireDirectoryLocked(t *testing.T, config Config, key identity.Key) {
	alias := filepath.Join(t.TempDir(), "alias")
	require.NoError(t, os.Symlink(config.DataDirectory, alias))
	config.DataDirectory = alias
	_, err := OpenDataDirectory(vfs.Default, &config, key)
	require.ErrorContains(t, err, "in use by another process")
}
