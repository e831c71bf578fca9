package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"runtime"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsFull reports whether err says that the file system, or the user's quota on it, has no space.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// GetUsage measures the file system of path. It fails for one that has no fixed size and reports 0 blocks, as ramfs.
func GetUsage(fileSystem vfs.FS, path string) (vfs.DiskUsage, error) {
	usage, err := fileSystem.GetDiskUsage(path)
	if err == nil && usage.TotalBytes == 0 {
		err = fmt.Errorf("the file system of %s reports no size: %w", path, errors.ErrUnsupported)
	}
	return usage, err
}

// MaxFileBytes returns the size for new files where usableBytes are available in all. A file is freed only whole,
// after its live values were copied, so it must be small against the space that stays free.
func MaxFileBytes(usableBytes int64) int64 {
	const minFileCount, minFileBytes = 128, 256 << 10
	return max(usableBytes/minFileCount, minFileBytes)
}

// Allocate extends file to sizeBytes, and reserves them if the file system can.
func Allocate(file vfs.File, sizeBytes int64) error {
	if err := file.Preallocate(0, sizeBytes); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("allocate %d bytes: %w", sizeBytes, err)
	}
	_, err := file.WriteAt([]byte{0}, sizeBytes-1)
	return err
}

// Reserve extends file to sizeBytes that all occupy space, so that its removal frees them. Allocate does that only
// on Linux, and only where the file system has fallocate.
func Reserve(file vfs.File, sizeBytes int64) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	err = errors.ErrUnsupported
	if runtime.GOOS == "linux" {
		err = file.Preallocate(0, sizeBytes)
	}
	if err == nil {
		_, err = file.WriteAt([]byte{0}, sizeBytes-1)
	}
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	// A file system that compresses stores no zeros.
	_, err = io.CopyN(io.NewOffsetWriter(file, info.Size()), rand.Reader, max(sizeBytes-info.Size(), 0))
	return err
}
