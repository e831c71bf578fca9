package backup

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestStoppedNodeOfVersion1StaysUncompared(t *testing.T) {
	fileSystem := vfs.NewMem()
	_, err := vfs.Clone(vfs.Default, fileSystem, "../../storage/store/testdata/v1/data", "replica")
	require.NoError(t, err)
	replica, err := OpenReplica(fileSystem, "replica/log", "replica/state")
	require.NoError(t, err)
	defer replica.Close()
	require.Error(t, replica.Store.CheckCompared())
	_, err = fileSystem.Stat("replica/uncompared")
	require.NoError(t, err)
}
