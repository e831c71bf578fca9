package store

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// A voter can stay full for hours, until an admin lowers the retention. If it released its
// reserve file meanwhile, appends or another program would take the space, and cleaning could not copy the live
// values of the expired segments. So it releases the file only for the duration of a round that can free space.
//
// After an append has failed, it allocates only the cleaning share again. The rest of the reserve is for the
// entries that end the shortage: those of elections, deletes, member changes and the floor.

// reserveSizes holds the sizes of the state's reserve file, and of that of a log on its own file system.
type reserveSizes struct{ stateBytes, logBytes int64 }

// manifestShareBytes is the part of reserveSlackBytes that belongs to the cleaning share.
const manifestShareBytes = reserveSlackBytes / 4

// loadReserveSizes finds the reserve files of an earlier start, which a full disk would not let growReserve count.
func (s *spaceManager) loadReserveSizes() {
	fileSystem := s.directory.FS
	loadSize := func(directory string, reserveBytes *atomic.Int64) {
		if info, err := fileSystem.Stat(fileSystem.PathJoin(directory, reserveFileName)); err == nil {
			reserveBytes.Store(info.Size())
		}
	}
	loadSize(s.directory.Path, &s.diskSpace.reserveBytes)
	loadSize(s.log.GetDirectory(), &s.diskSpace.logReserveBytes)
}

func (s *spaceManager) getReserveSizes() reserveSizes {
	return reserveSizes{stateBytes: s.diskSpace.reserveBytes.Load(), logBytes: s.diskSpace.logReserveBytes.Load()}
}

// isWaitingForFloor reports whether a round would need the reserve and could free nothing.
// It needs maintenanceMutex.
func (s *maintainer) isWaitingForFloor(space DiskSpace) bool {
	if !s.retention.floor.isVoter || min(space.FreeBytes, space.getLogSpace().FreeBytes) >= reserveSlackBytes {
		return false
	}
	segments := s.retention.listAllSegments()
	hasExpiredSegment := len(segments) > 1 && segments[0].LastIndex <= s.retention.getDeletableIndex()
	s.maintenance.mutex.Lock()
	hasGarbage := len(s.maintenance.garbage) > 0
	s.maintenance.mutex.Unlock()
	return !hasExpiredSegment && !hasGarbage && !s.space.isReclaimDue(space, s.Position())
}

// restoreReserve ends a round. As far as the disk has space, it gives each reserve file its size
// before the round, and at least the cleaning share. It needs maintenanceMutex.
func (s *retentionManager) restoreReserve(before reserveSizes) error {
	if !s.floor.isVoter || s.log.Size() < minLogBytesForReserve {
		return nil
	}
	space := s.space.GetDiskSpace()
	if space.CapacityBytes == UnlimitedBytes {
		return nil
	}
	cleaningBytes := s.space.getCleaningShareBytes(space)
	if space.logSpace != nil {
		cleaningBytes = min(cleaningBytes, space.WorkingBytes)
		logBytes := max(before.logBytes, manifestShareBytes)
		if err := s.space.extendReserveFile(s.log.GetDirectory(), logBytes, &s.space.diskSpace.logReserveBytes); err != nil {
			return err
		}
	}
	targetBytes := max(before.stateBytes, cleaningBytes)
	return s.space.extendReserveFile(s.directory.Path, targetBytes, &s.space.diskSpace.reserveBytes)
}

// getCleaningShareBytes returns what the smallest pass of cleaning writes: one segment, a checkpoint and two manifests.
// A pass over live values frees no more than it takes, so the share must fit each later segment too.
func (s *spaceManager) getCleaningShareBytes(space DiskSpace) int64 {
	var segmentBytes int64
	for _, segment := range s.log.Segments() {
		segmentBytes = max(segmentBytes, segment.Bytes)
	}
	return segmentBytes + space.checkpointBytes + manifestShareBytes
}

// waitForSegmentRemoval returns once the next pass of cleaning has the space of the segments that the last one dropped.
// DiskSpace.FreeBytes includes them from the start of their removal.
func (s *spaceManager) waitForSegmentRemoval(ctx context.Context) error {
	const pollInterval = 3 * time.Millisecond
	for s.log.GetObsoleteBytes() > 0 && s.log.Err() == nil && s.GetLogHeadroom() < s.log.GetObsoleteBytes() {
		if err := syncutil.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

// extendReserveFile extends the reserve file in directory to targetBytes, or by the free space if that is less.
func (s *spaceManager) extendReserveFile(directory string, targetBytes int64, reserveBytes *atomic.Int64) error {
	currentBytes := reserveBytes.Load()
	if currentBytes >= targetBytes {
		return nil
	}
	usage, err := disk.GetUsage(s.directory.FS, directory)
	if err != nil {
		return fmt.Errorf("measure the free space for the reserve file: %w", err)
	}
	// A quota, or the file system's own metadata, can refuse less than the reported free space.
	const minAddedBytes = 4 << 10
	addedBytes := min(max(targetBytes-currentBytes, minAddedBytes), int64(usage.AvailBytes))
	for ; addedBytes >= minAddedBytes; addedBytes /= 2 {
		err := s.allocateReserve(directory, currentBytes+addedBytes)
		if err == nil {
			reserveBytes.Store(currentBytes + addedBytes)
			// A quota that was measured after the release of the reserve file is too low by this allocation.
			if quotaBytes := &s.diskSpace.quotaBytes; quotaBytes.Load() != 0 {
				quotaBytes.Store(max(quotaBytes.Load(), s.GetDiskSpace().usedBytes))
			}
			return nil
		}
		if !disk.IsFull(err) {
			return fmt.Errorf("restore the reserve file: %w", err)
		}
	}
	return nil
}
