package parts

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	logPath   = "data/replica/log"
	statePath = "data/replica/state"
)

// logVolumeFS reports logPath as a mount point.
type logVolumeFS struct {
	vfs.FS
	device vfs.DeviceID
}

type volumeInfo struct {
	vfs.FileInfo
	device vfs.DeviceID
}

func (i volumeInfo) DeviceID() vfs.DeviceID { return i.device }

func (v logVolumeFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := v.FS.Stat(path)
	if err == nil && strings.HasPrefix(path, logPath) {
		info = volumeInfo{FileInfo: info, device: v.device}
	}
	return info, err
}

func mountLog(t *testing.T, fileSystem vfs.FS) vfs.FS {
	info, err := vfs.Default.Stat(t.TempDir()) // its device differs from that of every in-memory file
	require.NoError(t, err)
	return logVolumeFS{FS: fileSystem, device: info.DeviceID()}
}

func newSet(fileSystem vfs.FS) *Set {
	return &Set{
		FS:            fileSystem,
		DataDirectory: "data",
		ClusterID:     identity.ClusterID{1},
		Key:           identity.Key{2},
		IsReplicaEntry: func(name string) bool {
			return !strings.HasPrefix(name, OwnerFileName) && !strings.HasPrefix(name, ReleasedLabelPrefix) && name[0] != '.'
		},
	}
}

func createFiles(t *testing.T, fileSystem vfs.FS, paths ...string) {
	for _, path := range paths {
		require.NoError(t, disk.CreateDirectory(fileSystem, fileSystem.PathDir(path)))
		require.NoError(t, disk.ReplaceFile(fileSystem, path, nil))
	}
}

// openReplica opens the log, and gives the state a file.
func openReplica(t *testing.T, fileSystem vfs.FS) *wal.Log {
	log, err := wal.Open(wal.Options{FS: fileSystem, Directory: logPath, SegmentBytes: 64 << 10})
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	createFiles(t, fileSystem, statePath+"/CHECKPOINT")
	return log
}

func commitEntry(log *wal.Log) error {
	index, _ := log.Last()
	return log.Append([]wal.Entry{{Index: index + 1, Term: 1}}, wal.HardState{Term: 1, Commit: index + 1})
}

func requireOpening(t *testing.T, fileSystem vfs.FS) {
	set := newSet(fileSystem)
	require.NoError(t, set.CheckOwnership())
	require.NoError(t, set.CheckLatest())
	require.NoError(t, set.CheckCommitIndex(openReplica(t, fileSystem)))
}

func TestReplicaOpensAfterAPowerLossAtAnyOperation(t *testing.T) {
	memory := vfs.NewCrashableMem()
	log := openReplica(t, memory)
	var images []*vfs.MemFS
	set := newSet(mountLog(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		images = append(images, memory.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	}))))
	require.NoError(t, set.Adopt(log))
	require.NoError(t, commitEntry(log))
	require.NoError(t, log.Sync())
	require.NoError(t, commitEntry(log)) // not synced
	require.NoError(t, set.RecordCommitIndex(log))
	images = append(images, memory.CrashClone(vfs.CrashCloneCfg{}))

	recorded, err := newSet(memory).readRecord()
	require.NoError(t, err)
	require.Equal(t, record{LogID: log.ID(), CommitIndex: 1}, recorded)
	for _, image := range images {
		requireOpening(t, mountLog(t, image))
	}
}

func TestOneWrongBitMakesNoPartForeignOrBehind(t *testing.T) {
	memory := vfs.NewMem()
	log, set := openReplica(t, memory), newSet(memory)
	require.NoError(t, set.Adopt(log))
	for _, path := range []string{logPath + "/" + OwnerFileName, statePath + "/" + OwnerFileName, set.getRecordPath()} {
		intact, err := disk.ReadFile(memory, path)
		require.NoError(t, err)
		for bit := range 8 * len(intact) {
			intact[bit/8] ^= 1 << (bit % 8)
			require.NoError(t, disk.ReplaceFile(memory, path, intact))
			intact[bit/8] ^= 1 << (bit % 8)
			require.NoError(t, set.CheckOwnership())
			require.NoError(t, set.CheckLatest())
			require.NoError(t, set.CheckCommitIndex(log))
		}
		require.NoError(t, set.Adopt(log))
		actual, err := disk.ReadFile(memory, path)
		require.NoError(t, err)
		require.Equal(t, intact, actual)
	}
}

func TestEmptiedVolumeOfAnotherNodeIsANewDisk(t *testing.T) {
	mounted := mountLog(t, vfs.NewMem())
	set := newSet(mounted)
	createFiles(t, mounted, logPath+"/"+ReleasedLabelPrefix+"0123")
	require.NoError(t, writeCheckedFile(mounted, logPath+"/"+OwnerFileName, owner{Part: LogName, LogID: 1}))
	require.NoError(t, set.CheckOwnership())
	require.NoError(t, set.ForgetIfEmpty())
	openReplica(t, mounted)
	require.NoError(t, set.CheckOwnership(), "the node has stopped before Adopt")
}

func TestVolumeOfFormatVersion2IsJudgedByItsLabelAndGeneration(t *testing.T) {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %s log", identity.ClusterID{1}, identity.Key{2}))
	ownLabel := fmt.Sprintf("%s/volume-%x", logPath, digest[:8])
	for name, testCase := range map[string]struct {
		paths                              []string
		ownershipErr, latestErr, repairErr error
	}{
		"latest":   {paths: []string{ownLabel, logPath + "/.generation-7", "data/generation-log-7"}},
		"earlier":  {paths: []string{ownLabel, logPath + "/.generation-6", "data/generation-log-7"}, latestErr: ErrLost},
		"foreign":  {paths: []string{logPath + "/volume-0123"}, ownershipErr: ErrUnavailable, repairErr: ErrUnavailable},
		"no label": {repairErr: ErrUnavailable},
	} {
		mounted := mountLog(t, vfs.NewMem())
		openReplica(t, mounted)
		createFiles(t, mounted, testCase.paths...)
		set := newSet(mounted)
		require.ErrorIs(t, set.CheckOwnership(), testCase.ownershipErr, name)
		require.ErrorIs(t, set.CheckLatest(), testCase.latestErr, name)
		require.ErrorIs(t, set.CheckRepairable(), testCase.repairErr, name)
	}
}
