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

// NetworkChanged returns a channel that is closed at the next sign that dials which failed
// earlier may now succeed: an address change, the end of a sleep, or the end of an outage.
func (t *Transport) NetworkChanged() <-chan struct{} { return t.sockets.getNetworkChanged() }

// socketDialer opens outbound sockets, and detects an outage of this node's own link.
type socketDialer struct {
	*endpoint
	addresses *addressBook
	wake      *wakeTracker

	// isCutOff means that every connection is stalled or suspect, or that there is none.
	isCutOff bool
	// isInOutage means that a connect has hung since then too.
	isInOutage     bool
	networkChanged chan struct{} // closed and replaced at each change
	lastChangeTime time.Time
	lastRepeatTime time.Time // see tryRepeatConnect
}

func (d *socketDialer) getNetworkChanged() <-chan struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.networkChanged
}

func (d *socketDialer) announceNetworkChangeLocked() {
	d.lastChangeTime = time.Now()
	close(d.networkChanged)
	d.networkChanged = make(chan struct{})
}

func (d *socketDialer) hasWorkingConnectionLocked() bool { return d.hasOlderWorkingConnectionLocked(0) }

// hasOlderWorkingConnectionLocked counts only the connections whose age is at least minAge.
func (d *socketDialer) hasOlderWorkingConnectionLocked(minAge time.Duration) bool {
	for _, peer := range d.peers {
		for conn := range peer.allConnections {
			isWorking := !conn.isStalled.Load() && !conn.isSuspect() && !conn.isLocal() // a local one survives an outage
			if isWorking && time.Since(conn.startTime) >= minAge {
				return true
			}
		}
	}
	return false
}

func (d *socketDialer) detectOutageLocked() {
	d.isCutOff = !d.hasWorkingConnectionLocked()
	if d.isInOutage && !d.isCutOff {
		d.isInOutage = false
		for _, peer := range d.peers {
			peer.resetBackoff()
		}
		d.announceNetworkChangeLocked()
	}
}

// recordHungConnect reports whether there is an outage.
func (d *socketDialer) recordHungConnect(duration time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isCutOff && duration >= minOutageDuration {
		d.isInOutage = true
	}
	return d.isInOutage
}

type connectResult struct {
	conn net.Conn
	err  error
}

// connect opens a socket to address. It adds an attempt after each connectInterval of an outage,
// and one at its end. A repeat replaces the one before it; the first stays, for a slow path.
func (d *socketDialer) connect(ctx context.Context, address string) (net.Conn, error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan connectResult)
	startAttempt := func() context.CancelFunc {
		ctx, cancel := context.WithCancel(ctx)
		attempts.Go(func() { d.runConnectAttempt(ctx, address, results) })
		return cancel
	}
	d.mutex.Lock()
	if d.isInOutage {
		d.detectOutageLocked() // an outage that is already over must not cause a repeat at the monitor's next tick
	}
	networkChanged := (<-chan struct{})(d.networkChanged)
	startTime := time.Now()
	// A short outage can end before it is recognized, if a later connect succeeds. This one then needs
	// a repeat, unless a recent network change explains the cut-off.
	needsRepeat := d.isCutOff && time.Since(d.lastChangeTime) > dialTimeout
	d.mutex.Unlock()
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
			networkChanged = d.getNetworkChanged()
			startAttempt()
		case <-ticker.C:
			duration := time.Since(startTime)
			isInOutage := d.recordHungConnect(duration)
			if (isInOutage || needsRepeat && duration >= minOutageDuration) && d.tryRepeatConnect(address) {
				needsRepeat = false
				cancelRepeat()
				cancelRepeat = startAttempt()
			}
		}
	}
}

// runConnectAttempt reports nothing once ctx has ended.
func (d *socketDialer) runConnectAttempt(ctx context.Context, address string, results chan<- connectResult) {
	conn, err := d.dialAddress(ctx, address)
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
