package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// The files at a mount point do not show whether the right volume is mounted, so two empty files record each
// volume of the replica: a label on the volume, and a mount record in the data directory.
// Only their names count, so neither needs a data block or a checksum.
const (
	volumeLabelPrefix = "volume-"
	mountRecordPrefix = "mounted-"
)

var errVolumeMissing = errors.New("does not hold this node's volume; mount its volume")

func isVolumeLabel(name string) bool { return strings.HasPrefix(name, volumeLabelPrefix) }

// volumeStatus describes one of listMountablePaths.
type volumeStatus struct {
	labelPath, recordPath             string
	isMounted, isRecorded             bool
	hasOwnLabel, hasLabel, hasDamaged bool
	volumeTokens, recordedTokens      tokenFiles
}

func (d *DataDirectory) readVolumeStatus(path string) (volumeStatus, error) {
	name := d.fs.PathBase(path)
	d.ownerMutex.Lock()
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %s %s", d.owner.ClusterID, d.owner.Key, name))
	d.ownerMutex.Unlock()
	label := fmt.Sprintf("%s%x", volumeLabelPrefix, digest[:8])
	status := volumeStatus{
		labelPath: d.fs.PathJoin(path, label), recordPath: d.join(mountRecordPrefix + name),
		isMounted: disk.IsMountPoint(d.fs, path),
	}
	var names []string
	_, err := d.fs.Stat(status.recordPath)
	if status.isRecorded = err == nil; status.isRecorded || status.isMounted && errors.Is(err, os.ErrNotExist) {
		names, err = d.fs.List(path)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return status, err
	}
	status.volumeTokens = findTokenFiles(path, label+"-", names)
	if status.isRecorded || status.isMounted {
		recordNames, err := d.fs.List(d.path)
		if err != nil {
			return status, err
		}
		status.recordedTokens = findTokenFiles(d.path, tokenRecordPrefix+name+"-", recordNames)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, disk.TemporarySuffix) })
	status.hasOwnLabel, status.hasLabel = slices.Contains(names, label), slices.ContainsFunc(names, isVolumeLabel)
	status.hasDamaged = slices.Contains(names, damagedName)
	return status, nil
}

// checkVolumes returns errVolumeMissing if a recorded volume is absent, or a volume is outdated or has another label.
// It accepts an empty volume, which is a new disk. It refuses a copy in a plain directory, because a late mount
// would hide the writes to that copy.
func (d *DataDirectory) checkVolumes() error {
	for _, path := range d.listMountablePaths() {
		status, err := d.readVolumeStatus(path)
		if err != nil {
			return err
		}
		if status.hasOwnLabel && status.isMounted && !status.hasLatestToken() {
			if err := d.checkGeneration(path); err != nil {
				return err
			}
		}
		if status.hasOwnLabel && status.isMounted || !status.isRecorded && !status.hasLabel {
			continue
		}
		if status.isMounted {
			switch hasFiles, err := d.hasVolumeData(path); {
			case err != nil:
				return err
			case !hasFiles:
				continue
			case status.hasLabel:
				return fmt.Errorf("%s %w; the current one belongs to another node or path", path, errVolumeMissing)
			default:
				return fmt.Errorf("%s %w; the current one has files and no label, so, if it is the right one, delete %s",
					path, errVolumeMissing, status.recordPath)
			}
		}
		return fmt.Errorf("%s %w, or, if that is permanently gone or you moved its files here, delete %s",
			path, errVolumeMissing, status.recordPath)
	}
	return nil
}

// hasVolumeData is hasFiles for a mount point, except for nested mounts.
func (d *DataDirectory) hasVolumeData(mountPoint string) (bool, error) {
	names, err := d.fs.List(mountPoint)
	for _, name := range names {
		path := d.fs.PathJoin(mountPoint, name)
		if disk.IsMountPoint(d.fs, path) {
			continue
		}
		if hasFiles, err := d.hasFiles(path); hasFiles || err != nil {
			return hasFiles, err
		}
	}
	return false, err
}

// recordVolumes records each empty volume, and the others if isReplicaOpen, which shows that they belong together.
func (d *DataDirectory) recordVolumes(isReplicaOpen bool) error {
	for _, path := range d.listMountablePaths() {
		// A node must start on a full disk, to free it.
		if err := d.recordVolume(path, isReplicaOpen); err != nil && !disk.IsFull(err) {
			return fmt.Errorf("record the volume at %s: %w", path, err)
		}
	}
	return nil
}

func (d *DataDirectory) recordVolume(path string, isReplicaOpen bool) error {
	status, err := d.readVolumeStatus(path)
	switch {
	case err != nil:
		return err
	case !status.isMounted:
		return nil
	case !status.hasLatestToken():
		// A repair that begins on this volume must not own the previous one, even if a full disk prevents the renewal.
		if err := d.removeTokens(status.recordedTokens); err != nil {
			return err
		}
		status.recordedTokens.tokens = nil
		// A token would let the repair discard a volume that returned with its own files, even if those open.
		isReplicaOpen = isReplicaOpen && (status.hasDamaged || !d.isRepairing())
	}
	// After a crash between the two files, checkVolumes accepts an unlabeled volume only if it is empty.
	firstPath, secondPath := status.labelPath, status.recordPath
	if !isReplicaOpen {
		if hasFiles, err := d.hasVolumeData(path); hasFiles || err != nil {
			return err
		}
		firstPath, secondPath = secondPath, firstPath
	}
	if !status.isRecorded || !status.hasOwnLabel {
		for _, path := range []string{firstPath, secondPath} {
			if err := disk.ReplaceFile(d.fs, path, nil); err != nil {
				return err
			}
		}
	}
	return d.renewToken(&status)
}

// checkRepairOwnsVolumes fails if a volume was mounted after the repair began. Its files are then no failed
// replacement, and may be the last copy of acknowledged writes.
func (d *DataDirectory) checkRepairOwnsVolumes() error {
	for _, path := range d.listMountPoints() {
		status, err := d.readVolumeStatus(path)
		if err != nil {
			return err
		}
		if isOwned := status.hasDamaged || status.isRecorded && status.hasLatestToken(); !isOwned {
			return fmt.Errorf("the volume at %s was mounted during a repair, which keeps its files; stop the node, "+
				"and either replace the rest of %s with its earlier version in %s and move that directory away, "+
				"or empty the volume to copy the data from the cluster", path, d.join(replicaName), d.join(damagedName))
		}
	}
	return nil
}
