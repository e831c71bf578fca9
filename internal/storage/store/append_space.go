package store

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

const (
	// AppendCheckBytes spaces the calls of MustDelayAppend, which are too slow for each small write.
	AppendCheckBytes    = 256 << 10
	appendSpaceInterval = 47 * time.Millisecond
	// freeToUnwrittenRatio lets appends overlap on a full disk, whose deletes would otherwise be dropped.
	freeToUnwrittenRatio = 8
	// AppendSpaceTimeout keeps a replica advancing during a long pass of cleaning.
	AppendSpaceTimeout = 10 * time.Second
)

// WaitForAppendSpace delays an append of byteCount that would take the working space, while maintenance is freeing
// old log. A replay can outrun cleaning, and would then take the space of the reserve file too, after which
// cleaning cannot copy the live values of any segment. It fails only if ctx ends.
func (s *maintainer) WaitForAppendSpace(ctx context.Context, byteCount int64) error {
	if s.maintenance.uncheckedBytes.Add(byteCount) < AppendCheckBytes {
		return nil
	}
	s.maintenance.uncheckedBytes.Store(0)
	deadline := time.Now().Add(AppendSpaceTimeout)
	for s.MustDelayAppend(byteCount, 0) && time.Now().Before(deadline) {
		if err := syncutil.Sleep(ctx, appendSpaceInterval); err != nil {
			return err
		}
	}
	return nil
}

// MustDelayAppend reports whether an append of byteCount would take the working space, and a delay can prevent that.
// unwrittenBytes are the earlier appends that have yet to reach the log.
func (s *maintainer) MustDelayAppend(byteCount, unwrittenBytes int64) bool {
	space := s.space.GetDiskSpace()
	logSpace := space.getLogSpace()
	if !space.canCleaningFreeLog() || logSpace.getOwnHeadroomBytes() >= unwrittenBytes+byteCount {
		return false
	}
	if unwrittenBytes > logSpace.FreeBytes/freeToUnwrittenRatio {
		return true // retention counts them only once they are written
	}
	// If maintenance frees nothing, the append must proceed to its error, which reports the full disk.
	return s.isFreeingLog()
}

// canCleaningFreeLog is false if the log has its own file system, and the state's has no room for the copied values.
func (d DiskSpace) canCleaningFreeLog() bool {
	return d.logSpace == nil || d.getOwnHeadroomBytes() >= 0
}

// isFreeingLog reports whether maintenance works, and has log to delete for the sake of free space.
func (s *maintainer) isFreeingLog() bool {
	return !s.maintenance.hasFailed.Load() && s.retention.hasOverdueLog()
}

// hasOverdueLog reports whether free space requires the removal of a segment, whatever holds the log.
func (s *retentionManager) hasOverdueLog() bool {
	_, heldLimit := s.getRetentionLimits()
	historyBytes := s.log.GetHistoryBytes()
	return findCut(s.log.Segments(), heldLimit) != 0 || (historyBytes > 0 && s.log.Size()+historyBytes > heldLimit)
}
