package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/syncutil"
)

const (
	// maxEndTimeWait is the longest wait for the leader's clock to reach --until, which covers a fast local clock.
	maxEndTimeWait = 5 * time.Second
	// recentEndTimeAge bounds the difference of the clocks, and the time for which a leader holds an uncommitted write.
	recentEndTimeAge = time.Minute
	barrierTimeout   = 10 * time.Second
)

// waitForWritesBefore returns once every write with a time before endTime has committed, or never will.
// The leader sets that time before the commit, so the current log index alone may not cover such a write.
func waitForWritesBefore(ctx context.Context, in *invocation, endTime time.Time) error {
	if time.Since(endTime) >= recentEndTimeAge {
		return nil
	}
	if err := waitForLeaderTime(ctx, in, endTime); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	_, err := in.client.RenewLease(ctx, 0) // see protocol.Request.IsBarrier
	switch {
	case err == nil || errors.Is(err, client.ErrLeaseNotFound):
		return nil
	case errors.Is(err, client.ErrPermissionDenied), errors.Is(err, client.ErrUnavailable):
		// A leader below version 4 needs a write grant for this, and a client may reach only its own node.
		in.command.PrintErrf("peerlog: cannot confirm that the writes before --until have committed: %v\n", err)
		return nil
	default:
		return &exitError{exitFailure, fmt.Errorf("cannot confirm that the writes before --until have committed: %w", err)}
	}
}

func waitForLeaderTime(ctx context.Context, in *invocation, endTime time.Time) error {
	now, err := getLeaderTime(ctx, in)
	if err != nil {
		now = time.Now()
	}
	remainingTime := endTime.Sub(now)
	if remainingTime > maxEndTimeWait {
		in.command.PrintErrf("peerlog: --until is %v ahead of the leader's clock, so more events may precede it\n",
			remainingTime.Round(time.Second))
		return nil
	}
	return syncutil.Sleep(ctx, remainingTime)
}
