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

// SetRedialLimits applies to the dials that follow the end of the current subscription.
func (t *Transport) SetRedialLimits(limits RedialLimits) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.redialLimits = limits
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
func (t *Transport) avoidsRelaysLocked(key identity.Key) bool {
	return t.redialLimits.prefersDirect() && t.clock.now < t.wake.registrationTime && t.isFeedServerLocked(key)
}

// tryRepeatConnect reports whether a hung connect to address may be repeated now. With RedialLimits, all addresses
// share one repeat in each connectInterval, except that of the previous feed server.
func (t *Transport) tryRepeatConnect(address string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.redialLimits.IsEnabled || address == t.getPreviousServerAddressLocked() {
		return true
	}
	if time.Since(t.lastRepeatTime) < connectInterval*9/10 {
		return false
	}
	t.lastRepeatTime = time.Now()
	return true
}

// getPreviousServerAddressLocked returns the address of the feed server that has answered last, or "".
func (t *Transport) getPreviousServerAddressLocked() (address string) {
	var contactTime time.Time
	for _, server := range t.members.FeedServers() {
		if peer := t.peers[peerID{key: server.Key}]; peer != nil && peer.lastContactTime.After(contactTime) {
			address, contactTime = peer.lastAddress, peer.lastContactTime
		}
	}
	return address
}
