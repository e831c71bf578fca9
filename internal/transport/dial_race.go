package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
)

const (
	dialTimeout = 5 * time.Second
	// The next route starts when the last one fails, or after dialStagger and two round trips.
	dialStagger = 150 * time.Millisecond
	// Every route starts again after hedgeInterval while older attempts go on. So
	// a dial that began in a black hole does not outlast it, and a slow path still finishes.
	hedgeInterval = time.Second
	// A circuit that finishes first waits two round trips, up to maxCircuitDelay, for a
	// dial-back or a dial to a newly learned address. Streams would otherwise start on it only to move.
	maxCircuitDelay = 200 * time.Millisecond
)

type routeKind uint8

const (
	routeDirect   routeKind = iota
	routeRelayed            // a circuit; it also asks the peer to dial back
	routeLookup             // yields no connection, but may add direct routes
	routeDialBack           // asks, on the other lane, to be dialed
)

type route struct {
	kind    routeKind
	address string
	relay   identity.Key
}

func (r route) String() string {
	return [...]string{r.address, "relay " + r.relay.ShortString(), "address lookup", "dial-back"}[r.kind]
}

// listRoutesLocked returns the ways to reach peer, most promising first.
func (t *Transport) listRoutesLocked(peer *peer, lane lane, goal dialGoal) []route {
	key := peer.id.key
	isRelay := t.getRoleLocked(key) == membership.RoleRelay
	allowsDirect := goal != goalStandby && (isRelay || !t.config.RelayOnly)
	var direct, relayed []route
	if allowsDirect {
		for _, address := range t.listAddressesLocked(peer) {
			direct = append(direct, route{kind: routeDirect, address: address})
		}
	}
	if goal == goalDirect {
		return direct
	}
	if !isRelay {
		for _, relay := range sortByRendezvous(t.relays, key) {
			if goal == goalAny || peer.lanes[lane].findPath(relay) == nil {
				relayed = append(relayed, route{kind: routeRelayed, relay: relay})
			}
		}
		// A relay that is known to be down would hold up the race for a whole stagger.
		slices.SortStableFunc(relayed, func(a, b route) int { return t.getRelayPenaltyLocked(a.relay) - t.getRelayPenaltyLocked(b.relay) })
	}
	if !allowsDirect {
		return relayed
	}

	fallback := []route{{kind: routeLookup}}
	if t.listener != nil && peer.selectAnyConnection() != nil {
		fallback = append(fallback, route{kind: routeDialBack})
	}
	if len(direct) == 0 && t.records[key] == nil {
		return slices.Concat(fallback, relayed)
	}
	// A relay comes second, so that a long list of dead addresses does not delay it.
	firstDirect, firstRelayed := min(len(direct), 1), min(len(relayed), 1)
	return slices.Concat(direct[:firstDirect], relayed[:firstRelayed], fallback, direct[firstDirect:], relayed[firstRelayed:])
}

func (t *Transport) getRelayPenaltyLocked(relay identity.Key) int {
	if peer := t.peers[peerID{key: relay}]; peer != nil {
		if conn := peer.lanes[laneControl].selectConnection(); conn == nil && peer.lastErr != nil || conn != nil && conn.isStalled.Load() {
			return 1
		}
	}
	return 0
}

type attemptResult struct {
	route route
	link  *link
	err   error
}

