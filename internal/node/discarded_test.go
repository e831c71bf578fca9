package node

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// A node logs its start once its HTTP server runs, which a test in fake time cannot dial.
func TestNodeStartsBeforeItDeletesADiscardedReplica(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		v := c.listOthers(c.waitForLeader(c.voters))[0]
		require.NoError(t, v.stop())
		directory := &DataDirectory{fs: v.dataFS, path: v.config.DataDirectory}
		require.NoError(t, disk.CreateDirectory(v.dataFS, directory.join(discardedName)))
		require.NoError(t, disk.ReplaceFile(v.dataFS, directory.join(discardedName, "file"), []byte("x")))
		var isDeletionStalled atomic.Bool
		isDeletionStalled.Store(true)
		defer isDeletionStalled.Store(false)
		v.dataFS = errorfs.Wrap(v.dataFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRemoval := operation.Kind == errorfs.OpRemove || operation.Kind == errorfs.OpRemoveAll
			for isDeletionStalled.Load() && isRemoval && strings.HasPrefix(operation.Path, directory.join(discardedName)) {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		}))

		c.start(v)
		time.Sleep(time.Second)
		require.Equal(t, 2, strings.Count(v.readLog(), "msg=starting"))
		require.True(t, directory.exists(discardedName))

		isDeletionStalled.Store(false)
		c.waitForLeader(c.voters)
		require.False(t, directory.exists(discardedName))
	})
}
