package rpc

import (
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// raiseFenceLocked makes every later attempt exclude those that were sent so far. The epoch follows the wall clock
// so that, of the processes that share a fence, the last to raise it has the highest.
func (c *Client) raiseFenceLocked() {
	c.fence.Epoch = max(c.fence.Epoch+1, uint64(time.Now().UnixMilli()))
	c.isFenceRaised = true
}

// RaiseFence is for a caller of Submit that stops waiting when its context ends. Each such write then applies before
// the writes that start after RaiseFence, or never.
func (c *Client) RaiseFence() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.raiseFenceLocked()
}

// GetFence returns the fence for the Config of a client that continues the writes of c, and whether c has raised it.
func (c *Client) GetFence() (_ protocol.Fence, isRaised bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.fence, c.isFenceRaised
}
