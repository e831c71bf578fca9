package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/storage/background"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	fullDiskRetryDelay  = 5 * time.Second
	// cleaningMonitorInterval rarely coincides with the other timers; see race.SerializeGoroutines.
	cleaningMonitorInterval = 199 * time.Millisecond
	passTrimInterval        = 97 * time.Millisecond
	// retentionToHeldRatio is the retention divided by the expired log from which a start assumes that it was held.
	retentionToHeldRatio = 16
	// restartHoldTimeout is how long the log stays held after a restart, which forgets every hold.
	restartHoldTimeout = 2 * time.Minute
	// maxFreeReserveBytes caps the tenth of the disk that retention leaves free.
	maxFreeReserveBytes = 32 << 30
)

type maintenanceState struct {
	isBehind atomic.Bool
	priority atomic.Pointer[background.Priority] // nil until it is first measured

	hasFailed      atomic.Bool  // the last background round ended with an error
	uncheckedBytes atomic.Int64 // appended since WaitForAppendSpace last measured the disk

	hasAdoptedLog chan struct{} // signals that a former log has become the history, and is due for a scrub

	mutex     sync.Mutex // guards the fields below; never held across I/O
	interrupt context.CancelFunc
	garbage   []datafile.File
}

// maintainer frees space, releases the log and scrubs the files in the background.
type maintainer struct {
	*storeCore
	space     *spaceManager
	retention *retentionManager
	history   *historyManager

	maintenanceMutex syncutil.Mutex // held while files are written, verified or removed
	maintenance      maintenanceState
}

// StartMaintenance starts the background work. Open calls it unless Options.DefersMaintenance is set.
func (s *Store) StartMaintenance() {
	s.loadReserveSizes()
	s.maintenanceMutex.Lock()
	s.raiseInterimRetention()
	s.maintenanceMutex.Unlock()
	space := s.GetDiskSpace()
	s.directory.TargetFileBytes = min(s.directory.TargetFileBytes, disk.MaxFileBytes(space.CapacityBytes))
	s.limitSegmentSize(space)
	if s.log.Size() < minLogBytesForReserve {
		_ = s.growReserve() // a new store may close before its first round, which repeats this and reports the error
	}
	if s.wasLogHeld() {
		baseIndex, _ := s.log.Base()
		hold := s.log.Hold(baseIndex)
		s.goroutines.Go(func() {
			_ = syncutil.Sleep(s.lifetime, restartHoldTimeout) // Close ends it early
			hold.Release()
		})
	}
	s.goroutines.Go(s.runScrubber)
	s.goroutines.Go(s.runHistoryRecovery)
	s.goroutines.Go(s.monitorCleaning)
	s.goroutines.Go(func() {
		for delay := maintenanceInterval; syncutil.Sleep(s.lifetime, delay) == nil; {
			delay = maintenanceInterval
			err := s.Maintain(s.lifetime)
			s.maintenance.hasFailed.Store(err != nil)
			if disk.IsFull(err) {
				s.logger.Error("the disk is full; retrying the checkpoint later", "error", err)
				delay = fullDiskRetryDelay
			}
		}
	})
}

// wasLogHeld reports whether only a hold before the start explains the size of the log. Under writes the log also
// exceeds the retention while it waits for cleaning or for the floor.
func (s *maintainer) wasLogHeld() bool {
	segments, retentionBytes := s.log.Segments(), s.retention.getRetentionBytes()
	through := min(findCut(segments, retentionBytes), s.getStatistics().ReleasedIndex, s.retention.getDeletableIndex())
	var expiredBytes int64
	for _, segment := range segments[:len(segments)-1] { // the newest one always stays
		if segment.LastIndex <= through {
			expiredBytes += segment.Bytes
		}
	}
	return expiredBytes > retentionBytes/retentionToHeldRatio
}

// Maintain runs one round of checkpointing, cleaning and retention, which also
// run in the background. An error is fatal unless ctx ended, the disk is full or the directory is gone.
func (s *Store) Maintain(ctx context.Context) error {
	s.discardObsoleteStaged()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.maintenance.mutex.Lock()
	s.maintenance.interrupt = cancel
	s.maintenance.mutex.Unlock()
	if err := s.checkOpen(); err != nil {
		return err
	}
	if err := s.findDetachment(); err != nil {
		return err
	}
	s.reviseQuota(s.floor.isVoter)
	s.estimateKeyBytes()
	s.raiseInterimRetention()
	reserveBefore := s.getReserveSizes()
	err := s.runRound(ctx)
	if disk.IsFull(err) && s.checkOpen() == nil {
		if err = s.handleFullDisk(err); err == nil {
			s.engine.TrimHistory(s.Position().RaftIndex) // deleted values must not take the space of the reserve
			err = s.runRound(ctx)
		}
	} else if err == nil {
		err = s.growReserve()
	}
	if (err == nil || disk.IsFull(err)) && s.checkOpen() == nil {
		err = cmp.Or(s.restoreReserve(reserveBefore), err)
	}
	if err == nil || errors.Is(err, ctx.Err()) || disk.IsFull(err) {
		return err
	}
	return s.failUnlessDetached(fmt.Errorf("maintain store: %w", err))
}

