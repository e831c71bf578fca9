package disk_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/disk"
)

func TestPinnedFSLeavesAnotherDirectoryAtItsPathAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	filePath := filepath.Join(path, "file")
	require.NoError(t, os.Mkdir(path, 0o700))
	pinned, err := disk.PinDirectory(vfs.Default, path)
	require.NoError(t, err)
	defer pinned.Close()
	require.NoError(t, disk.ReplaceFile(pinned, filePath, []byte("own")))

	require.NoError(t, os.Rename(path, path+".own"))
	require.NoError(t, os.Mkdir(path, 0o700))
	require.NoError(t, os.WriteFile(filePath, []byte("foreign"), 0o600))
	_, err = disk.ReadFile(pinned, filePath)
	require.ErrorIs(t, err, disk.ErrDetached)
	require.ErrorIs(t, disk.ReplaceFile(pinned, filePath, []byte("new")), disk.ErrDetached)
	require.ErrorIs(t, disk.CreateDirectory(pinned, filepath.Join(path, "a", "b")), disk.ErrDetached)
	require.ErrorIs(t, disk.RemoveInSteps(t.Context(), pinned, filePath), disk.ErrDetached)
	require.ErrorIs(t, pinned.Rename(filePath, filePath+".moved"), disk.ErrDetached)
	require.ErrorIs(t, pinned.RemoveAll(filePath), disk.ErrDetached)
	names, err := vfs.Default.List(path)
	require.NoError(t, err)
	require.Equal(t, []string{"file"}, names)

	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.Rename(path+".own", path))
	content, err := disk.ReadFile(pinned, filePath)
	require.NoError(t, err)
	require.Equal(t, "own", string(content))
}
