package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// replacedName is a file in the damaged replica. It says that the new replica has had every acknowledged write.
const replacedName = "REPLACED"

func (d *DataDirectory) isDamagedReplicaReplaced() bool {
	_, err := d.fs.Stat(d.join(damagedName, replacedName))
	return err == nil
}

// findDamagedPath returns the directory to which moveReplica has moved logName or stateName.
func (d *DataDirectory) findDamagedPath(name string) string {
	for _, path := range []string{
		filepath.Join(replicaName, name, damagedName), filepath.Join(replicaName, damagedName, name),
	} {
		if d.exists(path) {
			return d.join(path)
		}
	}
	return d.join(damagedName, name)
}

// keepUnsalvagedLog moves the damaged log into the directory of the current one, which is about to replace it as
// the damaged log. The two are on one file system, unless the log has moved to a volume during the repair.
func (d *DataDirectory) keepUnsalvagedLog() error {
	source, target := d.findDamagedPath(logName), d.join(replicaName, logName, wal.EarlierLogName)
	err := d.fs.Rename(source, target)
	if errors.Is(err, syscall.EXDEV) {
		err = d.copyTree(source, target)
	}
	switch {
	case err == nil:
		return disk.SyncDirectory(d.fs, d.GetLogPath())
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrExist), disk.IsFull(err): // no retry would succeed
		return nil
	default:
		return err
	}
}

// SalvageDamagedLog adds the intact entries of a damaged log to the store of a node that stopped during its repair.
// The caller holds the lock of the data directory.
func SalvageDamagedLog(ctx context.Context, config *Config, replacement *store.Store) error {
	d := &DataDirectory{fs: vfs.Default, path: config.DataDirectory}
	if !d.isRepairing() || replacement.Position().RaftIndex == 0 {
		return nil
	}
	path := d.findDamagedPath(logName)
	if err := replacement.SalvageLog(ctx, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("copy the events of the damaged log: %w; if that persists, move %s aside to continue without them",
			err, path)
	}
	return nil
}

// finishRepair deletes the damaged replica of a ready node in the background, and delivers only a failure.
// All but a relay first keep the intact part of their log, because their peers may lack it.
func (i *instance) finishRepair() <-chan error {
	failure := make(chan error, 1)
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	i.onStop(func() {
		cancel()
		worker.Wait()
	})
	worker.Go(func() {
		if err := i.salvageLogWithRetries(ctx); err != nil && !errors.Is(err, fs.ErrNotExist) {
			if ctx.Err() != nil || i.log.Err() != nil || i.store.Err() != nil {
				return // the next instance resumes
			}
			i.logger.Warn("cannot keep the rest of the damaged log; copying it from peers", "error", err)
		}
		i.isSalvagePending.Store(false)
		if err := i.directory.discard(damagedName); err != nil {
			failure <- err
		}
	})
	return failure
}

// salvageLogWithRetries retries a failure until retryTimeout. After that, each attempt on a full disk
// costs the oldest segment of the damaged log, because that log may be what fills the disk.
func (i *instance) salvageLogWithRetries(ctx context.Context) error {
	const retryTimeout, retryInterval = 30 * time.Second, time.Second
	for waited := time.Duration(0); ; waited += retryInterval {
		switch err := i.salvageLog(ctx); {
		case err == nil, errors.Is(err, fs.ErrNotExist), errors.Is(err, store.ErrHistoryMismatch):
			return err
		case waited < retryTimeout:
		case !disk.IsFull(err):
			return err
		default:
			i.logger.Warn("deleting the oldest segment of the damaged log, because the disk is full")
			if err := i.log.RemoveOldestSegment(ctx, i.directory.findDamagedPath(logName)); err != nil {
				return err
			}
		}
		if err := syncutil.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}

func (i *instance) salvageLog(ctx context.Context) error {
	if i.config.Role == membership.RoleRelay {
		return nil
	}
	d := i.directory
	if err := disk.ReplaceFile(d.fs, d.join(damagedName, replacedName), nil); err != nil {
		return err
	}
	if err := d.fs.RemoveAll(d.findDamagedPath(stateName)); err != nil { // retention counts on its space
		return err
	}
	return i.store.SalvageLog(ctx, d.findDamagedPath(logName))
}
