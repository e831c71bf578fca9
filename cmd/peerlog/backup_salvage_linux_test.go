package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backfill"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestBackupWaitsForTheSalvageOfAReadyVoter(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	voter := c.cluster.Nodes[0]
	c.run(0, "log", "append", "topic", "event")
	require.NoError(t, voter.Stop())
	// The salvage blocks in the open of this FIFO until it has a writer.
	manifestPath := filepath.Join(filepath.Dir(voter.ConfigPath), node.DataDirectoryName, "damaged", "log", "manifest")
	require.NoError(t, os.MkdirAll(filepath.Dir(manifestPath), 0o700))
	require.NoError(t, syscall.Mkfifo(manifestPath, 0o600))
	require.NoError(t, voter.Start())
	c.run(0, "wait")

	backupPath := filepath.Join(t.TempDir(), "file.backup")
	command, _ := c.start("backup", backupPath)
	time.Sleep(time.Second)
	assert.NoFileExists(t, backupPath)

	manifest, err := os.OpenFile(manifestPath, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(manifestPath))
	require.NoError(t, manifest.Close())
	require.NoError(t, command.Wait())
	require.FileExists(t, backupPath)
}

func TestBackupDetectsALongerIncompleteLog(t *testing.T) {
	const limitBytes = 100 << 20
	makeStatus := func(oldestIndex uint64, isComplete bool, limitBytes int64) (status node.Status) {
		status.Role, status.IsReady, status.OldestLogIndex = membership.RoleVoter, true, oldestIndex
		status.LogIndex = 1000
		status.Backfill = &backfill.Status{IsComplete: isComplete, RetentionLimitBytes: limitBytes}
		return status
	}
	isDetected := func(other node.Status) bool {
		return hasLongerIncompleteLog(map[identity.Key]node.Status{{1}: makeStatus(500, true, limitBytes), {2}: other})
	}
	for _, otherLimitBytes := range []int64{0, 10 * limitBytes} { // 0 is unknown
		require.True(t, isDetected(makeStatus(2, false, otherLimitBytes)))
		require.False(t, isDetected(makeStatus(2, true, otherLimitBytes)))
		require.False(t, isDetected(makeStatus(500, false, otherLimitBytes)))
		require.True(t, isDetected(makeStatus(0, false, otherLimitBytes)))
	}
	require.True(t, isDetected(makeStatus(2, false, limitBytes)), "equal limits")
	lagging := makeStatus(2, false, limitBytes)
	lagging.IsReady = false
	require.False(t, isDetected(lagging), "the older entries are beyond retention")
	empty := makeStatus(0, false, 10*limitBytes)
	for _, empty.LogIndex = range []uint64{0, 1} {
		require.False(t, isDetected(empty), "an empty voter must not block a backup")
	}
	empty.IsSalvagePending = true
	require.True(t, isDetected(empty))
}
