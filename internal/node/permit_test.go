package node

import (
	"errors"
	"log/slog"
	"os"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// convertPermitOn runs the steps of a start through the conversion of the permit.
func convertPermitOn(t *testing.T, fileSystem vfs.FS, config Config) error {
	p := &process{disk: &disk.Monitor{FS: fileSystem}, config: config, logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, p.loadIdentity())
	if err := p.openDirectory(); err != nil {
		return err
	}
	defer p.directory.Close()
	return p.convertPermit()
}

// hasFoundingReplica reports whether the data directory holds a member list and the current cluster version.
func hasFoundingReplica(t *testing.T, fileSystem vfs.FS, config Config) bool {
	directory := &DataDirectory{fs: fileSystem, path: config.DataDirectory}
	replica, err := backup.OpenReplica(fileSystem, directory.GetLogPath(), directory.GetStatePath())
	require.NoError(t, err)
	defer replica.Close()
	return replica.Store.Members() != nil && replica.Store.ClusterVersion() == version.Current
}

func TestPermitFoundsOnlyOnce(t *testing.T) {
	config, err := LoadConfig(writeSingleVoter(t))
	require.NoError(t, err)
	permit, err := os.ReadFile(config.PermitFile)
	require.NoError(t, err)
	firstDisk, erasedDisk := vfs.NewMem(), vfs.NewMem()
	require.NoError(t, convertPermitOn(t, firstDisk, config))
	require.True(t, hasFoundingReplica(t, firstDisk, config))
	require.NoFileExists(t, config.PermitFile)

	require.NoError(t, convertPermitOn(t, erasedDisk, config))
	require.False(t, hasFoundingReplica(t, erasedDisk, config))

	// A second copy must not wait beside a voter that has run, until its disk is erased.
	require.NoError(t, os.WriteFile(config.PermitFile, permit, 0o600))
	require.NoError(t, convertPermitOn(t, erasedDisk, config))
	require.False(t, hasFoundingReplica(t, erasedDisk, config))
	require.NoFileExists(t, config.PermitFile)
}

func TestPermitWithEditedMembersIsRefused(t *testing.T) {
	for name, edit := range map[string]func(*Permit){
		"site": func(permit *Permit) { permit.Members[0].Site = "other" },
		"voter": func(permit *Permit) {
			added := membership.Member{Name: "added", Key: identity.Key{1}, Role: membership.RoleVoter}
			permit.Members = append(permit.Members, added)
		},
	} {
		t.Run(name, func(t *testing.T) {
			config, err := LoadConfig(writeSingleVoter(t))
			require.NoError(t, err)
			var permit Permit
			require.NoError(t, configfile.Load(config.PermitFile, &permit))
			edit(&permit)
			require.NoError(t, os.Remove(config.PermitFile))
			require.NoError(t, configfile.Save(config.PermitFile, permit))
			require.ErrorContains(t, convertPermitOn(t, vfs.NewMem(), config), "run `peerlog init` again")
			require.FileExists(t, config.PermitFile)
		})
	}
}

func TestPermitSurvivesAPowerLossAtEveryOperation(t *testing.T) {
	checkPermitSurvivesPowerLoss(t, func(fileSystem vfs.FS) vfs.FS { return fileSystem })
}

// checkPermitSurvivesPowerLoss calls mount at each boot.
func checkPermitSurvivesPowerLoss(t *testing.T, mount func(vfs.FS) vfs.FS) {
	errPowerLoss := errors.New("power loss")
	for crashIndex := 0; ; crashIndex++ {
		config, err := LoadConfig(writeSingleVoter(t))
		require.NoError(t, err)
		config.DataDirectory = "/data"
		fileSystem, operationCount := vfs.NewCrashableMem(), 0
		var counter sync.Mutex
		failing := errorfs.Wrap(mount(fileSystem), errorfs.InjectorFunc(func(errorfs.Op) error {
			counter.Lock()
			defer counter.Unlock()
			operationCount++
			if operationCount > crashIndex {
				return errPowerLoss
			}
			return nil
		}))
		crashErr := convertPermitOn(t, failing, config)
		rebooted := mount(fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		require.NoError(t, convertPermitOn(t, rebooted, config), "operation %d", crashIndex)
		require.True(t, hasFoundingReplica(t, rebooted, config), "operation %d", crashIndex)
		require.NoFileExists(t, config.PermitFile)
		if crashErr == nil && operationCount <= crashIndex {
			require.Greater(t, crashIndex, 20)
			return
		}
	}
}

func TestPermitFoundsOnAnEmptyMount(t *testing.T) {
	mounted := newMountedFS(t, "/data/replica/log")
	checkPermitSurvivesPowerLoss(t, func(fileSystem vfs.FS) vfs.FS {
		require.NoError(t, disk.CreateDirectory(fileSystem, mounted.mountPoint+"/lost+found"))
		mounted.FS = fileSystem
		return mounted
	})
}

func TestRestoredReplicaIsCopiedToAnEmptyMount(t *testing.T) {
	config, err := LoadConfig(writeSingleVoter(t))
	require.NoError(t, err)
	mounted := newMountedFS(t, config.DataDirectory+"/replica/log")
	require.NoError(t, mounted.MkdirAll(mounted.mountPoint, 0o700))
	restored := config
	restored.DataDirectory += "/" + RestoredName
	require.NoError(t, convertPermitOn(t, mounted, restored)) // writes a whole data directory, as a restore does
	require.NoError(t, convertPermitOn(t, mounted, config))
	require.True(t, hasFoundingReplica(t, mounted, config))
}
