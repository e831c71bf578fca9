package transport

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

type routeKind uint8

const (
	routeDirect   routeKind = iota
	routeRelayed            // a circuit; it also asks the peer to dial back
	routeLookup             // yields no connection, but may add direct routes
	routeDialBack           // asks, on the other lane, to be dialed
	routeLocal              // the local socket of a leaf on this machine
)

type route struct {
	kind    routeKind
	address string
	relay   identity.Key
}

func (r route) String() string {
	return [...]string{r.address, "relay " + r.relay.ShortString(), "address lookup", "dial-back", "local socket"}[r.kind]
}

// routePlanner orders the addresses and relays that a dial tries.
type routePlanner struct {
	*endpoint
	addresses *addressBook
	sockets   *socketDialer
	wake      *wakeTracker

	slowRelayTimes map[identity.Key]time.Time // when this process left each
}

// listRoutesLocked returns the ways to reach peer, most promising first.
func (p *routePlanner) listRoutesLocked(peer *peer, lane lane, goal dialGoal) []route {
	key := peer.id.key
	isRelay := p.getRoleLocked(key) == membership.RoleRelay
	allowsDirect := goal != goalStandby && (isRelay || !p.config.RelayOnly)
	var direct, relayed []route
	if allowsDirect {
		for _, address := range p.addresses.listLocked(peer) {
			direct = append(direct, route{kind: routeDirect, address: address})
		}
	}
	if goal == goalDirect || len(direct) > 0 && p.wake.avoidsRelaysLocked(key) {
		return direct
	}
	if !isRelay {
		for _, relay := range p.listCircuitRelaysLocked(peer) {
			if goal == goalAny || peer.lanes[lane].findPath(relay) == nil {
				relayed = append(relayed, route{kind: routeRelayed, relay: relay})
			}
		}
		// The peer is registered at the first two. Voters keep the order, so that both use the same relay.
		// A relay in the peer's site adds no detour, however near the other is.
		isOrderFixed := len(relayed) < 2 || p.isVoterPairLocked(peer.id) || p.isSameSiteLocked(relayed[0].relay, key)
		if !isOrderFixed && p.isRelayNearerLocked(relayed[1].relay, relayed[0].relay) {
			relayed[0], relayed[1] = relayed[1], relayed[0]
		}
		p.sortSlowRelaysLastLocked(relayed)
		// A relay that is known to be down would hold up the race for a whole stagger.
		slices.SortStableFunc(relayed, func(a, b route) int {
			return p.getRelayPenaltyLocked(a.relay) - p.getRelayPenaltyLocked(b.relay)
		})
	}
	if !allowsDirect {
		return relayed
	}

	fallback := []route{{kind: routeLookup}}
	if p.listener != nil && peer.selectAnyConnection() != nil {
		fallback = append(fallback, route{kind: routeDialBack})
	}
	var local []route
	if p.hasLocalRouteLocked(key) {
		local = []route{{kind: routeLocal}}
	}
	if len(direct) == 0 && p.addresses.records[key] == nil {
		return slices.Concat(local, fallback, relayed)
	}
	// A relay comes second, so that a long list of dead addresses does not delay it.
	firstDirect, firstRelayed := min(len(direct), 1), min(len(relayed), 1)
	return slices.Concat(local, direct[:firstDirect], relayed[:firstRelayed], fallback,
		direct[firstDirect:], relayed[firstRelayed:])
}

// isRelayNearerLocked ignores a small difference, so that equally near relays share the load.
func (p *routePlanner) isRelayNearerLocked(relay, other identity.Key) bool {
	const minDifference = 5 * time.Millisecond
	getRTT := func(key identity.Key) time.Duration {
		if peer := p.peers[peerID{key: key}]; peer != nil {
			if conn := peer.selectAnyConnection(); conn != nil {
				return conn.session.GetStats().RTT
			}
		}
		return 0
	}
	rtt := getRTT(relay)
	return rtt > 0 && rtt+minDifference < getRTT(other)
}

func (p *routePlanner) getRelayPenaltyLocked(relay identity.Key) int {
	if !p.sockets.hasWorkingConnectionLocked() { // the fault is probably on this side
		return 0
	}
	if peer := p.peers[peerID{key: relay}]; peer != nil {
		conn := peer.lanes[laneControl].selectConnection()
		// If only newer connections work, this side's address has probably changed.
		isSilent := conn != nil && conn.isStalled.Load() &&
			p.sockets.hasOlderWorkingConnectionLocked(p.clock.now-conn.receiveTime)
		if isSilent || conn == nil && peer.lastErr != nil {
			return 1
		}
	}
	return 0
}

// dialError holds the latest failure of each route.
type dialError struct{ failures []attemptResult }

func (e *dialError) record(failed route, err error) {
	if errors.Is(err, errNoLocalSocket) { // most clients are on another machine
		e.failures = slices.DeleteFunc(e.failures, func(failure attemptResult) bool { return failure.route == failed })
		return
	}
	if failed.kind == routeLookup || failed.kind == routeDialBack {
		return
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = ErrNoReply // a caller must not take it for the end of its own context
	}
	index := slices.IndexFunc(e.failures, func(failure attemptResult) bool { return failure.route == failed })
	if index < 0 {
		e.failures = append(e.failures, attemptResult{route: failed, err: err})
	} else if !errors.Is(err, ErrNoReply) {
		e.failures[index].err = err
	}
}

// ErrNoReply is the timeout of one route.
var ErrNoReply = errors.New("no reply")

// Unwrap exposes what relays said only if there was no direct route, and their rejection of
// this process only if it is unanimous. A relay with an old member list or another
// cluster ID must not make a peer that is down look like a refusal.
func (e *dialError) Unwrap() []error {
	hasDirect := slices.ContainsFunc(e.failures, func(failure attemptResult) bool { return failure.route.kind == routeDirect })
	isDisputed := func(err, rejection error) bool {
		return errors.Is(err, rejection) && slices.ContainsFunc(e.failures, func(other attemptResult) bool { return !errors.Is(other.err, rejection) })
	}
	causes := []error{ErrUnreachable}
	for _, failure := range e.failures {
		if failure.route.kind == routeDirect || !hasDirect && !isDisputed(failure.err, ErrWrongCluster) && !isDisputed(failure.err, ErrNotMember) {
			causes = append(causes, failure.err)
		}
	}
	return causes
}
