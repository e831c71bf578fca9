package wal

import (
	"fmt"
	"math"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func isReadOf(operation errorfs.Op, path string) bool {
	return operation.Path == path && (operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt)
}

// injectOutage fails failureCount operations of any kind, from the first read of path while isArmed is set.
func injectOutage(fileSystem vfs.FS, path string, failureCount int64, isArmed *atomic.Bool) vfs.FS {
	var remainingCount atomic.Int64
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isReadOf(operation, path) && isArmed.Swap(false) {
			remainingCount.Store(failureCount - 1)
			return syscall.EIO
		}
		if remainingCount.Add(-1) >= 0 {
			return syscall.EIO
		}
		return nil
	}))
}

func TestDiskOutageDuringReadKeepsHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, options := newLogWithHistory(t)
		var isArmed atomic.Bool
		options.FS = injectOutage(options.FS, log.history.current.segments[0].historyPath, 2, &isArmed)
		require.NoError(t, log.Close())
		log = openLog(t, options)
		synctest.Wait()

		isArmed.Store(true)
		_, _, err := log.ReadHistory(1, 80, math.MaxInt)
		require.ErrorContains(t, err, syscall.EIO.Error())
		require.NotErrorIs(t, err, ErrGap)
		require.NotErrorIs(t, err, syscall.EIO, "the store would stop")
		require.Equal(t, generateRange(0, 80, 1, 1), readHistoryRange(t, log, 0, 80))
	})
}

func TestDiskOutageDuringOpenKeepsHistory(t *testing.T) {
	for name, getPath := range map[string]func(*Log) string{
		"manifest": func(log *Log) string { return log.manifests.getHistoryManifestPath() },
		"segment":  func(log *Log) string { return log.history.current.segments[0].historyPath },
	} {
		for _, failureCount := range []int64{1, 2} {
			t.Run(fmt.Sprintf("%s/failures=%d", name, failureCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					log, options := newLogWithHistory(t)
					var isArmed atomic.Bool
					isArmed.Store(true)
					options.FS = injectOutage(options.FS, getPath(log), failureCount, &isArmed)
					require.NoError(t, log.Close())

					if opened, err := Open(options); err != nil {
						require.ErrorIs(t, err, syscall.EIO)
						require.NotErrorIs(t, err, ErrCorrupt)
					} else {
						synctest.Wait() // for the remover
						require.NoError(t, opened.Close())
					}
					require.False(t, isArmed.Load())
					require.Equal(t, generateRange(0, 80, 1, 1), readHistoryRange(t, openLog(t, options), 0, 80))
				})
			})
		}
	}
}

func TestUnreadableHistorySectorBecomesGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, options := newLogWithHistory(t)
		damaged := log.history.current.segments[0]
		require.NoError(t, log.Close())
		var isUnreadable atomic.Bool
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isUnreadable.Load() && isReadOf(operation, damaged.historyPath) {
				return syscall.EIO
			}
			return nil
		}))
		log = openLog(t, options)
		isUnreadable.Store(true)
		_, _, err := log.ReadHistory(1, 80, math.MaxInt)
		require.ErrorIs(t, err, ErrGap)
		require.Equal(t, fmt.Sprintf("(0,0] (%d,80] (200,210]", damaged.last.index), formatRanges(log))
	})
}
