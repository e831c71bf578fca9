package client

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// HoldVoters keeps the leader from replacing, demoting or restoring voters for duration, at most 30 days.
// It replaces an earlier hold, so a duration of 0 or less ends that. It needs the admin grant.
func (c *Client) HoldVoters(ctx context.Context, duration time.Duration, id ...RequestID) error {
	request := &protocol.Request{
		Kind: protocol.KindHoldVoters, ID: getRequestID(id), Index: uint64(max(duration.Milliseconds(), 0)),
	}
	_, err := c.execute(ctx, request)
	return err
}
