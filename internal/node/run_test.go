package node

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/fleet"
	"github.com/delvane/peerlog/internal/storage/disk"
)

func TestWatcherThatDoesNotReadCannotBlockShutdown(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.voters)
		stream, err := c.client.OpenStream(t.Context(), leader.key, transport.StreamWatch)
		require.NoError(t, err)
		defer stream.Close()
		request := &protocol.WatchRequest{KeyRange: protocol.NewPrefixRange(nil), StartIndex: 2}
		encoded := protocol.AppendWatchRequest(nil, request)
		require.NoError(t, stream.WriteFrame(protocol.FrameWatchRequest, encoded))
		require.NoError(t, stream.Flush())
		put := makePut("key")
		put.Value = make([]byte, 1<<20)
		for range 24 { // more than the stream's window
			c.mustExecute(leader, makeTxn(put))
		}
		require.NoError(t, leader.stop())
	})
}

func TestFailedSyncIsLoggedAndHeals(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.voters)
		failing := c.listOthers(leader)[0]
		failing.isSyncFailing.Store(true)
		c.mustExecute(leader, makeCreate("key", ""))
		time.Sleep(reopenDelay / 2)
		failing.isSyncFailing.Store(false)
		c.waitForLeader(c.voters)
		require.Equal(t, map[string]uint64{"key": 2}, c.readModIndexes(failing))
		require.Equal(t, 1, strings.Count(failing.readLog(), "storage failed; reopening"))
	})
}

func TestFleetViewNamesAStorageFailureUntilItHeals(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.voters)
		failing := c.listOthers(leader)[0]
		getRow := func() *fleet.Node {
			view, err := fleet.Collect(t.Context(), c.client, []identity.Key{leader.key})
			require.NoError(t, err)
			return view.Nodes[slices.Index(c.voters, failing)]
		}
		failing.isSyncFailing.Store(true)
		c.mustExecute(leader, makeCreate("key", ""))
		time.Sleep(10 * reopenDelay)
		require.Regexp(t, "^storage failed: .*input/output error", getRow().Note)

		failing.isSyncFailing.Store(false)
		leader = c.waitForLeader(c.voters)
		require.NoError(t, failing.stop())
		row := getRow()
		require.Equal(t, fleet.HealthOffline, row.Health)
		require.False(t, row.HasFailed, row.Note)
	})
}

func TestDamagedReplicaIsCopiedFromPeersAndDeleted(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.voters)
		c.mustExecute(leader, makeCreate("key", ""))
		damaged := c.listOthers(leader)[0]
		require.NoError(t, damaged.stop())
		directory := &DataDirectory{fs: damaged.dataFS, path: damaged.config.DataDirectory}
		names, err := directory.fs.List(directory.GetLogPath())
		require.NoError(t, err)
		for _, name := range names {
			require.NoError(t, disk.ReplaceFile(directory.fs, directory.fs.PathJoin(directory.GetLogPath(), name), []byte(strings.Repeat("x", 8192))))
		}
		c.start(damaged)
		c.waitForLeader(c.voters)
		require.Equal(t, map[string]uint64{"key": 2}, c.readModIndexes(damaged))
		require.NoError(t, damaged.stop())
		require.Contains(t, damaged.readLog(), "data is damaged")
		require.False(t, directory.isRepairing())
	})
}

func TestInterruptedDeletionResumesAtOpen(t *testing.T) {
	fs, config := vfs.NewMem(), &Config{DataDirectory: "data"}
	require.NoError(t, fs.MkdirAll(fs.PathJoin("data", discardedName, "log"), 0o700))
	directory, err := OpenDataDirectory(fs, config, [32]byte{1})
	require.NoError(t, err)
	defer directory.Close()
	require.False(t, directory.exists(discardedName))
}

func TestNodeThatIsNotReadyLogsWhy(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.waitForLeader(c.voters)
		time.Sleep(notReadyWarningDelay)
		for _, v := range c.voters {
			require.NoError(t, v.stop())
			require.NotContains(t, v.readLog(), "not ready")
		}
		c.start(c.voters[0])
		time.Sleep(notReadyWarningDelay + time.Second)
		require.Regexp(t, `not ready.* peer_error=.* reason=.*cannot reach voter-2, voter-3`, c.voters[0].readLog())
	})
}
