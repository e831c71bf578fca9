package client

import (
	"context"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// SetRetention sets how many bytes of the log every voter keeps. It needs the admin grant.
// A size below that of the present log expires its oldest events at once.
func (c *Client) SetRetention(ctx context.Context, byteCount uint64, id ...RequestID) error {
	_, err := c.execute(ctx, &protocol.Request{Kind: protocol.KindSetRetention, ID: getRequestID(id), Index: byteCount})
	return err
}

// ExpireLog raises the retention floor to throughIndex, so that the voters need no longer hold the log through it.
// It is meant for a range that every voter has lost, and needs the admin grant.
func (c *Client) ExpireLog(ctx context.Context, throughIndex uint64, id ...RequestID) error {
	_, err := c.execute(ctx, &protocol.Request{Kind: protocol.KindRaiseFloor, ID: getRequestID(id), Index: throughIndex})
	return err
}
