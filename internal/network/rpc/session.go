package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	// maxSessionWindow is how many outcomes the leader keeps above a session's first pending sequence.
	maxSessionWindow = 262_144
	// maxSessionIdle is half of the leader's limit. A write in an expired session
	// whose first response is lost could not learn its outcome.
	maxSessionIdle      = 5 * time.Minute
	closeSessionTimeout = 300 * time.Millisecond
)

// session numbers the writes that have no request ID of their own, or those of one Order.
type session struct {
	id           uint64
	firstPending uint64
	isFinished   []bool // of the sequences from firstPending on
	// idleSince has no monotonic reading, because that clock can stop during sleep.
	idleSince time.Time
	// isOpenedByWrite is set for a session that the client has chosen, until a write has shown that it is open.
	isOpenedByWrite bool
	openingTime     uint64 // of the session's first send, or 0 before it
}

func newSession(id uint64) *session {
	return &session{id: id, firstPending: 1, idleSince: time.Now().Round(0)}
}

// stampOpeningTime returns RequestID.SessionTime for an attempt that is being sent. A backlog can delay the first
// attempt by more than the leader's skew limit. All attempts share the time, or a late one could reopen the session.
func (s *session) stampOpeningTime() uint64 {
	if !s.isOpenedByWrite {
		return 0
	}
	if s.openingTime == 0 {
		s.openingTime = uint64(time.Now().UnixMilli())
	}
	return s.openingTime
}

func (s *session) takeSequence() uint64 {
	sequence := s.firstPending + uint64(len(s.isFinished))
	s.isFinished = append(s.isFinished, false)
	return sequence
}

// finishSequence records that sequence will not be retried.
func (s *session) finishSequence(sequence uint64) {
	s.isFinished[sequence-s.firstPending] = true
	for len(s.isFinished) > 0 && s.isFinished[0] {
		s.isFinished = s.isFinished[1:]
		s.firstPending++
	}
	if len(s.isFinished) == 0 {
		s.idleSince = time.Now().Round(0)
	}
}

// needsSuccessor reports whether the session may soon expire, or one stuck call would stall the next.
func (s *session) needsSuccessor() bool {
	window := len(s.isFinished)
	if window == 0 {
		return time.Since(s.idleSince) > maxSessionIdle
	}
	return window >= maxSessionWindow
}

// sessionSlot holds the session that new calls join.
type sessionSlot struct {
	current   *session
	isOpening bool // a request for a session, or for the end of its predecessor, is pending
	// isOrdered keeps the session until the cluster has ended it: a write
	// in a live session could overtake the writes of the next session.
	isOrdered bool
	// needsExplicitOpen is set once the leader has refused to open a session with a write, as for a wrong clock.
	needsExplicitOpen bool
}

func (s *sessionSlot) discard(ended *session) {
	if s.current == ended {
		s.current = nil
	}
}

// joinSessionLocked gives call a sequence if it needs one. It returns false while a session is being opened.
func (c *Client) joinSessionLocked(call *call, target *link) bool {
	slot := call.sessions
	if slot == nil || call.session != nil {
		return true
	}
	switch {
	case slot.current == nil || !slot.current.needsSuccessor():
	case !slot.isOrdered:
		slot.current = nil
	case len(slot.current.isFinished) == 0:
		c.closeIdleSessionLocked(slot)
	}
	if slot.isOrdered && slot.isOpening {
		return false
	}
	opensWithWrite := !slot.isOrdered && !slot.needsExplicitOpen && target.view.ClusterVersion >= version.V2
	if slot.current == nil && opensWithWrite {
		slot.current = newSession(rand.Uint64N(protocol.LeaderSessionBit-1) + 1)
		slot.current.isOpenedByWrite = true
	}
	if slot.current == nil {
		c.openSessionLocked(slot)
		return false
	}
	invariants.Assert(!call.retry.isUnknown, "a write that may have applied takes a new request ID")
	call.session = slot.current
	call.id.Session, call.id.Sequence = call.session.id, call.session.takeSequence()
	return true
}

func (call *call) leaveSession() {
	if call.session != nil {
		call.session.finishSequence(call.id.Sequence)
		call.session = nil
	}
}

// replaceSessionLocked handles a session that the cluster no longer knows. Only
// a call that certainly did not apply may take a new ID.
func (c *Client) replaceSessionLocked(call *call, refusal *protocol.Error) {
	call.sessions.discard(call.session)
	if call.session.isOpenedByWrite {
		call.sessions.needsExplicitOpen = true
	}
	if call.retry.isUnknown {
		c.refuseLocked(call, refusal)
		return
	}
	call.leaveSession()
	call.retry.failingSince = c.getOutageStartLocked(call)
	c.retryLocked(call, refusal)
}

func (c *Client) openSessionLocked(slot *sessionSlot) {
	c.changeSessionLocked(slot, &protocol.Request{Kind: protocol.KindOpenSession})
}

// closeIdleSessionLocked ends the session of an Order, so that no abandoned write of it can overtake the next one's.
func (c *Client) closeIdleSessionLocked(slot *sessionSlot) {
	id := protocol.RequestID{Session: slot.current.id}
	c.changeSessionLocked(slot, &protocol.Request{Kind: protocol.KindCloseSession, ID: id})
}

// changeSessionLocked sends request, which opens or closes the session of slot, unless such a request is pending.
func (c *Client) changeSessionLocked(slot *sessionSlot, request *protocol.Request) {
	if slot.isOpening {
		return
	}
	change, err := c.OnLeader().newCall(c.ctx, request)
	if err != nil {
		return // the client is closed
	}
	slot.isOpening = true
	change.chargedBytes = 0
	change.done = func(response *protocol.Response, err error) { c.handleSessionChange(slot, request.Kind, response, err) }
	c.startLocked(change)
}

func (c *Client) handleSessionChange(
	slot *sessionSlot, kind protocol.RequestKind, response *protocol.Response, err error,
) {
	c.mutex.Lock()
	defer c.unlockAndDeliver()
	slot.isOpening = false
	if kind == protocol.KindCloseSession && (err == nil || protocol.GetCode(err) == protocol.CodeRequestIDExpired) {
		slot.current = nil
		c.dispatchWaitingLocked(true)
		return
	}
	if err == nil {
		slot.current = newSession(response.Session)
		c.dispatchWaitingLocked(true)
		return
	}
	refusal, isTyped := errors.AsType[*protocol.Error](err)
	if !isTyped || refusal.Code.IsRetryable() {
		return
	}
	for call := range c.pending.all {
		if call.sessions == slot && call.session == nil {
			c.refuseLocked(call, refusal)
		}
	}
}

// closeSession lets the cluster discard the outcomes of closed before it expires.
func (c *Client) closeSession(ctx context.Context, closed *session, purpose purpose) error {
	request := &protocol.Request{Kind: protocol.KindCloseSession, ID: protocol.RequestID{Session: closed.id}}
	closing, err := c.OnLeader().newCall(ctx, request)
	if err != nil {
		return err
	}
	closing.purpose = purpose
	_, err = c.execute(closing)
	return err
}
