package comparison

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	// pollsPerPass sets the longest pause within a pass, and the delay of the first one: about a minute.
	// It is prime, so that the timer rarely coincides with others; see race.SerializeGoroutines.
	pollsPerPass = 59
	// maxAttempts keeps a range that always fails from hiding the later ones.
	maxAttempts = 4
	// retryDivisor shortens the range of each further attempt, which may have outlasted the history window.
	retryDivisor = 8
)

// coordinator schedules the checks while its node is the leader.
type coordinator struct {
	config      Config
	progress    *progress
	failedCount int // of attempts at the next range
}

func (c *coordinator) run(ctx context.Context) {
	pollInterval := c.config.PassDuration / pollsPerPass
	for delay := pollInterval; syncutil.Sleep(ctx, delay) == nil; {
		delay = pollInterval
		next, passStartTime := c.progress.getNext()
		isDue := next != firstCursor || time.Since(passStartTime) >= c.config.PassDuration
		if !isDue || !c.config.IsLeader() || c.config.Store.ClusterVersion() < version.V3 {
			continue
		}
		startTime := time.Now()
		if keyShare, isFinished := c.checkNextRange(ctx, next); isFinished {
			allotted := time.Duration(keyShare * float64(c.config.PassDuration))
			delay = max(min(allotted, pollInterval)-time.Since(startTime), 0)
		}
	}
}

// checkNextRange checks the range from start, and returns its share of all keys. isFinished is false if a retry is due.
func (c *coordinator) checkNextRange(ctx context.Context, start cursor) (keyShare float64, isFinished bool) {
	maxBytes := int(defaultRangeBytes * (float64(c.config.PassDuration) / float64(DefaultPassDuration)))
	for range c.failedCount {
		maxBytes /= retryDivisor
	}
	keys, keyShare, err := c.config.Store.LimitHashRange(ctx, start.getRemainder(), maxBytes)
	if err != nil {
		return 0, false
	}
	includeAll := func(*membership.Member) bool { return true }
	if result, _ := runCheck(ctx, c.config, checkRequest{keys: keys}, includeAll); result == outcomeIncomplete {
		if c.failedCount++; c.failedCount < maxAttempts {
			return 0, false
		}
	}
	c.failedCount = 0
	c.progress.advance(keys, time.Now())
	return keyShare, true
}