// findDetachment returns an error that wraps disk.ErrDetached if the store's directory was deleted or replaced.
func (s *storeCore) findDetachment() error {
	if err := disk.CheckAttached(s.directory.FS, s.directory.Path, s.directoryInfo); errors.Is(err, disk.ErrDetached) {
		return err
	}
	return nil
}

// failUnlessDetached latches an error of background work, unless the directory was deleted or replaced.
// The files that the store holds open may then be the last copy of the data, so reads must continue.
func (s *storeCore) failUnlessDetached(err error) error {
	if detachment := s.findDetachment(); detachment != nil {
		return detachment
	}
	return s.fail(err)
}

func (s *maintainer) runRound(ctx context.Context) error {
	space := s.space.GetDiskSpace()
	s.retention.limitSegmentSize(space)
	if s.isWaitingForFloor(space) {
		return nil
	}
	if err := s.space.releaseReserveIfFull(space); err != nil {
		return err
	}
	// Freeing space comes first as well, because the checkpoint may need it.
	if err := s.freeSpace(ctx); err != nil {
		return err
	}
	err := s.releaseLog(ctx, max(s.getReleaseTarget(), s.getEarlyReleaseTarget()))
	if err != nil && !disk.IsFull(err) {
		return err
	}
	// The value files that deletes have emptied may hold the space that the release lacks.
	return cmp.Or(s.reclaimSpace(ctx), err)
}

// limitSegmentSize keeps new segments small against the disk, and against the cluster's retention.
func (s *retentionManager) limitSegmentSize(space DiskSpace) {
	capacityBytes := space.getLogSpace().CapacityBytes
	if policy := s.floor.getBindingPolicy(); policy != nil {
		// A segment is 1/128 of the capacity, so this makes it 1/32 of the retention, and at least 1 MiB.
		capacityBytes = min(capacityBytes, 4*min(max(policy.Bytes, 32<<20), UnlimitedBytes))
	}
	s.log.SetDiskCapacity(capacityBytes)
}

// interruptMaintenance asks a round in progress to return early.
func (s *maintainer) interruptMaintenance() {
	s.maintenance.mutex.Lock()
	defer s.maintenance.mutex.Unlock()
	if s.maintenance.interrupt != nil {
		s.maintenance.interrupt()
	}
}

func (s *Store) discardObsoleteStaged() {
	if !s.importMutex.TryLock() {
		return
	}
	defer s.importMutex.Unlock()
	if !s.isImporting && s.checkOpen() == nil && s.isStagedObsolete() {
		_ = s.discardStaged() // an error is latched
	}
}

// discardFiles schedules the removal of files that no manifest lists.
func (s *maintainer) discardFiles(files []datafile.File) {
	s.maintenance.mutex.Lock()
	defer s.maintenance.mutex.Unlock()
	s.maintenance.garbage = append(s.maintenance.garbage, files...)
}

// freeSpace removes garbage files, and trims the log.
func (s *maintainer) freeSpace(ctx context.Context) error {
	s.maintenance.mutex.Lock()
	garbage := s.maintenance.garbage
	s.maintenance.garbage = nil
	s.maintenance.mutex.Unlock()
	for index, file := range garbage {
		if err := errors.Join(ctx.Err(), s.directory.Remove(ctx, file)); err != nil {
			s.discardFiles(garbage[index:])
			return err
		}
	}
	return s.trimLog()
}

