package node

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// The log and the state of a replica are created in that order, and removed together. A part that is missing by
// itself is never created: its volume may be mounted later, and a repair would then delete that intact volume.

// CheckLogPresent fails if a new log would take the place of a missing one. It must precede wal.Open.
func (d *DataDirectory) CheckLogPresent() error {
	logPath, statePath := d.GetLogPath(), d.GetStatePath()
	if isEmpty, err := d.isPartEmpty(logPath); err != nil || !isEmpty {
		return err
	}
	switch isStateEmpty, err := d.isPartEmpty(statePath); {
	case err != nil:
		return err
	case !isStateEmpty:
		return d.newMissingPartError(logPath)
	case d.isUnmountedDirectory(logPath) && d.isUnmountedDirectory(statePath):
		// The node creates statePath only after the files of the log, so both may be bare mount points.
		return d.newMissingPartError(logPath)
	default:
		return nil
	}
}

// checkStatePresent fails if log has been used and the state is missing. It must precede store.Open.
func (d *DataDirectory) checkStatePresent(log *wal.Log) error {
	if lastIndex, _ := log.Last(); lastIndex == 0 { // the first opening may have stopped between the two parts
		return nil
	}
	if isEmpty, err := d.isPartEmpty(d.GetStatePath()); err != nil || !isEmpty {
		return err
	}
	return d.newMissingPartError(d.GetStatePath())
}

func (d *DataDirectory) isPartEmpty(path string) (bool, error) {
	names, err := d.fs.List(path)
	if errors.Is(err, os.ErrNotExist) {
		return true, nil
	}
	isReplicaFile := func(name string) bool { return !isUnmovedName(name) }
	return !slices.ContainsFunc(names, isReplicaFile), err
}

func (d *DataDirectory) isUnmountedDirectory(path string) bool {
	_, err := d.fs.Stat(path)
	return err == nil && !disk.IsMountPoint(d.fs, path)
}

// isOnEmptyReplicaVolume reports whether path is absent from an empty volume at replicaName.
// A directory at path would be the mount point of a late volume.
func (d *DataDirectory) isOnEmptyReplicaVolume(path string) bool {
	if _, err := d.fs.Stat(path); !errors.Is(err, os.ErrNotExist) || !disk.IsMountPoint(d.fs, d.join(replicaName)) {
		return false
	}
	hasData, err := d.hasVolumeData(d.join(replicaName))
	return err == nil && !hasData
}

// newMissingPartError starts a repair only if path is on an empty volume, which is a new disk.
func (d *DataDirectory) newMissingPartError(path string) error {
	if disk.IsMountPoint(d.fs, path) || d.isOnEmptyReplicaVolume(path) {
		return fmt.Errorf("%w: the volume of %s is empty, but the rest of the replica exists", store.ErrCorrupt, path)
	}
	return fmt.Errorf("%s is missing or empty; mount its volume, or, if its files are lost, "+
		"stop the node and move everything in %s aside to copy the data from the cluster", path, d.join(replicaName))
}
