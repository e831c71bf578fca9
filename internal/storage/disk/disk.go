// Package disk holds the file operations that the log and the store share.
// Replacement is atomic across crashes, and bulk writes and deletions are split
// into steps so that they do not delay the log's syncs on the same device.
package disk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

// TemporarySuffix marks the file that ReplaceFile renames. A crash may leave one.
const TemporarySuffix = ".tmp"

// A removal frees minRemoveStepBytes at a time. Its steps grow if slow syncs would otherwise
// keep it below removeBytesPerSecond, which is above the rate at which the log grows.
const (
	minRemoveStepBytes   = 4 << 20
	maxRemoveStepBytes   = 32 << 20
	removeBytesPerSecond = 512 << 20
	removeStepPause      = 5 * time.Millisecond
)

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenDir(directory)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory %s: %w", directory, err)
	}
	return nil
}

// CreateDirectory durably creates directory and its missing parents. It syncs
// the parent of an existing directory too, as its creator may have crashed.
func CreateDirectory(fileSystem vfs.FS, directory string) error {
	parent := fileSystem.PathDir(directory)
	if _, err := fileSystem.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != directory {
		if err := CreateDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	_, statErr := fileSystem.Stat(directory)
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("create directory %s: %w", directory, err)
	}
	err := SyncDirectory(fileSystem, parent)
	if statErr == nil && isSyncImpossible(err) {
		return nil // an administrator prepared directory, perhaps as a mount point on a read-only root
	}
	return err
}

func isSyncImpossible(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) ||
		errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS)
}

// ReadFile returns the content of path.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// ReplaceFile durably sets the content of path. After a crash or an error, path
// has its old content or the new one.
func ReplaceFile(fileSystem vfs.FS, path string, content []byte) error {
	return ReplaceFileWith(fileSystem, path, func(file vfs.File) error {
		writer := NewBulkWriter(file)
		_, _ = writer.Write(content) // Flush returns the error
		return writer.Flush()
	})
}

// ReplaceFileWith is ReplaceFile with the content that write puts in an empty file.
func ReplaceFileWith(fileSystem vfs.FS, path string, write func(vfs.File) error) error {
	temporaryPath := path + TemporarySuffix
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("replace %s: %w", path, err)
	}
	if err = write(file); err == nil {
		err = file.SyncData()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = fileSystem.Remove(temporaryPath) // frees space; the next call replaces it anyway
		return fmt.Errorf("replace %s: %w", path, err)
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// BreakHardLinks gives path a file of its own, so that writes to it change no copy made with hard links.
func BreakHardLinks(fileSystem vfs.FS, path string) error {
	info, err := fileSystem.Stat(path)
	if err != nil || !HasOtherLinks(info) {
		return err
	}
	content, err := ReadFile(fileSystem, path)
	if err != nil {
		return err
	}
	return ReplaceFile(fileSystem, path, content)
}

// Truncater is the optional method that vfs.File lacks. Files of the operating
// system have it; those of vfs.MemFS do not.
type Truncater interface {
	Truncate(size int64) error
}

// TruncateFile durably empties path, unless its file is no Truncater.
func TruncateFile(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if truncater, ok := file.(Truncater); ok {
		err = errors.Join(truncater.Truncate(0), file.SyncData())
	}
	return errors.Join(err, file.Close())
}

// RemoveInSteps shrinks path in steps and then removes it, because freeing a
// large file at once delays other syncs. The file must have no reader. One with
// another hard link is only unlinked. Once ctx ends, the rest is removed at once. A missing file is
// not an error, and the directory is not synced.
func RemoveInSteps(ctx context.Context, fileSystem vfs.FS, path string) error {
	info, err := fileSystem.Stat(path)
	if err == nil && info.Size() > minRemoveStepBytes && !HasOtherLinks(info) {
		shrinkInSteps(ctx, fileSystem, path, info.Size())
	}
	if err := fileSystem.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove %s: %w", path, err)
	}
	return nil
}

// RemoveAllInSteps is RemoveAll with RemoveInSteps for each file. It follows no symbolic link.
func RemoveAllInSteps(ctx context.Context, fileSystem vfs.FS, path string) error {
	// The walk reads the operating system's directory, because vfs.FS cannot tell a link from its target.
	// It only paces the removal that follows anyway, so it ignores errors.
	var unpacedBytes int64
	_ = filepath.WalkDir(path, func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			unpacedBytes += min(info.Size(), minRemoveStepBytes)
		}
		if err := RemoveInSteps(ctx, fileSystem, filePath); err != nil {
			return err
		}
		if unpacedBytes >= minRemoveStepBytes {
			unpacedBytes = 0
			return syncutil.Sleep(ctx, removeStepPause)
		}
		return nil
	})
	return fileSystem.RemoveAll(path)
}

// shrinkInSteps ignores errors: it only paces a removal that follows anyway.
func shrinkInSteps(ctx context.Context, fileSystem vfs.FS, path string, size int64) {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	defer file.Close()
	truncater, ok := file.(Truncater)
	for stepBytes := int64(minRemoveStepBytes); ok && size > stepBytes && ctx.Err() == nil; {
		startTime := time.Now()
		size -= stepBytes
		if truncater.Truncate(size) != nil || file.SyncData() != nil {
			return
		}
		select {
		case <-time.After(removeStepPause):
		case <-ctx.Done():
		}
		dueBytes := int64(time.Since(startTime).Seconds() * removeBytesPerSecond)
		stepBytes = min(max(dueBytes, minRemoveStepBytes), maxRemoveStepBytes)
	}
}