// trimLog removes the history that is beyond retention, and then the log segments
// that are both beyond retention and released by the engine. Neither passes the floor.
func (s *maintainer) trimLog() error {
	limit, heldLimit := s.retention.getRetentionLimits()
	if err := s.history.trimHistory(limit, heldLimit); err != nil {
		return err
	}
	if s.log.Size() <= limit {
		return nil
	}
	segments := s.log.Segments()
	through := findCut(segments, limit)
	if heldIndex, isHeld := s.log.GetOldestHold(); isHeld && heldIndex < through {
		// A snapshot's log tail can approach the size of the state on a slow link.
		allowance := max(s.retention.getRetentionBytes(), 2*s.EstimateSnapshotBytes(0, s.Filter()))
		through = max(heldIndex, findCut(segments, limit+min(heldLimit-limit, allowance)))
	}
	through = min(through, s.engine.GetStatistics().ReleasedIndex, s.retention.getDeletableIndex())
	if through < segments[0].LastIndex {
		return nil
	}
	return s.log.Compact(through)
}

// getReleaseTarget returns the Raft index through which the engine must release
// the log, or 0. Each release costs a checkpoint, so it covers more than is due.
func (s *maintainer) getReleaseTarget() uint64 {
	limit, _ := s.retention.getRetentionLimits()
	if s.log.Size() <= limit {
		return 0
	}
	segments, statistics := s.log.Segments(), s.engine.GetStatistics()
	if findCut(segments, limit) <= statistics.ReleasedIndex {
		return 0
	}
	const stepBytesPerKey = 512 // about 8 times the size of a key in a checkpoint
	step := min(max(statistics.KeyCount*stepBytesPerKey, limit/8), limit/2)
	return min(findCut(segments, limit-step), s.Position().RaftIndex)
}

// getEarlyReleaseTarget returns the middle of the unreleased log if DiskSpace.needsEarlyRelease holds, or 0.
// The newer half stays in the history window.
func (s *maintainer) getEarlyReleaseTarget() uint64 {
	if !s.space.GetDiskSpace().needsEarlyRelease() {
		return 0
	}
	releasedIndex := s.engine.GetStatistics().ReleasedIndex
	return s.findIndexAfterBytes(releasedIndex, s.log.EstimateBytesAfter(releasedIndex)/2)
}

// findIndexAfterBytes returns the Raft index at which the entries above startIndex exceed byteCount,
// and at most the applied index.
func (s *maintainer) findIndexAfterBytes(startIndex uint64, byteCount int64) uint64 {
	appliedIndex := s.Position().RaftIndex
	startIndex = min(startIndex, appliedIndex)
	remainingBytes := s.log.EstimateBytesAfter(startIndex) - byteCount
	entryCount := sort.Search(int(appliedIndex-startIndex), func(count int) bool {
		return s.log.EstimateBytesAfter(startIndex+uint64(count)) < remainingBytes
	})
	return startIndex + uint64(entryCount)
}

// releaseLog maintains the engine and makes it release the log through target. One pass frees nothing
// until it ends, and all of its values may be live, so it covers only a share of the free space.
func (s *maintainer) releaseLog(ctx context.Context, target uint64) error {
	const freeToPassRatio = 4
	for isFirstPass := true; ; isFirstPass = false {
		if err := s.space.waitForSegmentRemoval(ctx); err != nil {
			return err
		}
		space, releasedIndex := s.space.GetDiskSpace(), s.engine.GetStatistics().ReleasedIndex
		s.directory.IsSpaceLow.Store(space.isLow())
		if space.logSpace == nil && space.isLow() {
			// The log above the floor stays, so a copy of its values would only use up the working space.
			target = min(target, s.retention.getDeletableIndex())
		}
		if isFirstPass && target != 0 {
			s.engine.TrimHistory(target) // otherwise a pass copies values that are replaced before target
		}
		passBytes := space.FreeBytes / freeToPassRatio
		var affordable uint64
		switch {
		case space.unreleasedBytes <= passBytes:
			affordable = findPassEnd(s.log.Segments(), releasedIndex, passBytes)
		case space.getOwnHeadroomBytes() >= 0:
			// One segment of a log on its own file system may exceed the free space of the state's.
			affordable = s.findIndexAfterBytes(releasedIndex, passBytes)
		default:
			// A pass frees nothing on the state's file system, and takes the space that deletes need. So it covers
			// only what retention requires, and must leave space for a checkpoint and half of the rest.
			target = min(target, s.getReleaseTarget())
			maxCopyBytes := (space.FreeBytes - space.checkpointBytes) / 2
			if target > releasedIndex && !s.engine.CanReleaseWithin(target, maxCopyBytes) {
				target = releasedIndex
			}
		}
		through := min(target, cmp.Or(affordable, target))
		if err := s.maintainEngine(ctx, through); err != nil {
			return err
		}
		if err := s.freeSpace(ctx); err != nil || through == target {
			return err
		}
	}
}

