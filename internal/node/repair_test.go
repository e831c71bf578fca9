package node

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// restartWithReadErrors restarts a voter with a sealed segment, which it fails to read while isFailing is set.
// That begins after the start, so only the scrub meets the errors.
func (c *testCluster) restartWithReadErrors(isFailing *atomic.Bool) *testVoter {
	v := c.listOthers(c.waitForLeader(c.voters))[0]
	for number := range 8 {
		require.NoError(c.t, c.putRandom(fmt.Sprint("key/", number)))
	}
	c.waitForLeader(c.voters)
	require.NoError(c.t, v.stop())
	directory := &DataDirectory{fs: v.dataFS, path: v.config.DataDirectory}
	names, err := v.dataFS.List(directory.GetLogPath())
	require.NoError(c.t, err)
	badPath := v.dataFS.PathJoin(directory.GetLogPath(), slices.Min(names))
	v.dataFS = errorfs.Wrap(v.dataFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && operation.Path == directory.join(replicaName) {
			isFailing.Store(false) // the next file with that name has other sectors
		}
		isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
		if isRead && operation.Path == badPath && isFailing.Load() {
			return &fs.PathError{Op: "read", Path: badPath, Err: syscall.EIO}
		}
		return nil
	}))
	c.start(v)
	time.Sleep(100 * time.Millisecond)
	isFailing.Store(true)
	return v
}

func TestUnreadableSectorIsFoundByTheScrubAndRepaired(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		v := c.restartWithReadErrors(new(atomic.Bool))
		time.Sleep(10 * reopenDelay)
		require.Regexp(t, "data is damaged.*is unreadable", v.readLog())
		c.waitForLeader(c.voters)
		require.Len(t, c.readModIndexes(v), 8)
	})
}

func TestDiskOutageIsNotTakenForAnUnreadableSector(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		var isFailing atomic.Bool
		v := c.restartWithReadErrors(&isFailing)
		v.isSyncFailing.Store(true)
		time.Sleep(10 * reopenDelay)
		require.Contains(t, v.readLog(), "storage failed")
		isFailing.Store(false)
		v.isSyncFailing.Store(false)
		c.waitForLeader(c.voters)
		require.NotContains(t, v.readLog(), "damaged")
	})
}

func TestOutageOfReadsIsNotTakenForAnUnreadableSector(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		v := c.listOthers(c.waitForLeader(c.voters))[0]
		require.NoError(t, c.putRandom("key"))
		require.NoError(t, v.stop())
		logPath := (&DataDirectory{fs: v.dataFS, path: v.config.DataDirectory}).GetLogPath()
		var hasEnded atomic.Bool
		v.dataFS = errorfs.Wrap(v.dataFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
			if isRead && strings.HasPrefix(operation.Path, logPath) && !hasEnded.Load() {
				return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
			}
			return nil
		}))
		c.start(v)
		time.Sleep(10 * reopenDelay)
		require.Contains(t, v.readLog(), "storage failed")
		hasEnded.Store(true)
		c.waitForLeader(c.voters)
		require.NotContains(t, v.readLog(), "damaged")
	})
}

func TestRepairTakesTheSpaceOfTheDamagedReplicaOnlyUnderALeader(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const diskBytes, keyCount = 20 << 20, 88
		c.limitDisks(syscall.ENOSPC, diskBytes, 8*diskBytes, 8*diskBytes)
		for number := range keyCount {
			require.NoError(t, c.putRandom(fmt.Sprint("key/", number)))
		}
		c.waitForLeader(c.voters)
		damaged, absent := c.voters[0], c.voters[1]
		require.NoError(t, damaged.stop())
		c.waitForLeader(c.voters[1:])
		directory := &DataDirectory{fs: damaged.dataFS, path: damaged.config.DataDirectory}
		require.NoError(t, disk.ReplaceFile(directory.fs, directory.join(replicaName, logName, "manifest"), []byte("x")))
		c.start(damaged)
		require.Eventually(t, directory.isRepairing, 10*time.Second, time.Millisecond) // which needs a quorum
		require.NoError(t, absent.stop())
		time.Sleep(30 * time.Second)
		require.True(t, directory.isRepairing())
		require.NotContains(t, damaged.readLog(), "needs its space")

		c.start(absent)
		c.waitForLeader(c.voters)
		require.Len(t, c.readModIndexes(damaged), keyCount)
		require.Contains(t, damaged.readLog(), "needs its space")
	})
}

