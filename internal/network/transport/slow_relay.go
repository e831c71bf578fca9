package transport

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A follower leaves a relay that delays its feed. It compares the pings through its circuit with those to another
// relay, which share only its own link. See journal/slow-relays.md.
const (
	circuitPingInterval = 200 * time.Millisecond
	// A circuit is late while its round trip exceeds its lowest by slowRelayDelay, and by referenceFactor times the
	// excess of the round trip to another relay.
	slowRelayDelay  = 50 * time.Millisecond
	referenceFactor = 3
	// The time in which a circuit is late accumulates, and drains lateDrainDivisor times slower. The limit is drawn
	// from one to three times minLateLimit, so that the first followers to leave can relieve the others.
	lateDrainDivisor = 4
	minLateLimit     = 1500 * time.Millisecond
	// For slowRelayMemory, a relay that was left is tried last, and doubles the limit.
	slowRelayMemory   = 2 * time.Minute
	maxLimitDoublings = 4
)

// circuitLateness belongs to one connection. Its times are on the run clock.
type circuitLateness struct {
	lateDuration, lateLimit, lateCheckTime time.Duration
}

// watchesCircuit reports whether conn is a circuit on which this follower has opened streams.
func (p *routePlanner) watchesCircuit(conn *connection) bool {
	return p.hasRole(membership.RoleFollower) && conn.lane == laneData && !conn.isDirect() &&
		conn.stats.LocalStreamCount > 0 && !conn.stats.IsDraining
}

// getExcessDelay returns how much the round trip of the connection exceeds its lowest.
func (c *connection) getExcessDelay(now time.Duration) time.Duration {
	return max(c.stats.RTT, c.getPingAge(now)) - c.stats.MinRTT
}

// leaveSlowRelayLocked runs on each tick. It drains conn, whose users then dial through another relay.
func (p *routePlanner) leaveSlowRelayLocked(conn *connection) {
	if !p.watchesCircuit(conn) || conn.stats.AnsweredPing == 0 {
		return
	}
	now := p.clock.now
	step := min(now-conn.lateCheckTime, tickInterval)
	conn.lateCheckTime = now
	if !p.isCircuitLateLocked(conn) {
		conn.lateDuration = max(0, conn.lateDuration-step/lateDrainDivisor)
		return
	}
	if conn.lateLimit == 0 {
		conn.lateLimit = minLateLimit + rand.N(2*minLateLimit)
	}
	p.forgetSlowRelaysLocked()
	if conn.lateDuration += step; conn.lateDuration < conn.lateLimit<<min(len(p.slowRelayTimes), maxLimitDoublings) {
		return
	}
	p.logger.Info("leaving a slow relay", "relay", conn.relay.ShortString(), "peer", conn.peer.id.key.ShortString(),
		"delay", conn.getExcessDelay(now).Round(time.Millisecond))
	p.slowRelayTimes[conn.relay] = time.Now()
	conn.session.Drain()
}

func (p *routePlanner) isCircuitLateLocked(conn *connection) bool {
	now := p.clock.now
	delay := conn.getExcessDelay(now)
	if delay < slowRelayDelay {
		return false
	}
	for _, key := range p.relays {
		relay := p.peers[peerID{key: key}]
		if relay == nil || key == conn.relay {
			continue
		}
		reference := relay.lanes[laneControl].selectConnection()
		isMeasured := reference != nil && reference.stats.AnsweredPing > 0
		if isMeasured && referenceFactor*reference.getExcessDelay(now) < delay {
			return true
		}
	}
	return false
}

// forgetSlowRelaysLocked precedes each use of slowRelayTimes.
func (p *routePlanner) forgetSlowRelaysLocked() {
	maps.DeleteFunc(p.slowRelayTimes, func(_ identity.Key, leaveTime time.Time) bool {
		return time.Since(leaveTime) >= slowRelayMemory
	})
}

// sortSlowRelaysLastLocked moves the relays that were left to the end of routes, with the latest of them last.
func (p *routePlanner) sortSlowRelaysLastLocked(routes []route) {
	p.forgetSlowRelaysLocked()
	slices.SortStableFunc(routes, func(a, b route) int {
		return p.slowRelayTimes[a.relay].Compare(p.slowRelayTimes[b.relay])
	})
}
