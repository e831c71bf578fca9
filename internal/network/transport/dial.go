package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// dialGoal is what a dial is for. A lane runs one dial per goal at a time, so
// a direct dial that hangs in a black hole delays no other.
type dialGoal uint8

const (
	goalAny     dialGoal = iota // the lane has no connection
	goalDirect                  // the lane has no direct connection
	goalStandby                 // a lane between voters has only one path
	goalCount
)

const (
	minBackoff        = 20 * time.Millisecond
	maxVoterBackoff   = 250 * time.Millisecond
	maxBackoff        = time.Second
	maxStandbyBackoff = 2 * time.Second
	maxUpgradeBackoff = 5 * time.Second

	// maxOptionalDials bounds the dial-backs and upgrades in progress, except between voters.
	maxOptionalDials = 32
)

type dialState struct {
	cancel        context.CancelFunc // not nil while a dial runs
	failureCount  int                // since the backoff was reset
	totalFailures uint64
	nextTime      time.Time
	err           error // of the last failure
}

func (d *dialState) isRunning() bool { return d.cancel != nil }

// abandon stops a dial unless it has already sent its hello.
func (d *dialState) abandon() {
	if d.isRunning() {
		d.cancel()
	}
}

func (d *dialState) resetBackoff() { d.failureCount, d.nextTime = 0, time.Time{} }

// extendBackoff doubles the delay, up to limit, and jitters it by up to half.
func (d *dialState) extendBackoff(limit, retryAfter time.Duration) {
	delay := min(minBackoff<<min(d.failureCount, 16), limit)
	d.failureCount++
	d.nextTime = time.Now().Add(max(delay/2, retryAfter) + rand.N(delay/2))
}

// peerDialer owns the dialState of every lane: it starts dials, races their routes and backs off after a failure.
type peerDialer struct {
	*endpoint
	addresses         *addressBook
	sockets           *socketDialer
	handshaker        *handshaker
	routes            *routePlanner
	locator           *locator
	seedSearch        *seedSearch
	tls               *authenticator
	circuits          *circuitDialer
	getLoopbackLocked func() *connection

	optionalDialCount int
}

func (d *peerDialer) getMaxBackoffLocked(peer *peer, goal dialGoal) time.Duration {
	isVoterPair := d.isVoterPairLocked(peer.id)
	switch {
	case goal == goalAny && isVoterPair:
		return maxVoterBackoff
	case goal == goalAny:
		return maxBackoff
	case isVoterPair:
		return maxStandbyBackoff
	default:
		return maxUpgradeBackoff
	}
}

// startDialLocked starts a dial if it is needed, none is running and the backoff has passed.
func (d *peerDialer) startDialLocked(peer *peer, lane lane, goal dialGoal) {
	state := &peer.lanes[lane]
	dial := &state.dials[goal]
	if !d.isStarted || d.isClosed || dial.isRunning() || state.hasMet(goal) || time.Now().Before(dial.nextTime) {
		return
	}
	isOptional := goal == goalDirect && !d.isVoterPairLocked(peer.id)
	if isOptional && d.optionalDialCount >= maxOptionalDials ||
		goal != goalAny && len(d.routes.listRoutesLocked(peer, lane, goal)) == 0 {
		dial.extendBackoff(d.getMaxBackoffLocked(peer, goal), 0)
		return
	}
	ctx, cancel := context.WithCancel(d.ctx)
	dial.cancel = cancel
	if isOptional {
		d.optionalDialCount++
	}
	d.tasks.Go(func() {
		defer cancel()
		startTime := time.Now()
		link, err := d.raceRoutes(ctx, peer, lane, goal)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if err == nil && state.hasMet(goal) { // the peer has dialed, or a suspect has answered
			link.Close()
		} else if err == nil {
			peer.lastProofTime = time.Now()
			d.mutex.Unlock()
			err = d.handshaker.completeDial(link, lane)
			d.mutex.Lock()
		}
		dial.cancel = nil
		if isOptional {
			d.optionalDialCount--
		}
		if err != nil && ctx.Err() == nil {
			d.recordDialFailureLocked(peer, lane, goal, err)
			if goal == goalAny && d.sockets.isInOutage && time.Since(startTime) >= maxBackoff {
				dial.nextTime = time.Now() // it has waited longer than any backoff, and the link may return now
			}
		}
		peer.notify()
	})
}

func (d *peerDialer) recordDialFailureLocked(peer *peer, lane lane, goal dialGoal, err error) {
	d.metrics.dialFailures.Inc()
	dial := &peer.lanes[lane].dials[goal]
	dial.extendBackoff(d.getMaxBackoffLocked(peer, goal), getRetryAfter(err))
	if goal == goalAny {
		// These causes need an operator. Each is logged once per run of failures.
		for _, cause := range []error{ErrWrongCluster, ErrVersion, ErrDuplicateKey, ErrWrongKey} {
			if errors.Is(err, cause) && !errors.Is(peer.lastErr, cause) {
				d.logger.Warn("cannot connect", "peer", peer.id.key.ShortString(), "error", err)
			}
		}
		if errors.Is(err, ErrBusy) {
			peer.nextStepTime = dial.nextTime.Add(spareDialDelay)
		}
		peer.lastErr = err
		d.endDetachedLocked(peer, lane, "", err)
	}
	dial.err = err
	dial.totalFailures++
	d.logger.Debug("dial failed", "peer", peer.id.key.ShortString(), "lane", lane.String(), "goal", goal, "error", err)
}

// dialBack dials a peer that wants a connection and may be unable to reach this process.
func (d *peerDialer) dialBack(id peerID, lane lane) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if role := d.getRoleLocked(id.key); !id.isClient() && id.key != d.self && role != 0 && role != membership.RoleClient {
		d.startDialLocked(d.getPeerLocked(id), lane, goalDirect)
	}
}

// getConnection returns the active connection of a lane. If there is none, it dials for goal.
func (d *peerDialer) getConnection(
	ctx context.Context, key identity.Key, lane lane, goal dialGoal,
) (*connection, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return nil, ErrClosed
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// A client that borrows a node's key means the node.
	if key == d.self && !d.hasRole(membership.RoleClient) {
		return d.getLoopbackLocked(), nil
	}
	peer := d.getPeerLocked(peerID{key: key})
	state := &peer.lanes[lane]
	dial := &state.dials[goal]
	for seenFailures := dial.totalFailures; ; {
		if err := d.checkDialableLocked(key); err != nil {
			return nil, err
		}
		if conn := state.selectConnection(); conn != nil && !conn.isSuspect() {
			return conn, nil
		}
		if dial.totalFailures != seenFailures && !errors.Is(dial.err, ErrBusy) {
			return nil, dial.err
		}
		var wakeTime time.Time
		if d.startDialLocked(peer, lane, goal); d.isStarted && !dial.isRunning() {
			wakeTime = dial.nextTime
		}
		if err := d.waitForChangeLocked(ctx, peer, wakeTime); err != nil {
			if peer.lastErr != nil {
				err = fmt.Errorf("%w (last error: %s)", err, peer.lastErr.Error())
			} else if addresses := d.addresses.listLocked(peer); len(addresses) > 0 && isTimeout(err) {
				err = fmt.Errorf("%w (no reply from %s)", err, addresses[0])
			}
			return nil, err
		}
	}
}
