package node

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestStartOnAFullDiskUsesNoFenceEpochAgain(t *testing.T) {
	for _, isFullAtFirstStart := range []bool{false, true} {
		isFull := isFullAtFirstStart
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
				return syscall.ENOSPC
			}
			return nil
		}))
		require.NoError(t, fileSystem.MkdirAll("/data", 0o700))
		started := &instance{process: &process{
			directory: &DataDirectory{fs: fileSystem, path: "/data"}, logger: slog.New(slog.DiscardHandler),
		}}
		started.config.EtcdAddress = "127.0.0.1:2379"
		previous := started.reserveFence()
		for isFull = true; previous.Epoch < 3*epochsPerInstance; {
			fence := started.reserveFence()
			require.Equal(t, previous.ID, fence.ID)
			require.Equal(t, previous.Epoch+epochsPerInstance, fence.Epoch)
			previous = fence
		}
	}
}