func TestOwnerFileWithOneWrongBitIsRepaired(t *testing.T) {
	config := Config{DataDirectory: "data", ClusterID: identity.NewClusterID(), Role: membership.RoleVoter}
	intact := newOwner(&config, identity.Key{1})
	for ; intact.FormatVersion <= version.Current; intact.FormatVersion++ {
		for bit := range 8 * len(intact.encode()) {
			fileSystem, content := vfs.NewMem(), intact.encode()
			content[bit/8] ^= 1 << (bit % 8)
			require.NoError(t, fileSystem.MkdirAll("data", 0o700))
			require.NoError(t, disk.ReplaceFile(fileSystem, "data/"+ownerFileName, content))
			directory, err := OpenDataDirectory(fileSystem, &config, intact.Key)
			if err != nil { // only if the file now names another valid cluster or key
				var named owner
				require.NoError(t, json.Unmarshal(content, &named))
				require.True(t, named.ClusterID != intact.ClusterID || named.Key != intact.Key, "bit %d", bit)
				require.ErrorContains(t, err, ownerFileName+" is damaged")
				continue
			}
			require.NoError(t, directory.Close())
			require.GreaterOrEqual(t, directory.owner.FormatVersion, intact.FormatVersion)
			stored, err := disk.ReadFile(fileSystem, "data/"+ownerFileName)
			require.NoError(t, err)
			require.Equal(t, directory.owner.encode(), stored)
		}
	}
}

func TestMistypedClusterIDIsNotTakenForDamage(t *testing.T) {
	fileSystem, config := vfs.NewMem(), Config{DataDirectory: "data", Role: membership.RoleVoter}
	config.ClusterID[0] = 1
	directory, err := OpenDataDirectory(fileSystem, &config, identity.Key{1})
	require.NoError(t, err)
	require.NoError(t, directory.Close())
	config.ClusterID[0] = 2
	_, err = OpenDataDirectory(fileSystem, &config, identity.Key{1})
	require.ErrorContains(t, err, "belongs to cluster")
}

func TestUnrecognizableOwnerFileIsReportedAsDamage(t *testing.T) {
	config := Config{DataDirectory: t.TempDir(), Role: membership.RoleVoter}
	require.NoError(t, os.WriteFile(config.DataDirectory+"/"+ownerFileName, []byte(strings.Repeat("\x00", 200)), 0o600))
	_, err := OpenDataDirectory(vfs.Default, &config, identity.Key{1})
	require.ErrorContains(t, err, ownerFileName+" is damaged")
}

func TestLostOwnerFileIsRewrittenOnlyForTheOwnerOfThePeerCache(t *testing.T) {
	for name, isUnreadable := range map[string]bool{"unreadable": true, "zeroed": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				v := c.listOthers(c.waitForLeader(c.voters))[0]
				require.NoError(t, c.putRandom("key"))
				require.NoError(t, v.stop())
				path := v.dataFS.PathJoin(v.config.DataDirectory, ownerFileName)
				require.NoError(t, disk.ReplaceFile(v.dataFS, path, make([]byte, 200)))
				var isRewritten atomic.Bool
				v.dataFS = errorfs.Wrap(v.dataFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpRename && operation.Path == path+disk.TemporarySuffix {
						isRewritten.Store(true)
					}
					if isUnreadable && operation.Kind == errorfs.OpFileRead && operation.Path == path && !isRewritten.Load() {
						return &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
					}
					return nil
				}))
				foreign := v.config
				foreign.ClusterID = identity.NewClusterID()
				_, err := OpenDataDirectory(v.dataFS, &foreign, v.key)
				require.ErrorContains(t, err, "move data_dir aside")
				_, err = OpenDataDirectory(v.dataFS, &v.config, identity.Key{1})
				require.ErrorContains(t, err, "move data_dir aside")
				foreign.ClusterID, foreign.Role = v.config.ClusterID, membership.RoleFollower
				_, err = OpenDataDirectory(v.dataFS, &foreign, v.key)
				require.ErrorContains(t, err, "move data_dir aside")
				require.False(t, isRewritten.Load())

				c.start(v)
				c.waitForLeader(c.voters)
				require.True(t, isRewritten.Load())
				require.Contains(t, c.readModIndexes(v), "key")
				require.NotContains(t, v.readLog(), "damaged")
			})
		})
	}
}
