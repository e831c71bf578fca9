package rpc

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	minRetryBackoff = 5 * time.Millisecond
	maxRetryBackoff = 60 * time.Millisecond
	// maxAgeRetries is how often a write is repeated with a newer cluster time, however long each upload takes. The
	// first refusal is normal, and a backlog can cause more. A write that is too large for its link gets them all.
	maxAgeRetries = 3
)

// retryState is what the failed attempts of a call leave behind. Its times are on the client's clock.
type retryState struct {
	isUnknown    bool  // an earlier attempt may have applied
	isFailing    bool  // the retry timeout is running
	heldBy       *link // the last node that held an attempt of this read for lateReadAge, or nil
	failingSince time.Duration
	dueAt        time.Duration // of the next attempt
	backoff      time.Duration
	lastError    *protocol.Error
	// ageRefusalCount counts the refusals from protocol.RequestID.CheckAttemptAge.
	ageRefusalCount int
	// refuser and refuserTerm are the node that last refused the call, and its term then.
	refuser     identity.Key
	refuserTerm uint64
}

// markFailing starts the retry timeout unless it is running.
func (r *retryState) markFailing(since time.Duration) {
	if !r.isFailing {
		r.isFailing, r.failingSince = true, since
	}
}

func (r *retryState) hasFailedFor(timeout, now time.Duration) bool {
	return r.isFailing && now-r.failingSince >= timeout
}

// recordAgeRefusal reports whether cause only asks for a newer cluster time, and has not done so too often.
func (r *retryState) recordAgeRefusal(cause *protocol.Error) bool {
	if cause.ClusterTime == 0 {
		return false
	}
	r.ageRefusalCount++
	return r.ageRefusalCount <= maxAgeRetries
}

func (r *retryState) scheduleAttempt(now time.Duration) {
	r.backoff = min(max(2*r.backoff, minRetryBackoff), maxRetryBackoff)
	r.dueAt = now + r.backoff
}

// handleResponseLocked ends the attempt of call, which its link has answered with response or refusal.
func (c *Client) handleResponseLocked(call *call, response *protocol.Response, refusal *protocol.Error) {
	link := call.link
	switch {
	case refusal == nil:
		c.floor.observeResultLocked(call, position{logIndex: response.LogIndex, raftIndex: response.RaftIndex})
		link.recordSuccess(call)
		if call.session != nil {
			call.session.isOpenedByWrite = false
		}
		if call.effect == effectOnce {
			c.writeSucceededAt = c.clock.now
		}
		call.node = link.key
		c.finishLocked(call, response, nil)
	case call.purpose == purposeFence && refusal.GetFenceEpoch() != 0: // the fence is already higher
		c.finishLocked(call, nil, nil)
	case refusal.Code == protocol.CodeRequestIDExpired && call.session != nil:
		c.replaceSessionLocked(call, refusal)
	case !refusal.Code.IsRetryable() && !c.isRefusedByFallbackLocked(call.route, link.key, refusal):
		if refusal.Code.ReportsAbsence() {
			c.floor.observeResultLocked(call, position{logIndex: refusal.LogIndex, raftIndex: refusal.RaftIndex})
		}
		c.refuseLocked(call, refusal)
	default:
		if call.isWrite() && refusal.Code == protocol.CodeUnknownOutcome {
			call.retry.isUnknown = true
		}
		if call.isWrite() && refusal.Code == protocol.CodeOverloaded && c.writeSucceededAt > call.retry.failingSince {
			call.retry.isFailing = false // the leader serves this client, and the write only waits for its turn
		}
		if call.effect == effectOnce {
			c.fence.adopt(refusal.GetFenceEpoch())
			c.gateway.clusterTime = cmp.Or(refusal.ClusterTime, c.gateway.clusterTime)
		}
		// Only repeated refusals of one leader count while it serves other writes.
		if call.retry.refuser != link.key || call.retry.refuserTerm != link.view.Term {
			call.retry.refuser, call.retry.refuserTerm = link.key, link.view.Term
			call.retry.failingSince = c.getOutageStartLocked(call)
		}
		link.recordRefusal(call, refusal.Code, c.clock.now)
		if refusal.Code == protocol.CodeOverloaded || refusal.Code == protocol.CodeUnavailable {
			c.holdSuccessorsLocked(call, link, refusal)
		}
		c.retryLocked(call, refusal)
	}
}

// isRefusedByFallbackLocked reports whether a leaf that the caller has not chosen lacks the data of a read.
// A leaf that is a seed gets reads while no voter is usable, but a voter can still answer them.
func (c *Client) isRefusedByFallbackLocked(route route, node identity.Key, refusal *protocol.Error) bool {
	if refusal.Code != protocol.CodeNotHeld || route.isLeader {
		return false
	}
	preferred, _ := c.getPreferredNodeLocked(route)
	return node != preferred
}

func (c *Client) isRefusedByFallback(route route, node identity.Key, refusal *protocol.Error) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isRefusedByFallbackLocked(route, node, refusal)
}

// getOutageStartLocked returns call.retry.failingSince, or for a write the client's last success if that is later.
// A write that has waited in the backlog of a working leader has outlived its earlier failure.
func (c *Client) getOutageStartLocked(call *call) time.Duration {
	if call.effect != effectOnce {
		return call.retry.failingSince
	}
	return max(call.retry.failingSince, c.writeSucceededAt)
}

