package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/server/fleet"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	leaderQueryTimeout  = 2 * time.Second
	leaderQueryInterval = time.Second
)

// checkUnreadableFile returns store.ErrCorrupt if previous is a failed read of a replica's file, and that
// file is still unreadable on a disk that works. Without that proof, an outage of the storage network
// would make every voter give up its intact replica.
func (d *DataDirectory) checkUnreadableFile(previous error) error {
	var failedRead *fs.PathError
	if !errors.As(previous, &failedRead) || failedRead.Op != "read" || !errors.Is(failedRead, syscall.EIO) ||
		!strings.HasPrefix(failedRead.Path, d.join(replicaName)) {
		return nil
	}
	if !d.isUnreadable(failedRead.Path) {
		return nil
	}
	// The file's own directory is probed, because it may be a mount point.
	if err := disk.ProbeDirectory(d.fs, d.fs.PathDir(failedRead.Path)); err != nil {
		return err
	}
	if !d.isUnreadable(failedRead.Path) { // the outage may have ended just before the probe
		return nil
	}
	return fmt.Errorf("%w: the disk works, but a sector of %s is unreadable", store.ErrCorrupt, failedRead.Path)
}

func (d *DataDirectory) isUnreadable(path string) bool {
	file, err := d.fs.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, file)
	return errors.Is(err, syscall.EIO)
}

// freeSpaceForRepair deletes one part of the damaged replica if its replacement does not fit beside it. A voter
// waits for a leader, which has every acknowledged write; until then the damaged replica may be the last copy.
func (i *instance) freeSpaceForRepair(ctx context.Context) error {
	if time.Now().Before(i.nextLeaderQueryTime) || !i.directory.isRepairing() || !i.lacksSpaceForRepair() {
		return nil
	}
	if i.consensus != nil {
		// A voter that is catching up takes no part in Raft, so it must ask.
		ctx, cancel := context.WithTimeout(ctx, leaderQueryTimeout)
		defer cancel()
		if !fleet.QueryHasLeader(ctx, i.transport, i.listReplicaSeeds()) {
			i.nextLeaderQueryTime = time.Now().Add(leaderQueryInterval)
			return nil
		}
	}
	i.lastShrinkTime = time.Now()
	return i.shrinkDamagedReplica(ctx)
}

// lacksSpaceForRepair also holds while the feed still waits after the last deletion. The feed resumes only
// after a minimum gain of free space, which can exceed what the snapshot needs.
func (i *instance) lacksSpaceForRepair() bool {
	const feedResumeTimeout = time.Second
	switch {
	case i.store.LacksSpaceForCatchUp():
		return true
	case i.lastShrinkTime.IsZero() || time.Since(i.lastShrinkTime) < feedResumeTimeout:
		return false
	case i.catchUp != nil:
		return i.catchUp.GetStatus().State == feed.StateDiskFull
	default:
		return i.subscriber.GetStatus().State == feed.StateDiskFull
	}
}

// shrinkDamagedReplica deletes the state, or else the oldest log segment. The other segments may hold the only
// copy of some events.
func (i *instance) shrinkDamagedReplica(ctx context.Context) error {
	d := i.directory
	if i.config.Role == membership.RoleRelay { // it salvages nothing
		i.logger.Warn("deleting the damaged replica, because the copy from a peer needs its space")
		return d.discard(damagedName)
	}
	statePath := d.findDamagedPath(stateName)
	if _, err := d.fs.Stat(statePath); !errors.Is(err, fs.ErrNotExist) {
		i.logger.Warn("deleting the damaged replica, oldest log first, as far as the copy from a peer needs its space")
		return d.fs.RemoveAll(statePath)
	}
	if i.store.GetDiskSpace().HasSeparateLogHeadroom() {
		i.nextLeaderQueryTime = time.Now().Add(leaderQueryInterval)
		return nil
	}
	if err := i.log.RemoveOldestSegment(ctx, d.findDamagedPath(logName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.discard(damagedName)
}
