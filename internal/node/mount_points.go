package node

import (
	"context"
	"errors"
	"os"
	"strings"

	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/parts"
)

// A replica with a mount point is moved aside entry by entry, because the mount must stay at its path.
// The files of each mount go to a subdirectory of that mount, such as replica/log/diverged-1.
// The move is not atomic, so its target has movingSuffix until it ends, and each opening resumes it.
const movingSuffix = ".moving"

const (
	lostAndFoundName = "lost+found"
	// unrecognizedName is a subdirectory in which format version 2 has kept the foreign files of a volume.
	unrecognizedName = "unrecognized"
)

// isVolumeMetadata reports whether a file called name names an owner, or is one that a new disk may have.
func isVolumeMetadata(name string) bool {
	// An owner file stays on its volume, so that the files which an interrupted move leaves there are identified.
	return strings.HasPrefix(name, parts.OwnerFileName) || strings.HasPrefix(name, parts.ReleasedLabelPrefix) ||
		strings.HasPrefix(name, ".") || strings.HasPrefix(name, "aquota.")
}

// isUnmovedName reports whether name is an entry of a mount that is no part of the replica.
func isUnmovedName(name string) bool {
	return name == damagedName || name == discardedName || name == unrecognizedName || name == lostAndFoundName ||
		strings.HasPrefix(name, divergedPrefix) || isVolumeMetadata(name)
}

// hasOnlyEmptyMounts reports whether the replica's directory has a mount point and no data.
func (d *DataDirectory) hasOnlyEmptyMounts() bool {
	hasFiles, err := d.hasFiles(d.join(replicaName))
	return err == nil && !hasFiles && len(d.getParts().ListMountPoints()) > 0
}

// hasFiles reports whether path is a file or has one below it, except volume metadata and in lost+found.
func (d *DataDirectory) hasFiles(path string) (bool, error) {
	if d.fs.PathBase(path) == lostAndFoundName {
		return false, nil
	}
	if info, err := d.fs.Stat(path); err != nil || !info.IsDir() {
		return err == nil && !isVolumeMetadata(d.fs.PathBase(path)), err
	}
	names, err := d.fs.List(path)
	for _, name := range names {
		if hasFiles, err := d.hasFiles(d.fs.PathJoin(path, name)); hasFiles || err != nil {
			return hasFiles, err
		}
	}
	return false, err
}

// moveReplica empties or removes the replica's directory. targetName must satisfy isUnmovedName.
func (d *DataDirectory) moveReplica(targetName string) error {
	if len(d.getParts().ListMountPoints()) == 0 {
		if err := d.renameSubdirectory(replicaName, targetName); err != nil {
			return err
		}
		return d.getParts().Forget()
	}
	if err := d.releaseReserves(); err != nil { // a new directory needs space
		return err
	}
	if err := d.removeFromMounts(targetName); err != nil {
		return err
	}
	if err := disk.CreateDirectory(d.fs, d.join(targetName+movingSuffix)); err != nil {
		return err
	}
	return d.resumeMove(targetName)
}

// resumeMove finishes the move of the replica to targetName, if one has begun.
func (d *DataDirectory) resumeMove(targetName string) error {
	movingName := targetName + movingSuffix
	if _, err := d.fs.Stat(d.join(movingName)); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// The previous process may have died before this sync, and a power loss must not leave half of a replica in use.
	if err := disk.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	if d.exists(replicaName) {
		if err := d.moveEntries(d.join(replicaName), d.join(movingName), targetName); err != nil {
			return err
		}
	}
	if err := d.getParts().Forget(); err != nil {
		return err
	}
	return d.renameSubdirectory(movingName, targetName)
}

// moveEntries durably moves the entries of source to target, or to source/targetName if source is a mount point.
func (d *DataDirectory) moveEntries(source, target, targetName string) error {
	if disk.IsMountPoint(d.fs, source) {
		target = d.fs.PathJoin(source, targetName)
		if err := disk.CreateDirectory(d.fs, target); err != nil {
			return err
		}
	}
	names, err := d.fs.List(source)
	if err != nil {
		return err
	}
	for _, name := range names {
		switch path := d.fs.PathJoin(source, name); {
		case isUnmovedName(name):
		case disk.IsMountPoint(d.fs, path):
			err = d.moveEntries(path, target, targetName)
		default:
			err = d.fs.Rename(path, d.fs.PathJoin(target, name))
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(disk.SyncDirectory(d.fs, target), disk.SyncDirectory(d.fs, source))
}

// removeFromMounts deletes the subdirectory called name from each mount of the replica.
func (d *DataDirectory) removeFromMounts(name string) error {
	for _, mountPoint := range d.getParts().ListMountPoints() {
		path := d.fs.PathJoin(mountPoint, name)
		if _, err := d.fs.Stat(path); errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err := disk.RemoveAllInSteps(context.Background(), d.fs, path); err != nil {
			return err
		}
		if err := disk.SyncDirectory(d.fs, mountPoint); err != nil {
			return err
		}
	}
	return nil
}
