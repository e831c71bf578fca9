package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// Three amounts of free space matter, from large to small; see journal/disk-space.md.
//
//   - Retention removes old log to keep the free reserve, a tenth of the disk. On a voter it stops at the floor.
//   - The working space is what deletes, checkpoints and cleaning need. Growing writes must leave it free.
//   - The reserve file is released when the disk is full all the same, because freeing space needs space.
const (
	capacityToWorkingSpaceRatio = 32
	minWorkingBytes             = 8 << 20
	maxWorkingBytes             = 8 << 30

	reserveFileName = "RESERVE"
	// reserveSlackBytes is for manifests and the next segment.
	reserveSlackBytes = 1 << 20
	// minLogBytesForReserve is the size below which a log has nothing worth freeing.
	minLogBytesForReserve = 2 << 20

	// minReclaimPause and reclaimPauseRatio bound the share of time that reclaimSpace takes, as each call checkpoints.
	minReclaimPause   = time.Second
	reclaimPauseRatio = 3

	// UnlimitedBytes stands for the space of a file system that does not report its usage.
	UnlimitedBytes = math.MaxInt64 / 4
)

// DiskSpace is the state of a store's disk. If the log has its own file system, the fields describe the other one.
type DiskSpace struct {
	// CapacityBytes is the store's files plus the free space, so it leaves out what other programs use.
	CapacityBytes int64
	// FreeBytes includes the files whose removal is under way.
	FreeBytes int64
	// WorkingBytes must stay free for deletes, checkpoints and cleaning.
	WorkingBytes int64

	totalBytes, checkpointBytes int64
	usedBytes                   int64      // by the log and the state together
	logSpace                    *DiskSpace // nil unless the log has its own file system
	// unreleasedBytes bounds the values that cleaning has yet to copy from the log. It is 0 if logSpace is nil.
	unreleasedBytes int64
}

// GetHeadroomBytes returns how much the store may still grow. It may be negative.
func (d DiskSpace) GetHeadroomBytes() int64 {
	return min(d.getOwnHeadroomBytes()-d.unreleasedBytes, d.getLogSpace().getOwnHeadroomBytes())
}

// computeWorkingBytes returns the working space of a store with capacityBytes, without the part for a checkpoint.
func computeWorkingBytes(capacityBytes int64) int64 {
	return min(max(capacityBytes/capacityToWorkingSpaceRatio, min(minWorkingBytes, capacityBytes/8)), maxWorkingBytes)
}

// EstimatePeerWorkingBytes returns the working space of a replica whose disk the same data has filled.
func (d DiskSpace) EstimatePeerWorkingBytes() int64 {
	logSpace := d.getLogSpace()
	fileBytes := min(d.CapacityBytes-d.FreeBytes, logSpace.CapacityBytes-logSpace.FreeBytes)
	return max(computeWorkingBytes(fileBytes), reserveSlackBytes)
}

func (d DiskSpace) getOwnHeadroomBytes() int64 { return d.FreeBytes - d.WorkingBytes }

// hasSeparateLogHeadroom reports whether the log has its own file system, and that one has its working space free.
func (d DiskSpace) hasSeparateLogHeadroom() bool {
	return d.logSpace != nil && d.logSpace.getOwnHeadroomBytes() >= 0
}

// getLogSpace returns the state of the file system that holds the log.
func (d DiskSpace) getLogSpace() DiskSpace {
	if d.logSpace != nil {
		return *d.logSpace
	}
	return d
}

// getFreeReserveBytes returns the space that retention leaves free.
// With half of it free, as under a hold, space must not count as low.
func (d DiskSpace) getFreeReserveBytes() int64 {
	return max(min(d.totalBytes/10, maxFreeReserveBytes), 3*d.WorkingBytes)
}

// isLow starts above the working space, so that garbage is collected before it causes a refusal.
func (d DiskSpace) isLow() bool {
	return d.getOwnHeadroomBytes()-d.unreleasedBytes < d.WorkingBytes/2 || (d.logSpace != nil && d.logSpace.isLow())
}

