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
	if c.pendingRevocationCount > 0 {
		c.revocationEpoch = c.fence.Epoch
	}
}

// startFencingLocked makes a renewal exclude the abandoned revocations. It does not get the current epoch: a renewal
// overtakes the leader's queue, so after any timeout it would make the leader refuse this client's queued writes.
func (c *Client) startFencingLocked(call *call) {
	switch {
	case call.kind == protocol.KindRevokeLease:
		c.pendingRevocationCount++
	case call.kind == protocol.KindRenewLease && c.revocationEpoch != 0:
		call.id.Fence = protocol.Fence{ID: c.fence.ID, Epoch: c.revocationEpoch}
	}
}

// finishFencingLocked updates the fence with the result of call.
func (c *Client) finishFencingLocked(call *call) {
	if call.effect == effectOnce && call.err != nil && call.retry.isUnknown {
		c.raiseFenceLocked()
	}
	switch {
	case call.kind == protocol.KindRevokeLease:
		c.pendingRevocationCount--
	case call.kind == protocol.KindRenewLease && call.err == nil && call.id.Fence.Epoch == c.revocationEpoch:
		c.revocationEpoch = 0 // it is committed, so later renewals may skip the log again
	}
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
