package transport

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A node of the fleet needs one feed server, and its search dials several. These rules let it complete one handshake
// instead of one with each. See journal/large-fleet.md.

const (
	// stepRoundTrips pass from a step of a dial until the next one, or until the reply on its first stream.
	stepRoundTrips = 3
	// spareDialDelay is the time that the previous feed server gets after an outage, before the others are tried.
	spareDialDelay         = time.Second
	serverHandshakeStagger = 2 * time.Second
	fleetCircuitStagger    = 1200 * time.Millisecond
)

var errDialUnneeded = errors.New("nothing waits for the connection any more")

// IsDialAdvancing reports whether key, or a relay on the way, has answered a dial, and the next answer is not overdue.
// A peer that has told the dialer when to retry its handshake has answered too.
func (t *Transport) IsDialAdvancing(key identity.Key) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isDialAdvancingLocked(key)
}

func (e *endpoint) isDialAdvancingLocked(key identity.Key) bool {
	peer := e.peers[peerID{key: key}]
	return peer != nil && time.Now().Before(peer.nextStepTime)
}

// isFeedServerAnsweringLocked reports whether this leaf is about to have an upstream, and so needs no relay.
func (e *endpoint) isFeedServerAnsweringLocked() bool {
	isAdvancing := func(server *membership.Member) bool { return e.isDialAdvancingLocked(server.Key) }
	return e.hasRole(membership.RoleLeaf) && slices.ContainsFunc(e.members.FeedServers(), isAdvancing)
}

// getHandshakeStagger returns how long the next route waits after a direct attempt has connected. A feed server that
// is slow to answer is probably in a mass redial, which a circuit to it would only add to.
func (r *dialRace) getHandshakeStagger() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isFeedServerLocked(r.peer.id.key) {
		return max(progressFactor*r.delay, serverHandshakeStagger)
	}
	return progressFactor * r.delay
}

func (p *peer) expectDialStep(roundTrip time.Duration) {
	p.nextStepTime = time.Now().Add(min(dialStagger+stepRoundTrips*roundTrip, spareDialDelay))
}

func (d *circuitDialer) expectCircuitStep(relay, target identity.Key) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.getPeerLocked(peerID{key: target}).expectDialStep(d.getPeerLocked(peerID{key: relay}).lastRTT)
}

// mustYield is called before a handshake. If the race has hung, those to all other feed servers have hung too, and
// continue together. Then the dial to a new server waits, and so does that to a relay which the leaf may not need.
func (r *dialRace) mustYield() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasHung := r.sockets.isInOutage || time.Since(r.startTime) >= connectInterval
	return hasHung && (r.isSpareServerLocked() || r.isSpareRelayLocked())
}

func (r *dialRace) yieldAfterOutage(ctx context.Context) error {
	if !r.mustYield() {
		return nil
	}
	return r.yieldToPreviousServer(ctx)
}

// yieldToPreviousServer waits for spareDialDelay, and fails unless the dial is still needed.
func (r *dialRace) yieldToPreviousServer(ctx context.Context) error {
	if err := syncutil.Sleep(ctx, spareDialDelay); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.peer.waiterCount == 0 && !r.peer.lanes[r.lane].isMaintained {
		r.peer.lanes[r.lane].dials[r.goal].abandon()
		return errDialUnneeded
	}
	return nil
}

// isSpareRelayLocked reports whether the peer is a relay, and this leaf of a large fleet probably needs none.
func (r *dialRace) isSpareRelayLocked() bool {
	return r.sockets.wake.redialLimits.prefersDirect() && r.getRoleLocked(r.peer.id.key) == membership.RoleRelay
}

// getRouteStagger returns how long the next route waits after the start of started. A circuit to a busy feed server
// outlasts the usual stagger, and each further relay would cost a leaf of a large fleet two more handshakes.
func (r *dialRace) getRouteStagger(started route) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if started.kind == routeRelayed && r.sockets.wake.redialLimits.IsEnabled && r.isFeedServerLocked(r.peer.id.key) {
		return max(r.delay, fleetCircuitStagger)
	}
	return r.delay
}

// isSpareServerLocked reports whether the peer is a feed server that this process has not used, unlike another.
func (r *dialRace) isSpareServerLocked() bool {
	isServer, hasUsedServer := false, false
	for _, server := range r.members.FeedServers() {
		peer := r.peers[peerID{key: server.Key}]
		isServer = isServer || peer == r.peer
		hasUsedServer = hasUsedServer || peer != nil && !peer.lastContactTime.IsZero()
	}
	return isServer && hasUsedServer && r.goal == goalAny && r.peer.lastContactTime.IsZero()
}
