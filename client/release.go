package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/lock"
)

// expiredReleaseWait bounds Unlock and Revoke if their context had already ended, as in a deferred call.
const expiredReleaseWait = 2 * time.Second

// closeRevocationWait bounds how long Close waits for the revocations of the leases of released locks and claims.
const closeRevocationWait = 300 * time.Millisecond

// ErrReleasePending is the reason that a [Lock] or [Lease] ends if the cluster has not confirmed its [Lock.Unlock] or
// [Lease.Revoke] by the time that the call returns.
var ErrReleasePending = errors.New("the release was requested, but is not confirmed")

// release is the unlock or revocation of a handle. It runs in the background, so it outlives its caller's context.
type release struct {
	requestOnce sync.Once
	requested   chan struct{}
	failures    chan error // passes the error of an attempt that will be repeated to a waiting caller
	finished    chan struct{}
	err         error // set before finished is closed
}

func newRelease() *release {
	return &release{requested: make(chan struct{}), failures: make(chan error), finished: make(chan struct{})}
}

// request records the caller's request, and reports whether it is the first.
func (r *release) request() (isFirst bool) {
	r.requestOnce.Do(func() {
		isFirst = true
		close(r.requested)
	})
	return isFirst
}

func (r *release) finish(err error) {
	r.err = err
	close(r.finished)
}

// releaseBackend reports each attempt that no node could serve to the caller that waits for the release.
type releaseBackend struct {
	lock.Backend
	release *release
}

func (b releaseBackend) Execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	response, err := b.Backend.Execute(ctx, request)
	if lock.IsTransient(err) {
		select {
		case b.release.failures <- err:
		default:
		}
	}
	return response, err
}

// wait returns the result of the release, or else the reason that it stopped waiting.
func (r *release) wait(ctx context.Context, client *Client) (isFinished bool, err error) {
	hadEnded := ctx.Err() != nil // as the context of the handle itself has
	if hadEnded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), expiredReleaseWait)
		defer cancel()
	}
	select {
	case <-r.finished:
	case err = <-r.failures:
	case <-ctx.Done():
		if !hadEnded && isEndOfHandle(context.Cause(ctx)) {
			return r.wait(ctx, client) // the release ends the context of its handle just before it finishes
		}
		err = ctx.Err()
	case <-client.ctx.Done():
		err = ErrClosed
	}
	if isClosed(r.finished) {
		return true, r.err
	}
	return false, err
}

// discard revokes, in the background, a lease that the client has granted for one lock or claim. Left to expire,
// such leases would use up the member's quota.
func (l *Lease) discard() {
	l.cancel(ErrLeaseRevoked)
	l.client.discardedLeases.Store(l, nil)
	l.startRevocation()
	if isClosed(l.revocation.finished) { // by an earlier Revoke
		l.client.discardedLeases.Delete(l)
	}
}

// waitForDiscardedLeases lets a short-lived process leave no lease behind.
func (c *Client) waitForDiscardedLeases() {
	ctx, cancel := context.WithTimeout(c.ctx, closeRevocationWait)
	defer cancel()
	for lease := range c.discardedLeases.Range {
		select {
		case <-lease.(*Lease).revocation.finished:
		case <-ctx.Done():
			return
		}
	}
}

// isEndOfHandle reports whether cause is one with which a release ends the context of a Lock or Lease.
func isEndOfHandle(cause error) bool {
	return errors.Is(cause, ErrUnlocked) || errors.Is(cause, ErrLeaseRevoked) || errors.Is(cause, ErrLockLost)
}

// convertReleaseError converts the results of release.wait for the operation with the given description.
func convertReleaseError(description string, isFinished bool, err error) error {
	if isFinished {
		return convertError(err, true)
	}
	return &Error{
		outcome: ErrUnknownOutcome,
		cause:   getCause(err),
		detail:  fmt.Errorf("the %s is not confirmed: %w", description, err),
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
