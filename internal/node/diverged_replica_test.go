package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDivergedDirectoriesOnVolumesAreListed(t *testing.T) {
	directory := &DataDirectory{fs: vfs.NewMem(), path: "data"}
	expected := []string{"diverged-1", "replica/diverged-2", "replica/log/diverged-1", "replica/state/diverged-1"}
	for _, path := range expected {
		require.NoError(t, directory.fs.MkdirAll("data/"+path, 0o700))
	}
	require.Equal(t, expected, directory.listDivergedPaths())
}
