package store_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

// The leader lets the floor pass an archive once one voter reports no room for its log.
func TestVoterWithHeadroomNoticesTheEndOfAQuota(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const quotaBytes, logBytes = 32 << 20, 6 << 20
		fileSystem := storetest.NewLimitedDisk(vfs.NewMem(), quotaBytes, syscall.EDQUOT)
		replica := newReplica(t, store.Options{FS: fileSystem, IsVoter: true, RetentionBytes: 1 << 20})
		for replica.Log.Size() < logBytes { // time stands still, so nothing is cleaned
			require.NoError(t, commitChanges(replica, newRandomPut("key", largeValueBytes)))
		}
		fillDisk(t, fileSystem, 512<<10)
		require.NoError(t, replica.RecoverFromFullDisk(t.Context(), syscall.EDQUOT))
		time.Sleep(10 * time.Second)
		require.Positive(t, replica.GetDiskSpace().GetHeadroomBytes())
		require.Less(t, replica.GetLogSpace().GetMaxLogBytes(1), int64(logBytes))

		fileSystem.FreeUp()
		time.Sleep(4 * time.Second)
		require.Greater(t, replica.GetLogSpace().GetMaxLogBytes(1), int64(quotaBytes/2))
	})
}
