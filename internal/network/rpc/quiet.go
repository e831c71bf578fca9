package rpc

import "time"

const (
	// quietDelay applies to a leaf and to its clients, unless Config.IsMetered is set.
	quietDelay = 20 * time.Second
	// meteredSearchDelay is how long a metered client dials only the last leader. It covers a redial on a slow link.
	meteredSearchDelay = 1500 * time.Millisecond
)

// quietLinks stops the pings to the voters while no call needs them. The transport later closes those connections, and
// the next call dials again. A connection that has died meanwhile delays that call by its detection and a dial.
type quietLinks struct {
	isQuiet    bool
	lastLeader *link       // may be nil
	searchTime time.Time   // since which calls have had no responsive leader, or zero
	needTime   time.Time   // when a call last needed the voters
	timer      *time.Timer // nil before the first tick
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

// defersDialsLocked keeps the end of one quiet connection from causing a dial to the leader.
func (c *Client) defersDialsLocked() bool { return c.quiet.isQuiet && c.pending.isEmpty() }

// discoverLeaderAloneLocked reports whether it has done the work of discoverLocked. A metered client opens no standby
// connections, whose handshakes it would repeat each time that they have been closed as unused.
func (c *Client) discoverLeaderAloneLocked() (isDone bool) {
	state := &c.quiet
	switch {
	case !c.config.IsMetered || state.lastLeader == nil || !c.directory.isVoter(state.lastLeader.key):
		return false
	case c.leader != nil && c.leader.isResponsive():
		return true
	case state.lastLeader.isConnected(): // it is silent or no longer leads, and may be in a minority
		return false
	case state.searchTime.IsZero():
		state.searchTime = time.Now()
	}
	c.connectLocked(state.lastLeader.key)
	return time.Since(state.searchTime) < meteredSearchDelay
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
	state.isQuiet = !isNeeded && remaining <= 0
	if c.leader != nil && c.leader.isResponsive() {
		state.lastLeader, state.searchTime = c.leader, time.Time{}
	}
	leaf, isLeaf := c.getConfiguredNodeLocked()
	for link := range c.allLinksLocked {
		if link.stream != nil && (!isLeaf || link.key != leaf) {
			link.stream.SetQuiet(state.isQuiet)
		}
	}
	if isNeeded || state.isQuiet {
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