// retryLocked schedules another attempt of call, which is queued or sent, or finishes
// it if its retry timeout has passed. The caller removes call from any queue.
func (c *Client) retryLocked(call *call, cause *protocol.Error) {
	link, retry, now := call.link, &call.retry, c.clock.now
	wasHeld := call.kind.IsBlocking() && link.heardAt-call.sentAt >= c.config.RetryTimeout
	wasFenced := call.effect == effectOnce && cause.GetFenceEpoch() != 0
	needsClusterTime := call.effect == effectOnce && retry.recordAgeRefusal(cause)
	if wasHeld || wasFenced || needsClusterTime {
		retry.isFailing = false // a live node held the attempt, or evaluates writes, so earlier failures are over
	}
	if link.state == linkSilent {
		retry.markFailing(max(link.heardAt, call.sentAt))
	}
	retry.markFailing(now)
	retry.lastError = cause
	if call.isLateRead(now) {
		retry.heldBy = link
	}
	call.withdrawAttempt()
	call.setState(callWaiting, nil)
	switch {
	case call.purpose == purposeProbe:
		c.finishLocked(call, nil, cause)
	case call.purpose == purposePassOn:
		c.returnAttemptLocked(call, cause)
	case cause.Code == protocol.CodeOverloaded && c.overload.hasWaitedTooLongLocked(call):
		c.overload.refuseLocked(call)
	case retry.hasFailedFor(c.config.RetryTimeout, now):
		c.expireLocked(call, c.config.RetryTimeout)
	default:
		retry.scheduleAttempt(now)
		c.waiting = append(c.waiting, call)
	}
}

// refuseLocked finishes call with an error that no retry can change.
func (c *Client) refuseLocked(call *call, refusal *protocol.Error) {
	// A request ID that belongs to another payload has refused every earlier attempt too.
	coversEveryAttempt := call.effect == effectRepeatable || refusal.Code == protocol.CodeRequestIDConflict
	// An absence comes from the evaluation, whose outcome the session keeps for every other attempt.
	coversEveryAttempt = coversEveryAttempt || call.session != nil && refusal.Code.ReportsAbsence()
	if call.retry.isUnknown && !coversEveryAttempt {
		message := fmt.Sprintf("an earlier attempt got no result, and the last was refused: %v", refusal)
		c.finishLocked(call, nil, newUnknownOutcomeError(message, refusal.Code))
		return
	}
	c.finishLocked(call, nil, refusal)
}

const expiryPrefix = "gave up after "

// IsRejectionError reports whether a call timed out with err because the voters refuse this client's connections.
func IsRejectionError(err error) bool {
	denial, ok := errors.AsType[*protocol.Error](err)
	return ok && denial.Code == protocol.CodePermissionDenied && strings.HasPrefix(denial.Message, expiryPrefix)
}

// expireLocked finishes a call whose timeout has passed.
func (c *Client) expireLocked(call *call, timeout time.Duration) {
	err := protocol.Errorf(protocol.CodeUnavailable, expiryPrefix+"%v: %s", timeout,
		c.failures.describeFailureLocked(call))
	call.withdrawAttempt()
	switch last := call.retry.lastError; {
	case c.failures.isRejectedLocked():
		err.Code = protocol.CodePermissionDenied
	case last != nil && last.Code == protocol.CodeOverloaded:
		err.Code = protocol.CodeOverloaded
	case last != nil && last.Code == protocol.CodeBehind:
		behind := *last
		behind.Message = fmt.Sprintf("gave up after %v, and no other node is usable: %v", timeout, last)
		err = &behind
	}
	if call.retry.isUnknown {
		c.finishLocked(call, nil, newUnknownOutcomeError(err.Message, err.Code))
		return
	}
	c.finishLocked(call, nil, err)
}

// abandonLocked finishes call, unless it is finished, because of a context or Close.
func (c *Client) abandonLocked(call *call, cause error) {
	if call.state == callFinished {
		return
	}
	isOnSilentLink := call.link != nil && call.link.state == linkSilent
	if call.retry.isFailing || isOnSilentLink {
		cause = fmt.Errorf("%w (%s)", cause, c.failures.describeFailureLocked(call))
	}
	call.withdrawAttempt()
	err := newLocalError(cause)
	if call.retry.isUnknown {
		err.typed.Code = protocol.CodeUnknownOutcome
	}
	c.finishLocked(call, nil, err)
}

// localError gives a protocol code to an error that arose in this process.
type localError struct {
	typed *protocol.Error
	// Either cause is the error of a context or ErrClosed, or causeCode is the reason for CodeUnknownOutcome.
	cause     error
	causeCode protocol.Code
}

// GetCauseCode returns the code of what made a request fail, which protocol.GetCode hides behind
// CodeUnknownOutcome. It returns 0 if a context or Close ended the request.
func GetCauseCode(err error) protocol.Code {
	if local, isLocal := errors.AsType[*localError](err); isLocal {
		return local.causeCode
	}
	return protocol.GetCode(err)
}

// newUnknownOutcomeError has the attempt without a result as its cause, and not lastCode, the code of a later attempt:
// a caller that sees CodeOverloaded or CodeQuotaExceeded takes the write for refused, and may send it again under a
// new ID. An expired ID is the exception, because it never means that the write was not applied.
func newUnknownOutcomeError(message string, lastCode protocol.Code) *localError {
	causeCode := protocol.CodeUnavailable
	if lastCode == protocol.CodeRequestIDExpired || lastCode == protocol.CodeRequestNameExpired {
		causeCode = lastCode
	}
	return &localError{typed: &protocol.Error{Code: protocol.CodeUnknownOutcome, Message: message}, causeCode: causeCode}
}

func newLocalError(cause error) *localError {
	return &localError{typed: &protocol.Error{Code: protocol.CodeUnavailable, Message: cause.Error()}, cause: cause}
}

func (e *localError) Error() string { return e.typed.Message }

func (e *localError) Unwrap() []error {
	if e.cause == nil {
		return []error{e.typed}
	}
	return []error{e.typed, e.cause}
}
