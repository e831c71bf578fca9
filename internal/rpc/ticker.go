package rpc

import (
	"time"

	"github.com/delvane/peerlog/internal/protocol"
)

const (
	tickInterval = 10 * time.Millisecond
	// sweepInterval spaces the passes over every pending call.
	sweepInterval = 50 * time.Millisecond
	// maxTickStep is the most that one tick adds to the clock. After a pause of
	// this process, the responses are probably in its socket buffers.
	maxTickStep = 250 * time.Millisecond
	// silenceTimeout is how long a node with pending calls may send nothing.
	silenceTimeout = 5 * protocol.HeartbeatInterval
)

// runTicker drives every timeout and backoff. It sleeps while no call is pending.
func (c *Client) runTicker() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var sweptAt time.Duration
	for previous := time.Now(); ; {
		isAwakened := false
		select {
		case <-c.ctx.Done():
			return
		case <-c.wakeTicker:
			ticker.Reset(tickInterval)
			isAwakened = true
		case <-ticker.C:
		}
		current := time.Now()
		elapsed := current.Sub(previous)
		previous = current
		c.mutex.Lock()
		if isAwakened {
			c.shortenPenaltiesLocked(elapsed)
		} else {
			c.now += min(elapsed, maxTickStep)
		}
		c.hasDiscovered = false
		c.pollLocalNodeLocked()
		c.checkLinksLocked()
		if c.now-sweptAt >= sweepInterval {
			sweptAt = c.now
			c.sweepCallsLocked()
		}
		c.dispatchWaitingLocked(false)
		if c.pending.first == nil && !isAwakened {
			c.isTicking, c.hasDiscovered = false, false
			ticker.Stop()
		}
		c.unlockAndDeliver()
	}
}

// shortenPenaltiesLocked accounts for an idle period, during which the clock stands still.
func (c *Client) shortenPenaltiesLocked(idle time.Duration) {
	for _, link := range c.links {
		link.redialAt -= idle
		link.avoidLocalUntil = max(link.avoidLocalUntil-idle, 0)
		link.avoidUntil = max(link.avoidUntil-idle, 0)
	}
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
				call.markFailing(link.heardAt)
				return !call.isWrite || link != c.leader
			})
		}
	}
}

// sweepCallsLocked ends the calls whose context or retry timeout has ended.
func (c *Client) sweepCallsLocked() {
	for call := range c.pending.all {
		isStalled := call.link == nil || call.link.isSilent
		switch err := call.ctx.Err(); {
		case err != nil:
			c.abandonLocked(call, err)
		case isStalled && call.isFailing && c.now-call.failingSince >= c.config.RetryTimeout:
			c.expireLocked(call)
		}
	}
}
