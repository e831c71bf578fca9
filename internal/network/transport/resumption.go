package transport

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A connection whose socket fails during a transfer continues on the next one that either end dials, by any route.
// That socket has an ordinary handshake, so both ends prove their keys again, and each hello carries a resumeOffer.
// A reply without one starts a new connection. See journal/session-resumption.md.

var errNotResumed = errors.New("the peer has not resumed the connection")

// sessionID is derived from the TLS secrets of a connection's first socket, so only its two processes know it.
type sessionID [16]byte

func (l *link) exportSessionID() (id sessionID, err error) {
	state := l.ConnectionState()
	material, err := state.ExportKeyingMaterial("EXPORTER-peerlog-session", nil, len(id))
	if err != nil {
		return id, fmt.Errorf("derive the session ID: %w", err)
	}
	return sessionID(material), nil
}

// resumeOffer ends a hello of version 3 or later, if it is present:
//
//	session ID (16) | the number of bytes of that session that the sender has received (varint)
type resumeOffer struct {
	sessionID      sessionID
	receivedOffset uint64
}

func appendResumeOffer(buffer []byte, offer *resumeOffer) []byte {
	if offer == nil {
		return buffer
	}
	return wire.AppendUint(append(buffer, offer.sessionID[:]...), offer.receivedOffset)
}

func readResumeOffer(decoder *wire.Decoder) *resumeOffer {
	if decoder.Len() == 0 {
		return nil
	}
	offer := &resumeOffer{}
	decoder.ReadFixed(offer.sessionID[:])
	offer.receivedOffset = decoder.ReadUint()
	return offer
}

// resumption is one handshake that may continue conn. Only conn.resumption may finish, so a later one supersedes it.
type resumption struct {
	conn     *connection
	isDialer bool
	sent     resumeOffer
}

func (c *connection) beginResumption(isDialer bool) *resumption {
	c.resumption = &resumption{
		conn:     c,
		isDialer: isDialer,
		sent:     resumeOffer{sessionID: c.sessionID, receivedOffset: c.session.Detach()},
	}
	return c.resumption
}

// isResumable reports whether a new socket should continue c. A fast transfer that has gone silent starts again
// instead: the new path may be far slower, and would have to carry the whole old window first.
func (c *connection) isResumable() bool {
	stats := c.session.GetStats()
	hasTransfer := stats.IsDetached || stats.Transfer.IsSlow && stats.StreamCount > 0
	return c.allowsResumption && hasTransfer && !stats.IsClosed && !stats.IsDraining
}

// offerResumption runs on the dialer, before its hello. It returns nil if the lane has nothing to resume.
func (t *Transport) offerResumption(link *link, lane lane) *resumption {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.peers[peerID{key: link.peerKey}]
	if peer == nil {
		return nil
	}
	for _, conn := range peer.lanes[lane].connections {
		if conn.resumption == nil && conn.version == link.getVersion() && conn.isResumable() {
			return conn.beginResumption(true)
		}
	}
	return nil
}

// acceptResumption runs on the acceptor, for a hello with an offer. It returns nil if a new connection must start.
func (t *Transport) acceptResumption(link *link, received *hello) (*resumption, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.checkPeerLocked(link, received); err != nil {
		return nil, err
	}
	peer := t.peers[t.getPeerIDLocked(link, received)]
	if peer == nil {
		return nil, nil
	}
	connections := peer.lanes[received.lane].connections
	index := slices.IndexFunc(connections, func(conn *connection) bool { return conn.isOfferedBy(received) })
	if index < 0 {
		return nil, nil
	}
	conn := connections[index]
	// If both ends accepted crossed offers, each would close the socket that the other has chosen.
	if conn.resumption != nil && conn.resumption.isDialer && t.self.Compare(link.peerKey) < 0 {
		return nil, newRefusal(ErrBusy, minBackoff, "this end is resuming the connection")
	}
	accepted := conn.beginResumption(false)
	if err := conn.session.CheckResumption(received.offer.receivedOffset); err != nil {
		conn.session.Abort(fmt.Errorf("%w: %w", errNotResumed, err))
		return nil, nil
	}
	return accepted, nil
}

func (c *connection) isOfferedBy(received *hello) bool {
	hasSameID := subtle.ConstantTimeCompare(c.sessionID[:], received.offer.sessionID[:]) == 1
	return c.allowsResumption && hasSameID && c.peerBootID == received.bootID
}

// abandonResumption follows a handshake that has failed with cause. The connection waits for the next one,
// unless the peer has ended it.
func (t *Transport) abandonResumption(abandoned *resumption, cause error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if conn := abandoned.conn; conn.resumption == abandoned {
		conn.resumption = nil
		if errors.Is(cause, errNotResumed) {
			conn.session.Abort(cause)
		}
	}
}

// finishResumption moves the connection to link, on which both hellos have been sent.
func (t *Transport) finishResumption(finished *resumption, link *link, received *hello) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	conn := finished.conn
	if conn.resumption != finished {
		return errReplaced
	}
	conn.resumption = nil
	err := t.checkPeerLocked(link, received)
	if err == nil && !conn.isOfferedBy(received) {
		err = fmt.Errorf("%w: the hello resumes another connection", wire.ErrMalformed)
	}
	if err == nil {
		link.socket.records.forgetHandshake()
		err = conn.session.Resume(link.secureConn, finished.sent.receivedOffset, received.offer.receivedOffset)
	}
	if err != nil {
		conn.session.Abort(fmt.Errorf("%w: %w", errNotResumed, err))
		return err
	}
	t.getConnectionGauge(conn).Dec()
	t.setPathLocked(conn, link, received)
	t.getConnectionGauge(conn).Inc()
	conn.restartLiveness(t.clock.advance())
	t.activateConnectionLocked(conn, link)
	t.metrics.resumptions.Inc()
	return nil
}

// endDetachedLocked ends the connections of lane that wait for a dial, if the failure of one shows that they wait in
// vain. So the streams to a process that has crashed fail after one round trip. A slow transfer outlasts any
// failure but a refusal by the machine that it was connected to.
func (d *peerDialer) endDetachedLocked(peer *peer, lane lane, address string, cause error) {
	for _, conn := range peer.lanes[lane].connections {
		stats := conn.session.GetStats()
		if !stats.IsDetached || conn.resumption != nil {
			continue
		}
		hasExited := address != "" && address == conn.address && errors.Is(cause, syscall.ECONNREFUSED)
		hasDialFailed := address == "" && !errors.Is(cause, ErrBusy)
		if hasExited || hasDialFailed && !stats.Transfer.IsSlow {
			conn.session.Abort(cause)
		}
	}
}

// getPeerIDLocked tells apart the processes that share the key of a client.
func (t *Transport) getPeerIDLocked(link *link, received *hello) peerID {
	id := peerID{key: link.peerKey}
	isClient := received.role == membership.RoleClient || t.getRoleLocked(id.key) == membership.RoleClient
	if isClient && !link.isOutbound {
		id.instance = received.bootID
	}
	return id
}
