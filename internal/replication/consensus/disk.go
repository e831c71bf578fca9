package consensus

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// DiskStatusRecord locates the file that says that a disk must not count as data. It holds
// "lost" or "founding" and a newline, and is absent otherwise.
type DiskStatusRecord struct {
	FS vfs.FS
	// Path must be moved, copied and deleted together with the log and the store.
	Path string
}

// ReadDiskStatus implements core.Disk.
func (r DiskStatusRecord) ReadDiskStatus() (core.DiskStatus, error) {
	content, err := disk.ReadFile(r.FS, r.Path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return core.DiskUnverified, nil
	case err != nil:
		return core.DiskLost, fmt.Errorf("read %s: %w", r.Path, err)
	case string(content) == encodeDiskStatus(core.DiskFounding):
		return core.DiskFounding, nil
	default:
		return core.DiskLost, nil // also the safe reading of a damaged file
	}
}

// WriteDiskStatus implements core.Disk.
func (r DiskStatusRecord) WriteDiskStatus(diskStatus core.DiskStatus) error {
	if diskStatus == core.DiskUnverified {
		if err := r.FS.Remove(r.Path); err != nil {
			return err
		}
		return disk.SyncDirectory(r.FS, r.FS.PathDir(r.Path))
	}
	return disk.ReplaceFile(r.FS, r.Path, []byte(encodeDiskStatus(diskStatus)))
}

func encodeDiskStatus(diskStatus core.DiskStatus) string { return diskStatus.String() + "\n" }

// voterDisk implements core.Disk.
type voterDisk struct {
	*wal.Log
	DiskStatusRecord
	store  *store.Store
	marker *wal.MarkerFile
}

// getApplied returns the state of the store without its starts. It does not block.
func getApplied(state *store.Store) core.Applied {
	position := state.Position()
	return core.Applied{
		EntryID:  core.EntryID{Term: position.Term, Index: position.RaftIndex},
		LogIndex: position.LogIndex, Members: state.Members(),
		ClusterVersion: state.ClusterVersion(), FoundingIndex: state.FoundingIndex(),
	}
}

func (d voterDisk) ReadApplied() (core.Applied, error) {
	applied := getApplied(d.store)
	applied.Starts = map[uint64]uint64{}
	var decodeErr error
	query := store.Query{Space: store.SpaceSystem}
	err := d.store.Scan([]byte{core.StartKeyTag}, []byte{core.StartKeyTag + 1}, query, func(pair record.KeyValue) bool {
		var start core.Start
		start, decodeErr = core.DecodeStart(pair)
		applied.Starts[start.RaftID] = start.StartID
		return decodeErr == nil
	})
	if err := errors.Join(err, decodeErr); err != nil {
		return core.Applied{}, fmt.Errorf("read the voters' starts: %w", err)
	}
	return applied, nil
}

func (d voterDisk) ReadMarker() (wal.Marker, bool)      { return d.marker.Read() }
func (d voterDisk) WriteMarker(marker wal.Marker) error { return d.marker.Write(marker) }
func (d voterDisk) RemoveMarker() error                 { return d.marker.Clear() }
