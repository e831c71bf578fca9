package client

import (
	"context"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

// leaderPollInterval separates the status queries to one voter while no voter leads.
const leaderPollInterval = 100 * time.Millisecond

// GetLeaderTime returns the leader's wall time, which is the clock of [Event.Time]. Derive the argument of [Since]
// from it, because the caller's clock may differ. It waits for a leader until ctx ends.
func (c *Client) GetLeaderTime(ctx context.Context) (time.Time, error) {
	list, err := c.ListMembers(ctx, AllowOlder())
	if err != nil {
		return time.Time{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leaderStatuses := make(chan NodeStatus, len(list.Members))
	for _, member := range list.Members {
		if member.Role == RoleVoter {
			go c.sendStatusOnceLeading(ctx, member.Key, leaderStatuses)
		}
	}
	select {
	case <-ctx.Done():
		return time.Time{}, convertError(fmt.Errorf("no leader has reported its time: %w", ctx.Err()), false)
	case status := <-leaderStatuses:
		if status.Time.IsZero() {
			return time.Time{}, fmt.Errorf("%w: a leader below protocol version 3 reports no time", ErrUnavailable)
		}
		return status.Time, nil
	}
}

func (c *Client) sendStatusOnceLeading(ctx context.Context, voter PublicKey, statuses chan<- NodeStatus) {
	for {
		if status, err := c.GetStatus(ctx, voter); err == nil && status.IsLeader {
			statuses <- status
			return
		}
		if syncutil.Sleep(ctx, leaderPollInterval) != nil {
			return
		}
	}
}
