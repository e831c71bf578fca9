package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/server/fleet"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
)

const sizeQueryTimeout = 10 * time.Second

var errReplacementFits = errors.New("the disk is full, but a new copy of the leaf's keys fits in place of the old one")

// openStorageAndFreeSpace frees the log's space first if a full disk has ended the previous instance.
func (i *instance) openStorageAndFreeSpace(ctx context.Context) error {
	previous, adoptedFloor := *i.problem.Load(), i.adoptedFloor
	i.adoptedFloor = store.Floor{}
	if disk.IsFull(previous) {
		if err := i.directory.releaseReserves(); err != nil {
			return err
		}
	}
	if err := i.openStorage(ctx); err != nil {
		return err
	}
	// The leader's first append ends a full voter's instance, often before a round of maintenance has used the floor.
	i.onStop(func() {
		if i.store.HasFullLog() {
			i.adoptedFloor = i.store.GetAdoptedFloor()
		}
	})
	if !disk.IsFull(previous) {
		return nil
	}
	i.store.AdoptFloor(adoptedFloor)
	// If nothing can be freed, the node still serves what needs no space.
	if err := i.store.RecoverFromFullDisk(ctx, previous); !disk.IsFull(err) && ctx.Err() == nil {
		return err
	}
	return nil
}

// releaseReserves removes the reserve file of the state, and that of a log on its own file system.
func (d *DataDirectory) releaseReserves() error {
	return errors.Join(store.ReleaseReserve(d.fs, d.GetStatePath()), store.ReleaseReserve(d.fs, d.GetLogPath()))
}

func (i *instance) queryDiskHeadroom(ctx context.Context, voter identity.Key) (store.DiskHeadroom, error) {
	headroomBytes, isFreeingLog, err := fleet.QueryDiskHeadroom(ctx, i.transport, voter)
	return store.DiskHeadroom{Bytes: headroomBytes, IsFreeingLog: isFreeingLog}, err
}

func (i *instance) estimateReplicaBytes(member *membership.Member) int64 {
	return i.store.EstimateSnapshotBytes(0, snapshot.GetGrantedFilter(member))
}

// checkReplacement returns errReplacementFits if a leaf with a full disk should discard its data. The deletes that
// would free it follow puts that it cannot store, and a snapshot needs space beside the old state. Until the new
// copy fits, the old one stays readable. A follower never discards: it may be the last full copy.
func (i *instance) checkReplacement(ctx context.Context) error {
	members := i.transport.Members()
	// A repair frees the space itself, and keeps as much of the log as fits.
	if i.config.Role != membership.RoleLeaf || members == nil || i.store.IsRepairing() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sizeQueryTimeout)
	defer cancel()
	voters := members.FilterByRole(membership.RoleVoter)
	size, err := fleet.QueryReplicaSize(ctx, i.transport, voters[rand.IntN(len(voters))].Key)
	if err != nil {
		i.logger.Debug("cannot query the size of the leaf's keys", "error", err)
		return nil
	}
	position, space := i.store.Position(), i.store.GetDiskSpace()
	paddedBytes := size.GetPaddedBytes()
	// The working space is that of the old keys, which may be many more.
	fits := paddedBytes+min(space.WorkingBytes, space.CapacityBytes/2) <= space.CapacityBytes
	// After an estimate that was too low, the same download must not start again and again.
	repeatsFailure := position.RaftIndex == 0 && i.replacementBytes != 0 && paddedBytes >= i.replacementBytes
	if !fits || repeatsFailure || size.LogIndex < position.LogIndex {
		return nil
	}
	i.replacementBytes = size.Bytes
	return errReplacementFits
}
