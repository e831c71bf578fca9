package store

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

const (
	// quotaLifetime is how long the store assumes that a quota which it exceeded still applies.
	quotaLifetime = time.Hour
	// quotaProbeInterval and quotaProbePauseRatio space the trial allocations, which may have to write their data.
	quotaProbeInterval   = 3 * time.Second
	quotaProbePauseRatio = 100
	quotaProbeName       = "QUOTA" + disk.TemporarySuffix
	// A gain of raisedQuotaRatio times the working space is more than the error of the quota's estimate.
	raisedQuotaRatio = 5
)

// reviseQuota lets the store grow again once a quota that it has exceeded is raised, or other files no longer use it.
// Only an allocation shows that. It needs maintenanceMutex.
func (s *spaceManager) reviseQuota(isVoter bool) {
	state, now := &s.diskSpace, time.Now()
	if now.After(state.quotaExpiry) {
		state.quotaBytes.Store(0)
	}
	if state.quotaBytes.Load() == 0 || now.Before(state.nextQuotaProbeTime) {
		return
	}
	space := s.GetDiskSpace()
	// A failing probe can take the free space for a moment, so a node with headroom rather keeps a shorter log. But the
	// room of one voter decides whether an archive holds the floor.
	if space.GetHeadroomBytes() > 0 && !isVoter {
		return
	}
	defer func() {
		state.nextQuotaProbeTime = now.Add(max(quotaProbeInterval, quotaProbePauseRatio*time.Since(now)))
	}()
	workingBytes := max(space.WorkingBytes, space.getLogSpace().WorkingBytes)
	// The space of a released reserve file is no gain.
	releasedBytes := max(s.getCleaningShareBytes(space)+reserveSlackBytes-state.reserveBytes.Load(), 0)
	knownBytes := releasedBytes + max(state.quotaBytes.Load()-space.usedBytes, 0)
	canGain := func(gainBytes int64) bool {
		// The quota may be that of either file system.
		return s.canAllocate(s.directory.Path, knownBytes+gainBytes) &&
			(space.logSpace == nil || s.canAllocate(s.log.GetDirectory(), knownBytes+gainBytes))
	}
	if canGain(raisedQuotaRatio * workingBytes) {
		state.quotaBytes.Store(0)
	} else if canGain(2 * workingBytes) { // less would end the refusals only for a moment
		state.quotaBytes.Store(max(state.quotaBytes.Load(), space.usedBytes) + 2*workingBytes)
	}
}

// canAllocate reports whether a new file in directory can have sizeBytes. It leaves no file.
func (s *spaceManager) canAllocate(directory string, sizeBytes int64) bool {
	fileSystem := s.directory.FS
	path := fileSystem.PathJoin(directory, quotaProbeName)
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	// The file has no name while it is large, so a crash frees it.
	if err = fileSystem.Remove(path); err == nil {
		err = disk.Reserve(file, sizeBytes)
	}
	return errors.Join(err, file.Close()) == nil
}
