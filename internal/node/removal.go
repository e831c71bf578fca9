package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/enrolclient"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// A follower or leaf that exits as removed serves nothing after a restart, until an upstream has admitted it again.
// A leaf also erases its replica if the voters prove that an admin has removed it. See journal/leaf-erasure.md.

// erasureName is an empty file in the data directory. It exists from the proof until the replica is gone.
const erasureName = "erasing"

func (i *instance) findLeafRemoval(leaf identity.Key) (membersVersion uint64, err error) {
	return kv.FindLeafRemoval(i.store, leaf)
}

// handleRemoval returns the error that ends an instance whose transport is refused as removed.
// Such a refusal also follows a rotation, so the node waits for the verdict on an unfinished one.
// It also follows a recovery that has undone a rotation, which the node then repeats.
func (i *instance) handleRemoval(ctx context.Context) error {
	rotator := i.newKeyRotator()
	for !i.isRemovalProven.Load() {
		isRotated, err := i.explainRefusal(ctx, rotator)
		switch {
		case isRotated:
			return i.restartWithRotatedKey()
		case i.isRemovalProven.Load():
		case !errors.Is(err, enrolclient.ErrNoVerdict):
			if i.repeatRotation(ctx) {
				return i.restartWithRotatedKey()
			}
			return i.transport.CheckRemoval()
		case syncutil.Sleep(ctx, keyCheckInterval) != nil: // the node is stopping, and its next start asks again
			i.isKeyReplaced = true
			return nil
		}
	}
	i.logger.Warn("erasing the replica, because the voters confirm that an admin has removed this leaf")
	// A full disk must not prevent the erasure, which needs no free space.
	if writeErr := disk.ReplaceFile(i.directory.fs, i.directory.join(erasureName), nil); writeErr != nil {
		i.logger.Warn("cannot record the erasure, so a crash would leave it unfinished", "error", writeErr)
	}
	return i.transport.CheckRemoval()
}

// persistRemoval runs at each stop, after the log and the store have closed and before the marker does.
func (i *instance) persistRemoval() {
	isReadOnlyReplica := i.role == membership.RoleFollower || i.role == membership.RoleLeaf
	if !isReadOnlyReplica || i.transport == nil || i.transport.CheckRemoval() == nil || i.isKeyReplaced {
		return
	}
	// The marker would verify the replica after a restart, and trust_disk_offline after a reboot.
	err := errors.Join(i.marker.Clear(), i.directory.getUnverifiedFlag().Set())
	if i.isRemovalProven.Load() {
		err = i.eraseReplica()
	}
	if err != nil {
		i.logger.Error("cannot store that this node was removed; delete data_dir", "error", err)
	}
}

// resumeErasure precedes each opening of the replica.
func (p *process) resumeErasure() error {
	if p.config.Role != membership.RoleLeaf {
		return nil
	}
	// Only a file that is known to exist starts an erasure: a failed Stat proves nothing.
	names, err := p.directory.fs.List(p.directory.path)
	if err != nil || !slices.Contains(names, erasureName) {
		return err
	}
	p.logger.Warn("finishing the erasure of the replica of this removed leaf")
	return p.eraseReplica()
}

// eraseReplica keeps the diverged replicas, which may be the last copies of acknowledged writes.
func (p *process) eraseReplica() error {
	d := p.directory
	p.populatedPaths = nil
	for _, name := range []string{replicaName, damagedName} {
		if !d.exists(name) {
			continue
		}
		if err := d.discard(name); err != nil {
			return fmt.Errorf("erase %s: %w", d.join(name), err)
		}
	}
	// Without the first sync, a power loss could keep the deleted files and lose erasureName.
	if err := disk.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	if err := d.fs.RemoveAll(d.join(erasureName)); err != nil {
		return err
	}
	// Without the second, the file could return and erase the replica of a leaf that was added again.
	return disk.SyncDirectory(d.fs, d.path)
}
