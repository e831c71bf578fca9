package client

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestOnlyTheFenceOfAKilledProcessIsRaised(t *testing.T) {
	cachePath := filepath.Join(t.TempDir(), "client.peers")
	startProcess := func(id uint64) *processFenceFile {
		files := loadFenceFiles(cachePath)
		files.own.path = files.getProcessFencePath(id)
		files.own.prepareWrite()
		return &files.own
	}
	oldTime := time.Now().Add(-2 * protocol.FenceRetention)
	closed, killed := startProcess(0xa1), startProcess(0xb1)
	require.NoError(t, os.Chtimes(killed.path, oldTime, oldTime))
	require.Empty(t, loadFenceFiles(cachePath).loaded)

	closed.close(true)
	require.NoFileExists(t, closed.path)
	require.NoError(t, killed.file.Close())
	final, abandoned := protocol.Fence{ID: 0xb1, Epoch: protocol.FinalFenceEpoch}, protocol.Fence{ID: 0xc1, Epoch: 3}
	for range 2 { // the age of the process does not count
		require.Equal(t, []protocol.Fence{final}, loadFenceFiles(cachePath).loaded)
	}
	next := loadFenceFiles(cachePath)
	require.NoError(t, next.save([]protocol.Fence{final, abandoned}))
	sharedEpoch, _ := next.shared.readEpoch()
	require.Equal(t, abandoned.Epoch, sharedEpoch)

	require.NoError(t, os.Chtimes(killed.path, oldTime, oldTime))
	require.Equal(t, []protocol.Fence{abandoned}, loadFenceFiles(cachePath).loaded)
	require.NoFileExists(t, killed.path)
}
