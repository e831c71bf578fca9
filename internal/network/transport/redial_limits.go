package transport

import (
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
)

// One leaf cannot tell its own outage from a path that is congested by the dials of thousands. So a leaf of a large
// fleet sends little more without an upstream than with one. See journal/large-fleet.md.

// directRedialDuration is the time for which a limited leaf uses no relay after the loss of a direct upstream.
const directRedialDuration = 6 * time.Second

// RedialLimits describes the latest subscription of a leaf. The zero value sets no limit.
type RedialLimits struct {
	IsEnabled bool
	// IsUpstreamDirect means that the other feed servers probably need no relay either.
	IsUpstreamDirect bool
}

// SetRedialLimits applies to the dials that follow the end of the current subscription. If limits are enabled, it also
// ends the dials to other feed servers that the search has left running, and with them those to their relays.
func (t *Transport) SetRedialLimits(limits RedialLimits) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.wake.redialLimits = limits; !limits.IsEnabled {
		return
	}
	for _, server := range t.members.FeedServers() {
		peer := t.peers[peerID{key: server.Key}]
		if peer != nil && peer.waiterCount == 0 && peer.selectAnyConnection() == nil {
			for dial := range peer.allDials {
				dial.abandon()
			}
		}
	}
}

func (l RedialLimits) prefersDirect() bool { return l.IsEnabled && l.IsUpstreamDirect }

func (l RedialLimits) getRegistrationDelay() time.Duration {
	if l.prefersDirect() {
		return directRedialDuration
	}
	return registrationDelay
}

// avoidsRelaysLocked reports whether a dial to key tries only its addresses. Each dead feed server would otherwise
// cost every relay a handshake with each of its leaves.
func (w *wakeTracker) avoidsRelaysLocked(key identity.Key) bool {
	return w.redialLimits.prefersDirect() && w.clock.now < w.registrationTime && w.isFeedServerLocked(key)
}

// tryRepeatConnect reports whether a hung connect to address may be repeated now. With RedialLimits, all addresses
// share one repeat in each connectInterval, except that of the previous feed server.
func (d *socketDialer) tryRepeatConnect(address string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.wake.redialLimits.IsEnabled || address == d.getPreviousServerAddressLocked() {
		return true
	}
	if time.Since(d.lastRepeatTime) < connectInterval*9/10 {
		return false
	}
	d.lastRepeatTime = time.Now()
	return true
}

// getPreviousServerAddressLocked returns the address of the feed server that has answered last, or "".
func (d *socketDialer) getPreviousServerAddressLocked() (address string) {
	var contactTime time.Time
	for _, server := range d.members.FeedServers() {
		if peer := d.peers[peerID{key: server.Key}]; peer != nil && peer.lastContactTime.After(contactTime) {
			address, contactTime = peer.lastAddress, peer.lastContactTime
		}
	}
	return address
}
