package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"syscall"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/replication/retention"
	"github.com/delvane/peerlog/internal/server/fleet"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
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

// ErrRepairing reports a stopped node whose repair has begun and has installed no snapshot.
var ErrRepairing = errors.New("its data is damaged, and its repair has not ended")

// CheckNoRepairRequest returns ErrRepairing if the replica must not be opened before the node has emptied it.
func (d *DataDirectory) CheckNoRepairRequest() error {
	isRequested, err := d.isRepairRequested()
	if isRequested {
		return ErrRepairing
	}
	return err
}

// requestRepair durably makes the next opening begin a repair. Its steps are not atomic, and a replica on which only
// some have run could open, for example without its trust record.
func (d *DataDirectory) requestRepair() error {
	if hasFiles, err := d.hasFiles(d.join(replicaName)); errors.Is(err, fs.ErrNotExist) || err == nil && !hasFiles {
		return d.getParts().Forget()
	}
	if err := d.releaseReserves(); err != nil {
		return err
	}
	return disk.ReplaceFile(d.fs, d.join(repairRequestName), nil)
}

// isRepairRequested fails unless it is certain, because a repair empties the replica.
func (d *DataDirectory) isRepairRequested() (bool, error) {
	_, err := d.fs.Stat(d.join(repairRequestName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// prepareRepair makes the replica open as an empty one that keeps its former log and state. It is idempotent.
// With lacksSpace it gives up the former state, because the manifests of the log need some.
func (d *DataDirectory) prepareRepair(logOptions wal.Options, lacksSpace bool) error {
	// The previous process may have died before it synced the request.
	if err := disk.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	if err := d.getParts().Forget(); err != nil {
		return err
	}
	if lacksSpace {
		if err := store.RemoveFormerState(d.fs, d.GetStatePath()); err != nil {
			return err
		}
	}
	if err := store.BeginRepair(d.GetStatePath(), logOptions); err != nil {
		return err
	}
	// The other files of the replica, such as the trust record, describe its former content.
	names, err := d.fs.List(d.join(replicaName))
	if err != nil {
		return err
	}
	for _, name := range names {
		if name == logName || name == stateName || name == unidentifiedLogName || isUnmovedName(name) {
			continue
		}
		if err := d.fs.RemoveAll(d.join(replicaName, name)); err != nil {
			return err
		}
	}
	if err := d.recordUnidentifiedLog(); err != nil {
		return err
	}
	return disk.SyncDirectory(d.fs, d.join(replicaName))
}

// finishRepairRequest follows the first opening after prepareRepair, which has yet to store anything.
func (d *DataDirectory) finishRepairRequest(log *wal.Log) error {
	if err := d.getParts().Adopt(log); err != nil {
		return err
	}
	if err := d.fs.Remove(d.join(repairRequestName)); err != nil {
		return err
	}
	return disk.SyncDirectory(d.fs, d.path)
}

// repairSpaceMonitor deletes what a repair has kept, as far as the copy from a peer needs its space.
type repairSpaceMonitor struct {
	store                *store.Store
	transport            *transport.Transport
	logger               *slog.Logger
	seeds                []identity.Key
	obeysFloor           bool
	catchUp              *feed.CatchUp    // nil except on a voter
	subscriber           *feed.Subscriber // nil on a voter
	queryRetentionReport func(
		ctx context.Context, voter identity.Key, minRaftIndex uint64,
	) (retention.Report, error)

	nextLeaderQueryTime, lastShrinkTime time.Time
}

func (i *instance) newRepairSpaceMonitor() *repairSpaceMonitor {
	return &repairSpaceMonitor{
		store: i.store, transport: i.transport, logger: i.logger, seeds: i.listReplicaSeeds(), obeysFloor: i.obeysFloor,
		catchUp: i.catchUp, subscriber: i.subscriber, queryRetentionReport: i.queryRetentionReport,
	}
}

// freeSpace deletes one part of the damaged replica if its replacement does not fit beside it. A node that
// obeys the floor waits for a leader, which has every acknowledged write; until then it may have the last copy.
func (m *repairSpaceMonitor) freeSpace(ctx context.Context) error {
	if time.Now().Before(m.nextLeaderQueryTime) || !m.store.IsRepairing() || !m.lacksSpace() {
		return nil
	}
	isLogReplicated := false
	if m.obeysFloor {
		// A voter that is catching up takes no part in Raft, so it must ask.
		ctx, cancel := context.WithTimeout(ctx, leaderQueryTimeout)
		defer cancel()
		if !fleet.QueryHasLeader(ctx, m.transport, m.seeds) {
			m.nextLeaderQueryTime = time.Now().Add(leaderQueryInterval)
			return nil
		}
		isLogReplicated = m.queryIsLogReplicated(ctx)
	}
	hasFreed, err := m.store.FreeSpaceForRepair(isLogReplicated)
	if !hasFreed {
		m.nextLeaderQueryTime = time.Now().Add(leaderQueryInterval)
	} else if m.lastShrinkTime.IsZero() {
		m.logger.Warn("deleting the damaged state and then the oldest log, as far as the copy from a peer needs its space; " +
			"a voter keeps retention_bytes of its log unless another voter is complete above a settled floor")
	}
	m.lastShrinkTime = time.Now()
	return err
}

// queryIsLogReplicated reports whether another voter answers that it holds every entry above a settled floor.
func (m *repairSpaceMonitor) queryIsLogReplicated(ctx context.Context) bool {
	return fleet.QueryAnyVoter(ctx, m.transport, m.seeds, func(ctx context.Context, key identity.Key) bool {
		report, err := m.queryRetentionReport(ctx, key, 0)
		return err == nil && report.IsCompleteAboveSettledFloor()
	})
}

// lacksSpace also holds while the feed waits for space. It can do so before it has staged a chunk,
// and resumes only after a minimum gain of free space, which can exceed what the snapshot needs.
func (m *repairSpaceMonitor) lacksSpace() bool {
	const feedResumeTimeout = time.Second
	switch {
	case m.store.LacksSpaceForCatchUp():
		return true
	case time.Since(m.lastShrinkTime) < feedResumeTimeout:
		return false
	default:
		return m.getFeedStatus().State == feed.StateDiskFull
	}
}

func (m *repairSpaceMonitor) getFeedStatus() feed.Status {
	if m.catchUp != nil {
		return m.catchUp.GetStatus()
	}
	return m.subscriber.GetStatus()
}
