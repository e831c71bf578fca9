package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/storage/disk"
)

const vanishedStorageAdvice = "the node waits for its storage to return, and needs a restart to use a new disk"

// pinnedDirectory is a directory that stays open, so that no replacement can reuse its inode.
type pinnedDirectory struct {
	path   string
	opened vfs.FileInfo
}

// findNearestDirectory returns path or its nearest ancestor that exists, or nil if the disk fails.
func findNearestDirectory(fileSystem vfs.FS, path string) *pinnedDirectory {
	info, err := fileSystem.Stat(path)
	if err == nil {
		return &pinnedDirectory{path: path, opened: info}
	}
	if parent := fileSystem.PathDir(path); errors.Is(err, os.ErrNotExist) && parent != path {
		return findNearestDirectory(fileSystem, parent)
	}
	return nil
}

// checkReplicaPresent keeps a reopening from creating a log or a store whose own mount is absent.
func (p *process) checkReplicaPresent() error {
	for _, path := range p.populatedPaths {
		names, err := p.directory.fs.List(path)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if len(names) == 0 {
			return fmt.Errorf("%s is missing or empty; %s", path, vanishedStorageAdvice)
		}
	}
	return nil
}

// attachmentCheck detects that the directories of the log or the store were deleted or replaced.
type attachmentCheck struct {
	fs     vfs.FS
	pinned []pinnedDirectory
}

func (i *instance) pinDirectories() error {
	i.populatedPaths = nil
	i.attachment.fs = i.directory.fs
	for _, path := range []string{i.directory.GetLogPath(), i.directory.GetStatePath()} {
		directory, err := i.directory.fs.OpenDir(path)
		if err != nil {
			return err
		}
		i.closers = append(i.closers, directory.Close)
		opened, err := directory.Stat()
		if err != nil {
			return err
		}
		i.attachment.pinned = append(i.attachment.pinned, pinnedDirectory{path: path, opened: opened})
		if names, _ := i.directory.fs.List(path); len(names) > 0 {
			i.populatedPaths = append(i.populatedPaths, path)
		}
	}
	return nil
}

// checkAttached finds a deleted or replaced data directory on an idle node. The log checks at each sync too.
func (a *attachmentCheck) checkAttached() error {
	for _, pinned := range a.pinned {
		if err := disk.CheckAttached(a.fs, pinned.path, pinned.opened); err != nil {
			return err
		}
	}
	return nil
}

// hasStorageReturned reports whether data_dir has the pinned directories again, perhaps as another device.
func (i *instance) hasStorageReturned() bool {
	for _, pinned := range i.attachment.pinned {
		if current, err := i.disk.Stat(pinned.path); err != nil || !disk.HasSameInode(pinned.opened, current) {
			return false
		}
	}
	return verifyOwner(i.disk, &i.config, i.privateKey.GetFirstKey()) == nil
}

// serveDetached keeps a voter without a data directory outside the Raft group, until that returns or ctx ends.
// Opening other storage would discard what it holds open, which may be the last copy of the data.
func (i *instance) serveDetached(ctx context.Context, cause error) {
	problem := fmt.Errorf("%w, so this voter acknowledges nothing until the same storage returns; "+
		"a new disk needs a restart: unless a majority of the voters is intact, "+
		"first save this voter's data with `peerlog backup --local --node NAME`", cause)
	i.detachment.Store(&problem)
	i.logger.Error("data_dir is gone", "error", problem)
	handoverCtx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	_ = i.consensus.Shutdown(handoverCtx) // it has usually failed with cause already
	for syncutil.Sleep(ctx, reopenDelay) == nil {
		if i.hasStorageReturned() {
			return
		}
	}
}

// detachableReplica keeps serving local reads, and so `backup --local`, once its data directory is gone.
type detachableReplica struct {
	replica
	detachment  *atomic.Pointer[error]
	wasReadable atomic.Bool
}

func (r *detachableReplica) CheckReadable() error {
	wasReadable := r.wasReadable.Load()
	if wasReadable && r.detachment.Load() != nil {
		return nil
	}
	err := r.replica.CheckReadable()
	if err == nil && !wasReadable {
		r.wasReadable.Store(true)
	}
	return err
}

// findDetachment returns the cause of a storage failure, if that is a deleted or replaced data directory.
func (a *attachmentCheck) findDetachment(failure error) error {
	if !isStorageError(failure) {
		return nil
	}
	if errors.Is(failure, disk.ErrDetached) {
		return errors.Unwrap(failure)
	}
	if err := a.checkAttached(); errors.Is(err, disk.ErrDetached) {
		return err
	}
	return nil
}
