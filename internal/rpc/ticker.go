package rpc

import (
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/syncutil"
)

const (
	tickInterval = 10 * time.Millisecond
	// sweepInterval spaces the passes over every pending call.
	sweepInterval = 50 * time.Millisecond
	// sweepIntervalPerCall lengthens it for a large backlog, whose passes would otherwise keep the mutex from the writer.
	sweepIntervalPerCall = 2 * time.Microsecond
	// maxTickStep is the most that one tick adds to the clock. After a pause of
	// this process, the responses are probably in its socket buffers.
	maxTickStep = 250 * time.Millisecond
	// minorityConfirmation lets the dials to the other voters finish after a reconnection.
	minorityConfirmation = 100 * time.Millisecond
	// silenceTimeout is how long a node with pending calls may send nothing.
	silenceTimeout = 5 * protocol.HeartbeatInterval
)

// runTicker drives every timeout and backoff. It sleeps while no call is pending.
func (c *Client) runTicker() {
	ticker := time.NewTicker(tickInterval)
	ticker.Stop() // until the first call: a node may not have finished starting
	defer ticker.Stop()
	var sweepAt time.Duration
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-c.wakeTicker:
			ticker.Reset(tickInterval)
			continue
		case <-ticker.C:
		}
		c.mutex.Lock()
		step := c.advanceClockLocked(maxTickStep)
		c.hasDiscovered = false
		c.pollLocalNodeLocked()
		c.checkLinksLocked()
		if c.minorityDuration += step; !c.isInMinorityLocked() {
			c.minorityDuration = 0
		}
		if c.now >= sweepAt {
			sweepAt = c.now + max(sweepInterval, time.Duration(c.sweepCallsLocked())*sweepIntervalPerCall)
		}
		c.dispatchWaitingLocked(false)
		if c.pending.first == nil {
			c.isTicking = false
			ticker.Stop()
		}
		c.unlockAndDeliver()
	}
}

// startTickingLocked ends an idle period, which counts toward backoffs but not as silence.
func (c *Client) startTickingLocked() {
	c.isTicking, c.hasDiscovered, c.minorityDuration = true, false, 0
	c.advanceClockLocked(time.Hour)
	for _, link := range c.links {
		link.heardAt = c.now
	}
	syncutil.Notify(c.wakeTicker)
	c.pollLocalNodeLocked()
}

func (c *Client) advanceClockLocked(maxStep time.Duration) (step time.Duration) {
	current := time.Now()
	step = min(current.Sub(c.tickedAt), maxStep)
	c.now, c.tickedAt = c.now+step, current
	return step
}

func (c *Client) checkLinksLocked() {
	for _, link := range c.links {
		link.growWindow()
		if link == c.local || len(link.sent)+len(link.queue)+len(link.priorityQueue) == 0 {
			link.heardAt = c.now
		} else if !link.isSilent && (c.now-link.heardAt >= silenceTimeout || (len(link.sent) > 0 && link.stream.IsStalled())) {
			link.isSilent = true // until the next frame, which a live node owes for the attempts in flight
			// A write stays: only the leader can serve it, and it may yet respond.
			c.recallLocked(link, protocol.Errorf(protocol.CodeUnavailable, "node %s does not respond", c.getNameLocked(link.key)), func(call *call) bool {
				return !call.isWrite || link != c.leader
			})
		}
	}
}

// sweepCallsLocked ends the calls whose context or retry timeout has ended.
func (c *Client) sweepCallsLocked() (visitedCount int) {
	isNeverAdmitted := c.isNeverAdmittedLocked()
	for call := range c.pending.all {
		visitedCount++
		switch err := call.ctx.Err(); {
		case err != nil:
			c.abandonLocked(call, err)
		case c.isOverdueLocked(call):
			c.expireLocked(call, c.config.RetryTimeout)
		case isNeverAdmitted && c.now-call.startedAt >= c.minorityTimeout:
			c.expireLocked(call, c.minorityTimeout)
		case c.minorityDuration >= minorityConfirmation && call.needsQuorum() && c.now-call.startedAt >= c.minorityTimeout &&
			(call.link == nil || call.link.isSilent || call.link.view.IsInMinority):
			c.expireLocked(call, c.minorityTimeout)
		}
	}
	return visitedCount
}

// isNeverAdmittedLocked reports whether no seed has ever admitted this client and all
// of them refuse its key or cluster ID, which a longer retry is unlikely to change.
func (c *Client) isNeverAdmittedLocked() bool {
	for _, link := range c.links {
		if !isRejection(link.lastError) {
			return false
		}
	}
	return c.members == nil && len(c.links) > 0
}

// isInMinorityLocked reports whether some voter responds, and every one that does is in a minority.
func (c *Client) isInMinorityLocked() (isInMinority bool) {
	if c.local != nil && c.local.view.IsInMinority {
		return true // the other links share its connections
	}
	for _, link := range c.links {
		if link == c.local || !link.isUsable() || link.stream.IsStalled() {
			continue
		}
		if link.view.IsInMinority && c.isTrustedLocked(link.key) {
			isInMinority = true
		} else if slices.Contains(c.voters, link.key) {
			return false
		}
	}
	return isInMinority
}

// isOverdueLocked reports whether the retry timeout of call has passed. An attempt on a live node is never overdue.
func (c *Client) isOverdueLocked(call *call) bool {
	hasFailedTooLong := call.isFailing && c.now-call.failingSince >= c.config.RetryTimeout
	if call.link == nil {
		return hasFailedTooLong
	}
	silence := c.now - call.link.heardAt
	return call.link.isSilent && (silence >= c.config.RetryTimeout || (hasFailedTooLong && !call.isBlocking && silence >= silenceTimeout))
}
