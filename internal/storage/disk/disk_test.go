package disk_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
)

func TestReplaceFileIsAtomicAtEveryOperation(t *testing.T) {
	const path = "/data/a/b/file"
	oldContent, newContent := bytes.Repeat([]byte("old"), 500), bytes.Repeat([]byte("new"), 900)
	for seed := range 200 {
		remaining := -1
		options := faultfs.Options{FS: vfs.NewMem(), Root: "/data", Seed: uint64(seed)}
		options.BeforeOperation = func(faultfs.Operation, string) error {
			if remaining == 0 {
				return errors.New("simulated crash")
			}
			remaining--
			return nil
		}
		fileSystem, err := faultfs.New(options)
		require.NoError(t, err)
		require.NoError(t, disk.CreateDirectory(fileSystem, "/data/a/b"))
		require.NoError(t, disk.ReplaceFile(fileSystem, path, oldContent))
		remaining = seed % 6
		replaceError := disk.ReplaceFile(fileSystem, path, newContent)
		require.Equal(t, seed%6 == 5, replaceError == nil)
		require.NoError(t, errors.Join(fileSystem.Close(), faultfs.ApplyPowerLoss(options)))
		content, err := disk.ReadFile(options.FS, path)
		require.NoError(t, err)
		isOld := replaceError != nil && bytes.Equal(content, oldContent)
		require.True(t, bytes.Equal(content, newContent) || isOld, "seed %d", seed)
	}
}

type writebackRecorder struct {
	vfs.File
	offsets []int64
}

func (r *writebackRecorder) SyncTo(offset int64) (bool, error) {
	r.offsets = append(r.offsets, offset)
	return r.File.SyncTo(offset)
}

func TestBulkWriterStartsWritebackEveryMiB(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	recorder, part := &writebackRecorder{File: file}, bytes.Repeat([]byte("1234567"), 200_000)
	writer := disk.NewBulkWriter(recorder)
	for range 2 {
		_, err = writer.Write(part)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Sync())
	require.Equal(t, []int64{1 << 20, 2 << 20}, recorder.offsets)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(bytes.Repeat(part, 2), content))
}

func TestRemoveInStepsTruncatesLargeFile(t *testing.T) {
	// A slow disk gets larger steps, so that the removal keeps up with the log.
	for truncationDuration, expectedCount := range map[time.Duration]int{0: 17, 100 * time.Millisecond: 3} {
		synctest.Test(t, func(t *testing.T) {
			root, truncationCount := filepath.Join(t.TempDir(), "data"), 0
			countTruncation := func(operation faultfs.Operation, _ string) error {
				if operation == faultfs.OperationTruncate {
					truncationCount++
					time.Sleep(truncationDuration)
				}
				return nil
			}
			fileSystem, err := faultfs.New(faultfs.Options{Root: root, BeforeOperation: countTruncation})
			require.NoError(t, err)
			defer fileSystem.Close()
			path := filepath.Join(root, "file")
			require.NoError(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, 70<<20)))
			for range 2 { // a missing file is not an error
				require.NoError(t, disk.RemoveInSteps(t.Context(), &disk.Monitor{FS: fileSystem}, path)) // wrapped as in a node
			}
			require.Equal(t, expectedCount, truncationCount)
			_, err = os.Stat(path)
			require.ErrorIs(t, err, fs.ErrNotExist)
		})
	}
}

func TestRemoveAllInStepsTruncatesEachLargeFileAndFollowsNoLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root, truncationCounts := filepath.Join(t.TempDir(), "data"), map[string]int{}
		countTruncation := func(operation faultfs.Operation, path string) error {
			if operation == faultfs.OperationTruncate {
				truncationCounts[filepath.Base(path)]++
			}
			return nil
		}
		fileSystem, err := faultfs.New(faultfs.Options{Root: root, BeforeOperation: countTruncation})
		require.NoError(t, err)
		defer fileSystem.Close()
		removed, kept := filepath.Join(root, "removed"), filepath.Join(root, "kept")
		require.NoError(t, os.MkdirAll(filepath.Join(removed, "nested"), 0o700))
		for _, path := range []string{filepath.Join(removed, "first"), filepath.Join(removed, "nested/second"), kept} {
			require.NoError(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, 14<<20)))
		}
		require.NoError(t, os.Symlink(kept, filepath.Join(removed, "link")))
		require.NoError(t, disk.RemoveAllInSteps(t.Context(), fileSystem, removed))
		require.Equal(t, map[string]int{"first": 3, "second": 3}, truncationCounts)
		require.NoDirExists(t, removed)
		require.FileExists(t, kept)
	})
}
