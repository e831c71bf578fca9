package feed

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
)

// An idle leaf sends polls instead of pings. Its upstream answers each with one heartbeat, and otherwise sends only
// changes, and a heartbeat when its cost changes. Neither transport pings. See journal/idle-leaves.md.
const (
	// idleDelay without a change or a ReadIndex request makes a leaf idle. A metered one needs no delay.
	idleDelay        = 20 * time.Second
	idlePollInterval = 5 * time.Second
	// meteredPollInterval, pollTimeout and a redial fit into 30 s.
	meteredPollInterval = 25 * time.Second
	// A relay may close a circuit that is silent for these intervals plus pollTimeout.
	maxRelayedPollInterval         = 21 * time.Second
	maxVersion2RelayedPollInterval = 12 * time.Second
	// pollTimeout lets a cellular radio leave its sleep state. The leaf is then active until the next heartbeat.
	pollTimeout = 2 * time.Second
	// minPollSpacing limits the polls that callers of RefreshStaleness cause.
	minPollSpacing = heartbeatInterval

	// An idle leaf looks for a better upstream less often, because each search costs handshakes.
	maxIdleBackoff    = 64
	maxMeteredBackoff = 1024
	// maxStaleMeteredBackoff keeps two searches from a stale upstream within meteredPollInterval.
	maxStaleMeteredBackoff = 64
	// On a fallback, the factor of a metered leaf grows by 1 in each meteredFallbackStep. So it returns to a feed server
	// within a tenth of the outage, and a long outage costs few searches.
	meteredFallbackStep = 45 * time.Second
)

// idleTracker decides whether a node is idle, and when it polls. It does no I/O.
type idleTracker struct {
	isMetered bool
	changed   chan struct{} // wakes the subscription's writer

	mutex sync.Mutex
	// interval is 0 unless the current subscription allows polls.
	interval     time.Duration
	isLive       bool // as of the last heartbeat
	activityTime time.Time
	isIdle       bool      // as the upstream was last told
	wakeTime     time.Time // when that last became false
	// pollTime is that of the last poll, and nextPollTime of the one that is due.
	pollTime, nextPollTime time.Time
	isAwaitingHeartbeat    bool
}

func newIdleTracker() *idleTracker { return &idleTracker{changed: make(chan struct{}, 1)} }

// update changes the state under the mutex, and wakes the writer.
func (t *idleTracker) update(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	syncutil.Notify(t.changed)
}

func (l *link) allowsPolls() bool {
	return l.receiver.role == membership.RoleLeaf && l.stream.Version() >= version.V3
}

// isToFeedServer implies a large fleet, whose registrations would occupy the relays.
func (l *link) isToFeedServer() bool {
	upstream := l.receiver.getMembers().FindByKey(l.getKey())
	return upstream != nil && upstream.FeedServer
}

// restart makes the node active. l is the stream of a new subscription, or nil at the end of one.
func (t *idleTracker) restart(l *link) {
	interval := t.choosePollInterval(l)
	t.update(func() {
		t.interval, t.activityTime, t.wakeTime = interval, time.Now(), time.Time{}
		t.isLive, t.isIdle, t.isAwaitingHeartbeat = false, false, false
	})
}

func (t *idleTracker) choosePollInterval(l *link) time.Duration {
	switch {
	case l == nil || !l.allowsPolls():
		return 0
	case !t.isMetered:
		return idlePollInterval
	case !l.stream.IsRelayed():
		return meteredPollInterval
	case l.receiver.transport.GetPeerVersion(l.stream.Relay()) >= version.V3:
		return maxRelayedPollInterval
	default:
		return maxVersion2RelayedPollInterval
	}
}

// recordActivity follows a change to the leaf's keys, or a ReadIndex request.
func (t *idleTracker) recordActivity() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.activityTime = time.Now(); t.isIdle {
		syncutil.Notify(t.changed)
	}
}

func (t *idleTracker) observeHeartbeat(isLive bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isLive, t.isAwaitingHeartbeat = isLive, false; t.interval > 0 {
		syncutil.Notify(t.changed)
	}
}

// requestPoll returns since when an earlier poll has been unanswered, or else the present.
func (t *idleTracker) requestPoll() (startTime time.Time) {
	t.update(func() {
		if startTime = t.pollTime; !t.isAwaitingHeartbeat {
			startTime, t.nextPollTime = time.Now(), t.pollTime.Add(minPollSpacing)
		}
	})
	return startTime
}

// getPollInterval returns 0 unless the leaf is idle, or was so recently that it may have had no heartbeat since.
func (t *idleTracker) getPollInterval() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isIdle && time.Since(t.wakeTime) >= pollTimeout {
		return 0
	}
	return t.interval
}