// needsEarlyRelease reports whether unreleasedBytes takes over half of the space above the threshold of isLow.
// A release lowers that bound, and frees the values in files that the released entries have replaced.
func (d DiskSpace) needsEarlyRelease() bool {
	return !d.isLow() && d.getOwnHeadroomBytes()-2*d.unreleasedBytes < d.WorkingBytes/2
}

type diskSpaceState struct {
	// quotaBytes, if not 0, is the size at which the store exceeded a quota that the file system does not report.
	quotaBytes   atomic.Int64
	reserveBytes atomic.Int64 // of the reserve file
	userKeyBytes atomic.Int64 // see estimateKeyBytes
	// logReserveBytes is the size of a second reserve file, which a log on its own file system has.
	logReserveBytes atomic.Int64
	// importBytes estimates the rest of the snapshot that is being staged on the log's file system.
	importBytes atomic.Int64

	// The fields below need maintenanceMutex.
	quotaExpiry, nextQuotaProbeTime time.Time
	nextReclaimTime                 time.Time
	estimatedLogIndex               uint64 // at the last estimateKeyBytes
	reclaimedLogIndex               uint64 // at the start of the last reclaimSpace
	hasReclaimFreedSpace            bool
}

// spaceManager measures the disk, and keeps the reserve files that let a full one recover.
type spaceManager struct {
	*storeCore

	diskSpace diskSpaceState
}

// GetDiskSpace measures the disk.
func (s *spaceManager) GetDiskSpace() DiskSpace {
	space := DiskSpace{CapacityBytes: UnlimitedBytes, FreeBytes: UnlimitedBytes}
	s.engineMutex.RLock()
	defer s.engineMutex.RUnlock()
	if s.checkOpen() != nil {
		return space
	}
	statistics := s.engine.GetStatistics()
	obsoleteBytes := s.log.GetObsoleteBytes()
	usage, err := disk.GetUsage(s.directory.FS, s.directory.Path)
	if err != nil { // not every file system reports its usage
		return space
	}
	logUsage, isLogSeparate := s.getSeparateLogUsage(usage)
	// A removal may end after the usage is read. Retention would then delete log for a file that is gone.
	obsoleteBytes = max(obsoleteBytes, s.log.GetObsoleteBytes())
	logBytes, stateBytes := s.log.Size()+s.log.GetHistoryBytes(), statistics.FileBytes+s.diskSpace.reserveBytes.Load()
	logBytes += s.diskSpace.logReserveBytes.Load()
	measureSpace := func(usage vfs.DiskUsage, fileBytes, obsoleteBytes int64) DiskSpace {
		d := DiskSpace{totalBytes: int64(usage.TotalBytes), usedBytes: logBytes + stateBytes}
		d.FreeBytes = int64(usage.AvailBytes) + obsoleteBytes
		if quotaBytes := s.diskSpace.quotaBytes.Load(); quotaBytes != 0 {
			d.totalBytes, d.FreeBytes = quotaBytes, min(d.FreeBytes, max(quotaBytes-d.usedBytes, 0))
		}
		d.CapacityBytes = fileBytes + d.FreeBytes
		d.WorkingBytes = computeWorkingBytes(d.CapacityBytes)
		return d
	}
	if isLogSeparate {
		space = measureSpace(usage, stateBytes, 0)
		space.logSpace = new(measureSpace(logUsage, logBytes, obsoleteBytes))
		space.unreleasedBytes = min(s.log.EstimateBytesAfter(statistics.ReleasedIndex), statistics.LogValueBytes)
	} else {
		space = measureSpace(usage, logBytes+stateBytes, obsoleteBytes)
	}
	// A checkpoint is written beside the previous one. The estimate has the user keys; the rest is for
	// the location of each value, and for the system keys, which are short.
	const extraBytesPerKey = 32
	space.checkpointBytes = s.diskSpace.userKeyBytes.Load() + statistics.KeyCount*extraBytesPerKey
	space.WorkingBytes += space.checkpointBytes
	return space
}

// getSeparateLogUsage returns the usage of the log's file system, if that is not the one with stateUsage.
func (s *spaceManager) getSeparateLogUsage(stateUsage vfs.DiskUsage) (usage vfs.DiskUsage, isSeparate bool) {
	usage, err := disk.GetUsage(s.directory.FS, s.log.GetDirectory())
	if err != nil {
		return usage, false
	}
	if usage.TotalBytes != stateUsage.TotalBytes { // a project quota has its own size on a shared device
		return usage, true
	}
	info, err := s.directory.FS.Stat(s.log.GetDirectory())
	return usage, err == nil && info.DeviceID() != s.directoryInfo.DeviceID()
}

