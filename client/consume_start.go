package client

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

// leaderTimeTimeout bounds the query for the leader's time, after which a consumer uses its own clock.
const leaderTimeTimeout = 5 * time.Second

// waitForStartTime precedes the first watch of a consumer with [Since]. A stored cursor overrides that option, so the
// consumer may store none until the log of its node has passed the time. isReached is false only if the time is in the
// future and request has an end, which must not wait.
func (c *Client) waitForStartTime(ctx context.Context, request *watchOptions) (isReached bool, err error) {
	startTime := time.UnixMilli(request.SinceUnixMillis)
	for {
		remainingTime := startTime.Sub(c.estimateLeaderTime(ctx))
		if remainingTime <= 0 {
			break
		}
		if request.hasEnd {
			return false, nil
		}
		if err := syncutil.Sleep(ctx, min(remainingTime, idleCursorInterval)); err != nil {
			return false, convertError(err, false)
		}
	}
	logIndex, err := c.GetLogIndex(ctx)
	if err == nil {
		_, err = c.GetLogIndex(ctx, Local(), MinIndex(logIndex))
	}
	return true, err
}

func (c *Client) estimateLeaderTime(ctx context.Context) time.Time {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeTimeout)
	defer cancel()
	if leaderTime, err := c.GetLeaderTime(ctx); err == nil {
		return leaderTime
	}
	return time.Now()
}
