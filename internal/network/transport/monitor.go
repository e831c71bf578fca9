package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	// minTickInterval batches the wake-ups of a redial storm.
	minTickInterval = 5 * time.Millisecond
	// A longer gap in the wall clock between two ticks means a sleep or a long pause.
	sleepThreshold        = 2 * time.Second
	interfacePollInterval = 500 * time.Millisecond
	// The other end dials back at once, so the dialer of a relayed connection lets it go first.
	upgradeDelay = 300 * time.Millisecond
	// standbyDelay lets the voter with the lower key go first, so that both use the same relay.
	standbyDelay  = time.Second
	peerRetention = time.Minute
)

func (t *Transport) wakeMonitor() {
	syncutil.Notify(t.monitorWakeUp)
}

// runMonitor is the one goroutine that owns every liveness and maintenance timer.
func (t *Transport) runMonitor() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var walk peerWalk
	// Round(0) strips the monotonic reading, which can stop while the machine sleeps.
	lastWallTime := time.Now().Round(0)
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-timer.C:
		case <-t.monitorWakeUp:
			if elapsed := time.Since(lastWallTime); elapsed >= 0 && elapsed < minTickInterval {
				timer.Reset(minTickInterval - elapsed)
				continue
			}
		}
		t.mutex.Lock()
		t.clock.advance()
		wallTime := time.Now().Round(0)
		if gap := wallTime.Sub(lastWallTime); gap > sleepThreshold {
			t.logger.Info("resumed after a sleep or pause", "duration", gap.Round(time.Millisecond))
			t.handleNetworkChangeLocked()
		}
		timer.Reset(t.tickLocked(&walk))
		lastWallTime = wallTime
		t.mutex.Unlock()
	}
}

// tickLocked returns the delay before the next tick.
func (t *Transport) tickLocked(walk *peerWalk) time.Duration {
	peers := walk.selectPeers(t.clock.now, t.peers, t.voters, t.relays)
	// A leaf has one slow link, which all of its connections share.
	var linkBulkTime time.Duration
	// A voter's connections share its uplink.
	hasUplinkQueue := false
	for peer := range peers {
		peer.lanes[laneControl].isMaintained, peer.lanes[laneData].isMaintained = false, false
		for conn := range peer.allConnections {
			if conn.observe(t.clock.now) {
				drainDuplicates(conn)
				// A new record has cleared lastAddress if it lacks it, as it does a forwarded port.
				peer.lastAddress = cmp.Or(peer.lastAddress, conn.address)
				peer.notify()
			}
			t.metrics.sentBytes.Add(float64(conn.stats.SentBytes - conn.countedSentBytes))
			conn.countedSentBytes = conn.stats.SentBytes
			conn.pollTCPState(t.clock.now)
			conn.pollLatencyStep(t.clock.now, t.config.Role)
			hasUplinkQueue = hasUplinkQueue || t.clock.now < conn.queueEndTime
			if conn.hasReceived {
				peer.lastContactTime = t.clock.lastTime
			}
			if t.hasRole(membership.RoleLeaf) {
				linkBulkTime = max(linkBulkTime, conn.bulkTime)
			}
		}
	}
	t.shareLinkStateLocked(peers)
	t.detectRemovalLocked()
	t.searchSeedsLocked()
	t.maintainRegistrationsLocked()
	if t.hasRole(membership.RoleVoter) {
		for _, key := range t.voters {
			voter := t.getPeerLocked(peerID{key: key})
			voter.lanes[laneControl].isMaintained, voter.lanes[laneData].isMaintained = true, true
		}
	}

	delay := tickInterval
	for peer := range peers {
		t.checkHealthLocked(peer, linkBulkTime, hasUplinkQueue)
		t.spreadLinksLocked(peer)
		for lane := range laneCount {
			if laneDelay := t.sendPingsLocked(peer, lane); laneDelay < tickInterval {
				delay = min(delay, laneDelay)
				walk.markUrgent(peer.id)
			}
			t.maintainLaneLocked(peer, lane)
		}
		if peer.isUnused() {
			delete(t.peers, peer.id)
		}
	}
	t.detectOutageLocked()
	return walk.limitDelay(t.clock.now, delay)
}

