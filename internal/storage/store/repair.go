package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/indexstore"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// A repair is an install in place. BeginRepair makes the store and its log empty, and deletes nothing. The install
// of the next snapshot then makes the former log the history, as it does with the log of an intact store, and deletes
// the former state. No value of that state is used again. The entries above the commit index become unconfirmed
// suffixes.

// FormerStateName is the subdirectory that holds the state from BeginRepair until the install.
// Until then, it may be the last copy of some writes.
const FormerStateName = "former"

// BeginRepair prepares the closed store in directory, and its log, for the install that replaces their damaged content.
// After a crash or an error, the caller must repeat the call before it opens either.
func BeginRepair(directory string, logOptions wal.Options) error {
	fileSystem := cmp.Or(logOptions.FS, vfs.Default)
	formerPath := fileSystem.PathJoin(directory, FormerStateName)
	if err := moveStateFiles(fileSystem, directory, formerPath); err != nil {
		return fmt.Errorf("move the damaged state to %s: %w", formerPath, err)
	}
	filter := Filter{Prefixes: membership.AllPrefixes, IncludeSystem: true}.Append(nil)
	if logOptions.Sparse {
		filter = readLogFilter(&datafile.Directory{FS: fileSystem, Path: formerPath})
	}
	return wal.BeginRepair(logOptions, filter, func(runs [][]wal.Entry) error {
		return saveDamagedSuffixes(&datafile.Directory{FS: fileSystem, Path: directory}, runs)
	})
}

// moveStateFiles deletes the files instead if formerPath exists, because no snapshot has been installed since.
func moveStateFiles(fileSystem vfs.FS, directory, formerPath string) error {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	hasFormer := slices.Contains(names, FormerStateName)
	temporaryPath := formerPath + disk.TemporarySuffix
	isMoving := slices.Contains(names, fileSystem.PathBase(temporaryPath))
	names = slices.DeleteFunc(names, func(name string) bool { return !isStateFile(name) })
	if hasFormer {
		for _, name := range names {
			if err := fileSystem.RemoveAll(fileSystem.PathJoin(directory, name)); err != nil {
				return err
			}
		}
		return disk.SyncDirectory(fileSystem, directory)
	}
	if len(names) == 0 && !isMoving {
		return nil
	}
	if err := disk.CreateDirectory(fileSystem, temporaryPath); err != nil {
		return err
	}
	for _, name := range names {
		source, target := fileSystem.PathJoin(directory, name), fileSystem.PathJoin(temporaryPath, name)
		if err := fileSystem.Rename(source, target); err != nil {
			return err
		}
	}
	if err := disk.SyncDirectory(fileSystem, temporaryPath); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, formerPath); err != nil {
		return err
	}
	return disk.SyncDirectory(fileSystem, directory)
}

func isStateFile(name string) bool {
	isManifest := name == indexstore.ManifestName || name == importManifestName
	return isManifest || datafile.IsDataFile(name)
}

// readLogFilter returns the encoded filter of the log that belongs to the state in directory, or nil if that is
// unknown. Format version 1 recorded none in the log, and emptied the log at each change of the filter.
func readLogFilter(directory *datafile.Directory) []byte {
	var staged stagedSnapshot
	err := directory.ReadManifest(importManifestName, staged.read)
	if err != nil || staged.isCommitted { // the checkpoint may have the next filter already
		return nil
	}
	stored, err := indexstore.ReadCheckpoint(directory)
	if err != nil || stored.State.RaftIndex == 0 {
		return nil
	}
	return stored.State.Filter.Append(nil)
}

// recordFilterForRepair lets a repair tell which prefixes a leaf's log has. The caller excludes an install.
func (s *Store) recordFilterForRepair() {
	if !s.Filter().IncludeSystem && s.Position().RaftIndex > 0 {
		_ = s.recordHistoryFilter() // a node must start on a full disk, and each start tries again
	}
}

// IsRepairing reports whether the store keeps a former state or log, and awaits the install that replaces them.
func (s *Store) IsRepairing() bool {
	return s.Position().RaftIndex == 0 && (s.log.HasFormerLog() || HasFormerState(s.directory.FS, s.directory.Path))
}

// FindFormerPosition returns the last position that the install of the complete snapshot would keep of the former log,
// or zero. The sender must compare it with its history first, because that log may be another cluster's.
func (i *Import) FindFormerPosition() (position Position, err error) {
	if err := i.store.checkFormerLog(i.progress.state.Position); err != nil {
		return Position{}, err
	}
	err = i.store.log.VisitFormerLog(func(entry wal.Entry) bool {
		position = DecodeTimedPosition(entry)
		return position.RaftIndex == 0
	})
	return position, err
}

// DecodeTimedPosition returns the position after entry, or zero if it has no cluster time.
func DecodeTimedPosition(entry wal.Entry) Position {
	header, err := record.DecodeHeader(entry.Data)
	if err != nil || header.ClusterTime == 0 {
		return Position{}
	}
	return Position{
		RaftIndex:   entry.Index,
		Term:        entry.Term,
		LogIndex:    header.LastLogIndex,
		ClusterTime: header.ClusterTime,
	}
}

// DropFormerLog durably deletes the whole former log, with the unconfirmed entries that followed it.
func (s *Store) DropFormerLog() error {
	if err := s.DropSuffixes(); err != nil {
		return err
	}
	_, err := s.log.CutFormerLog(func(uint64, uint64) bool { return true })
	return err
}

// HasFormerState reports whether the store in directory has a subdirectory FormerStateName.
func HasFormerState(fileSystem vfs.FS, directory string) bool {
	_, err := fileSystem.Stat(fileSystem.PathJoin(directory, FormerStateName))
	return err == nil
}

// RemoveFormerState deletes the former state of the store in directory, if it has one.
func RemoveFormerState(fileSystem vfs.FS, directory string) error {
	if !HasFormerState(fileSystem, directory) {
		return nil
	}
	path := fileSystem.PathJoin(directory, FormerStateName)
	if err := disk.RemoveAllInSteps(context.Background(), fileSystem, path); err != nil {
		return err
	}
	return disk.SyncDirectory(fileSystem, directory)
}

// FreeSpaceForRepair deletes the former state, or else the oldest segment of the former log, whose other segments
// may hold the only copy of some events. It keeps a log whose own file system has space.
//
// isLogReplicated means that another voter holds every entry above a settled floor. Without it, a voter deletes only
// the part of the former log that exceeds Options.RetentionBytes.
func (s *Store) FreeSpaceForRepair(isLogReplicated bool) (hasFreed bool, err error) {
	switch {
	case HasFormerState(s.directory.FS, s.directory.Path):
		return true, RemoveFormerState(s.directory.FS, s.directory.Path)
	case !s.log.HasFormerLog() || s.GetDiskSpace().hasSeparateLogHeadroom():
		return false, nil
	case s.floor.isVoter && !isLogReplicated && s.log.GetFormerBytes() <= s.configuredBytes:
		return false, nil
	default:
		s.log.DropOldestFormerSegment()
		return true, nil
	}
}
