package rpc

import (
	"context"
	"errors"
	"time"

	"github.com/delvane/peerlog/internal/protocol"
)

const (
	// maxSessionWindow is how many outcomes the leader keeps above a session's first pending sequence.
	maxSessionWindow = 262_144
	// maxSessionIdle is half of the leader's limit. A write in an expired session
	// whose first response is lost could not learn its outcome.
	maxSessionIdle      = 5 * time.Minute
	closeSessionTimeout = 300 * time.Millisecond
)

// session numbers the writes that have no request ID of their own.
type session struct {
	id           uint64
	firstPending uint64
	isFinished   []bool // of the sequences from firstPending on
	// idleSince has no monotonic reading, because that clock can stop during sleep.
	idleSince time.Time
}

// joinSessionLocked gives call a sequence. It returns false while a session is being opened.
func (c *Client) joinSessionLocked(call *call) bool {
	if current := c.session; current != nil {
		// One stuck call must not stall the others, so a full window starts a new session.
		window := len(current.isFinished)
		if window >= maxSessionWindow || (window == 0 && time.Since(current.idleSince) > maxSessionIdle) {
			c.session = nil
		}
	}
	if c.session == nil {
		c.openSessionLocked()
		return false
	}
	call.session = c.session
	call.id = protocol.RequestID{Session: c.session.id, Sequence: c.session.firstPending + uint64(len(c.session.isFinished))}
	c.session.isFinished = append(c.session.isFinished, false)
	return true
}

// leaveSession records that the sequence of call will not be retried.
func (call *call) leaveSession() {
	session := call.session
	if session == nil {
		return
	}
	call.session = nil
	session.isFinished[call.id.Sequence-session.firstPending] = true
	for len(session.isFinished) > 0 && session.isFinished[0] {
		session.isFinished = session.isFinished[1:]
		session.firstPending++
	}
	if len(session.isFinished) == 0 {
		session.idleSince = time.Now().Round(0)
	}
}

// replaceSessionLocked handles a session that the cluster no longer knows. Only
// a call that certainly did not apply may take a new ID.
func (c *Client) replaceSessionLocked(call *call, refusal *protocol.Error) {
	if c.session == call.session {
		c.session = nil
	}
	if call.isUnknown {
		c.refuseLocked(call, refusal)
		return
	}
	call.leaveSession()
	c.retryLocked(call, refusal)
}

func (c *Client) openSessionLocked() {
	if c.isOpening {
		return
	}
	open, err := c.newCall(c.ctx, route{}, &protocol.Request{Kind: protocol.KindOpenSession})
	if err != nil {
		return // the client is closed
	}
	c.isOpening = true
	open.chargedBytes, open.done = 0, c.handleOpenedSession
	c.startLocked(open)
}

func (c *Client) handleOpenedSession(response *protocol.Response, err error) {
	c.mutex.Lock()
	defer c.unlockAndDeliver()
	c.isOpening = false
	if err == nil {
		c.session = &session{id: response.Session, firstPending: 1, idleSince: time.Now().Round(0)}
		c.dispatchWaitingLocked(true)
		return
	}
	if refusal, ok := errors.AsType[*protocol.Error](err); ok && !refusal.Code.IsRetryable() {
		for call := range c.pending.all {
			if call.needsSession && call.session == nil {
				c.refuseLocked(call, refusal)
			}
		}
	}
}

// closeSession lets the cluster discard the outcomes of session before it expires.
func (c *Client) closeSession(session *session) {
	ctx, cancel := context.WithTimeout(c.ctx, closeSessionTimeout)
	defer cancel()
	if _, err := c.Execute(ctx, &protocol.Request{Kind: protocol.KindCloseSession, ID: protocol.RequestID{Session: session.id}}); err != nil {
		c.config.Logger.Debug("session left to expire", "error", err)
	}
}
