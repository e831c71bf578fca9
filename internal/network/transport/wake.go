package transport

import (
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A wakeable leaf is registered at no relay. A relay that is asked for a circuit to it wakes it through its upstream:
//
//	relay    -> each registered voter and follower    messageWake
//	upstream -> leaf, and back to the relay           messageWake
//	leaf     -> its relays                            a control connection
const (
	// registrationDelay spares a leaf the handshakes with its relays if it soon has an upstream again.
	registrationDelay = time.Second
	// wakeableIdleTimeout replaces idleTimeout on such a leaf.
	wakeableIdleTimeout = 2 * time.Second
	// wakeDuration covers a dial. The circuit outlives the registration.
	wakeDuration = 2 * dialTimeout
	// A relay waits wakeReplyTimeout for an upstream of the leaf, and if there is one, wakeTimeout for the leaf.
	wakeReplyTimeout = 300 * time.Millisecond
	wakeTimeout      = 2 * time.Second
)

// wakeState tells a leaf whether to register at its relays. Its times are on the run clock.
type wakeState struct {
	isWakeable       bool
	registrationTime time.Duration
	wakeEndTime      time.Duration
}

// wakeRequest is a relay's latest attempt to wake one leaf.
type wakeRequest struct {
	startTime   time.Time
	hasUpstream bool
}

func (r wakeRequest) getDeadline() time.Time {
	if r.hasUpstream {
		return r.startTime.Add(wakeTimeout)
	}
	return r.startTime.Add(wakeReplyTimeout)
}

// SetWakeable tells a leaf's transport whether it has an upstream of version 3, through which relays can wake it.
func (t *Transport) SetWakeable(isWakeable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.wake.isWakeable && !isWakeable {
		t.wake.registrationTime = t.clock.now + t.redialLimits.getRegistrationDelay()
	}
	t.wake.isWakeable = isWakeable
}

// mayLeaveRelayLocked reports whether this node can be reached through relay without a registration.
func (t *Transport) mayLeaveRelayLocked(relay *peer) bool {
	now := t.clock.now
	expectsUpstream := t.wake.isWakeable || now < t.wake.registrationTime || t.isFeedServerAnsweringLocked()
	return expectsUpstream && now >= t.wake.wakeEndTime && relay.version != version.V2
}

// getIdleTimeoutLocked returns how long a connection without streams stays open.
func (t *Transport) getIdleTimeoutLocked() time.Duration {
	if t.wake.isWakeable {
		return wakeableIdleTimeout
	}
	return idleTimeout
}

// wakeLeaf runs on a relay before a circuit from source to key. It returns once that leaf has registered or cannot.
func (t *Transport) wakeLeaf(source, key identity.Key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.broker == nil || t.getRoleLocked(key) != membership.RoleLeaf || !t.members.MayLocate(source, key) {
		return
	}
	leaf := t.getPeerLocked(peerID{key: key})
	isRegistered := func() bool { return leaf.lanes[laneControl].selectConnection() != nil }
	if !isRegistered() && time.Since(leaf.wake.startTime) >= wakeTimeout { // which limits what a retrying dialer causes
		leaf.wake = wakeRequest{startTime: time.Now()}
		for _, role := range []membership.Role{membership.RoleVoter, membership.RoleFollower} {
			for _, upstream := range t.members.FilterByRole(role) {
				t.sendWakeLocked(upstream.Key, laneControl, key)
			}
		}
	}
	for !isRegistered() && time.Now().Before(leaf.wake.getDeadline()) {
		if t.waitForChangeLocked(t.ctx, leaf, leaf.wake.getDeadline()) != nil {
			return
		}
	}
}

// sendWakeLocked reports whether receiver has a connection on lane that understands the message.
func (t *Transport) sendWakeLocked(receiver identity.Key, lane lane, leaf identity.Key) (isSent bool) {
	peer := t.peers[peerID{key: receiver}]
	if peer == nil {
		return false
	}
	conn := peer.lanes[lane].selectConnection()
	if conn == nil || conn.version < version.V3 {
		return false
	}
	conn.sendNotice(messageWake, leaf[:])
	return true
}

func (t *Transport) handleWake(conn *connection, body []byte) error {
	leaf, err := wire.Decode(body, func(decoder *wire.Decoder) (key identity.Key) {
		decoder.ReadFixed(key[:])
		return key
	})
	if err != nil {
		return fmt.Errorf("decode wake request: %w", err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch senderRole := t.getRoleLocked(conn.peer.id.key); {
	case senderRole == membership.RoleRelay && t.getRoleLocked(leaf) == membership.RoleLeaf:
		if t.config.Role.IsFullReplica() && t.sendWakeLocked(leaf, laneData, leaf) {
			conn.sendNotice(messageWake, body)
		}
	case !senderRole.IsFullReplica():
	case leaf == t.self:
		t.wake.wakeEndTime = t.clock.now + wakeDuration
		t.wakeMonitor()
	default:
		if peer := t.peers[peerID{key: leaf}]; peer != nil {
			peer.wake.hasUpstream = true
		}
	}
	return nil
}
