package transport

import (
	"context"
	"net"
	"sync"
	"time"
)

// A node whose own link is down sees only silence, and nothing tells it when the link returns.
// So while no connection works it keeps sending fresh SYNs, blames no peer, and takes the first
// sign of life for a network change. See journal/roaming.md.
const (
	// connectInterval separates the TCP connects to one address. TCP's own retransmissions back
	// off to several seconds, and come from an address that the node may have lost.
	connectInterval = 500 * time.Millisecond
	// minOutageDuration is how long a connect must hang to prove an outage, and not just a slow path.
	minOutageDuration = time.Second
)

type outageState struct {
	// isCutOff means that every connection is stalled or suspect, or that there is none.
	isCutOff bool
	// isInOutage means that a connect has hung since then too.
	isInOutage     bool
	networkChanged chan struct{} // closed and replaced at each change
	lastChangeTime time.Time
	lastRepeatTime time.Time // see tryRepeatConnect
}

// NetworkChanged returns a channel that is closed at the next sign that dials which failed
// earlier may now succeed: an address change, the end of a sleep, or the end of an outage.
func (t *Transport) NetworkChanged() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.networkChanged
}

func (t *Transport) announceNetworkChangeLocked() {
	t.lastChangeTime = time.Now()
	close(t.networkChanged)
	t.networkChanged = make(chan struct{})
}

func (t *Transport) hasWorkingConnectionLocked() bool { return t.hasOlderWorkingConnectionLocked(0) }

// hasOlderWorkingConnectionLocked counts only the connections whose age is at least minAge.
func (t *Transport) hasOlderWorkingConnectionLocked(minAge time.Duration) bool {
	for _, peer := range t.peers {
		for conn := range peer.allConnections {
			isWorking := !conn.isStalled.Load() && !conn.isSuspect() && !conn.isLocal() // a local one survives an outage
			if isWorking && time.Since(conn.startTime) >= minAge {
				return true
			}
		}
	}
	return false
}

func (t *Transport) detectOutageLocked() {
	t.isCutOff = !t.hasWorkingConnectionLocked()
	if t.isInOutage && !t.isCutOff {
		t.isInOutage = false
		for _, peer := range t.peers {
			peer.resetBackoff()
		}
		t.announceNetworkChangeLocked()
	}
}

// recordHungConnect reports whether there is an outage.
func (t *Transport) recordHungConnect(duration time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isCutOff && duration >= minOutageDuration {
		t.isInOutage = true
	}
	return t.isInOutage
}

type connectResult struct {
	conn net.Conn
	err  error
}

// connect opens a socket to address. It adds an attempt after each connectInterval of an outage,
// and one at its end. A repeat replaces the one before it; the first stays, for a slow path.
func (t *Transport) connect(ctx context.Context, address string) (net.Conn, error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan connectResult)
	startAttempt := func() context.CancelFunc {
		ctx, cancel := context.WithCancel(ctx)
		attempts.Go(func() { t.runConnectAttempt(ctx, address, results) })
		return cancel
	}
	t.mutex.Lock()
	if t.isInOutage {
		t.detectOutageLocked() // an outage that is already over must not cause a repeat at the monitor's next tick
	}
	networkChanged := (<-chan struct{})(t.networkChanged)
	startTime := time.Now()
	// A short outage can end before it is recognized, if a later connect succeeds. This one then needs
	// a repeat, unless a recent network change explains the cut-off.
	needsRepeat := t.isCutOff && time.Since(t.lastChangeTime) > dialTimeout
	t.mutex.Unlock()
	startAttempt()
	cancelRepeat := func() {}
	ticker := time.NewTicker(connectInterval)
	defer ticker.Stop()
	for {
		select {
		case result := <-results:
			return result.conn, result.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-networkChanged:
			networkChanged = t.NetworkChanged()
			startAttempt()
		case <-ticker.C:
			duration := time.Since(startTime)
			isInOutage := t.recordHungConnect(duration)
			if (isInOutage || needsRepeat && duration >= minOutageDuration) && t.tryRepeatConnect(address) {
				needsRepeat = false
				cancelRepeat()
				cancelRepeat = startAttempt()
			}
		}
	}
}

// runConnectAttempt reports nothing once ctx has ended.
func (t *Transport) runConnectAttempt(ctx context.Context, address string, results chan<- connectResult) {
	conn, err := t.dialAddress(ctx, address)
	if err != nil && ctx.Err() != nil {
		return
	}
	select {
	case results <- connectResult{conn: conn, err: err}:
	case <-ctx.Done():
		if err == nil {
			conn.Close()
		}
	}
}
