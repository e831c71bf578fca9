package disk

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PinnedFS is a file system for the files of one directory. It fails with ErrDetached once the directory's
// path leads elsewhere: to the bare mount point after an unmount, or to the files of another disk.
type PinnedFS struct {
	vfs.FS

	path      string
	directory vfs.File // stays open, so that no replacement can reuse its inode
	opened    vfs.FileInfo
}

// PinDirectory opens path, which must exist.
func PinDirectory(fileSystem vfs.FS, path string) (*PinnedFS, error) {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return nil, err
	}
	opened, err := directory.Stat()
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return &PinnedFS{FS: fileSystem, path: path, directory: directory, opened: opened}, nil
}

// Close closes the directory, and releases the lock of LockDirectory.
func (p *PinnedFS) Close() error {
	Unlock(p.directory)
	return p.directory.Close()
}

// LockDirectory is TryLock for the directory. Unlike a lock file, that cannot be deleted unnoticed.
func (p *PinnedFS) LockDirectory() error { return TryLock(p.directory) }

// CheckAttached returns ErrDetached unless the path still leads to the pinned directory.
func (p *PinnedFS) CheckAttached() error { return CheckAttached(p.FS, p.path, p.opened) }

// convertMissing keeps a caller from taking a file that vanished with the whole directory for damage.
func (p *PinnedFS) convertMissing(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		if detachment := p.CheckAttached(); detachment != nil {
			return detachment
		}
	}
	return err
}

func (p *PinnedFS) runAttached(operation func() error) error {
	if err := p.CheckAttached(); err != nil {
		return err
	}
	return p.convertMissing(operation())
}

func callAttached[T any](p *PinnedFS, operation func() (T, error)) (result T, err error) {
	err = p.runAttached(func() error {
		result, err = operation()
		return err
	})
	return result, err
}

// Create implements vfs.FS.
func (p *PinnedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return callAttached(p, func() (vfs.File, error) { return p.FS.Create(name, category) })
}

// Open implements vfs.FS.
func (p *PinnedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return callAttached(p, func() (vfs.File, error) { return p.FS.Open(name, options...) })
}

// OpenReadWrite implements vfs.FS.
func (p *PinnedFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return callAttached(p, func() (vfs.File, error) { return p.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (p *PinnedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return callAttached(p, func() (vfs.File, error) { return p.FS.ReuseForWrite(oldName, newName, category) })
}

// OpenDir implements vfs.FS.
func (p *PinnedFS) OpenDir(name string) (vfs.File, error) {
	return callAttached(p, func() (vfs.File, error) { return p.FS.OpenDir(name) })
}

// Lock implements vfs.FS.
func (p *PinnedFS) Lock(name string) (io.Closer, error) {
	return callAttached(p, func() (io.Closer, error) { return p.FS.Lock(name) })
}

// List implements vfs.FS.
func (p *PinnedFS) List(name string) ([]string, error) {
	return callAttached(p, func() ([]string, error) { return p.FS.List(name) })
}

// Stat implements vfs.FS. It checks the directory only after a failure, because the log calls it at each sync.
func (p *PinnedFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := p.FS.Stat(name)
	return info, p.convertMissing(err)
}

// Link implements vfs.FS.
func (p *PinnedFS) Link(oldName, newName string) error {
	return p.runAttached(func() error { return p.FS.Link(oldName, newName) })
}

// Rename implements vfs.FS.
func (p *PinnedFS) Rename(oldName, newName string) error {
	return p.runAttached(func() error { return p.FS.Rename(oldName, newName) })
}

// Remove implements vfs.FS.
func (p *PinnedFS) Remove(name string) error {
	return p.runAttached(func() error { return p.FS.Remove(name) })
}

// RemoveAll implements vfs.FS.
func (p *PinnedFS) RemoveAll(name string) error {
	return p.runAttached(func() error { return p.FS.RemoveAll(name) })
}

// MkdirAll implements vfs.FS.
func (p *PinnedFS) MkdirAll(name string, permissions os.FileMode) error {
	return p.runAttached(func() error { return p.FS.MkdirAll(name, permissions) })
}

// Unwrap implements vfs.FS.
func (p *PinnedFS) Unwrap() vfs.FS { return p.FS }
