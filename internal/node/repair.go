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

// freeSpaceForRepair deletes the damaged replica early if its replacement does not fit beside it. A voter
// waits for a leader, which has every acknowledged write; until then the damaged replica may be the last copy.
func (i *instance) freeSpaceForRepair(ctx context.Context) error {
	if time.Now().Before(i.nextLeaderQueryTime) || !i.directory.isRepairing() || !i.store.LacksSpaceForCatchUp() {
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
	i.logger.Warn("deleting the damaged replica, because the copy from a peer needs its space")
	return i.directory.discard(damagedName)
}
