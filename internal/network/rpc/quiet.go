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
	*clientState
	dialer *linkDialer

	isQuiet    bool
	lastLeader *link       // may be nil
	searchTime time.Time   // since which calls have had no responsive leader, or zero
	needTime   time.Time   // when a call last needed the voters
	timer      *time.Timer // nil before the first tick
}

// needsVotersLocked reports whether a call waits for any node other than the configured leaf.
func (q *quietLinks) needsVotersLocked() bool {
	leaf, isLeaf := q.getConfiguredNodeLocked()
	for link := range q.allLinksLocked {
		if link.hasCalls() && (!isLeaf || link.key != leaf) {
			return true
		}
	}
	return len(q.waiting) > 0
}

func (q *quietLinks) getQuietDelayLocked() (delay time.Duration, isEnabled bool) {
	if q.config.IsMetered {
		return 0, true
	}
	_, hasLeaf := q.getConfiguredNodeLocked()
	return quietDelay, hasLeaf || q.config.IsOnLeaf
}

// defersDialsLocked keeps the end of one quiet connection from causing a dial to the leader.
func (q *quietLinks) defersDialsLocked() bool { return q.isQuiet && q.pending.isEmpty() }

// discoverLeaderAloneLocked reports whether it has done the work of discoverLocked. A metered client opens no standby
// connections, whose handshakes it would repeat each time that they have been closed as unused.
func (q *quietLinks) discoverLeaderAloneLocked() (isDone bool) {
	switch {
	case !q.config.IsMetered || q.lastLeader == nil || !q.directory.isVoter(q.lastLeader.key):
		return false
	case q.leader != nil && q.leader.isResponsive():
		return true
	case q.lastLeader.isConnected(): // it is silent or no longer leads, and may be in a minority
		return false
	case q.searchTime.IsZero():
		q.searchTime = time.Now()
	}
	q.dialer.connectLocked(q.lastLeader.key)
	return time.Since(q.searchTime) < meteredSearchDelay
}

// updateLocked runs on each tick, when a stream connects, and when the delay has passed.
func (q *quietLinks) updateLocked() {
	delay, isEnabled := q.getQuietDelayLocked()
	if !isEnabled {
		return
	}
	isNeeded := q.needsVotersLocked()
	if isNeeded || q.needTime.IsZero() {
		q.needTime = time.Now()
	}
	remaining := delay - time.Since(q.needTime)
	q.isQuiet = !isNeeded && remaining <= 0
	if q.leader != nil && q.leader.isResponsive() {
		q.lastLeader, q.searchTime = q.leader, time.Time{}
	}
	leaf, isLeaf := q.getConfiguredNodeLocked()
	for link := range q.allLinksLocked {
		if link.stream != nil && (!isLeaf || link.key != leaf) {
			link.stream.SetQuiet(q.isQuiet)
		}
	}
	if isNeeded || q.isQuiet {
		return
	}
	if q.timer == nil {
		q.timer = time.AfterFunc(remaining, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.updateLocked()
		})
	}
	q.timer.Reset(remaining)
}
