package rpc

import (
	"context"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/protocol"
)

const (
	// callOverheadBytes is charged for each call besides its encoded body.
	callOverheadBytes = 512
	// bodyFieldBytes covers the fields around the keys and values of a typical request.
	bodyFieldBytes  = 32
	minRetryBackoff = 5 * time.Millisecond
	maxRetryBackoff = 60 * time.Millisecond
)

// call is one request across all of its attempts. A pending call is in exactly
// one of Client.waiting, the queue of a link, and the sent map of a link.
type call struct {
	ctx          context.Context
	done         func(*protocol.Response, error)
	kind         protocol.RequestKind // 0 finishes as soon as a node is selected
	body         []byte
	chargedBytes int64
	id           protocol.RequestID
	origin       protocol.Origin
	read         protocol.ReadOptions
	route        route
	isWrite      bool // has effects that a lost response leaves unknown
	isIdempotent bool // a refusal holds whatever earlier attempts did
	needsSession bool
	isBlocking   bool // a healthy node may hold it indefinitely
	isProbe      bool // no caller sees its result

	session      *session
	link         *link  // nil while waiting
	callID       uint64 // of the attempt in link.sent, or 0
	startedAt    time.Duration
	sentAt       time.Duration
	isUnknown    bool // an earlier attempt may have applied
	isFailing    bool // the retry timeout is running
	failingSince time.Duration
	retryAt      time.Duration
	backoff      time.Duration
	lastError    *protocol.Error

	previous, next *call
	isFinished     bool
	node           identity.Key // the node that served the call
	response       *protocol.Response
	err            error
}

func (c *Client) newCall(ctx context.Context, route route, request *protocol.Request) (*call, error) {
	if err := ctx.Err(); err != nil {
		return nil, newLocalError(err)
	}
	body := protocol.AppendRequestBody(make([]byte, 0, request.Txn.GetSize()+bodyFieldBytes), request)
	if size := len(body) + len(request.ID.Name); size > protocol.MaxRequestMessageBytes-callOverheadBytes {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "request has %d bytes, above the highest configurable limit of %d", size, protocol.MaxRequestBytesCeiling)
	}
	call := &call{
		ctx: ctx, kind: request.Kind, body: body, id: request.ID, origin: request.Origin, read: request.Read, route: route,
		chargedBytes: min(int64(len(body))+callOverheadBytes, c.config.MaxPendingBytes),
		isWrite:      request.NeedsLeader(),
		isBlocking:   request.Kind.IsBlocking(),
	}
	switch request.Kind {
	case protocol.KindOpenSession, protocol.KindCloseSession, protocol.KindRenewLease, protocol.KindLock, protocol.KindTransferLeader:
		call.isIdempotent = true
	}
	if request.Kind == protocol.KindRenewLease && !request.Origin.Forwarded {
		call.chargedBytes = 0 // the process's own backlog must not cost it a lease
	}
	if call.isWrite {
		call.route.isLeader = true
		call.needsSession = !call.isIdempotent && request.ID == protocol.RequestID{}
	}
	return call, nil
}

// readsState reports whether the call reads keys or leases, whose order a caller can observe.
func (call *call) readsState() bool {
	return !call.isWrite && !call.isProbe && (call.kind == protocol.KindTxn || call.kind == protocol.KindGetLease || call.kind == protocol.KindListLeases)
}

// needsQuorum reports whether no node in a minority can serve the call.
func (call *call) needsQuorum() bool {
	isLinearizable := !call.read.Local && (call.readsState() || call.kind == protocol.KindListMembers)
	return call.isWrite || isLinearizable
}

// markFailing starts the retry timeout unless it is running.
func (call *call) markFailing(since time.Duration) {
	if !call.isFailing {
		call.isFailing, call.failingSince = true, since
	}
}

// detach takes call off its link. An attempt that is still in flight may apply.
func (call *call) detach() {
	if call.callID != 0 {
		call.isUnknown = call.isUnknown || call.isWrite
		call.link.cancelAttempt(call)
	}
	call.link, call.callID = nil, 0
}

