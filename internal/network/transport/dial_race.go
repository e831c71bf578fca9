package transport

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
)

// Slow replies may mean overload, so a race adds attempts sparingly. See journal/admission.md.
const (
	dialTimeout = 5 * time.Second
	// upgradeTimeout bounds a dial that only looks for a direct path.
	upgradeTimeout = 2500 * time.Millisecond
	// The next route starts when the last one fails, or after dialStagger and two
	// round trips. It waits progressFactor times as long once the last one has made progress.
	dialStagger    = 150 * time.Millisecond
	progressFactor = 2
	// Routes that have failed start again after each retryInterval, while others are pending.
	retryInterval = time.Second
	// A circuit that finishes first waits two round trips, up to maxCircuitDelay, for a
	// dial-back or a dial to a newly learned address. Streams would otherwise start on it only to move.
	maxCircuitDelay = 200 * time.Millisecond
)

type attemptResult struct {
	route route
	link  *link
	err   error
}

// dialRace is one dial. Its attempts share the fields above the maps.
type dialRace struct {
	*peerDialer
	peer        *peer
	lane        lane
	goal        dialGoal
	startTime   time.Time
	delay       time.Duration // the stagger
	results     chan attemptResult
	progressed  chan struct{} // a direct attempt has connected
	circuitSlot chan struct{} // held by the circuit that is being set up
	timeout     *time.Timer   // ends the race
	extendOnce  sync.Once

	started       map[route]bool
	pendingCounts map[route]int
}

