package storetest

import (
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LimitedDisk refuses the writes that would take the files of an in-memory file system above its size.
type LimitedDisk struct {
	vfs.FS
	// RefusalCount is the number of writes that it has refused.
	RefusalCount atomic.Int64

	totalBytes int64
	otherBytes atomic.Int64 // that other programs use
	fullError  error
}

// NewLimitedDisk returns a disk that fails with fullError. EDQUOT makes the limit a quota, which the usage omits.
func NewLimitedDisk(fileSystem vfs.FS, totalBytes int64, fullError error) *LimitedDisk {
	return &LimitedDisk{FS: fileSystem, totalBytes: totalBytes, fullError: fullError}
}

func (d *LimitedDisk) getFreeBytes() int64 {
	return max(d.totalBytes-d.otherBytes.Load()-measureFiles(d.FS, "/"), 0)
}

// FillUp takes all the free space, as another program would.
func (d *LimitedDisk) FillUp() { d.otherBytes.Add(d.getFreeBytes()) }

// FreeUp undoes every FillUp.
func (d *LimitedDisk) FreeUp() { d.otherBytes.Store(0) }

// GetDiskUsage implements vfs.FS.
func (d *LimitedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if errors.Is(d.fullError, syscall.EDQUOT) {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
	}
	return vfs.DiskUsage{TotalBytes: uint64(d.totalBytes), AvailBytes: uint64(d.getFreeBytes())}, nil
}

// Create implements vfs.FS.
func (d *LimitedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.Create(name, category))
}

// OpenReadWrite implements vfs.FS.
func (d *LimitedDisk) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return d.wrap(d.FS.OpenReadWrite(name, category, options...))
}

func (d *LimitedDisk) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &limitedFile{File: file, disk: d}, nil
}

type limitedFile struct {
	vfs.File
	disk *LimitedDisk
}

func (f *limitedFile) checkGrowth(addedBytes int64) error {
	if addedBytes <= 0 || addedBytes <= f.disk.getFreeBytes() {
		return nil
	}
	f.disk.RefusalCount.Add(1)
	return f.disk.fullError
}

func (f *limitedFile) Write(data []byte) (int, error) {
	if err := f.checkGrowth(int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f *limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	info, err := f.Stat()
	if err == nil {
		err = f.checkGrowth(offset + int64(len(data)) - info.Size())
	}
	if err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}
