package node

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// unrecognizedName is a subdirectory of a volume. The node never reads or moves it.
const unrecognizedName = "unrecognized"

// replicaFilePattern matches the names of a replica's files. A volume of the first release has no label, and links to
// its damaged replica would occupy the space that the repaired one needs for its log.
var replicaFilePattern = regexp.MustCompile(`^([0-9a-f]{16}\.(segment|history)|[0-9]{10}\.data|` +
	`manifest|history|history-copy|CHECKPOINT|IMPORT|RESERVE|probe|trust|unverified)(\.tmp)?$`)

// preserveUnlabeledVolumes hard-links the foreign files of each volume without the node's label into unrecognizedName.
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
		if _, err := d.fs.Stat(target); err == nil {
			logger.Warn("keeping the files of a volume that may not be this node's; delete them if nobody needs them",
				"directory", target)
		}
	}
	return nil
}

// linkEntries durably hard-links the files below source into target, except for those of nested mounts and those
// that match replicaFilePattern. It creates target only if it links a file.
func (d *DataDirectory) linkEntries(source, target string) error {
	names, err := d.fs.List(source)
	if err != nil {
		return err
	}
	hasLinks := false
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
		} else if !replicaFilePattern.MatchString(name) {
			if !hasLinks {
				if err := disk.CreateDirectory(d.fs, target); err != nil {
					return err
				}
			}
			hasLinks, err = true, d.fs.Link(sourcePath, targetPath)
		}
		if err != nil && !errors.Is(err, os.ErrExist) { // an interrupted call has made some links
			return err
		}
	}
	if !hasLinks {
		return nil
	}
	return disk.SyncDirectory(d.fs, target)
}
