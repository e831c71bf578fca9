package disk

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMonitorReportsOldestSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := &Monitor{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync {
				time.Sleep(5 * time.Second)
			}
			return nil
		}))}
		file, err := monitor.Create("staged", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		directory, err := monitor.OpenDir("")
		require.NoError(t, err)
		for _, opened := range []vfs.File{file, directory} {
			go func() { assert.NoError(t, opened.Sync()) }()
			time.Sleep(2 * time.Second)
		}
		require.Equal(t, 4*time.Second, monitor.GetBusyDuration())
		time.Sleep(1500 * time.Millisecond)
		require.Equal(t, 3500*time.Millisecond, monitor.GetBusyDuration())
		time.Sleep(2 * time.Second)
		require.Zero(t, monitor.GetBusyDuration())
	})
}

func TestMonitorSeesTheWritebackOfALargeFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := &Monitor{}
		var busyDuration time.Duration
		monitor.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileSyncTo {
				return nil
			}
			time.Sleep(time.Second)
			busyDuration = monitor.GetBusyDuration()
			return syscall.EIO
		}))
		file, err := monitor.Create("history", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = NewBulkWriter(file).Write(make([]byte, 2*writebackBytes))
		require.ErrorIs(t, err, syscall.EIO)
		require.ErrorIs(t, monitor.TakeSyncError(), syscall.EIO)
		require.Equal(t, time.Second, busyDuration)
	})
}
