package transport

import (
	"container/list"
	"context"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	// A handshake costs about 1 ms of CPU, so this rate takes an eighth of each core.
	handshakesPerCoreSecond = 125
	// A node that is not on the write path admits fleetHandshakeFactor times that rate, and as many more at a time.
	fleetHandshakeFactor = 2
	handshakeBurst       = 16
	// A handshake that would wait longer than maxAdmissionDelay is told when to retry.
	maxAdmissionDelay = 100 * time.Millisecond
	maxHandshakes     = 256
	// Once maxHandshakes are in progress, one older than this gives way to a new one.
	staleHandshakeAge = 1500 * time.Millisecond
	// Each voter has this many handshakes outside the rate and maxHandshakes.
	maxVoterHandshakes = 16
	// Sockets that have sent no preamble, or were refused. The oldest gives way.
	maxWaitingSockets = 1024
)

// admission bounds the work that a redial storm can cause. See journal/admission.md.
type admission struct {
	limiter *rate.Limiter
	// socketLimit lowers maxWaitingSockets and maxHandshakes on a node with few descriptors.
	socketLimit, handshakeLimit int

	mutex       sync.Mutex
	waiting     list.List // of admittedSocket, oldest first
	handshakes  list.List // likewise
	voterCounts map[Token]int
	// retryTime is the last retry time handed out. Each refusal moves it by one
	// handshake, so that refused dialers return at the rate that will be admitted.
	retryTime time.Time
}

type admittedSocket struct {
	conn      net.Conn
	startTime time.Time
}

func newAdmission(socketLimit int, role membership.Role) *admission {
	coreCount, factor := min(max(runtime.GOMAXPROCS(0), 2), 8), 1
	if role == membership.RoleFollower || role == membership.RoleRelay {
		factor = fleetHandshakeFactor
	}
	return &admission{
		limiter:        rate.NewLimiter(rate.Limit(factor*handshakesPerCoreSecond*coreCount), handshakeBurst),
		handshakeLimit: min(factor*maxHandshakes, socketLimit),
		socketLimit:    socketLimit,
		voterCounts:    map[Token]int{},
	}
}

func (a *admission) pushLocked(sockets *list.List, conn net.Conn) (remove func()) {
	element := sockets.PushBack(admittedSocket{conn, time.Now()})
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		sockets.Remove(element)
	}
}

func closeOldest(sockets *list.List) { sockets.Remove(sockets.Front()).(admittedSocket).conn.Close() }

// addWaiting counts conn as waiting until remove is called.
func (a *admission) addWaiting(conn net.Conn) (remove func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.waiting.Len() >= min(maxWaitingSockets, a.socketLimit) {
		closeOldest(&a.waiting)
	}
	return a.pushLocked(&a.waiting, conn)
}

// admit returns once conn may start its handshake, or returns a refusal.
func (a *admission) admit(ctx context.Context, conn net.Conn, ticket Token, isVoter bool) (release func(), err error) {
	release, delay, err := a.reserve(conn, ticket, isVoter)
	if delay > 0 {
		_ = syncutil.Sleep(ctx, delay)
	}
	return release, err
}

func (a *admission) reserve(conn net.Conn, ticket Token, isVoter bool) (release func(), delay time.Duration, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isVoter && a.voterCounts[ticket] < maxVoterHandshakes {
		a.voterCounts[ticket]++
		return func() {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.voterCounts[ticket]--
		}, 0, nil
	}
	now := time.Now()
	isFull := a.handshakes.Len() >= a.handshakeLimit
	if isFull && now.Sub(a.handshakes.Front().Value.(admittedSocket).startTime) > staleHandshakeAge {
		closeOldest(&a.handshakes)
	}
	if a.handshakes.Len() < a.handshakeLimit {
		reservation := a.limiter.ReserveN(now, 1)
		if delay = reservation.DelayFrom(now); delay <= maxAdmissionDelay {
			return a.pushLocked(&a.handshakes, conn), delay, nil
		}
		reservation.CancelAt(now)
	}
	interval := time.Duration(float64(time.Second) / float64(a.limiter.Limit()))
	retryAfter := min(max(a.retryTime.Sub(now), maxAdmissionDelay)+interval, maxRetryAfter/2)
	a.retryTime = now.Add(retryAfter)
	return nil, 0, newRefusal(ErrBusy, retryAfter, "retry after %v", retryAfter.Round(time.Millisecond))
}
