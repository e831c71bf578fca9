package rpc

import "time"

// quietDelay applies to a leaf and to its clients, unless Config.IsMetered is set.
const quietDelay = 20 * time.Second

// quietLinks stops the pings to the voters while no call needs them. The transport later closes those connections, and
// the next call dials again. A connection that has died meanwhile delays that call by its detection and a dial.
type quietLinks struct {
	needTime time.Time   // when a call last needed the voters
	timer    *time.Timer // nil before the first tick
}

// needsVotersLocked reports whether a call waits for any node other than the configured leaf.
func (c *Client) needsVotersLocked() bool {
	leaf, isLeaf := c.getConfiguredNodeLocked()
	for link := range c.allLinksLocked {
		if link.hasCalls() && (!isLeaf || link.key != leaf) {
			return true
		}
	}
	return len(c.waiting) > 0
}

func (c *Client) getQuietDelayLocked() (delay time.Duration, isEnabled bool) {
	if c.config.IsMetered {
		return 0, true
	}
	_, hasLeaf := c.getConfiguredNodeLocked()
	return quietDelay, hasLeaf || c.config.IsOnLeaf
}

// updateQuietLocked runs on each tick, when a stream connects, and when the delay has passed.
func (c *Client) updateQuietLocked() {
	delay, isEnabled := c.getQuietDelayLocked()
	if !isEnabled {
		return
	}
	state, isNeeded := &c.quiet, c.needsVotersLocked()
	if isNeeded || state.needTime.IsZero() {
		state.needTime = time.Now()
	}
	remaining := delay - time.Since(state.needTime)
	isQuiet := !isNeeded && remaining <= 0
	leaf, isLeaf := c.getConfiguredNodeLocked()
	for link := range c.allLinksLocked {
		if link.stream != nil && (!isLeaf || link.key != leaf) {
			link.stream.SetQuiet(isQuiet)
		}
	}
	if isNeeded || isQuiet {
		return
	}
	if state.timer == nil {
		state.timer = time.AfterFunc(remaining, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.updateQuietLocked()
		})
	}
	state.timer.Reset(remaining)
}
