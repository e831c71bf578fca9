package node

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/storage/disk"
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

// finishRepair deletes the damaged replica of a ready node in the background, and delivers only a failure.
// A voter first keeps the intact part of its log, because its peers may be losing theirs to a repair too.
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

// salvageLogWithRetries waits for space only until fullDiskTimeout, because the damaged log may be what fills the disk.
func (i *instance) salvageLogWithRetries(ctx context.Context) error {
	const fullDiskTimeout, retryInterval = 30 * time.Second, time.Second
	err := i.salvageLog(ctx)
	for waited := time.Duration(0); disk.IsFull(err) && waited < fullDiskTimeout; waited += retryInterval {
		select {
		case <-time.After(retryInterval):
			err = i.salvageLog(ctx)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

func (i *instance) salvageLog(ctx context.Context) error {
	if i.consensus == nil {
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