// maintainEngine runs one pass of the engine, which can take minutes. Meanwhile the released segments expire and the
// holds keep their bound, as between two passes.
func (s *maintainer) maintainEngine(ctx context.Context, releaseThrough uint64) error {
	passCtx, endPass := context.WithCancel(ctx)
	var trimming sync.WaitGroup
	var trimErr error
	trimming.Go(func() {
		for trimErr == nil && syncutil.Sleep(passCtx, passTrimInterval) == nil {
			trimErr = s.trimLog()
		}
	})
	err := s.engine.Maintain(ctx, releaseThrough)
	endPass()
	trimming.Wait()
	return cmp.Or(err, trimErr)
}

// findPassEnd returns the last index of the oldest segments after releasedIndex that fit in maxBytes,
// and at least of one.
func findPassEnd(segments []wal.Segment, releasedIndex uint64, maxBytes int64) (through uint64) {
	for _, segment := range segments {
		if segment.LastIndex <= releasedIndex {
			continue
		}
		if maxBytes -= segment.Bytes; maxBytes < 0 && through != 0 {
			break
		}
		through = segment.LastIndex
	}
	return through
}

// IsCleaningBehind reports whether the log has taken half of the free reserve while it
// waits for cleaning. Writers should slow down, because cleaning cannot run on a full disk.
func (s *maintainer) IsCleaningBehind() bool { return s.maintenance.isBehind.Load() }

// monitorCleaning has its own goroutine because a round can take minutes.
func (s *maintainer) monitorCleaning() {
	for syncutil.Sleep(s.lifetime, cleaningMonitorInterval) == nil {
		limit, heldLimit := s.retention.getRetentionLimits()
		s.maintenance.priority.Store(new(s.measureCleaningPriority(limit, heldLimit)))
		isBehind := s.log.Size() > heldLimit && !s.isReleased(findCut(s.log.Segments(), heldLimit))
		if wasBehind := s.maintenance.isBehind.Swap(isBehind); isBehind && !wasBehind {
			s.logger.Warn("cleaning is behind and the disk is nearly full; a leader slows writes",
				"log_bytes", s.log.Size(), "free_bytes", s.directory.GetFreeBytes())
		}
	}
}

// getCleaningPriority assumes the worst before the first measurement, since the disk may be full.
func (s *maintainer) getCleaningPriority() background.Priority {
	if priority := s.maintenance.priority.Load(); priority != nil {
		return *priority
	}
	return background.PriorityHigh
}

func (s *maintainer) isReleased(raftIndex uint64) bool {
	s.engineMutex.RLock()
	defer s.engineMutex.RUnlock()
	return s.checkOpen() != nil || raftIndex <= s.engine.GetStatistics().ReleasedIndex
}

// getRetentionLimits returns the log's size limit, and the most that free space
// allows it to reach while it is held. A lack of space lowers neither below the log above the floor.
func (s *retentionManager) getRetentionLimits() (limit, heldLimit int64) {
	if s.keepsWholeLog {
		const unlimitedBytes = 1 << 60 // sums of limits do not overflow
		return unlimitedBytes, unlimitedBytes
	}
	diskLimit, heldLimit := s.space.getDiskLimits()
	protectedBytes := s.getProtectedBytes()
	return min(s.getRetentionBytes(), max(diskLimit, protectedBytes)), max(heldLimit, protectedBytes)
}

// getDiskLimits is getRetentionLimits by free space alone.
func (s *spaceManager) getDiskLimits() (limit, heldLimit int64) {
	recoveringBytes := s.log.GetRecoveringBytes() // read twice, because a copy may begin or end in between
	space := s.GetDiskSpace().getLogSpace()
	recoveringBytes = max(recoveringBytes, s.log.GetRecoveringBytes())
	usable := s.log.Size() + s.log.GetHistoryBytes() + space.FreeBytes + recoveringBytes
	reserve := space.getFreeReserveBytes()
	// The log makes room for a snapshot only if that then fits.
	if importBytes := s.diskSpace.importBytes.Load(); importBytes <= usable-reserve {
		usable -= importBytes
	}
	// On a disk that others have filled, the log still gets a share of the rest.
	return max(usable-reserve, usable/4), max(usable-reserve/2, usable/2)
}

// findCut returns the last index of the oldest segments that must go for the
// rest to fit in limit bytes, or 0. The newest segment always stays.
func findCut(segments []wal.Segment, limit int64) uint64 {
	var size int64
	for index, segment := range slices.Backward(segments) {
		if size += segment.Bytes; size > limit && index < len(segments)-1 {
			return segment.LastIndex
		}
	}
	return 0
}
