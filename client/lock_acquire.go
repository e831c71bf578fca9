package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/lock"
)

// A waiter leaves the queue before its deadline, so that it knows the outcome by then. The margin is
// withdrawalRoundTrips times the duration of the lease's last write, at least minWithdrawalMargin, and at most the
// timeout divided by withdrawalMarginDivisor.
const (
	withdrawalRoundTrips    = 3
	minWithdrawalMargin     = 200 * time.Millisecond
	withdrawalMarginDivisor = 4
)

// ErrLocked is the cause of the error of TryLock for a lock that has a holder. After a recovery that may have lost
// a holder, it is also that of a claim, and of a transaction that puts a leased key on a condition about that key.
var ErrLocked = errors.New("lock is held")

// LockOption configures an attempt to acquire a lock.
type LockOption func(*lock.Request)

// WithValue stores value, such as the holder's address, in the key of the lock. See [Client.GetLockHolder].
func WithValue(value []byte) LockOption {
	return func(request *lock.Request) { request.Value = slices.Clone(value) }
}

// Lock waits for the lock name, on a new lease of ttl that ends with the lock.
// Waiters get the lock in order of arrival. ctx bounds the wait only. The caller
// needs read and write grants for the prefix name+"/", which must hold no other
// keys and no other locks. [Lease.Lock] describes the errors.
func (c *Client) Lock(ctx context.Context, name string, ttl time.Duration) (*Lock, error) {
	return c.LockWith(ctx, name, ttl)
}

// LockWith is [Client.Lock] with options.
func (c *Client) LockWith(ctx context.Context, name string, ttl time.Duration, options ...LockOption) (*Lock, error) {
	return c.lockWithNewLease(ctx, ttl, newLockRequest(name, lock.ModeReplace, options))
}

// TryLock is like [Client.Lock], but fails with [ErrLocked] instead of waiting.
func (c *Client) TryLock(ctx context.Context, name string, ttl time.Duration, options ...LockOption) (*Lock, error) {
	return c.lockWithNewLease(ctx, ttl, newLockRequest(name, lock.ModeTry, options))
}

// Lock is like [Client.Lock] on a shared lease. It is not reentrant: a second call on this
// Lease waits. If another Lease with the same ID holds or awaits the lock, that one loses it, and this call joins
// the end of the queue with a new token.
//
// The call returns by the deadline of ctx, and within 1 s of its cancellation. After [ErrNotApplied], the lease is not
// in the queue. After [ErrUnknownOutcome] it may be, and the client withdraws it in the background.
func (l *Lease) Lock(ctx context.Context, name string) (*Lock, error) { return l.LockWith(ctx, name) }

// LockWith is [Lease.Lock] with options.
func (l *Lease) LockWith(ctx context.Context, name string, options ...LockOption) (*Lock, error) {
	return l.acquireLock(ctx, newLockRequest(name, lock.ModeReplace, options), nil)
}

// TryLock is like [Lease.Lock], but fails with [ErrLocked] if the lock has a holder, on this lease or another.
func (l *Lease) TryLock(ctx context.Context, name string, options ...LockOption) (*Lock, error) {
	return l.acquireLock(ctx, newLockRequest(name, lock.ModeTry, options), nil)
}

// GetLockHolder returns the key that holds the lock name. Its CreateIndex is the holder's token. If the lock is
// free, the error is [ErrKeyNotFound].
func (c *Client) GetLockHolder(ctx context.Context, name string) (GetResult, error) {
	if err := c.committers.waitForRanges(ctx, Prefix(name+"/")); err != nil {
		return GetResult{}, convertError(err, false)
	}
	holder, logIndex, err := lock.GetLockHolder(ctx, c.getLockBackend(), []byte(name))
	if err != nil {
		return GetResult{}, convertError(err, false)
	}
	if holder == nil {
		return GetResult{LogIndex: logIndex}, &Error{detail: fmt.Errorf("%w: lock %q is free", ErrKeyNotFound, name)}
	}
	return GetResult{KeyValue: convertKeyValue(holder), LogIndex: logIndex}, nil
}

func newLockRequest(name string, mode lock.Mode, options []LockOption) lock.Request {
	request := lock.Request{Name: []byte(name), Mode: mode}
	for _, option := range options {
		option(&request)
	}
	return request
}

func (c *Client) lockWithNewLease(ctx context.Context, ttl time.Duration, request lock.Request) (*Lock, error) {
	if err := checkTTL(ttl); err != nil {
		return nil, err
	}
	granting := c.newGrantingBackend(c.getLockBackend(), ttl)
	acquired, err := granting.lease.acquireLock(ctx, request, granting)
	if err != nil {
		granting.lease.cancel(ErrReleasePending)
	}
	return acquired, err
}

// getLockBackend ignores the configured node, which may lag or lack the keys of a lock.
func (c *Client) getLockBackend() lock.Backend { return c.rpc.OnNearestVoter() }

