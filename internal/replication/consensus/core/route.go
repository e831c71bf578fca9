package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A leader sends appends directly, with three exceptions. See journal/full-uplink.md and journal/two-routes.md.
//
//   - While a link to a site is congested, or with Config.ForwardAppends, the site gets one copy through a forwarder.
//   - While a link loses packets, its appends also take the link to another voter of the site, the duplicator.
//   - A backlog of committed entries is paced, unless the quorum needs its recipient.

// route is the leader's path for the appends to one peer.
type route struct {
	forwarder  *peer // nil if the path is direct
	duplicator *peer // nil unless the path is direct
	// The entries through switchIndex were sent before forwarder last changed.
	switchIndex uint64
	// The entries through backlogIndex were in the log when the peer was last silent or probed.
	backlogIndex uint64
	// slowForwarderTicks is for how long the link to forwarder has been congested, and the direct one has not.
	slowForwarderTicks int64
	delay              routeDelay
	cached             cachedRange

	// These are as of the last tick.
	link     LinkState
	progress tracker.Progress
	canYield bool // the others are a quorum

	progressTick      int64 // when the peer last advanced, or had the whole log
	congestedTicks    int64 // in a row
	congestionEndTick int64
	// congestionReportTick is when the peer last sent FlagCongested.
	congestionReportTick int64
	backoff              routeBackoff
}

// isRerouted reports whether an append may depend on a forwarder, or overtake one on the previous route.
func (r *route) isRerouted() bool { return r.forwarder != nil || r.isOnPreviousRoute() }

func (r *route) isReplicating() bool { return r.progress.State == tracker.StateReplicate }

func (r *route) isOnPreviousRoute() bool { return r.progress.Match < r.switchIndex }

func (r *route) hasBacklog() bool { return r.progress.Match < r.backlogIndex }

func (r *route) compareWithForwarder() {
	if r.forwarder.route.link.IsCongested && !r.link.IsCongested {
		r.slowForwarderTicks++
	} else {
		r.slowForwarderTicks = 0
	}
}

// hasSlowForwarder reports whether the link to the forwarder, or the one from it, is slower than the peer's own.
func (r *route) hasSlowForwarder(now int64) bool {
	other := &r.forwarder.route
	// A forwarder with a full uplink also delays its answers to the leader.
	hasFullUplink := r.slowForwarderTicks > 0 && now-other.congestionReportTick <= forwardTicks
	// Its report waits in that queue too. The peer's does not, but an earlier one may be about the peer's own uplink.
	hasFullUplink = hasFullUplink || now-r.congestionReportTick < r.slowForwarderTicks
	return r.slowForwarderTicks > settleTicks || hasFullUplink || other.hasLaterCongestionReport(r)
}

// hasLaterCongestionReport ignores a small difference. Both ends of a link see a queue in either direction, so their
// reports end at about the same time.
func (r *route) hasLaterCongestionReport(other *route) bool {
	return r.congestionReportTick > other.congestionReportTick+forwardTicks
}

// router chooses peer.route for each peer of a leader.
type router struct {
	*voterGroup
	raft       raftView
	monitor    *monitor
	countEvent func(Event)
	// reportUnreachable makes the library send the unacknowledged entries of a peer again, which is safe at any time.
	reportUnreachable func(raftID uint64)

	congestion congestionEpisode
}

// updateRoutes runs on each tick.
func (rt *router) updateRoutes() {
	if !rt.raft.isLeader() {
		rt.congestion = congestionEpisode{}
		for _, p := range rt.peers {
			p.route = route{}
			p.link.AllowPacing(false)
		}
		return
	}
	rt.observeRoutes()
	rt.updateCongestion()
	for _, p := range rt.peers {
		rt.updateForwarder(p)
	}
	for _, p := range rt.peers {
		p.route.duplicator = rt.chooseDuplicator(p)
		p.route.canYield = rt.hasQuorumWithout(p)
		p.link.AllowPacing(p.route.canYield)
	}
}

func (rt *router) observeRoutes() {
	rt.raft.visitProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := rt.findPeer(id); p != nil {
			if progress.Match != p.route.progress.Match || progress.Match == rt.raft.getLastIndex() {
				p.route.progressTick = rt.now
			}
			p.route.progress = progress
		}
	})
	for _, p := range rt.peers {
		p.route.link = p.link.GetState()
	}
}

func isSameSite(p, other *peer) bool { return p != other && p.site != "" && p.site == other.site }

func (rt *router) isResponding(p *peer) bool {
	return rt.now-p.lastReceiveTick <= forwardTicks && p.route.link.IsResponsive
}

