package rpc

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// maxPassOnWait covers an election. An attempt that is not sent by then returns to its sender, which has the timeouts.
const maxPassOnWait = time.Second

// PassOn is Submit for one attempt of another client. It sends request to the leader at most once, with its ID, fence
// and options unchanged, and done gets the leader's answer. If that is lost, a write ends with CodeUnknownOutcome.
func (c *Client) PassOn(ctx context.Context, request *protocol.Request, done func(*protocol.Response, error)) {
	call, err := c.OnLeader().newCall(ctx, request)
	if err != nil {
		done(nil, err)
		return
	}
	call.purpose, call.isPointRead = purposePassOn, false
	call.id, call.sessions, call.order = request.ID, nil, nil
	if call.effect == effectOnce { // the sender keeps the session, the order and the fence
		call.effect = effectRepeatable
	}
	c.submitCall(call, func(response *protocol.Response, err error) {
		if IsRejectionError(err) { // it is about this client's key, not the sender's
			err = protocol.Errorf(protocol.CodeUnavailable, "%v", err)
		}
		done(response, err)
	})
}

// returnAttemptLocked finishes passed, whose attempt is withdrawn, because of cause.
func (c *Client) returnAttemptLocked(passed *call, cause *protocol.Error) {
	if passed.retry.isUnknown {
		c.finishLocked(passed, nil, newUnknownOutcomeError(cause.Message, cause.Code))
		return
	}
	c.finishLocked(passed, nil, cause)
}

// isOverduePassOn reports whether the call must return to its sender without an attempt.
func (call *call) isOverduePassOn(now time.Duration) bool {
	return call.purpose == purposePassOn && call.state.isUnsent() && now-call.startedAt >= maxPassOnWait
}

// IsInMinority reports whether some voter responds, and every one that does is in a minority.
func (c *Client) IsInMinority() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.failures.isInMinorityLocked()
}
