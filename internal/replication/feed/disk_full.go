package feed

import (
	"context"
	"errors"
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
	// minSpaceRetryDelay is the first wait after a full disk that reports enough space again. It doubles each time.
	minSpaceRetryDelay = 5 * time.Second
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
	return r.waitForFreeSpace(ctx, diskFullError{neededBytes: minNeededBytes, cause: syscall.ENOSPC}, diskFullDelay)
}

// waitForSnapshotSpace follows a download that has failed with full. Another program may have filled the disk and
// freed it again before the first sample, so enough free space also ends the wait, after a backoff.
func (r *receiver) waitForSnapshotSpace(ctx context.Context, full diskFullError) error {
	if !errors.Is(full, syscall.ENOSPC) || r.replica.store.GetFreeBytes() < full.neededBytes {
		return r.waitForFreeSpace(ctx, full, diskFullDelay)
	}
	r.spaceRetryDelay = min(max(2*r.spaceRetryDelay, minSpaceRetryDelay), diskFullDelay)
	return r.waitForFreeSpace(ctx, full, r.spaceRetryDelay)
}

// waitForFreeSpace keeps the node unsubscribed for at most timeout, since its link may be metered.
// It fails if ctx ends, or with the error of checkFullDisk.
func (r *receiver) waitForFreeSpace(ctx context.Context, full diskFullError, timeout time.Duration) error {
	r.updateStatus(func(status *Status) { status.State, status.Error = StateDiskFull, full.Error() })
	defer r.updateStatus(func(status *Status) { status.State = StateSearching })
	local, deadline := r.replica.store, time.Now().Add(timeout)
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