// acquireLock acquires a lock that owns the lease if granting, the backend of that lease, is not nil.
func (l *Lease) acquireLock(parent context.Context, request lock.Request, granting *grantingBackend) (*Lock, error) {
	if len(request.Name) == 0 {
		return nil, convertError(protocol.Errorf(protocol.CodeInvalidArgument, "lock name is empty"), true)
	}
	if err := l.client.committers.waitForRanges(parent, Prefix(string(request.Name)+"/")); err != nil {
		return nil, convertAcquireError(parent, err)
	}
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	defer context.AfterFunc(l.ctx, func() { cancel(context.Cause(l.ctx)) })()
	if err := l.Err(); err != nil {
		cancel(err)
	}
	claim, err := l.claimName(ctx, request)
	if err != nil {
		return nil, convertAcquireError(parent, err)
	}
	deadline, hasDeadline := parent.Deadline()
	if hasDeadline {
		maxMargin := time.Until(deadline) / withdrawalMarginDivisor
		request.GetWaitDeadline = func() time.Time {
			return deadline.Add(-min(max(withdrawalRoundTrips*l.getRoundTrip(), minWithdrawalMargin), maxMargin))
		}
	}
	backend := l.client.getLockBackend()
	request.Lease, request.OnWithdrawn = int64(l.id), claim.release
	if granting != nil {
		backend, request.OwnsLease = granting, true
		request.OnWithdrawn = granting.revokeIfGranted // no other call can use this lease, or wait for claim
	}

	// The recipe runs here instead of on the leader, so a waiter keeps its position when a connection fails.
	runner := lock.Runner{Context: l.client.ctx, Go: l.client.startGoroutine}
	grant, err := lock.Acquire(ctx, backend, runner, request)
	if err != nil {
		claim.isLeaving.Store(true)
		if hasDeadline && errors.Is(err, context.DeadlineExceeded) && !time.Now().Before(request.GetWaitDeadline()) {
			<-parent.Done() // the rest of the margin; callers expect ctx.Err() with this error
		}
		return nil, convertAcquireError(parent, err)
	}
	acquired := &Lock{lease: l, ownsLease: granting != nil, grant: grant, claim: claim, release: newRelease()}
	acquired.ctx, acquired.cancelState = context.WithCancelCause(l.ctx)
	acquired.holderCtx, acquired.cancelHolder = context.WithCancelCause(l.holderCtx)
	acquired.watchTimer = time.AfterFunc(lossWatchDelay, acquired.startWatch)
	if err := l.Err(); err != nil { // startWatch deletes the key
		return nil, convertAcquireError(parent, &lock.PendingError{Cause: err})
	}
	return acquired, nil
}

func convertAcquireError(ctx context.Context, err error) error {
	if ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) && !errors.Is(err, ctx.Err()) {
		err = fmt.Errorf("%w: %w", ctx.Err(), err)
	}
	code := protocol.GetCode(err)
	converted := &Error{outcome: ErrNotApplied, cause: getCause(err), detail: err}
	if _, isBusy := errors.AsType[*lock.BusyError](err); isBusy {
		converted.cause = ErrLocked
	}
	if code == protocol.CodeKeyNotFound {
		converted.cause = ErrLockLost
	}
	if _, isPending := errors.AsType[*lock.PendingError](err); isPending || code == protocol.CodeUnknownOutcome {
		converted.outcome = ErrUnknownOutcome
	}
	return converted
}

// nameClaim excludes the other goroutines of a Lease, which the cluster cannot tell apart, from one lock.
// It lasts for as long as its key may exist.
type nameClaim struct {
	release func()
	// isFirst is closed once every earlier claim is released.
	isFirst chan struct{}
	// isLeaving is set once no caller holds or awaits the lock through this claim.
	isLeaving atomic.Bool
}

// claimName waits for the earlier claims of the lock, in order of arrival.
func (l *Lease) claimName(ctx context.Context, request lock.Request) (*nameClaim, error) {
	name := string(request.Name)
	claim := &nameClaim{isFirst: make(chan struct{})}
	claim.release = func() { l.removeClaim(name, claim) }
	if !l.addClaim(name, claim, request.Mode) {
		return nil, &lock.BusyError{HolderKey: fmt.Appendf(nil, "%s/%v", name, l.id)}
	}
	select {
	case <-claim.isFirst:
	case <-ctx.Done():
	}
	if isClosed(claim.isFirst) {
		return claim, nil
	}
	if first := l.removeClaim(name, claim); first != claim && first.isLeaving.Load() {
		return nil, &lock.PendingError{Cause: context.Cause(ctx)}
	}
	return nil, context.Cause(ctx)
}

// addClaim refuses lock.ModeTry while another caller holds or awaits the lock.
func (l *Lease) addClaim(name string, claim *nameClaim, mode lock.Mode) (isAdded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	earlier := l.lockClaims[name]
	isActive := func(other *nameClaim) bool { return !other.isLeaving.Load() }
	if mode == lock.ModeTry && slices.ContainsFunc(earlier, isActive) {
		return false
	}
	if len(earlier) == 0 {
		close(claim.isFirst)
	}
	l.lockClaims[name] = append(earlier, claim)
	return true
}

// removeClaim returns the claim that was first until now.
func (l *Lease) removeClaim(name string, claim *nameClaim) (first *nameClaim) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first = l.lockClaims[name][0]
	remaining := slices.DeleteFunc(l.lockClaims[name], func(other *nameClaim) bool { return other == claim })
	if len(remaining) == 0 {
		delete(l.lockClaims, name)
		return first
	}
	l.lockClaims[name] = remaining
	if first == claim {
		close(remaining[0].isFirst)
	}
	return first
}