// raceRoutes returns the first link on which peer proves its key. No loser has
// sent a hello, so the peer never counts on a connection that is then abandoned.
func (t *Transport) raceRoutes(ctx context.Context, peer *peer, lane lane, goal dialGoal) (*link, error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()

	results := make(chan attemptResult)
	failures := &dialError{}
	started := map[route]bool{}
	pendingCount := 0
	hedge := time.NewTicker(hedgeInterval)
	defer hedge.Stop()
	var stagger <-chan time.Time // nil when the next route may start
	for {
		t.mutex.Lock()
		routes, changed := t.listRoutesLocked(peer, lane, goal), peer.changed
		delay, wasRelayed := dialStagger+min(2*peer.lastRTT, hedgeInterval/4), peer.wasRelayed
		t.mutex.Unlock()

		index := slices.IndexFunc(routes, func(candidate route) bool { return !started[candidate] })
		if index < 0 && pendingCount == 0 {
			return nil, failures
		}
		if index >= 0 && (stagger == nil || routes[index].kind == routeDialBack) {
			next := routes[index]
			started[next] = true
			pendingCount++
			failures.record(next, context.DeadlineExceeded)
			attempts.Go(func() {
				link, err := t.attemptRoute(ctx, peer, lane, next)
				select {
				case results <- attemptResult{next, link, err}:
				case <-ctx.Done():
					if link != nil {
						link.Close()
					}
				}
			})
			// A lookup is cheap, so it holds up the rest only when it is the first hope.
			if next.kind == routeRelayed || next.kind == routeDirect && !wasRelayed || next.kind == routeLookup && index == 0 {
				stagger = time.After(delay)
			}
			continue
		}

		select {
		case result := <-results:
			if result.link != nil {
				return result.link, nil
			}
			if errors.Is(result.err, ErrBusy) { // every other route leads to the same process
				return nil, result.err
			}
			if ctx.Err() == nil {
				failures.record(result.route, result.err)
			}
			pendingCount--
			stagger = nil
		case <-stagger:
			stagger = nil
		case <-hedge.C:
			if index < 0 {
				clear(started)
			}
		case <-changed:
		case <-ctx.Done():
			return nil, failures
		}
	}
}

func (t *Transport) attemptRoute(ctx context.Context, peer *peer, lane lane, route route) (*link, error) {
	switch route.kind {
	case routeRelayed:
		link, err := t.dialCircuit(ctx, route.relay, peer.id.key, lane)
		t.mutex.Lock()
		expectsDirect := !t.config.RelayOnly && !peer.wasRelayed && len(t.listAddressesLocked(peer)) > 0
		t.mutex.Unlock()
		if err == nil && expectsDirect {
			sleep(ctx, min(2*link.rtt, maxCircuitDelay))
		}
		return link, err
	case routeLookup:
		t.lookUpAddresses(ctx, peer.id.key)
		return nil, nil
	case routeDialBack:
		t.mutex.Lock()
		if conn := peer.selectAnyConnection(); conn != nil {
			conn.sendNotice(messageDialBack, []byte{byte(lane)})
		}
		t.mutex.Unlock()
		sleep(ctx, hedgeInterval*9/10) // the inbound connection ends the race
		return nil, nil
	}
	raw, err := t.config.Network.Dial(ctx, route.address)
	if err != nil {
		return nil, err
	}
	link, err := t.authenticate(ctx, raw, nil, peer.id.key)
	if err == nil {
		link.address = route.address
	}
	return link, err
}

// sleep returns after duration, or when ctx ends.
func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// dialError holds the latest failure of each route.
type dialError struct{ failures []attemptResult }

func (e *dialError) record(failed route, err error) {
	if failed.kind != routeDirect && failed.kind != routeRelayed {
		return
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = errNoReply // a caller must not take it for the end of its own context
	}
	index := slices.IndexFunc(e.failures, func(failure attemptResult) bool { return failure.route == failed })
	if index < 0 {
		e.failures = append(e.failures, attemptResult{route: failed, err: err})
	} else if !errors.Is(err, errNoReply) {
		e.failures[index].err = err
	}
}

var errNoReply = errors.New("no reply")

func (e *dialError) Error() string {
	if len(e.failures) == 0 {
		return fmt.Sprintf("%v: no address or relay is known", ErrUnreachable)
	}
	var texts []string
	for _, failure := range e.failures {
		texts = append(texts, fmt.Sprintf("%v: %v", failure.route, failure.err))
	}
	return fmt.Sprintf("%v: %s", ErrUnreachable, strings.Join(texts, "; "))
}

// Unwrap exposes what relays said only if there was no direct route. A relay
// with an old member list must not make a peer that is down look like a refusal.
func (e *dialError) Unwrap() []error {
	hasDirect := slices.ContainsFunc(e.failures, func(failure attemptResult) bool { return failure.route.kind == routeDirect })
	causes := []error{ErrUnreachable}
	for _, failure := range e.failures {
		if failure.route.kind == routeDirect || !hasDirect {
			causes = append(causes, failure.err)
		}
	}
	return causes
}