// retryLocked schedules another attempt of call, or finishes it if its retry
// timeout has passed. The caller removes call from any queue.
func (c *Client) retryLocked(call *call, cause *protocol.Error) {
	if call.isBlocking && call.link != nil && call.link.heardAt-call.sentAt >= c.config.RetryTimeout {
		call.isFailing = false // a live node held the attempt, so earlier failures are over
	}
	if call.link != nil && call.link.isSilent {
		call.markFailing(max(call.link.heardAt, call.sentAt))
	}
	call.detach()
	call.markFailing(c.now)
	call.lastError = cause
	if c.now-call.failingSince >= c.config.RetryTimeout {
		c.expireLocked(call, c.config.RetryTimeout)
		return
	}
	call.backoff = min(max(2*call.backoff, minRetryBackoff), maxRetryBackoff)
	call.retryAt = c.now + call.backoff
	c.waiting = append(c.waiting, call)
}

// handleResponseLocked ends an attempt that link has answered with response or refusal.
func (c *Client) handleResponseLocked(link *link, call *call, response *protocol.Response, refusal *protocol.Error) {
	call.callID = 0
	switch {
	case refusal == nil:
		if call.readsState() {
			c.readFloor = max(c.readFloor, response.LogIndex)
		}
		call.node = link.key
		c.finishLocked(call, response, nil)
	case refusal.Code == protocol.CodeRequestIDExpired && call.session != nil:
		c.replaceSessionLocked(call, refusal)
	case !refusal.Code.IsRetryable():
		c.refuseLocked(call, refusal)
	default:
		call.isUnknown = call.isUnknown || (call.isWrite && refusal.Code == protocol.CodeUnknownOutcome)
		if refusal.Code == protocol.CodeOverloaded {
			link.shrinkWindow()
		} else if !call.isWrite {
			link.avoidFor(call, c.now)
		}
		c.retryLocked(call, refusal)
	}
}

// refuseLocked finishes call with an error that no retry can change.
func (c *Client) refuseLocked(call *call, refusal *protocol.Error) {
	if call.isUnknown && !call.isIdempotent {
		refusal = protocol.Errorf(protocol.CodeUnknownOutcome, "an earlier attempt got no result, and the last was refused: %v", refusal)
	}
	c.finishLocked(call, nil, refusal)
}

// expireLocked finishes a call whose timeout has passed.
func (c *Client) expireLocked(call *call, timeout time.Duration) {
	cause := c.describeFailureLocked(call)
	call.detach()
	code := protocol.CodeUnavailable
	switch {
	case call.isUnknown:
		code = protocol.CodeUnknownOutcome
	case c.isRejectedLocked():
		code = protocol.CodePermissionDenied
	case call.lastError != nil && call.lastError.Code == protocol.CodeOverloaded:
		code = protocol.CodeOverloaded
	}
	c.finishLocked(call, nil, protocol.Errorf(code, "gave up after %v: %s", timeout, cause))
}

// abandonLocked finishes call, unless it is finished, because of a context or Close.
func (c *Client) abandonLocked(call *call, cause error) {
	if call.isFinished {
		return
	}
	if call.isFailing || (call.link != nil && call.link.isSilent) {
		cause = fmt.Errorf("%w (%s)", cause, c.describeFailureLocked(call))
	}
	call.detach()
	err := newLocalError(cause)
	if call.isUnknown {
		err.typed.Code = protocol.CodeUnknownOutcome
	}
	c.finishLocked(call, nil, err)
}

func (c *Client) finishLocked(call *call, response *protocol.Response, err error) {
	call.isFinished, call.response, call.err = true, response, err
	call.link, call.body = nil, nil
	call.leaveSession()
	c.pending.remove(call)
	c.finished = append(c.finished, call)
}

// localError gives a protocol code to an error that arose in this process.
type localError struct {
	typed *protocol.Error
	cause error
}

func newLocalError(cause error) *localError {
	return &localError{&protocol.Error{Code: protocol.CodeUnavailable, Message: cause.Error()}, cause}
}

func (e *localError) Error() string   { return e.typed.Message }
func (e *localError) Unwrap() []error { return []error{e.typed, e.cause} }

// callList is an intrusive list, which unlike container/list allocates nothing.
type callList struct{ first *call }

func (l *callList) add(added *call) {
	if added.next = l.first; l.first != nil {
		l.first.previous = added
	}
	l.first = added
}

func (l *callList) remove(removed *call) {
	if removed.next != nil {
		removed.next.previous = removed.previous
	}
	if removed.previous != nil {
		removed.previous.next = removed.next
	} else {
		l.first = removed.next
	}
	removed.previous, removed.next = nil, nil
}

// all visits each call. The visitor may remove the call that it was given.
func (l *callList) all(visit func(*call) bool) {
	for current := l.first; current != nil; {
		next := current.next
		if !visit(current) {
			return
		}
		current = next
	}
}
