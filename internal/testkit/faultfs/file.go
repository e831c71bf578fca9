package faultfs

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// file is a simulated file that is open for writing.
type file struct {
	vfs.File
	owner    *FS
	node     *inode
	path     string // at the time of opening; for messages only
	position int64
	isClosed bool
}

func (f *FS) getInodeLocked(path string) *inode {
	if f.inodes[path] == nil {
		f.inodes[path] = &inode{fileSystem: f.FS, basePath: f.allocatePath(), referenceCount: 1}
	}
	return f.inodes[path]
}

func (f *FS) wrapFileLocked(opened vfs.File, path string) (vfs.File, error) {
	node := f.getInodeLocked(path)
	if err := node.open(path); err != nil {
		opened.Close()
		return nil, err
	}
	return &file{File: opened, owner: f, node: node, path: path}, nil
}

func (f *file) runLocked(operation Operation, run func() error) error {
	return f.owner.runOperation(operation, f.path, func() error {
		f.node.mutex.Lock()
		defer f.node.mutex.Unlock()
		return run()
	})
}

func (f *file) Read(destination []byte) (int, error) {
	size, err := f.ReadAt(destination, f.position)
	if f.position += int64(size); size > 0 {
		return size, nil
	}
	return 0, err
}

func (f *file) Write(data []byte) (int, error) {
	size, err := f.WriteAt(data, f.position)
	f.position += int64(size)
	return size, err
}

func (f *file) WriteAt(data []byte, offset int64) (size int, err error) {
	err = f.runLocked(OperationWrite, func() (err error) {
		if err = f.node.recordWriteLocked(f.File, offset, int64(len(data)), false); err == nil {
			size, err = f.File.WriteAt(data, offset)
		}
		return err
	})
	return size, err
}

// Truncate implements disk.Truncater if the wrapped file does.
func (f *file) Truncate(size int64) error {
	truncater, ok := f.File.(disk.Truncater)
	if !ok {
		return errors.ErrUnsupported
	}
	return f.runLocked(OperationTruncate, func() error {
		info, err := f.Stat()
		if err == nil {
			err = f.node.recordWriteLocked(f.File, size, max(info.Size()-size, 0), true)
		}
		if err != nil {
			return err
		}
		return truncater.Truncate(size)
	})
}

func (f *file) Preallocate(offset, length int64) error {
	return f.runLocked(OperationWrite, func() error { return f.File.Preallocate(offset, length) })
}

func (f *file) Sync() error { return f.runSync(f.File.Sync) }

func (f *file) SyncData() error { return f.runSync(f.File.SyncData) }

// SyncTo starts writeback, but never makes anything durable. It fails as a sync does.
func (f *file) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.runLocked(OperationWrite, f.injectSyncFailureLocked); err != nil {
		return false, err
	}
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *file) injectSyncFailureLocked() error {
	if !f.node.isDirty || !f.owner.takeSyncFailure() {
		return nil
	}
	return errors.Join(&fs.PathError{Op: "sync", Path: f.path, Err: syscall.EIO},
		f.node.failSyncLocked(f.File, f.owner.options.CacheFailedPages))
}

func (f *file) runSync(syncFile func() error) error {
	return f.runLocked(OperationSync, func() error {
		if err := f.injectSyncFailureLocked(); err != nil {
			return err
		}
		if err := syncFile(); err != nil {
			return err
		}
		return f.node.completeSyncLocked()
	})
}

// Fd hides the descriptor, because writes through it would not be recorded.
func (f *file) Fd() uintptr { return vfs.InvalidFd }

func (f *file) Close() error {
	if f.isClosed {
		return fs.ErrClosed
	}
	f.isClosed = true
	f.owner.power.RLock()
	defer f.owner.power.RUnlock()
	f.node.close(f.owner.isPoweredOff.Load())
	return f.File.Close()
}
