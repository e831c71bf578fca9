package rpc

import (
	"fmt"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// followSuccessionLocked ends what cannot continue in a successor cluster, if the transport has adopted one.
// It runs before the first view of each stream is used, so no attempt reaches the successor earlier.
//
// The successor itself ends the rest: a lease at its first renewal, and a watch at the gap in the log indexes.
func (c *Client) followSuccessionLocked() {
	number := c.config.Transport.GetSuccessions().GetNumber()
	if number == c.successionNumber {
		return
	}
	c.successionNumber = number
	// Raft indexes of lost entries may exceed the successor's. The log index only rises.
	c.floor.raftIndex = 0
	message := fmt.Sprintf("the cluster was replaced by succession %d while the write was pending", number)
	for call := range c.pending.all {
		// A retry would apply after the earlier writes of its caller were lost, and hide that loss.
		if call.isWrite() && (call.retry.isUnknown || call.state == callSent) {
			call.withdrawAttempt()
			c.finishLocked(call, nil, newUnknownOutcomeError(message, protocol.CodeUnavailable))
		}
	}
}
