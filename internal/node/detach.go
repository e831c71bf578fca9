package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// pinnedDirectory is a directory that stays open, so that no replacement can reuse its inode.
type pinnedDirectory struct {
	path   string
	opened vfs.FileInfo
}

func (i *instance) pinDirectories() error {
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
		i.pinnedDirectories = append(i.pinnedDirectories, pinnedDirectory{path: path, opened: opened})
	}
	return nil
}

// checkAttached finds a deleted or replaced data directory on an idle node. The log checks at each sync too.
func (i *instance) checkAttached() error {
	for _, pinned := range i.pinnedDirectories {
		if err := disk.CheckAttached(i.directory.fs, pinned.path, pinned.opened); err != nil {
			return err
		}
	}
	return nil
}

// serveDetached keeps a voter without a data directory running until ctx ends, outside the Raft group.
// Reopening the storage would discard what it holds open, which may be the last copy of the data.
func (i *instance) serveDetached(ctx context.Context, cause error) {
	problem := fmt.Errorf("%w, so this voter acknowledges nothing; if a majority of the voters is intact, "+
		"restart it, and otherwise first save its data with `peerlog backup --local --node NAME`", cause)
	i.detachment.Store(&problem)
	i.logger.Error("data_dir is gone", "error", problem)
	handoverCtx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	_ = i.consensus.Shutdown(handoverCtx) // it has usually failed with cause already
	<-ctx.Done()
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
func (i *instance) findDetachment(failure error) error {
	if !isStorageError(failure) {
		return nil
	}
	if errors.Is(failure, disk.ErrDetached) {
		return errors.Unwrap(failure)
	}
	if err := i.checkAttached(); errors.Is(err, disk.ErrDetached) {
		return err
	}
	return nil
}