// LacksSpaceForCatchUp reports whether a peer has begun to fill the store, and the rest does not fit.
// It does not wait for an import that is writing, and is false meanwhile.
func (s *Store) LacksSpaceForCatchUp() bool {
	if !s.importMutex.TryLock() {
		return false
	}
	staged := s.staged.progress
	if s.isStagedObsolete() {
		staged = progress{}
	}
	s.importMutex.Unlock()
	hasBegun := staged.chunkCount > 0 || s.Position().RaftIndex > 0
	space := s.GetDiskSpace()
	space.unreleasedBytes = 0 // an upper bound does not prove that the rest does not fit
	return hasBegun && (space.GetHeadroomBytes() < 0 || space.getOwnHeadroomBytes() < staged.totalBytes-staged.doneBytes)
}

// estimateKeyBytes samples the index, which is too slow for every GetDiskSpace. It needs maintenanceMutex.
func (s *spaceManager) estimateKeyBytes() {
	if logIndex := s.Position().LogIndex; logIndex != s.diskSpace.estimatedLogIndex {
		s.diskSpace.estimatedLogIndex = logIndex
		s.diskSpace.userKeyBytes.Store(s.engine.EstimateBytes(SpaceUser, nil, nil, math.MaxUint64))
	}
}

// isReclaimDue reports whether reclaimSpace has work. It needs maintenanceMutex.
func (s *spaceManager) isReclaimDue(space DiskSpace, position Position) bool {
	state := &s.diskSpace
	hasNewGarbage := space.isLow() && position.LogIndex != state.reclaimedLogIndex
	return (hasNewGarbage || state.hasReclaimFreedSpace) && !time.Now().Before(state.nextReclaimTime)
}

// reclaimSpace frees what deletes and overwrites have left in any file, if space is low. The
// usual cleaning reaches them only when the log grows, which it does not while writes are refused.
func (s *maintainer) reclaimSpace(ctx context.Context) error {
	state, position, before := &s.space.diskSpace, s.Position(), s.space.GetDiskSpace()
	if !s.space.isReclaimDue(before, position) {
		return nil
	}
	start := time.Now()
	target := position.RaftIndex
	if before.logSpace == nil && s.retention.getDeletableIndex() < target {
		// The log above the floor stays on this file system, so a copy of its values would only take more space.
		s.engine.TrimHistory(target)
		target = s.retention.getDeletableIndex()
	}
	releaseErr := s.releaseLog(ctx, target)
	if releaseErr != nil && !disk.IsFull(releaseErr) {
		return releaseErr
	}
	fileBytes := s.engine.GetStatistics().FileBytes
	s.directory.NeedsSpace.Store(true)
	err := s.maintainEngine(ctx, 0)
	s.directory.NeedsSpace.Store(false)
	if err != nil {
		return err
	}
	const minFreedBytes = 64 << 10 // more than the size of a checkpoint varies on an idle store
	state.hasReclaimFreedSpace = fileBytes-s.engine.GetStatistics().FileBytes > minFreedBytes
	if s.engine.GetStatistics().ReleasedIndex >= target { // otherwise releaseLog waits for space
		state.reclaimedLogIndex = position.LogIndex
	}
	state.nextReclaimTime = time.Now().Add(reclaimPauseRatio * time.Since(start))
	if !state.hasReclaimFreedSpace {
		state.nextReclaimTime = state.nextReclaimTime.Add(minReclaimPause)
	}
	return releaseErr
}

func (s *spaceManager) allocateReserve(directory string, sizeBytes int64) error {
	fileSystem := s.directory.FS
	path := fileSystem.PathJoin(directory, reserveFileName)
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(disk.Reserve(file, sizeBytes), file.Close())
}