// getMaxSilence returns how much longer than usual the upstream may now send nothing. The reader asks before the
// writer acts on a heartbeat, but the reply to the first poll follows within the usual time.
func (t *idleTracker) getMaxSilence() time.Duration {
	if interval := t.getPollInterval(); interval > 0 {
		return interval + pollTimeout
	}
	return 0
}

// idleStep is what the subscription's writer must do.
type idleStep struct {
	isIdle, isPollDue bool
	// delay is the time until the next step of an idle leaf.
	delay time.Duration
}

// advance takes whether the upstream's stream carries the leaf's entries.
func (t *idleTracker) advance(now time.Time, isFlowing bool) idleStep {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isOverdue := t.isAwaitingHeartbeat && now.Sub(t.pollTime) >= pollTimeout
	isUnused := t.isMetered || now.Sub(t.activityTime) >= idleDelay
	wasIdle := t.isIdle
	if t.isIdle = t.interval > 0 && t.isLive && isFlowing && isUnused && !isOverdue; !t.isIdle {
		if wasIdle {
			t.wakeTime = now
		}
		return idleStep{}
	}
	isPollDue := !wasIdle || !t.isAwaitingHeartbeat && !now.Before(t.nextPollTime)
	if isPollDue {
		t.pollTime, t.nextPollTime, t.isAwaitingHeartbeat = now, now.Add(t.interval), true
	}
	if t.isAwaitingHeartbeat {
		return idleStep{isIdle: true, isPollDue: isPollDue, delay: t.pollTime.Add(pollTimeout).Sub(now)}
	}
	return idleStep{isIdle: true, delay: t.nextPollTime.Sub(now)}
}

// getMaxBackoff returns the limit of the factor between two searches for a better upstream than one of cost, which has
// fed the node for age.
func (t *idleTracker) getMaxBackoff(cost int, isFallback bool, age time.Duration) time.Duration {
	switch isIdle := t.getPollInterval() > 0; {
	case cost >= costStale && isIdle && t.isMetered:
		return maxStaleMeteredBackoff
	case isFallback && t.isMetered:
		return min(max(age/meteredFallbackStep, maxFallbackBackoff), maxMeteredBackoff)
	case isFallback:
		return maxFallbackBackoff
	case isIdle && t.isMetered:
		return maxMeteredBackoff
	case isIdle && cost < costStale:
		return maxIdleBackoff
	default:
		return maxImprovementBackoff
	}
}

// keepAlive is the part of a subscription's writer that sends either pings or polls.
type keepAlive struct {
	*link
	pings   pinger
	wasIdle bool
}

// sendIfDue returns the delay before its next call.
func (k *keepAlive) sendIfDue() (time.Duration, error) {
	r, now := k.receiver, time.Now()
	step := r.idle.advance(now, k.isFlowing())
	if step.isIdle != k.wasIdle {
		k.wasIdle, k.pings.dueTime = step.isIdle, now
		r.transport.SetWakeable(true) // until the subscription ends
	}
	// A read cannot wait pollTimeout to find that the connection is dead.
	k.stream.SetQuiet(step.isIdle && !r.reads.hasRequestsInFlight())
	switch {
	case step.isPollDue:
		position := r.replica.store.Position()
		request := poll{
			clock: r.freshness.getClock(), raftIndex: position.RaftIndex, logIndex: position.LogIndex,
			interval: r.idle.getPollInterval(), staleness: r.freshness.getStaleness(),
		}
		return step.delay, k.conn.WriteMessage(messagePoll, request.encode())
	case step.isIdle:
		return step.delay, nil
	default:
		return k.pings.sendIfDue()
	}
}

// RefreshStaleness makes an idle leaf poll if its staleness exceeds two thirds of limit. If it exceeds limit, the
// call waits for the reply until the poll is timeout old. It returns the staleness then, and on any other node at once.
func (s *Subscriber) RefreshStaleness(ctx context.Context, limit, timeout time.Duration) time.Duration {
	r := s.receiver
	_, _, advanced := r.freshness.getFreshTime()
	staleness := s.GetStaleness()
	if staleness <= limit/3*2 || s.GetUnpolledTime() == 0 {
		return staleness
	}
	pollTime := r.idle.requestPoll()
	if staleness <= limit {
		return staleness
	}
	select {
	case <-advanced:
	case <-time.After(time.Until(pollTime.Add(timeout))):
	case <-ctx.Done():
	}
	return s.GetStaleness()
}

// GetUnpolledTime returns the part of the staleness that only means that an idle leaf has not asked. It is 0 on any
// other node, and once the upstream has said that it is stale.
func (s *Subscriber) GetUnpolledTime() time.Duration {
	r := s.receiver
	r.mutex.Lock()
	hasCurrentUpstream := r.detachTime.IsZero()
	r.mutex.Unlock()
	if !hasCurrentUpstream {
		return 0
	}
	return r.idle.getMaxSilence()
}
