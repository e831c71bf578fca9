package configfile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaveFailsIfTheFileCannotBeSynced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe.toml") // a pipe accepts the write, and refuses fsync
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer reader.Close()
	require.ErrorIs(t, Save(path, map[string]string{"role": "voter"}), syscall.EINVAL)
}
