package backup

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

func TestReplicaKeepsItsEventsWhileTheDiskFills(t *testing.T) {
	fileSystem := &storetest.SmallDisk{FS: vfs.NewMem(), TotalBytes: 1 << 30}
	source := openMemoryReplica(t)
	events := appendEvents(t, source, 20, nil)
	replica, err := OpenReplica(fileSystem, "/log", "/state")
	require.NoError(t, err)
	require.NoError(t, replica.CopyFrom(t.Context(), source))
	require.NoError(t, replica.Close())

	fileSystem.TotalBytes = 1
	replica, err = OpenReplica(fileSystem, "/log", "/state")
	require.NoError(t, err)
	defer replica.Close()
	require.NoError(t, replica.Store.Maintain(t.Context()))
	require.Equal(t, events, listEvents(t, replica))
}
