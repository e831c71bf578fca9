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
	// quotaProbeInterval spaces the trial allocations of a store that such a quota leaves no headroom.
	quotaProbeInterval = 3 * time.Second
	quotaProbeName     = "QUOTA" + disk.TemporarySuffix
	// A gain of raisedQuotaRatio times the working space is more than the error of the quota's estimate.
	raisedQuotaRatio = 5
)

// reviseQuota lets the store grow again once a quota that it has exceeded is raised, or other files no longer use it.
// Only an allocation shows that. It needs maintenanceMutex.
func (s *spaceManager) reviseQuota() {
	state, now := &s.diskSpace, time.Now()
	if now.After(state.quotaExpiry) {
		state.quotaBytes.Store(0)
	}
	if state.quotaBytes.Load() == 0 || now.Before(state.nextQuotaProbeTime) {
		return
	}
	space := s.GetDiskSpace()
	if space.GetHeadroomBytes() > 0 { // a failing probe could take the space of an append for a moment
		return
	}
	state.nextQuotaProbeTime = now.Add(quotaProbeInterval)
	workingBytes := max(space.WorkingBytes, space.getLogSpace().WorkingBytes)
	// The space of a released reserve file is no gain.
	releasedBytes := max(s.getCleaningShareBytes(space)+reserveSlackBytes-state.reserveBytes.Load(), 0)
	canGain := func(gainBytes int64) bool {
		// The quota may be that of either file system.
		return s.canAllocate(s.directory.Path, releasedBytes+gainBytes) &&
			(space.logSpace == nil || s.canAllocate(s.log.GetDirectory(), releasedBytes+gainBytes))
	}
	if canGain(raisedQuotaRatio * workingBytes) {
		state.quotaBytes.Store(0)
	} else if canGain(2 * workingBytes) { // less would end the refusals only for a moment
		state.quotaBytes.Store(space.usedBytes + 2*workingBytes)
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
