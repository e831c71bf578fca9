package node

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedSyncOutsideTheLogIsReportedAndHeals(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		voter := c.listOthers(c.waitForLeader(c.voters))[0]
		require.NoError(t, voter.stop())
		require.NoError(t, voter.dataFS.RemoveAll(filepath.Join(voter.config.DataDirectory, peerCacheName)))
		var hasFailed atomic.Bool
		voter.dataFS = errorfs.Wrap(voter.dataFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isPeerCache := strings.HasPrefix(filepath.Base(operation.Path), peerCacheName)
			if isPeerCache && operation.Kind == errorfs.OpFileSyncData && !hasFailed.Swap(true) {
				return syscall.EIO
			}
			return nil
		}))
		c.start(voter)
		time.Sleep(time.Minute)
		require.True(t, hasFailed.Load())
		require.Regexp(t, "storage failed.*"+syscall.EIO.Error(), voter.readLog())
		c.waitForLeader(c.voters)
	})
}
