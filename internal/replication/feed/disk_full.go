package feed

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	freeSpaceInterval = 500 * time.Millisecond
	minStartBytes     = 1 << 20
	minNeededBytes    = 4 << 20
	// A quota or a smaller snapshot does not show in the free space, so a download is also tried after diskFullDelay.
	diskFullDelay = 15 * time.Minute
	// fullDiskCheckInterval spaces the calls of SubscriberConfig.CheckFullDisk, which use the network.
	fullDiskCheckInterval = 30 * time.Second
)

// diskFullError reports a download that does not fit.
type diskFullError struct {
	neededBytes int64 // an estimate of what is not staged yet
	cause       error
}

func (e diskFullError) Error() string {
	return fmt.Sprintf("the feed waits for %s of free disk space: %v",
		units.FormatBytes(float64(e.neededBytes)), e.cause)
}

func (e diskFullError) Unwrap() error { return e.cause }

// waitForStartSpace matters after a log write has failed: the node then reopens its
// storage every second, and each new subscription would download the same backlog.
func (r *receiver) waitForStartSpace(ctx context.Context) error {
	local := r.replica.store
	isStillFull := r.hasFilledDisk && local.GetDiskSpace().GetHeadroomBytes() < 0
	if r.role == membership.RoleVoter || (local.GetFreeBytes() >= minStartBytes && !isStillFull) {
		return nil
	}
	return r.waitForFreeSpace(ctx, diskFullError{neededBytes: minNeededBytes, cause: syscall.ENOSPC})
}

// waitForFreeSpace keeps the node unsubscribed, since its link may be metered. It fails if ctx ends,
// or with the error of checkFullDisk.
func (r *receiver) waitForFreeSpace(ctx context.Context, full diskFullError) error {
	r.updateStatus(func(status *Status) { status.State, status.Error = StateDiskFull, full.Error() })
	defer r.updateStatus(func(status *Status) { status.State = StateSearching })
	local, deadline := r.replica.store, time.Now().Add(diskFullDelay)
	// Only a gain counts if the disk reported enough space when the write failed.
	lowestBytes := local.GetFreeBytes()
	nextCheckTime := time.Now().Add(fullDiskCheckInterval)
	for time.Now().Before(deadline) {
		if err := syncutil.Sleep(ctx, freeSpaceInterval); err != nil {
			return err
		}
		freeBytes := local.GetFreeBytes()
		lowestBytes = min(lowestBytes, freeBytes)
		if freeBytes >= full.neededBytes && freeBytes-lowestBytes >= minNeededBytes {
			break
		}
		if r.checkFullDisk != nil && time.Now().After(nextCheckTime) {
			if err := r.checkFullDisk(ctx); err != nil {
				return err
			}
			nextCheckTime = time.Now().Add(fullDiskCheckInterval)
		}
	}
	return nil
}
