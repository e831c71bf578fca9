package rpc

import (
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// A local read on the configured leaf must reflect the client's results from other nodes, unless the leaf is offline.
// The leaf cannot tell at once that it is, so the client decides by its progress. The first attempt does not demand
// those results. If its response is too old, the next attempt demands them, which makes the leaf wait for its feed.
// The two kinds alternate until the leaf has caught up, or has made no progress for leafStallTimeout.
// A response with protocol.FeedReceiving counts as progress, because a long transfer applies nothing until its end.

// leafStallTimeout is above the time in which a leaf replaces a silent upstream.
const leafStallTimeout = 2 * time.Second

// minLeafStallTimeout is above the 25 ms between the messages of a healthy leaf's feed.
const minLeafStallTimeout = 35 * time.Millisecond

// leafRead is the state of one local read on the configured leaf.
type leafRead struct {
	// floor is the client's at the first attempt. A leaf with a constant lag would never reach a floor that rises.
	floor        position
	stallTimeout time.Duration
	attemptTime  time.Time // of the last attempt
	// hasShortTimeout is set if the call may end before stallTimeout has been observed.
	hasShortTimeout bool
	// isResponseDiscarded is set between a response below floor and the next attempt.
	isResponseDiscarded bool
	// demandsFloor is set if the leaf itself enforces floor on the last attempt.
	demandsFloor bool
}

// leafStall records that the leaf has been at position, below the floor of a read, since startTime.
type leafStall struct {
	position
	startTime time.Time // zero if there is no such record
}

// prepareLeafReadLocked returns the floor and the MaxWait for the next attempt of call on the configured leaf.
func (c *Client) prepareLeafReadLocked(call *call) (floor position, maxWait time.Duration) {
	if call.leafRead == nil {
		timeout := c.config.RetryTimeout
		if deadline, hasDeadline := call.ctx.Deadline(); hasDeadline {
			timeout = min(timeout, time.Until(deadline))
		}
		// The read of an offline leaf must succeed within timeout, including the ticks that its last retries wait for.
		maxStallTimeout := (timeout - 3*tickInterval) / 2
		call.leafRead = &leafRead{
			floor:           c.floor,
			stallTimeout:    min(leafStallTimeout, max(minLeafStallTimeout, maxStallTimeout)),
			hasShortTimeout: maxStallTimeout < minLeafStallTimeout,
		}
	}
	read := call.leafRead
	read.attemptTime = time.Now()
	read.demandsFloor, read.isResponseDiscarded = read.isResponseDiscarded, false
	floor = call.link.floor
	if read.demandsFloor {
		floor.raise(read.floor)
	}
	return floor, max(min(protocol.FallbackWait, read.stallTimeout/2), time.Millisecond)
}

// checkLeafResponse returns the reason to repeat call, or nil if its caller may see response.
func checkLeafResponse(call *call, response *protocol.Response) *protocol.Error {
	read, stall := call.leafRead, &call.link.stall
	if read == nil {
		return nil
	}
	if read.demandsFloor {
		*stall = leafStall{}
		return nil
	}
	observed := position{logIndex: response.LogIndex, raftIndex: response.RaftIndex}
	hasRaftIndex := call.scope == scopeSystem && observed.raftIndex != 0
	if observed.logIndex >= read.floor.logIndex && (!hasRaftIndex || observed.raftIndex >= read.floor.raftIndex) {
		return nil
	}
	previous, activity := stall.position, protocol.FeedActivity(response.Status)
	stall.raise(observed)
	if stall.startTime.IsZero() || stall.position != previous || activity == protocol.FeedReceiving {
		stall.startTime = time.Now()
	}
	// A call with more time waits for an offline leaf too, whose link may have just returned.
	if read.hasShortTimeout && activity == protocol.FeedOffline {
		return nil
	}
	if max(read.attemptTime.Sub(stall.startTime), 0) >= read.stallTimeout {
		return nil
	}
	read.isResponseDiscarded = true
	call.retry.backoff = 0 // the leaf holds the next attempt, which limits the rate
	behind := protocol.Errorf(protocol.CodeBehind,
		"the leaf is catching up at log index %d, and the client has seen %d", observed.logIndex, read.floor.logIndex)
	behind.Index, behind.LogIndex = read.floor.logIndex, observed.logIndex
	return behind
}
