package disk

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A process that is killed removes nothing, so the directory must be empty at every moment before the end.
func TestNewFileHasNoNameUntilItIsComplete(t *testing.T) {
	directory := t.TempDir()
	if file, _, err := createUnnamedFile(directory); err != nil {
		t.Skip("the file system has no O_TMPFILE:", err)
	} else {
		require.NoError(t, file.Close())
	}
	countFiles := func() int {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		return len(entries)
	}
	path := filepath.Join(directory, "today.backup")
	for _, outcome := range []error{errors.New("the transfer broke off"), nil} {
		require.Zero(t, countFiles())
		require.ErrorIs(t, WriteNewFile(path, func(file io.Writer) error {
			_, err := io.WriteString(file, "content")
			require.NoError(t, err)
			require.Zero(t, countFiles())
			return outcome
		}), outcome)
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}
