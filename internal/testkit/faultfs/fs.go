// Package faultfs wraps a vfs.FS to inject disk faults and simulate power loss. It
// is test support and must not be linked into the peerlog binary.
//
// Writes pass through, but each one first records how to undo it in a state
// directory, and a sync discards those records. The records outlive the process,
// so after a SIGKILL, ApplyPowerLoss or the next New undoes a seeded share of what
// was never synced. Another process switches faults with SetFaults and FailNextSync.
//
// The disk model: a 512-byte sector is written atomically, unsynced sectors persist
// in any order, and a directory operation is durable once its directory is synced.
package faultfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrPoweredOff is returned by every modification after Close.
var ErrPoweredOff = errors.New("faultfs: power is off")

// Options identify one simulated disk.
type Options struct {
	// FS is the wrapped file system; nil is the operating system's. If its files
	// cannot be truncated, as in vfs.MemFS, lost appends read as zeros.
	FS vfs.FS
	// Root is the simulated directory. Paths outside it pass through unchanged, so
	// callers must spell the paths inside it with this prefix.
	Root string
	// StateDirectory must be outside Root and on the same file system, because it
	// holds hard links. The default is Root + ".faultfs".
	StateDirectory string
	// Seed selects what a power loss keeps.
	Seed uint64
	// LoseAll makes a power loss keep nothing that was unsynced.
	LoseAll bool
	// CacheFailedPages leaves the data of a failed sync readable until the power
	// loss, although no later sync persists it, as Linux does. By default that data
	// disappears at once.
	CacheFailedPages bool
	// BeforeOperation, if set, is called before each modification or sync under
	// Root. If it returns an error, the operation fails with it.
	BeforeOperation func(operation Operation, path string) error
}

// Operation names a kind of call for Options.BeforeOperation.
type Operation string

// The operations that can fail.
const (
	OperationCreate        Operation = "create"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationWrite         Operation = "write"
	OperationTruncate      Operation = "truncate"
	OperationSync          Operation = "sync"
	OperationSyncDirectory Operation = "sync directory"
)

func (o Options) applyDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	o.Root = filepath.Clean(o.Root)
	if o.StateDirectory == "" {
		o.StateDirectory = o.Root + ".faultfs"
	}
	return o
}

// getUndoPath returns the path of a file that describes unsynced changes.
func (o Options) getUndoPath(name string) string {
	return o.FS.PathJoin(o.StateDirectory, "undo", name)
}

// FS is a vfs.FS with faults. It owns no goroutine.
type FS struct {
	vfs.FS
	options Options
	control control
	lastID  atomic.Uint64

	power        sync.RWMutex // shared by the modifications in progress
	isPoweredOff atomic.Bool

	mutex   sync.Mutex // serializes directory operations
	inodes  map[string]*inode
	pending []directoryChange
	// pendingExtent locates pending in the directory log.
	pendingExtent   jsonExtent
	changeCount     uint64
	obsoleteBackups []string // of durable removals
}

// New applies the power loss that ended the previous user of options, if there
// was one, and starts tracking. Faults that were switched on stay on.
func New(options Options) (*FS, error) {
	if options.Root == "" {
		return nil, errors.New("faultfs: Root is empty")
	}
	options = options.applyDefaults()
	if isWithin(filepath.Clean(options.StateDirectory), options.Root) {
		return nil, fmt.Errorf("faultfs: StateDirectory %s is inside Root %s", options.StateDirectory, options.Root)
	}
	if err := ApplyPowerLoss(options); err != nil {
		return nil, err
	}
	if err := errors.Join(options.FS.MkdirAll(options.Root, 0o700), options.FS.MkdirAll(options.getUndoPath(""), 0o700)); err != nil {
		return nil, fmt.Errorf("faultfs: %w", err)
	}
	return &FS{FS: options.FS, options: options, inodes: map[string]*inode{}}, nil
}

