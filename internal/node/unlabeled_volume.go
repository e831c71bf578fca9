package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// unrecognizedName is a subdirectory of a volume. The node never reads or moves it.
const unrecognizedName = "unrecognized"

// replicaFilePattern matches the names of the log's segments and the store's data files.
var replicaFilePattern = regexp.MustCompile(`^([0-9a-f]{16}\.(segment|history)|[0-9]{10}\.data)$`)

// preserveUnlabeledVolumes hard-links the files of each volume without this node's label into unrecognizedName.
// It must precede quarantineReplica: a wrong volume looks like damage, and a repair deletes what it moves aside.
func (d *DataDirectory) preserveUnlabeledVolumes(logger *slog.Logger) error {
	if d.isRepairing() && !d.isDamagedReplicaReplaced() { // checkRepairOwnsVolumes protects them
		return nil
	}
	for _, path := range d.listMountPoints() {
		status, err := d.readVolumeStatus(path)
		if err != nil {
			return err
		}
		hasData, err := d.hasVolumeData(path)
		if err != nil {
			return err
		}
		if status.hasOwnLabel || !hasData {
			continue
		}
		if err := d.releaseReserves(); err != nil { // a new directory needs space
			return err
		}
		target := d.fs.PathJoin(path, unrecognizedName)
		if err := d.linkEntries(path, target); err != nil {
			return fmt.Errorf("keep the files of the unlabeled volume at %s: %w; mount the right volume, or empty this one",
				path, err)
		}
		logger.Warn("keeping the files of a volume that may not be this node's; delete them if nobody needs them",
			"directory", target)
	}
	return nil
}

// linkEntries durably hard-links the files below source into target, except for those of nested mounts.
func (d *DataDirectory) linkEntries(source, target string) error {
	names, err := d.fs.List(source)
	if err := cmp.Or(err, disk.CreateDirectory(d.fs, target)); err != nil {
		return err
	}
	for _, name := range names {
		sourcePath, targetPath := d.fs.PathJoin(source, name), d.fs.PathJoin(target, name)
		isNeverDeleted := isUnmovedName(name) && name != damagedName && name != discardedName
		if isNeverDeleted && disk.IsMountPoint(d.fs, source) || disk.IsMountPoint(d.fs, sourcePath) {
			continue
		}
		info, err := d.fs.Stat(sourcePath)
		if err != nil {
			return err
		}
		if info.IsDir() {
			err = d.linkEntries(sourcePath, targetPath)
		} else {
			err = d.fs.Link(sourcePath, targetPath)
		}
		if err != nil && !errors.Is(err, os.ErrExist) { // an interrupted call has made some links
			return err
		}
	}
	return disk.SyncDirectory(d.fs, target)
}

// releaseUnrecognizedReplicas deletes the files in unrecognizedName that match replicaFilePattern. A volume of the
// first release has no label, so they may be links to the damaged replica, whose deletion would then free no space.
func (i *instance) releaseUnrecognizedReplicas() {
	d := i.directory
	for _, path := range d.listMountPoints() {
		if err := d.removeReplicaFiles(d.fs.PathJoin(path, unrecognizedName)); err != nil {
			i.logger.Warn("cannot free the space of the replica that a volume had before its repair", "error", err)
		}
	}
}

func (d *DataDirectory) removeReplicaFiles(path string) error {
	info, err := d.fs.Stat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.IsDir() && replicaFilePattern.MatchString(d.fs.PathBase(path)):
		return d.fs.Remove(path)
	case !info.IsDir():
		return nil
	}
	names, err := d.fs.List(path)
	for _, name := range names {
		err = cmp.Or(err, d.removeReplicaFiles(d.fs.PathJoin(path, name)))
	}
	return err
}
