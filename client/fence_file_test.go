package client

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestFenceFileLastsUntilItsFenceIsRecordedOrTooOld(t *testing.T) {
	cachePath := filepath.Join(t.TempDir(), "client.peers")
	require.NoError(t, os.WriteFile(cachePath, nil, 0o600))
	require.NoError(t, os.WriteFile(cachePath+sharedFenceSuffix, []byte("17\n"), 0o600))
	shared := protocol.Fence{ID: protocol.SharedFenceID, Epoch: 17}
	first, second := protocol.Fence{ID: 0xa1, Epoch: 1}, protocol.Fence{ID: 0xb1, Epoch: 2}

	firstFiles, secondFiles := loadFenceFiles(cachePath), loadFenceFiles(cachePath)
	require.NoError(t, firstFiles.save([]protocol.Fence{shared, first}))
	require.NoError(t, secondFiles.save([]protocol.Fence{shared, second}))
	next := loadFenceFiles(cachePath)
	require.Equal(t, []protocol.Fence{shared, first, second}, next.loaded)

	require.NoError(t, next.save([]protocol.Fence{second}))
	require.Equal(t, []protocol.Fence{second}, loadFenceFiles(cachePath).loaded)

	oldTime := time.Now().Add(-protocol.FenceRetention - time.Minute)
	require.NoError(t, os.Chtimes(next.getPath(second), oldTime, oldTime))
	require.Empty(t, loadFenceFiles(cachePath).loaded)
	require.NoFileExists(t, next.getPath(second))
}

func TestFenceFileOfVersion2HasTheEpochOfEveryAbandonedWrite(t *testing.T) {
	cachePath := filepath.Join(t.TempDir(), "client.peers")
	first, second := protocol.Fence{ID: 0xa1, Epoch: 7}, protocol.Fence{ID: 0xb1, Epoch: 2}
	firstFiles, secondFiles := loadFenceFiles(cachePath), loadFenceFiles(cachePath)
	require.NoError(t, firstFiles.save([]protocol.Fence{first}))
	require.NoError(t, secondFiles.save([]protocol.Fence{second}))

	next := loadFenceFiles(cachePath)
	require.Equal(t, []protocol.Fence{first, second}, next.loaded, "the shared fence would refuse live commands")
	require.NoError(t, next.save(nil))
	content, err := os.ReadFile(cachePath + sharedFenceSuffix)
	require.NoError(t, err)
	require.Equal(t, "7", strings.TrimSpace(string(content)))
}