// drainDuplicates retires what a connection that has just answered a probe outranks.
func drainDuplicates(confirmed *connection) {
	for _, other := range confirmed.peer.lanes[confirmed.lane].connections {
		if confirmed.duplicates(other) && confirmed.outranks(other) {
			other.session.Drain()
		}
	}
}

func (t *Transport) checkHealthLocked(peer *peer, linkBulkTime time.Duration, hasUplinkQueue bool) {
	now := t.clock.now
	for conn := range peer.allConnections {
		isCongested, isOvertaken := conn.isBehindBulkData(now, linkBulkTime), false
		for other := range peer.allConnections {
			if other != conn {
				isCongested = isCongested || other.relay == conn.relay && conn.isBehindBulkData(now, other.bulkTime)
				isOvertaken = isOvertaken || other.hasOvertaken(conn, now)
			}
		}
		conn.updateQuiet(now)
		wasLongSilent := conn.isLongSilent
		if conn.checkTimeouts(now, t.hasRole(membership.RoleClient), isCongested) {
			t.metrics.timeouts.Inc()
		}
		if wasLongSilent && !conn.isLongSilent {
			peer.notify()
		} else if !wasLongSilent && conn.isLongSilent && hasAccessLink(t.config.Role) {
			t.pingQuietConnectionsLocked()
		}
		t.leaveSlowRelayLocked(conn)
		previous := conn.health
		conn.updateLag(now, isOvertaken)
		// The control connection, which comes first, speaks for its whole path.
		control := peer.lanes[laneControl].findPath(conn.relay)
		// Unless a queue explains its late ping. Another path would start on the same uplink, and a move would send
		// everything in flight again.
		isBehindQueue := hasUplinkQueue && conn.isDelivering(now)
		if control != nil && conn.isBetweenVoters && control.health > conn.health && !isBehindQueue {
			conn.health, conn.holdDownEndTime = control.health, control.holdDownEndTime
		}
		if conn.health == healthLagging && previous == healthGood && conn.lane == laneData && len(peer.lanes[laneData].connections) > 1 {
			t.metrics.failovers.Inc()
			t.logger.Debug("path is lagging", "peer", peer.id.key.ShortString(), "path", conn.getPathName())
		}
	}
}

// sendPingsLocked returns the tick interval that the lane needs.
func (t *Transport) sendPingsLocked(peer *peer, lane lane) time.Duration {
	now, delay := t.clock.now, tickInterval
	connections := peer.lanes[lane].connections
	hasTraffic := func(conn *connection) bool { return now < conn.trafficEndTime }
	// Paths are compared closely only while it matters: between voters that
	// exchange data, and until a duplicate is resolved.
	isComparing := len(connections) > 1 && slices.ContainsFunc(connections, func(conn *connection) bool {
		return slices.ContainsFunc(connections, conn.duplicates) ||
			conn.isBetweenVoters && lane == laneControl && slices.ContainsFunc(peer.lanes[laneData].connections, hasTraffic)
	})
	for _, conn := range connections {
		interval := pingInterval
		switch {
		case isComparing || conn.needsQueuePings(now):
			interval, delay = 0, fastTickInterval
		case t.hasRole(membership.RoleClient) && hasTraffic(conn):
			interval, delay = clientPingInterval, min(delay, clientTickInterval)
		case conn.isBetweenVoters:
			interval = voterPingInterval
		case t.watchesCircuit(conn) && hasTraffic(conn) && now-conn.pingTime >= circuitPingInterval:
			interval = 0
		}
		conn.sendReceiptIfDue(now)
		conn.pingIfDue(now, interval)
		if conn.hasProbeTimeout {
			delay = fastTickInterval
		}
	}
	return delay
}

