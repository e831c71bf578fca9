package store_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
)

func TestValueFilesOfVersion1StayUncomparedAfterTheNextCheckpoint(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		_, err := vfs.Clone(vfs.Default, fileSystem, "testdata/v1/data", "data")
		require.NoError(t, err)
		replica := newReplica(t, store.Options{})
		replica.Options.FS, replica.Options.UncomparedPath = fileSystem, "data/uncompared"
		reopen := func() {
			require.NoError(t, replica.Close())
			require.NoError(t, replica.Open())
		}
		reopen()
		require.Error(t, replica.CheckCompared())
		time.Sleep(time.Minute) // for the checkpoint that stores the checksums
		reopen()
		require.Error(t, replica.CheckCompared())
		require.NoError(t, replica.MarkCompared())
		require.NoError(t, replica.CheckCompared())
		reopen()
		require.NoError(t, replica.CheckCompared())
	})
}
