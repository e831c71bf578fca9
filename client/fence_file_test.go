package client

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/configfile"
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

// saveConcurrently saves each of fences as a process of its own, at the same time as other.
func saveConcurrently(t *testing.T, cachePath string, other func(), fences ...protocol.Fence) {
	var processes sync.WaitGroup
	for _, fence := range fences {
		processes.Go(func() {
			files := loadFenceFiles(cachePath)
			assert.NoError(t, files.save(append(slices.Clone(files.loaded), fence)))
		})
	}
	processes.Go(other)
	processes.Wait()
}

func TestConcurrentCommandsOfBothVersionsKeepEveryFence(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("the rename of version 2 fails with an error while the file is open")
	}
	for range 20 {
		cachePath := filepath.Join(t.TempDir(), "client.peers")
		saveAsVersion2 := func() {
			// The first call takes as long as a newer command needs for its own fence file.
			for _, suffix := range []string{"", sharedFenceSuffix} {
				assert.NoError(t, configfile.Replace(cachePath+suffix, []byte("1700\n"), 0o644))
			}
		}
		saveConcurrently(t, cachePath, saveAsVersion2, protocol.Fence{ID: 0xa1, Epoch: 1})
		require.Contains(t, loadFenceFiles(cachePath).loaded, protocol.Fence{ID: protocol.SharedFenceID, Epoch: 1700})

		cachePath = filepath.Join(t.TempDir(), "client.peers")
		saveConcurrently(t, cachePath, func() {}, protocol.Fence{ID: 0xa1, Epoch: 700}, protocol.Fence{ID: 0xb1, Epoch: 2})
		content, err := os.ReadFile(cachePath + sharedFenceSuffix)
		require.NoError(t, err)
		require.Equal(t, "700", strings.TrimSpace(string(content)))
	}
}

func TestRecordedSharedFenceIsNotRaisedAgain(t *testing.T) {
	cachePath := filepath.Join(t.TempDir(), "client.peers")
	require.NoError(t, os.WriteFile(cachePath+sharedFenceSuffix, []byte("17\n"), 0o600))
	outdated := loadFenceFiles(cachePath)
	// The epoch of an abandoned write may be above that of version 2.
	require.NoError(t, loadFenceFiles(cachePath).save([]protocol.Fence{outdated.loaded[0], {ID: 0xb1, Epoch: 20}}))
	require.NoError(t, outdated.save(nil))
	next := loadFenceFiles(cachePath)
	require.Equal(t, []protocol.Fence{{ID: protocol.SharedFenceID, Epoch: 20}, {ID: 0xb1, Epoch: 20}}, next.loaded)
	require.NoError(t, next.save(nil))
	require.Empty(t, loadFenceFiles(cachePath).loaded)
}
