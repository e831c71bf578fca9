package faultfs

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// directoryChange is an unsynced creation, rename or removal of Path. It is
// recorded before it runs, so undoing it must be harmless if it never ran.
type directoryChange struct {
	Path string
	// Source is the old name in a rename.
	Source string
	// Backup holds what a removal or a rename took from Path.
	Backup string

	sequence uint64 // FS.changeCount before this change
}

// overlaps reports whether the order of two changes matters.
func (c directoryChange) overlaps(other directoryChange) bool {
	return c.contains(other) || other.contains(c)
}

// contains reports whether other touches a path of c or one beneath it.
func (c directoryChange) contains(other directoryChange) bool {
	for _, outer := range []string{c.Path, c.Source} {
		if outer != "" && (isWithin(other.Path, outer) || isWithin(other.Source, outer)) {
			return true
		}
	}
	return false
}

func (c directoryChange) undo(fileSystem vfs.FS) error {
	var err error
	switch {
	case c.Source == "" && c.Backup == "":
		if exists(fileSystem, c.Path) {
			err = fileSystem.RemoveAll(c.Path)
		}
	case c.Source != "" && !exists(fileSystem, c.Source) && exists(fileSystem, c.Path):
		err = fileSystem.Rename(c.Path, c.Source)
	}
	if err == nil && c.Backup != "" && exists(fileSystem, c.Backup) && !exists(fileSystem, c.Path) {
		err = fileSystem.Rename(c.Backup, c.Path)
	}
	return err
}

func (f *FS) recordChangeLocked(change directoryChange, run func() error) error {
	previous := f.pending
	change.sequence = f.changeCount
	f.changeCount++
	if err := f.savePendingLocked(append(previous, change)); err != nil {
		return err
	}
	if err := run(); err != nil {
		if saveError := f.savePendingLocked(previous); saveError != nil {
			return errors.Join(err, saveError)
		}
		return err
	}
	return nil
}

func (f *FS) removeLocked(path string) error {
	change := directoryChange{Path: path, Backup: f.allocatePath()}
	err := f.recordChangeLocked(change, func() error { return f.FS.Rename(path, change.Backup) })
	if err == nil {
		f.moveInodesLocked(path, change.Backup)
	}
	return err
}

func (f *FS) renameLocked(source, path string) error {
	if _, err := f.Stat(source); err != nil || source == path {
		return err
	}
	change := directoryChange{Path: path, Source: source}
	if info, err := f.Stat(path); err == nil && !info.IsDir() {
		change.Backup = f.allocatePath()
		if err := f.FS.Link(path, change.Backup); err != nil {
			return err
		}
	}
	if err := f.recordChangeLocked(change, func() error { return f.FS.Rename(source, path) }); err != nil {
		return err
	}
	if change.Backup != "" {
		f.moveInodesLocked(path, change.Backup)
	}
	f.moveInodesLocked(source, path)
	return nil
}

func (f *FS) moveInodesLocked(source, destination string) {
	for path, node := range f.inodes {
		if isWithin(path, source) {
			delete(f.inodes, path)
			f.inodes[destination+strings.TrimPrefix(path, source)] = node
		}
	}
}

// commitChanges makes the changes in directory with a sequence below endSequence durable, with the
// earlier changes that they depend on. A rename belongs to its destination's directory.
// It returns the backups that the caller must delete.
func (f *FS) commitChanges(directory string, endSequence uint64) (backups []string, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var committed, remaining []directoryChange
	for _, change := range slices.Backward(f.pending) {
		isRequired := slices.ContainsFunc(committed, func(later directoryChange) bool { return later.contains(change) })
		if isRequired || (filepath.Dir(change.Path) == directory && change.sequence < endSequence) {
			committed = append(committed, change)
		} else {
			remaining = append(remaining, change)
		}
	}
	if len(committed) == 0 {
		return nil, nil
	}
	slices.Reverse(remaining)
	if err := f.savePendingLocked(remaining); err != nil {
		return nil, err
	}
	for _, change := range committed {
		if change.Backup == "" {
			continue
		}
		if node := f.inodes[change.Backup]; node != nil {
			delete(f.inodes, change.Backup)
			node.dropReference()
		}
		// A backup with another link takes no time to delete, and must not raise that file's link count.
		if info, err := f.Stat(change.Backup); err == nil && change.Source == "" && !disk.HasOtherLinks(info) {
			f.obsoleteBackups = append(f.obsoleteBackups, change.Backup)
		} else {
			backups = append(backups, change.Backup)
		}
	}
	return backups, nil
}

// deleteObsoleteBackups is called by Remove and Close, not by the sync that made a removal durable:
// freeing a file takes disk time, which a real file system charges to the caller that removes files.
func (f *FS) deleteObsoleteBackups() error {
	f.mutex.Lock()
	backups := f.obsoleteBackups
	f.obsoleteBackups = nil
	f.mutex.Unlock()
	return f.deleteBackups(backups)
}

func (f *FS) deleteBackups(backups []string) (err error) {
	for _, backup := range backups {
		err = errors.Join(err, f.FS.RemoveAll(backup))
	}
	return err
}

func (f *FS) getChangeCount() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.changeCount
}

// directory is a directory that is open for syncing.
type directory struct {
	vfs.File
	owner *FS
	path  string
}

// Sync waits for the disk without FS.mutex, because a real sync blocks no other directory operation.
// It covers only the changes before its start.
func (d *directory) Sync() error {
	return d.owner.runOperation(OperationSyncDirectory, d.path, func() error {
		endSequence := d.owner.getChangeCount()
		if err := d.File.Sync(); err != nil {
			return err
		}
		backups, err := d.owner.commitChanges(d.path, endSequence)
		return errors.Join(err, d.owner.deleteBackups(backups))
	})
}

func (d *directory) SyncData() error { return d.Sync() }