// growReserve makes the reserve file large enough for one pass of cleaning and its checkpoint, if there is room.
// A small log needs only the space to open after a copy with hard links.
func (s *spaceManager) growReserve() error {
	space := s.GetDiskSpace()
	if space.CapacityBytes == UnlimitedBytes {
		return nil
	}
	if space.logSpace != nil {
		if err := s.growReserveFile(s.log.GetDirectory(), *space.logSpace, &s.diskSpace.logReserveBytes); err != nil {
			return err
		}
	}
	return s.growReserveFile(s.directory.Path, space, &s.diskSpace.reserveBytes)
}

// growReserveFile is growReserve for one directory, whose file system has space.
func (s *spaceManager) growReserveFile(directory string, space DiskSpace, reserveBytes *atomic.Int64) error {
	currentBytes := reserveBytes.Load()
	segments := s.log.Segments() // a start copies the last one if it has another hard link
	neededBytes := max(segments[0].Bytes, segments[len(segments)-1].Bytes) + space.checkpointBytes + reserveSlackBytes
	if s.log.Size() < minLogBytesForReserve {
		neededBytes = 0
		for _, segment := range segments[max(len(segments)-2, 0):] { // just after a rotation, a start copies both
			neededBytes += segment.Bytes
		}
	}
	if space.logSpace != nil { // the segments are sized for another file system, and a pass may end within one
		neededBytes = min(neededBytes, space.WorkingBytes+reserveSlackBytes)
	}
	grownBytes := neededBytes + neededBytes/4 // so that it grows rarely
	if neededBytes <= currentBytes || space.getOwnHeadroomBytes() < space.WorkingBytes+grownBytes-currentBytes {
		return nil
	}
	if err := s.allocateReserve(directory, grownBytes); disk.IsFull(err) {
		return nil // FreeBytes includes obsolete segments and omits a quota; an error would delay the next round
	} else if err != nil {
		return fmt.Errorf("allocate the reserve file: %w", err)
	}
	reserveBytes.Store(grownBytes)
	return nil
}

// ReleaseReserve removes the reserve file of the store or log in directory, so that the log can open on a full disk.
func ReleaseReserve(fileSystem vfs.FS, directory string) error {
	path := fileSystem.PathJoin(directory, reserveFileName)
	// Another hard link would keep the space. The file holds no data, so a copy of the store loses nothing.
	if info, err := fileSystem.Stat(path); err == nil && disk.HasOtherLinks(info) {
		if err := disk.TruncateFile(fileSystem, path); err != nil {
			return err
		}
	}
	return disk.RemoveInSteps(context.Background(), fileSystem, path)
}

// handleFullDisk responds to cause, for which disk.IsFull holds. It needs maintenanceMutex.
func (s *spaceManager) handleFullDisk(cause error) error {
	if errors.Is(cause, syscall.EDQUOT) {
		s.diskSpace.quotaBytes.Store(max(s.GetDiskSpace().usedBytes, 1))
		s.diskSpace.quotaExpiry = time.Now().Add(quotaLifetime)
	}
	return s.releaseReserve()
}

func (s *spaceManager) releaseReserve() error {
	s.diskSpace.reserveBytes.Store(0)
	err := ReleaseReserve(s.directory.FS, s.directory.Path)
	if s.diskSpace.logReserveBytes.Swap(0) != 0 {
		err = errors.Join(err, ReleaseReserve(s.directory.FS, s.log.GetDirectory()))
	}
	return err
}

// releaseReserveIfFull does not wait for a failure, because that of a manifest would stop the log.
func (s *spaceManager) releaseReserveIfFull(space DiskSpace) error {
	isLogFull := s.diskSpace.logReserveBytes.Load() != 0 && space.getLogSpace().FreeBytes < reserveSlackBytes
	if !isLogFull && (s.diskSpace.reserveBytes.Load() == 0 || space.FreeBytes >= reserveSlackBytes) {
		return nil
	}
	return s.releaseReserve()
}

// RecoverFromFullDisk frees what it can after cause, for which disk.IsFull holds, has closed the previous
// store. Call it before the log gets new entries, which would take the space of the reserve file.
func (s *Store) RecoverFromFullDisk(ctx context.Context, cause error) error {
	s.maintenanceMutex.Lock()
	err := s.handleFullDisk(cause)
	s.maintenanceMutex.Unlock()
	if err != nil {
		return err
	}
	return s.Maintain(ctx)
}
