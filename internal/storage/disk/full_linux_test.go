package disk

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fileWithoutFallocate is a file on a file system such as NFS 3.
type fileWithoutFallocate struct{ vfs.File }

func (fileWithoutFallocate) Preallocate(_, _ int64) error { return syscall.EOPNOTSUPP }

func TestReserveOccupiesSpaceWithoutFallocate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "RESERVE")
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	for _, sizeBytes := range []int64{1 << 20, 3 << 20} {
		require.NoError(t, Reserve(fileWithoutFallocate{file}, sizeBytes))
		require.NoError(t, file.Sync())
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, sizeBytes, info.Size())
		require.GreaterOrEqual(t, 512*info.Sys().(*syscall.Stat_t).Blocks, sizeBytes)
	}
}
