package store_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
)

// sumFileBytes returns the size of the files in the subdirectories of the working directory, with each inode once.
func sumFileBytes(t *testing.T) (totalBytes int64) {
	paths, err := filepath.Glob("*/*/*")
	require.NoError(t, err)
	isCounted := map[uint64]bool{}
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if inode := info.Sys().(*syscall.Stat_t).Ino; !isCounted[inode] {
			isCounted[inode], totalBytes = true, totalBytes+info.Size()
		}
	}
	return totalBytes
}

func TestStoreWithAHardLinkedCopyOpensWithinItsReserve(t *testing.T) {
	checkOpeningWithinReserve(t, 32) // over half of a full-sized segment, so that a spare exists
}

func TestSmallStoreWithAHardLinkedCopyOpensWithinItsReserve(t *testing.T) {
	for _, putCount := range []int{0, 1, 2, 5} {
		t.Run(strconv.Itoa(putCount), func(t *testing.T) { checkOpeningWithinReserve(t, putCount) })
	}
}

func checkOpeningWithinReserve(t *testing.T, putCount int) {
	t.Chdir(t.TempDir())
	runInBubble(t, func(t *testing.T) { // no background round changes the files
		replica := newReplica(t, store.Options{})
		replica.LogOptions.SegmentBytes = 4 << 20
		replica.Reopen(t, vfs.Default)
		for index := range putCount {
			require.NoError(t, commitChanges(replica, newRandomPut(strconv.Itoa(index), 128<<10)))
		}
		require.NoError(t, replica.Maintain(t.Context()))
		expected := replica.Position()
		require.NoError(t, replica.Close())
		copyWithHardLinks(t)

		fullBytes := sumFileBytes(t)
		require.NoError(t, store.ReleaseReserve(vfs.Default, "data/state"))
		require.NoError(t, replica.Open())
		require.Equal(t, expected, replica.Position())
		require.NoError(t, replica.Close())
		// This disk has free space, so a small store has allocated a new reserve.
		require.NoError(t, store.ReleaseReserve(vfs.Default, "data/state"))
		require.LessOrEqual(t, sumFileBytes(t), fullBytes)
	})
}

func copyWithHardLinks(t *testing.T) {
	paths, err := filepath.Glob("data/*/*")
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.MkdirAll(filepath.Dir("linked-"+path), 0o700))
		require.NoError(t, os.Link(path, "linked-"+path))
	}
}

func TestKnownIssueHardLinksOnFullDisk(t *testing.T) {
	t.Chdir(t.TempDir())
	runInBubble(t, func(t *testing.T) {
		replica := newReplica(t, store.Options{})
		replica.Reopen(t, vfs.Default)
		live := putLiveThenOverwritten(t, replica, 0, 1)
		require.NoError(t, replica.Close())
		copyWithHardLinks(t)

		replica.Options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "data/log/") {
				return syscall.ENOSPC
			}
			return nil
		}))
		require.ErrorIs(t, replica.Open(), syscall.ENOSPC, knownIssueFixed)
		fullDisk := replica.Options.FS
		replica.Reopen(t, vfs.Default)
		requireValues(t, replica, live)
		replica.Reopen(t, fullDisk) // the active segment no longer has another link
	})
}
