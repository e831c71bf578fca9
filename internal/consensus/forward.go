package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// With Config.ForwardAppends, the leader sends the appends for a remote site over its
// link to one voter there, the forwarder, and an entryCache removes the duplicate data.
// This only changes the route of a message. Raft still tracks each voter, which
// acknowledges and receives heartbeats directly, so a failed forwarder can only delay,
// reorder or lose appends. See journal/site-forwarding.md.
const (
	// A route fails after forwardTicks without progress that the forwarder has made, or
	// after maxForwardTicks regardless. Both are below stallTicks, so it causes no election.
	forwardTicks    = 10
	maxForwardTicks = 3 * electionTicks / 2
	// A voter then gets direct appends for gatherTicks, doubled for each failure in a row.
	maxForwardBackoffShift = 4
)

// route is the leader's path for the appends to one peer.
type route struct {
	forwarder *peer // nil if the path is direct

	progress     tracker.Progress
	progressTick int64 // when the peer last advanced, or had the whole log
	retryTick    int64
	failureCount int
}

// updateRoutes runs on each tick.
func (l *loop) updateRoutes() {
	if !l.config.ForwardAppends || !l.isLeader() {
		for _, p := range l.peerList {
			p.route = route{}
		}
		return
	}
	r := l.replica
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := l.findPeer(id); p != nil {
			if progress.Match != p.route.progress.Match || progress.Match == r.tail.getLast().index {
				p.route.progressTick = l.now
			}
			p.route.progress = progress
		}
	})
	for _, p := range l.peerList {
		switch route := &p.route; {
		case route.forwarder == nil:
			route.forwarder = l.chooseForwarder(p)
		case route.forwarder.site != p.site || p.site == l.self.Site: // the member list has changed
			route.forwarder = nil
		case l.hasRouteFailed(p):
			if l.now-route.retryTick > gatherTicks {
				route.failureCount = 0
			}
			route.forwarder, route.retryTick = nil, l.now+gatherTicks<<min(route.failureCount, maxForwardBackoffShift)
			route.failureCount++
			l.metrics.forwardFailures.Inc()
			r.raft.ReportUnreachable(p.id) // resends what the forwarder may not have delivered
		}
	}
}

func (l *loop) isResponding(p *peer) bool {
	return l.now-p.heardTick <= forwardTicks && p.link.isResponsive()
}

func (l *loop) hasRouteFailed(p *peer) bool {
	route := &p.route
	waitTicks := l.now - route.progressTick
	isForwarderAhead := route.forwarder.route.progress.Match > route.progress.Match
	return waitTicks > maxForwardTicks || waitTicks > forwardTicks && isForwarderAhead || !l.isResponding(route.forwarder)
}

// chooseForwarder returns another voter of p's site, or nil. A route never has two forwarders.
func (l *loop) chooseForwarder(p *peer) (chosen *peer) {
	isEligible := func(p *peer) bool {
		route := &p.route
		return route.forwarder == nil && l.now >= route.retryTick && route.progress.State == tracker.StateReplicate &&
			l.now-route.progressTick <= forwardTicks && l.isResponding(p)
	}
	if p.site == "" || p.site == l.self.Site || !isEligible(p) || l.isForwarder(p) {
		return nil
	}
	for _, other := range l.peerList {
		// A voter with a backlog of its own shares no entries, and would delay its forwarder.
		if other != p && other.site == p.site && isEligible(other) && other.route.progress.Next == p.route.progress.Next &&
			(chosen == nil || l.isForwarder(other)) {
			chosen = other
		}
	}
	return chosen
}

func (l *loop) isForwarder(p *peer) bool {
	return slices.ContainsFunc(l.peerList, func(other *peer) bool { return other.route.forwarder == p })
}

// routeMessage returns the peer whose link carries m to recipient, and flags m accordingly.
func (l *loop) routeMessage(recipient *peer, m *message) *peer {
	if m.kind != kindAppend || !l.config.ForwardAppends {
		return recipient
	}
	if forwarder := recipient.route.forwarder; forwarder != nil {
		m.flags |= flagForwarded | flagCached
		return forwarder
	}
	m.flags |= selectFlag(flagCached, l.isForwarder(recipient))
	return recipient
}

// forwardAppend passes on an append that sender addressed to another voter. It does not
// wait for the local disk, and works whether or not Config.ForwardAppends is set here.
func (l *loop) forwardAppend(sender *peer, m *message) {
	recipient := l.findPeer(m.to)
	if recipient == nil || m.from != sender.id {
		l.metrics.countDrop(dropWrongPeer)
		return
	}
	m.flags &^= flagCached
	if !recipient.link.enqueue(m) {
		l.metrics.countDrop(dropSendQueue)
	}
	recipient.needsWake = true
}