// raceRoutes returns the first link on which peer proves its key. No loser has
// sent a hello, so the peer never counts on a connection that is then abandoned.
func (d *peerDialer) raceRoutes(ctx context.Context, peer *peer, lane lane, goal dialGoal) (*link, error) {
	d.mutex.Lock()
	r := &dialRace{
		peerDialer: d, peer: peer, lane: lane, goal: goal, delay: dialStagger + min(2*peer.lastRTT, 250*time.Millisecond),
		results: make(chan attemptResult), progressed: make(chan struct{}, 1), circuitSlot: make(chan struct{}, 1),
		started: map[route]bool{}, pendingCounts: map[route]int{}, startTime: time.Now(),
	}
	d.mutex.Unlock()
	timeout := dialTimeout
	if goal == goalDirect {
		timeout = upgradeTimeout
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.timeout = time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer r.timeout.Stop()
	return r.run(ctx, &attempts)
}

func (r *dialRace) run(ctx context.Context, attempts *sync.WaitGroup) (*link, error) {
	failures := &dialError{}
	retry, retryCount := time.NewTicker(retryInterval), 0
	defer retry.Stop()
	var stagger <-chan time.Time // nil when the next route may start
	for {
		r.mutex.Lock()
		routes, changed, wasRelayed := r.routes.listRoutesLocked(r.peer, r.lane, r.goal), r.peer.changed, r.peer.wasRelayed
		r.mutex.Unlock()

		index := slices.IndexFunc(routes, func(candidate route) bool { return !r.started[candidate] })
		if index < 0 && len(r.pendingCounts) == 0 {
			return nil, failures
		}
		if index >= 0 && (stagger == nil || routes[index].kind == routeDialBack) {
			next := routes[index]
			r.started[next] = true
			r.pendingCounts[next]++
			failures.record(next, context.DeadlineExceeded)
			attempts.Go(func() { r.runAttempt(ctx, next) })
			// A lookup is cheap, so it holds up the rest only when it is the first route.
			isLikely := next.kind == routeRelayed || next.kind == routeLocal || next.kind == routeDirect && !wasRelayed
			if isLikely || next.kind == routeLookup && index == 0 {
				stagger = time.After(r.getRouteStagger(next))
			}
			continue
		}

		select {
		case result := <-r.results:
			if result.link != nil {
				return result.link, nil
			}
			if errors.Is(result.err, ErrBusy) { // every other route leads to the same process
				return nil, result.err
			}
			if ctx.Err() == nil {
				failures.record(result.route, result.err)
			}
			if r.pendingCounts[result.route]--; r.pendingCounts[result.route] == 0 {
				delete(r.pendingCounts, result.route)
			}
			stagger = nil
		case <-r.progressed:
			stagger = time.After(r.getHandshakeStagger())
		case <-stagger:
			stagger = nil
		case <-retry.C:
			if retryCount++; !r.prepareRetries(retryCount) {
				return nil, failures
			}
		case <-changed:
		case <-ctx.Done():
			return nil, failures
		}
	}
}

// prepareRetries lets routes start again, and reports whether the dial is still of use.
func (r *dialRace) prepareRetries(retryCount int) bool {
	if r.goal != goalAny {
		return true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A direct attempt that began in a black hole backs off inside TCP, and would be
	// slow to notice the repair. One parallel attempt is added, or one a second between voters.
	hedgesDirect := retryCount == 2 || r.isVoterPairLocked(r.peer.id)
	maps.DeleteFunc(r.started, func(started route, _ bool) bool {
		return r.pendingCounts[started] == 0 || started.kind == routeDirect && hedgesDirect
	})
	return r.peer.waiterCount > 0 || r.peer.lanes[r.lane].isMaintained || time.Since(r.peer.lastUseTime) < retryInterval
}

func (r *dialRace) runAttempt(ctx context.Context, attempted route) {
	result := attemptResult{route: attempted}
	switch attempted.kind {
	case routeDirect:
		startTime := time.Now()
		result.link, result.err = r.attemptDirect(ctx, attempted.address)
		// An attempt that has only lost the race says nothing about its path.
		if result.err != nil && (ctx.Err() == nil || time.Since(startTime) >= retryInterval) {
			recordHandshakeFailure(r.config.Network, attempted.address, startTime, result.err)
		}
	case routeRelayed:
		result.link, result.err = r.attemptCircuit(ctx, attempted.relay)
	case routeLocal:
		result.link, result.err = r.attemptLocal(ctx)
	case routeLookup:
		r.locator.lookUpAddresses(ctx, r.peer.id.key)
	case routeDialBack:
		r.mutex.Lock()
		if conn := r.peer.selectAnyConnection(); conn != nil {
			conn.sendNotice(messageDialBack, []byte{byte(r.lane)})
		}
		r.mutex.Unlock()
		_ = syncutil.Sleep(ctx, retryInterval*9/10) // the inbound connection ends the race
	}
	select {
	case r.results <- result:
	case <-ctx.Done():
		if result.link != nil {
			result.link.Close()
		}
	}
}

func (r *dialRace) attemptDirect(ctx context.Context, address string) (*link, error) {
	raw, roundTrip, err := r.connectDirect(ctx, address)
	if err == nil && r.mustYield() {
		raw.Close() // the sockets of a fleet would exceed maxWaitingSockets, and evict each other before the delay ends
		if err = r.yieldToPreviousServer(ctx); err == nil {
			raw, roundTrip, err = r.connectDirect(ctx, address)
		}
	}
	if err != nil {
		return nil, err
	}
	link, err := r.authenticateInTurn(ctx, raw, roundTrip)
	if err != nil {
		r.recordDialStep(0) // no answer follows
		r.seedSearch.querySuccessor(ctx, address, err)
		return nil, err
	}
	r.recordDialStep(min(roundTrip, link.rtt)) // either may include a retransmission
	link.address = address
	return link, nil
}

func (r *dialRace) connectDirect(ctx context.Context, address string) (net.Conn, time.Duration, error) {
	startTime := time.Now()
	raw, err := r.sockets.connect(ctx, address)
	r.recordConnectResult(r.peer, address, err)
	if err != nil {
		return nil, 0, err
	}
	roundTrip := time.Since(startTime)
	if r.goal == goalAny && roundTrip >= retryInterval { // the handshake takes as long again
		r.extendOnce.Do(func() { r.timeout.Reset(dialTimeout) })
	}
	r.recordDialStep(roundTrip)
	syncutil.Notify(r.progressed)
	return raw, roundTrip, nil
}

// authenticateInTurn passes the handshakeGate of a client first, unless a transfer is waiting for the connection.
func (r *dialRace) authenticateInTurn(
	ctx context.Context, raw net.Conn, roundTrip time.Duration,
) (dialed *link, err error) {
	r.mutex.Lock()
	isResuming := slices.ContainsFunc(r.peer.lanes[r.lane].connections, (*connection).isResumable)
	r.mutex.Unlock()
	if r.hasRole(membership.RoleClient) && !isResuming {
		postponeNextRoute := func() { syncutil.Notify(r.progressed) }
		release, err := r.handshakeGate.acquire(ctx, roundTrip, r.delay, postponeNextRoute)
		if err != nil {
			raw.Close()
			return nil, err
		}
		defer func() { release(dialed) }()
	}
	defer r.sockets.watchHandshake(raw)()
	return r.tls.authenticate(ctx, raw, nil, r.peer.id.key)
}

func (r *dialRace) recordDialStep(roundTrip time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.peer.lastDialStep = DialStep{EndTime: time.Now(), RoundTrip: roundTrip}
	r.peer.expectDialStep(roundTrip)
}

func (r *dialRace) attemptCircuit(ctx context.Context, relay identity.Key) (*link, error) {
	// Any other failure may mean only that the relay has restarted and lost its reservations.
	if reserved, err := r.attemptReservedCircuit(ctx, relay); err == nil || errors.Is(err, ErrBusy) {
		return reserved, err
	}
	control, err := r.getConnection(ctx, relay, laneControl, goalAny)
	if err != nil {
		return nil, err
	}
	return r.runInCircuitSlot(ctx, dialStagger+4*control.session.GetStats().RTT, func() (*link, error) {
		return r.circuits.dialCircuit(ctx, relay, r.peer.id.key, r.lane, r.yieldAfterOutage)
	})
}

// runInCircuitSlot staggers dial by up to maxWait behind a circuit that is already being
// set up. Otherwise two that waited for their relays' connections would start together.
func (r *dialRace) runInCircuitSlot(ctx context.Context, maxWait time.Duration, dial func() (*link, error)) (link *link, err error) {
	select {
	case r.circuitSlot <- struct{}{}:
		defer func() {
			if err != nil {
				<-r.circuitSlot
			}
		}()
	case <-time.After(maxWait):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	link, err = dial()
	r.mutex.Lock()
	expectsDirect := r.goal == goalAny && !r.config.RelayOnly && !r.peer.wasRelayed &&
		len(r.addresses.listLocked(r.peer)) > 0
	r.mutex.Unlock()
	if err == nil && expectsDirect {
		_ = syncutil.Sleep(ctx, min(2*link.rtt, maxCircuitDelay))
	}
	return link, err
}