func (rt *router) updateForwarder(p *peer) {
	route := &p.route
	if route.forwarder != nil {
		route.compareWithForwarder()
	}
	if !route.isReplicating() {
		route.switchIndex = 0 // the leader sends those entries again
	}
	if !rt.isFollowing(p) {
		route.backlogIndex = rt.raft.getLastIndex()
	}
	if rt.repairRoute(p) {
		return
	}
	switch {
	case route.forwarder == nil:
		rt.setForwarder(p, rt.chooseForwarder(p))
	case !rt.needsForwarder(p) || !isSameSite(p, route.forwarder):
		rt.setForwarder(p, nil)
	case rt.hasWorseForwarder(p) && rt.canForward(p, route.forwarder):
		rt.setForwarder(p, nil) // the two then exchange their roles
	}
}

func (rt *router) hasWorseForwarder(p *peer) bool {
	return p.route.hasSlowForwarder(rt.now) || p.route.forwarder.condition.isNoisierThan(&p.condition)
}

func (rt *router) setForwarder(p, forwarder *peer) {
	route := &p.route
	if forwarder != route.forwarder {
		route.forwarder, route.switchIndex = forwarder, route.progress.Next-1
		route.delay.lagTicks, route.delay.targetIndex, route.slowForwarderTicks = 0, 0, 0
	}
}

// needsForwarder reports whether p's site should get fewer copies than it has voters.
func (rt *router) needsForwarder(p *peer) bool {
	if rt.config.ForwardAppends && p.site != rt.self.site {
		return true
	}
	// A voter of version 1 rejects an append that overtakes the direct ones, and these wait in the queue.
	return rt.raft.hasEarlyCommits() && slices.ContainsFunc(rt.peers, func(other *peer) bool {
		return other.site == p.site && rt.now < other.route.congestionEndTick
	})
}

// isFollowing reports whether p accepts a stream of appends.
func (rt *router) isFollowing(p *peer) bool { return p.route.isReplicating() && rt.isResponding(p) }

func (rt *router) isAdvancingDirectly(p *peer) bool {
	return p.route.forwarder == nil && rt.isFollowing(p) && rt.now-p.route.progressTick <= forwardTicks
}

// canCarryAppends reports whether carrier is in the site of recipient, and gets the entries for it directly.
func (rt *router) canCarryAppends(carrier, recipient *peer) bool {
	hasEntries := carrier.route.progress.Next >= recipient.route.progress.Next
	return isSameSite(carrier, recipient) && hasEntries && rt.isAdvancingDirectly(carrier)
}

// chooseForwarder returns another voter of p's site, or nil. A route never has two forwarders.
func (rt *router) chooseForwarder(p *peer) (chosen *peer) {
	if rt.now < p.route.backoff.endTick || !rt.needsForwarder(p) || rt.isForwarder(p) {
		return nil
	}
	for _, other := range rt.peers {
		if rt.canCarryAppends(other, p) && rt.canForward(other, p) && (chosen == nil || rt.isForwarder(other)) {
			chosen = other
		}
	}
	return chosen
}

// canForward reports whether forwarder is at least as fit for that role as recipient.
func (rt *router) canForward(forwarder, recipient *peer) bool {
	own, other := &forwarder.route, &recipient.route
	switch {
	case rt.now < own.backoff.endTick || !rt.isFollowing(forwarder):
		return false
	case rt.isForwarder(forwarder) && isSameSite(forwarder, rt.self):
		return false // the leader's site may be the only one, and more recipients would only move the full uplink
	case !rt.isFollowing(recipient) || recipient.isUnhealthy && !forwarder.isUnhealthy:
		return true // a paused voter would otherwise get its own copy, and its backlog after that
	case own.hasBacklog() != other.hasBacklog():
		return other.hasBacklog() // the appends would wait behind it
	case forwarder.condition.isNoisierThan(&recipient.condition):
		return false // its stalls make its neighbor's link to it seem congested, so the cases below would choose it
	case recipient.condition.isNoisierThan(&forwarder.condition):
		return true
	case own.link.IsCongested != other.link.IsCongested:
		return other.link.IsCongested
	case own.hasLaterCongestionReport(other):
		return false
	case other.hasLaterCongestionReport(own):
		return true
	case rt.isForwarder(forwarder):
		return true
	default:
		return own.progress.Match >= other.progress.Match
	}
}

func (rt *router) isForwarder(p *peer) bool {
	return slices.ContainsFunc(rt.peers, func(other *peer) bool { return other.route.forwarder == p })
}

// chooseDuplicator returns another voter of p's site, or nil. Its link carries the same entries anyway, and
// loses other packets. A voter of version 1 would reject a duplicate that overtakes its predecessor.
func (rt *router) chooseDuplicator(p *peer) *peer {
	if !p.route.link.HasStalls || !rt.raft.hasEarlyCommits() || !rt.isAdvancingDirectly(p) {
		return nil
	}
	for _, other := range rt.peers {
		if rt.canCarryAppends(other, p) && other.route.progress.Next == p.route.progress.Next {
			return other
		}
	}
	return nil
}