// maintainLaneLocked moves streams to the best connection, dials what is missing and retires what is idle.
func (t *Transport) maintainLaneLocked(peer *peer, lane lane) {
	state := &peer.lanes[lane]
	active := state.selectConnection()
	if active == nil {
		if state.isMaintained {
			t.startDialLocked(peer, lane, goalAny)
		}
		return
	}
	isInUse := state.isMaintained || lane == laneControl && time.Since(peer.lastMessageTime) < idleTimeout
	if active.isSuspect() {
		switch {
		case peer.id.isClient():
		case isInUse || active.stats.LocalStreamCount > 0:
			t.startDialLocked(peer, lane, goalAny)
		case active.stats.StreamCount > 0 && active.networkChangeProbe > 0:
			// The opener redials for itself, but has not seen the change. One cheap dial tells it early.
			t.startDialLocked(peer, lane, goalDirect)
		}
		return
	}
	state.abandonMetDials() // a suspect has answered
	for _, conn := range state.connections {
		if conn.isSuspect() && (conn.isLongSilent || conn.startTime.Before(active.startTime) && conn.relay == active.relay) {
			conn.session.RequestMigration(true)
		} else if conn.health > active.health || conn.isBetweenVoters && active.isDirect() && !conn.isDirect() {
			// A bulk transfer is not worth moving to a worse path for a lag that may be brief.
			conn.session.RequestMigration(active.outranks(conn))
		}
		isUnused := !isInUse && conn.isOutbound && t.clock.now-conn.useTime > t.getIdleTimeoutLocked()
		if isUnused || state.isSurplus(conn) {
			conn.session.Drain()
		}
	}
	if peer.id.isClient() || active.isQuiet {
		return
	}
	t.prepareRedialLocked(active)
	age := time.Since(active.startTime)
	if (isInUse || active.stats.StreamCount > 0) && (!active.isOutbound || age >= upgradeDelay) {
		t.startDialLocked(peer, lane, goalDirect)
	}
	if active.isBetweenVoters && (t.self.Compare(peer.id.key) < 0 || age >= standbyDelay) {
		t.startDialLocked(peer, lane, goalStandby)
	}
}

func (p *peer) isUnused() bool {
	for range p.allConnections {
		return false
	}
	return !p.isDialing() && p.waiterCount == 0 && (p.id.isClient() || time.Since(p.lastUseTime) > peerRetention)
}

// NotifyNetworkChange replaces Config.AdvertiseAddresses, closes the
// connections that do not answer a ping promptly, and resets every backoff.
func (t *Transport) NotifyNetworkChange(advertiseAddresses []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := validateAddresses(advertiseAddresses); err != nil {
		t.logger.Error("keeping the previous advertise addresses", "error", err)
	} else {
		t.advertiseAddresses = slices.Clone(advertiseAddresses)
	}
	t.handleNetworkChangeLocked()
}

func (t *Transport) handleNetworkChangeLocked() {
	if !t.isStarted || t.isClosed {
		return
	}
	t.metrics.networkChanges.Inc()
	t.refreshOwnRecordLocked(0)
	now := t.clock.advance()
	for _, peer := range t.peers {
		for conn := range peer.allConnections {
			conn.networkChangeProbe = conn.sendProbe(now, true)
		}
		peer.restartDials()
	}
	t.announceNetworkChangeLocked()
	t.wakeMonitor()
}

func (t *Transport) watchInterfaces(lister interfaceLister) {
	ticker := time.NewTicker(interfacePollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		}
		ips, err := lister.ListLocalIPs()
		t.mutex.Lock()
		if err == nil && !slices.Equal(ips, t.localIPs) {
			t.logger.Info("local addresses changed", "addresses", ips)
			t.localIPs = ips
			t.handleNetworkChangeLocked()
		}
		t.mutex.Unlock()
	}
}
