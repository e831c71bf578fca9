package disk_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/disk"
)

func TestRemovalDoesNotTruncateAnotherHardLink(t *testing.T) {
	const sizeBytes = 9 << 20
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, make([]byte, sizeBytes), 0o600))
	require.NoError(t, os.Link(path, path+".copy"))
	require.NoError(t, disk.RemoveInSteps(t.Context(), &disk.Monitor{FS: vfs.Default}, path))
	require.NoFileExists(t, path)
	info, err := os.Stat(path + ".copy")
	require.NoError(t, err)
	require.EqualValues(t, sizeBytes, info.Size())
}

func TestExistingDirectoryNeedsNoSyncableParent(t *testing.T) {
	for fault, isAccepted := range map[error]bool{syscall.EACCES: true, syscall.EINVAL: true, syscall.EIO: false} {
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpenDir {
				return fault
			}
			return nil
		}))
		require.NoError(t, fileSystem.MkdirAll("/parent/existing", 0o700))
		require.Equal(t, isAccepted, disk.CreateDirectory(fileSystem, "/parent/existing") == nil, fault)
		require.ErrorIs(t, disk.CreateDirectory(fileSystem, "/parent/new"), fault)
	}
}
