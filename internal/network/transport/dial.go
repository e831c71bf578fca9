package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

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

func (t *Transport) getMaxBackoffLocked(peer *peer, goal dialGoal) time.Duration {
	isVoterPair := t.isVoterPairLocked(peer.id)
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
func (t *Transport) startDialLocked(peer *peer, lane lane, goal dialGoal) {
	state := &peer.lanes[lane]
	dial := &state.dials[goal]
	if !t.isStarted || t.isClosed || dial.isRunning() || state.hasMet(goal) || time.Now().Before(dial.nextTime) {
		return
	}
	isOptional := goal == goalDirect && !t.isVoterPairLocked(peer.id)
	if isOptional && t.optionalDialCount >= maxOptionalDials || goal != goalAny && len(t.listRoutesLocked(peer, lane, goal)) == 0 {
		dial.extendBackoff(t.getMaxBackoffLocked(peer, goal), 0)
		return
	}
	ctx, cancel := context.WithCancel(t.ctx)
	dial.cancel = cancel
	if isOptional {
		t.optionalDialCount++
	}
	t.tasks.Go(func() {
		defer cancel()
		startTime := time.Now()
		link, err := t.raceRoutes(ctx, peer, lane, goal)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if err == nil && state.hasMet(goal) { // the peer has dialed, or a suspect has answered
			link.Close()
		} else if err == nil {
			peer.lastProofTime = time.Now()
			t.mutex.Unlock()
			err = t.completeDial(link, lane)
			t.mutex.Lock()
		}
		dial.cancel = nil
		if isOptional {
			t.optionalDialCount--
		}
		if err != nil && ctx.Err() == nil {
			t.recordDialFailureLocked(peer, lane, goal, err)
			if goal == goalAny && t.isInOutage && time.Since(startTime) >= dialTimeout {
				dial.nextTime = time.Now() // it has waited longer than any backoff, and the link may return now
			}
		}
		peer.notify()
	})
}

func (t *Transport) recordDialFailureLocked(peer *peer, lane lane, goal dialGoal, err error) {
	t.metrics.dialFailures.Inc()
	dial := &peer.lanes[lane].dials[goal]
	dial.extendBackoff(t.getMaxBackoffLocked(peer, goal), getRetryAfter(err))
	if goal == goalAny {
		// These causes need an operator. Each is logged once per run of failures.
		for _, cause := range []error{ErrWrongCluster, ErrVersion, ErrDuplicateKey, ErrWrongKey} {
			if errors.Is(err, cause) && !errors.Is(peer.lastErr, cause) {
				t.logger.Warn("cannot connect", "peer", peer.id.key.ShortString(), "error", err)
			}
		}
		if errors.Is(err, ErrBusy) {
			peer.nextStepTime = dial.nextTime.Add(spareDialDelay)
		}
		peer.lastErr = err
		t.endDetachedLocked(peer, lane, "", err)
	}
	dial.err = err
	dial.totalFailures++
	t.logger.Debug("dial failed", "peer", peer.id.key.ShortString(), "lane", lane.String(), "goal", goal, "error", err)
}

// dialBack dials a peer that wants a connection and may be unable to reach this process.
func (t *Transport) dialBack(id peerID, lane lane) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if role := t.getRoleLocked(id.key); !id.isClient() && id.key != t.self && role != 0 && role != membership.RoleClient {
		t.startDialLocked(t.getPeerLocked(id), lane, goalDirect)
	}
}