// Close cuts the power without ending the process: it releases stalled calls,
// waits for those in progress, and fails all later modifications.
func (f *FS) Close() error {
	f.isPoweredOff.Store(true)
	f.power.Lock()
	defer f.power.Unlock()
	err := f.deleteObsoleteBackups()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, node := range f.inodes {
		node.closeUndoLog()
	}
	return err
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

func isWithin(path, directory string) bool {
	suffix, ok := strings.CutPrefix(path, directory)
	return ok && (suffix == "" || os.IsPathSeparator(suffix[0]))
}

func (f *FS) isSimulated(path string) bool { return isWithin(filepath.Clean(path), f.options.Root) }

func (f *FS) allocatePath() string {
	return f.options.getUndoPath(strconv.FormatUint(f.lastID.Add(1), 10))
}

// runOperation applies the faults and then calls run, unless the power is off.
func (f *FS) runOperation(operation Operation, path string, run func() error) error {
	err := f.injectFaults(operation, path)
	if err == nil {
		f.power.RLock()
		defer f.power.RUnlock()
		if !f.isPoweredOff.Load() {
			return run()
		}
		err = ErrPoweredOff
	}
	return &fs.PathError{Op: string(operation), Path: path, Err: err}
}

// changeDirectory is runOperation for an operation on names.
func (f *FS) changeDirectory(operation Operation, path string, run func(path string) error) error {
	return f.runOperation(operation, path, func() error {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return run(filepath.Clean(path))
	})
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (created vfs.File, err error) {
	if !f.isSimulated(name) {
		return f.FS.Create(name, category)
	}
	err = f.changeDirectory(OperationCreate, name, func(path string) error {
		if exists(f.FS, path) {
			if err := f.removeLocked(path); err != nil {
				return err
			}
		}
		err := f.recordChangeLocked(directoryChange{Path: path}, func() (err error) {
			created, err = f.FS.Create(path, category)
			return err
		})
		if err == nil {
			created, err = f.wrapFileLocked(created, path)
		}
		return err
	})
	return created, err
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if !f.isSimulated(name) {
		return f.FS.OpenReadWrite(name, category, options...)
	}
	if !exists(f.FS, name) {
		return f.Create(name, category)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isPoweredOff.Load() {
		return nil, ErrPoweredOff
	}
	opened, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return f.wrapFileLocked(opened, filepath.Clean(name))
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newName, category)
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	opened, err := f.FS.OpenDir(name)
	if err != nil || !f.isSimulated(name) {
		return opened, err
	}
	return &directory{File: opened, owner: f, path: filepath.Clean(name)}, nil
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(name string, permissions os.FileMode) error {
	if !f.isSimulated(name) || exists(f.FS, name) {
		return f.FS.MkdirAll(name, permissions)
	}
	if err := f.MkdirAll(filepath.Dir(filepath.Clean(name)), permissions); err != nil {
		return err
	}
	return f.changeDirectory(OperationCreate, name, func(path string) error {
		if exists(f.FS, path) {
			return nil
		}
		return f.recordChangeLocked(directoryChange{Path: path}, func() error { return f.FS.MkdirAll(path, permissions) })
	})
}

// Link implements vfs.FS.
func (f *FS) Link(oldName, newName string) error {
	if !f.isSimulated(newName) {
		return f.FS.Link(oldName, newName)
	}
	return f.changeDirectory(OperationCreate, newName, func(path string) error {
		if exists(f.FS, path) {
			return &os.LinkError{Op: "link", Old: oldName, New: newName, Err: fs.ErrExist}
		}
		return f.recordChangeLocked(directoryChange{Path: path}, func() error {
			if err := f.FS.Link(oldName, path); err != nil {
				return err
			}
			f.inodes[path] = f.getInodeLocked(filepath.Clean(oldName))
			f.inodes[path].addReference()
			return nil
		})
	})
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldName, newName string) error {
	if !f.isSimulated(oldName) && !f.isSimulated(newName) {
		return f.FS.Rename(oldName, newName)
	}
	return f.changeDirectory(OperationRename, newName, func(path string) error { return f.renameLocked(filepath.Clean(oldName), path) })
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	if !f.isSimulated(name) {
		return f.FS.Remove(name)
	}
	return f.runOperation(OperationRemove, name, func() error {
		if err := f.deleteObsoleteBackups(); err != nil {
			return err
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		path := filepath.Clean(name)
		if info, err := f.Stat(path); err != nil {
			return err
		} else if info.IsDir() {
			if children, _ := f.List(path); len(children) > 0 {
				return f.FS.Remove(path) // fails with the wrapped file system's error
			}
		}
		return f.removeLocked(path)
	})
}

// RemoveAll implements vfs.FS. Like the real one, it is not atomic.
func (f *FS) RemoveAll(name string) error {
	info, err := f.Stat(name)
	if !f.isSimulated(name) || err != nil {
		return f.FS.RemoveAll(name)
	}
	if info.IsDir() {
		children, err := f.List(name)
		for _, child := range children {
			err = errors.Join(err, f.RemoveAll(f.PathJoin(name, child)))
		}
		if err != nil {
			return err
		}
	}
	return f.Remove(name)
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if f.isSimulated(path) && f.getFaults().IsFull {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

func exists(fileSystem vfs.FS, path string) bool {
	_, err := fileSystem.Stat(path)
	return err == nil
}
