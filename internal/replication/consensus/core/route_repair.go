package core

// The leader decides here what to do when appends do not arrive through a forwarder. A direct route is the remedy for
// every cause, but it adds a copy. On a full uplink that delays every voter, and so fails the other routes too.
// See journal/one-copy-per-site.md.
const (
	// A voter lags once it is forwardTicks behind its forwarder, and is stalled after maxForwardTicks
	// without progress. Both are below stallTicks, so a route causes no election.
	forwardTicks    = 10
	maxForwardTicks = 3 * ElectionTicks / 2
	// A voter that has sent nothing for pausedTicks has missed a heartbeat, which no route explains.
	pausedTicks = 2 * heartbeatTicks
	// After a failure a voter gets direct appends for forwardBackoffTicks, doubled for each failure in a row.
	forwardBackoffTicks    = 10 * ElectionTicks
	maxForwardBackoffShift = 4
	// resendIntervalTicks is the shortest time between two resends through a forwarder.
	resendIntervalTicks = 10 * ElectionTicks
)

// routeDelay counts the ticks in a row in which a voter was running, and its route may have held it back.
type routeDelay struct {
	// The forwarder had acknowledged targetIndex lagTicks ago, and the voter still lacks it.
	targetIndex  uint64
	lagTicks     int64
	stalledTicks int64
	// nextResendTick is the earliest tick for a resend through the forwarder.
	nextResendTick int64
}

// routeBackoff keeps a voter's route direct, and the voter from forwarding, until endTick.
type routeBackoff struct {
	endTick      int64
	failureCount int
}

func (b *routeBackoff) recordFailure(now int64) {
	if now-b.endTick > forwardBackoffTicks {
		b.failureCount = 0
	}
	b.endTick = now + forwardBackoffTicks<<min(b.failureCount, maxForwardBackoffShift)
	b.failureCount++
}

func (rt *router) measureRouteDelay(p *peer) {
	route, delay := &p.route, &p.route.delay
	isRunning := route.isReplicating() && rt.now-p.lastReceiveTick <= pausedTicks
	delay.stalledTicks++
	if !isRunning || route.progressTick == rt.now {
		delay.stalledTicks = 0
	}
	if route.forwarder == nil {
		return
	}
	delay.lagTicks++
	if !isRunning || route.progress.Match >= delay.targetIndex {
		delay.targetIndex, delay.lagTicks = route.forwarder.route.progress.Match, 0
	}
}

// repairRoute runs on each tick, and reports whether it has made the leader send p's unacknowledged entries again.
func (rt *router) repairRoute(p *peer) bool {
	rt.measureRouteDelay(p)
	route, delay := &p.route, &p.route.delay
	isLagging := route.forwarder != nil && delay.lagTicks > forwardTicks
	isStalled := delay.stalledTicks > maxForwardTicks
	canAddCopy := !rt.congestion.hasFullUplink || !route.canYield
	switch {
	case !route.isRerouted():
		return false
	case route.forwarder != nil && !rt.isFollowing(route.forwarder):
		// There is no backoff, so p can forward in its turn, and the site still gets one copy.
		rt.abandonRoute(p)
	case isStalled && (canAddCopy || !p.isUnhealthy), isLagging && canAddCopy && !route.isOnPreviousRoute():
		route.backoff.recordFailure(rt.now)
		rt.abandonRoute(p)
	case isLagging && !canAddCopy && rt.isResendUseful(p):
		delay.nextResendTick = rt.now + resendIntervalTicks
		rt.resendAppends(p)
	default:
		return false
	}
	return true
}

// isResendUseful reports whether the entries that p lacks should take its forwarder again. If they are cached, that
// costs the uplink only headers, replaces what the forwarder has lost, and empties the queue of the previous route.
// Otherwise it waits until p is so far behind that it may copy from another voter instead (redirectProbe).
func (rt *router) isResendUseful(p *peer) bool {
	route := &p.route
	isCached := rt.hasCachedEntries(route.forwarder, route.progress.Match)
	return rt.now >= route.delay.nextResendTick && (isCached || route.delay.lagTicks > settleTicks)
}

func (rt *router) abandonRoute(p *peer) {
	p.route.forwarder = nil
	rt.countEvent(EventForwardFailure)
	rt.resendAppends(p)
}

func (rt *router) resendAppends(p *peer) {
	rt.reportUnreachable(p.id)
	p.route.switchIndex, p.route.progress = 0, rt.raft.getProgress(p.id)
}
