package transport

import (
	"fmt"
	"slices"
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
		t.wake.registrationTime = t.clock.now + t.wake.redialLimits.getRegistrationDelay()
	}
	t.wake.isWakeable = isWakeable
}

// wakeTracker tells a leaf whether to register at its relays. Its times are on the run clock.
type wakeTracker struct {
	*endpoint

	isWakeable       bool
	registrationTime time.Duration
	wakeEndTime      time.Duration
	redialLimits     RedialLimits
}

// mayLeaveRelayLocked reports whether this node can be reached through relay without a registration.
func (w *wakeTracker) mayLeaveRelayLocked(relay *peer) bool {
	now := w.clock.now
	expectsUpstream := w.isWakeable || now < w.registrationTime || w.isFeedServerAnsweringLocked()
	return expectsUpstream && now >= w.wakeEndTime && relay.version != version.V2
}

// wakeLeavesForOldRelayLocked runs on an upstream for each new conn, before conn.peer.version is updated. A relay of
// version 2 cannot wake a leaf, and a leaf that is wakeable from its start has not learned that from a handshake.
// So the upstream wakes each leaf once, which then stays registered at such a relay.
func (w *wakeTracker) wakeLeavesForOldRelayLocked(conn *connection) {
	if !w.config.Role.IsFullReplica() {
		return
	}
	switch {
	case conn.peerRole == membership.RoleLeaf && conn.lane == laneData && conn.version >= version.V3:
		if slices.ContainsFunc(w.relays, w.isVersion2Locked) {
			conn.sendNotice(messageWake, conn.peer.id.key[:])
		}
	case conn.peerRole == membership.RoleRelay && conn.version == version.V2 && conn.peer.version != version.V2:
		for id := range w.peers {
			if w.getRoleLocked(id.key) == membership.RoleLeaf {
				w.sendWakeLocked(id.key, laneData, id.key)
			}
		}
	}
}

// isVersion2Locked reports whether the last connection to key had protocol version 2.
func (w *wakeTracker) isVersion2Locked(key identity.Key) bool {
	peer := w.peers[peerID{key: key}]
	return peer != nil && peer.version == version.V2
}

// getIdleTimeoutLocked returns how long a connection without streams stays open.
func (w *wakeTracker) getIdleTimeoutLocked() time.Duration {
	if w.isWakeable {
		return wakeableIdleTimeout
	}
	return idleTimeout
}

// wakeLeaf runs on a relay before a circuit from source to key. It returns once that leaf has registered or cannot.
func (s *circuitServer) wakeLeaf(source, key identity.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.broker == nil || s.getRoleLocked(key) != membership.RoleLeaf || !s.members.MayLocate(source, key) {
		return
	}
	leaf := s.getPeerLocked(peerID{key: key})
	isRegistered := func() bool { return leaf.lanes[laneControl].selectConnection() != nil }
	if !isRegistered() && time.Since(leaf.wake.startTime) >= wakeTimeout { // which limits what a retrying dialer causes
		leaf.wake = wakeRequest{startTime: time.Now()}
		for _, role := range []membership.Role{membership.RoleVoter, membership.RoleFollower} {
			for _, upstream := range s.members.FilterByRole(role) {
				s.wake.sendWakeLocked(upstream.Key, laneControl, key)
			}
		}
	}
	for !isRegistered() && time.Now().Before(leaf.wake.getDeadline()) {
		if s.waitForChangeLocked(s.ctx, leaf, leaf.wake.getDeadline()) != nil {
			return
		}
	}
}

// sendWakeLocked reports whether receiver has a connection on lane that understands the message.
func (w *wakeTracker) sendWakeLocked(receiver identity.Key, lane lane, leaf identity.Key) (isSent bool) {
	peer := w.peers[peerID{key: receiver}]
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

func (w *wakeTracker) handleWake(conn *connection, body []byte) error {
	leaf, err := wire.Decode(body, func(decoder *wire.Decoder) (key identity.Key) {
		decoder.ReadFixed(key[:])
		return key
	})
	if err != nil {
		return fmt.Errorf("decode wake request: %w", err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch senderRole := w.getRoleLocked(conn.peer.id.key); {
	case senderRole == membership.RoleRelay && w.getRoleLocked(leaf) == membership.RoleLeaf:
		if w.config.Role.IsFullReplica() && w.sendWakeLocked(leaf, laneData, leaf) {
			conn.sendNotice(messageWake, body)
		}
	case !senderRole.IsFullReplica():
	case leaf == w.self:
		w.wakeEndTime = w.clock.now + wakeDuration
		w.wakeMonitor()
	default:
		if peer := w.peers[peerID{key: leaf}]; peer != nil {
			peer.wake.hasUpstream = true
		}
	}
	return nil
}
