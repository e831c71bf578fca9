package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// outdatedLogRecord is the content of a loss record whose only cause is an outdated log volume.
// Any content but that of a founding voter reads as core.TrustLost.
const outdatedLogRecord = "lost: outdated log volume\n"

// updateTrustForVolumes writes a loss record if the volume with a voter's log is from before its last start, so it
// may lack acknowledged writes. It must follow the opening of the replica, and precede the renewal of the tokens.
func (d *DataDirectory) updateTrustForVolumes(logger *slog.Logger) error {
	for _, path := range d.listMountPoints() {
		status, err := d.readVolumeStatus(path)
		switch {
		case err != nil:
			return err
		case path == d.GetStatePath(): // the log replays onto an outdated state, or does not open with it
		case status.isOutdated():
			logger.Warn("the volume is older than the one that this voter last used, so the voter counts as lost; "+
				"if a newer volume exists, stop the node and mount that one", "path", path)
			return d.recordOutdatedVolume(path)
		case path == d.GetLogPath() && status.hasFormerToken():
			return d.removeOutdatedLogRecord()
		}
	}
	return nil
}

func (d *DataDirectory) recordOutdatedVolume(path string) error {
	record := d.getTrustRecord()
	trust, err := record.ReadTrustRecord()
	if err != nil || trust == core.TrustLost {
		return err
	}
	if trust != core.TrustUnverified || path != d.GetLogPath() { // a record on the volume leaves with it
		return record.WriteTrustRecord(core.TrustLost)
	}
	if err := d.RaiseFormatVersion(); err != nil {
		return err
	}
	return disk.ReplaceFile(d.fs, record.Path, []byte(outdatedLogRecord))
}

// removeOutdatedLogRecord needs the log that the voter used before that record. It has acknowledged nothing since.
func (d *DataDirectory) removeOutdatedLogRecord() error {
	record := d.getTrustRecord()
	content, err := disk.ReadFile(d.fs, record.Path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil || string(content) != outdatedLogRecord {
		return err
	}
	return record.WriteTrustRecord(core.TrustUnverified)
}

// undoRepair moves a voter's other part back from damagedName, if the repair began on a substitute for its only
// volume, and that volume has returned. The voter has been lost meanwhile, so both parts are as it left them.
func (d *DataDirectory) undoRepair(logger *slog.Logger) error {
	partName, err := d.findRestorablePart()
	if err != nil || partName == "" {
		return err
	}
	record, damagedRecord := d.getTrustRecord(), d.getTrustRecord()
	damagedRecord.Path = d.join(damagedName, d.fs.PathBase(record.Path))
	trust, trustErr := record.ReadTrustRecord()
	originalTrust, originalErr := damagedRecord.ReadTrustRecord()
	if err := errors.Join(trustErr, originalErr); err != nil {
		return err
	}
	replacementName := filepath.Join(replicaName, partName)
	if d.exists(replacementName) {
		if trust != core.TrustLost { // it may have acknowledged writes
			return nil
		}
		if err := d.discard(replacementName); err != nil {
			return err
		}
	}
	logger.Warn("undoing the repair, because the volume has returned")
	// A trust record is created before the move and removed after it, so no crash leaves the voter more trusted.
	if originalTrust != core.TrustUnverified {
		if err := record.WriteTrustRecord(originalTrust); err != nil {
			return err
		}
	}
	if err := d.fs.Rename(d.join(damagedName, partName), d.join(replacementName)); err != nil {
		return err
	}
	if err := errors.Join(
		disk.SyncDirectory(d.fs, d.join(replicaName)), disk.SyncDirectory(d.fs, d.join(damagedName))); err != nil {
		return err
	}
	if originalTrust == core.TrustUnverified && trust != core.TrustUnverified {
		if err := record.WriteTrustRecord(originalTrust); err != nil {
			return err
		}
	}
	return d.discard(damagedName)
}

// findRestorablePart returns logName or stateName if undoRepair applies to that part, and otherwise "".
func (d *DataDirectory) findRestorablePart() (string, error) {
	mountPoints := d.listMountPoints()
	if len(mountPoints) != 1 || d.isDamagedReplicaReplaced() {
		return "", nil
	}
	otherNames := map[string]string{logName: stateName, stateName: logName}
	volumeName := d.fs.PathBase(mountPoints[0])
	partName := otherNames[volumeName]
	if partName == "" || !d.exists(filepath.Join(damagedName, partName)) ||
		d.exists(filepath.Join(damagedName, volumeName)) {
		return "", nil
	}
	status, err := d.readVolumeStatus(mountPoints[0])
	if err != nil || status.hasDamaged || !status.hasFormerToken() {
		return "", err
	}
	return partName, nil
}
