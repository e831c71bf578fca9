package client

import (
	"context"
	"errors"
	"time"

	"github.com/delvane/peerlog/internal/lock"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/rpc"
)

// revokeTimeout bounds the cleanup after a failed Client.Lock. The lease expires anyway.
const revokeTimeout = 2 * time.Second

// ErrUnlocked is the reason that a [Lock] ends after [Lock.Unlock].
var ErrUnlocked = errors.New("lock was released")

// Lock is an acquired lock. Its holder can lose it at any time, for example
// during a pause, so writes that depend on it need [Lock.Guard] or [Lock.Token].
type Lock struct {
	lease     *Lease
	ownsLease bool
	name      string
	key       string
	token     uint64
	claim     chan struct{}
	ctx       context.Context
	cancel    context.CancelCauseFunc
}

// Lock waits for the lock name, on a new lease of ttl that ends with the lock.
// Waiters get the lock in order of arrival. ctx bounds the wait only. The caller
// needs read and write grants for the prefix name+"/", which must hold no other
// keys and no other locks.
func (c *Client) Lock(ctx context.Context, name string, ttl time.Duration) (*Lock, error) {
	lease, err := c.NewLease(ctx, ttl)
	if err != nil {
		return nil, err
	}
	acquired, err := lease.Lock(ctx, name)
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), revokeTimeout)
		defer cancel()
		_ = lease.Revoke(ctx)
		return nil, err
	}
	acquired.ownsLease = true
	return acquired, nil
}

// Lock is like [Client.Lock] on a shared lease, which saves a write. It is not
// reentrant. After [ErrUnknownOutcome], the lease may be in the queue of the lock:
// call Lock again or revoke the lease.
func (l *Lease) Lock(ctx context.Context, name string) (*Lock, error) {
	if name == "" {
		return nil, convertError(protocol.Errorf(protocol.CodeInvalidArgument, "lock name is empty"), true)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(l.ctx, func() { cancel(context.Cause(l.ctx)) })()
	claim, err := l.claimName(ctx, name)
	if err != nil {
		return nil, convertError(err, true)
	}
	// The recipe runs here instead of on the leader, so a waiter keeps its position when a connection fails.
	backend := &queueTracker{Target: l.client.rpc.OnLeader()}
	granted, _, err := lock.Acquire(ctx, backend, []byte(name), int64(l.id), nil)
	leaseError := l.Err()
	if err == nil && leaseError == nil {
		acquired := &Lock{lease: l, name: name, key: string(granted.Key), token: granted.Token, claim: claim}
		acquired.ctx, acquired.cancel = context.WithCancelCause(l.ctx)
		return acquired, nil
	}
	l.releaseName(name, claim)
	if leaseError != nil { // the key ends with the lease
		return nil, convertError(leaseError, true)
	}
	failure := &Error{outcome: ErrNotApplied, cause: causesByCode[protocol.GetCode(err)], detail: err}
	if backend.mayBeQueued && protocol.GetCode(err) != protocol.CodeLeaseNotFound {
		failure.outcome = ErrUnknownOutcome
	}
	return nil, failure
}

// queueTracker observes the writes of lock.Acquire: the first joins the queue, and a second leaves it.
type queueTracker struct {
	rpc.Target
	mayBeQueued bool
}

func (t *queueTracker) Execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	response, err := t.Target.Execute(ctx, request)
	if request.IsWrite() && err == nil {
		t.mayBeQueued = !t.mayBeQueued
	} else if protocol.GetCode(err) == protocol.CodeUnknownOutcome {
		t.mayBeQueued = true
	}
	return response, err
}

// claimName excludes the other goroutines of this lease, which the cluster cannot tell apart.
func (l *Lease) claimName(ctx context.Context, name string) (chan struct{}, error) {
	for {
		l.mutex.Lock()
		other := l.lockNames[name]
		if other == nil {
			claim := make(chan struct{})
			l.lockNames[name] = claim
			l.mutex.Unlock()
			return claim, nil
		}
		l.mutex.Unlock()
		select {
		case <-other:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (l *Lease) releaseName(name string, claim chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lockNames[name] == claim {
		delete(l.lockNames, name)
		close(claim)
	}
}

// Token returns the fencing token, which is greater than that of every earlier
// holder. Another system can refuse a token below the highest that it has seen.
func (l *Lock) Token() uint64 { return l.token }

// Key returns the key that exists, with the CreateIndex Token, while the lock is held.
func (l *Lock) Key() string { return l.key }

// Guard returns a compare that holds only while the lock is held.
func (l *Lock) Guard() Compare { return CreateIndex(l.key).Equal(l.token) }

// Done is closed by Unlock, and when the lease is done; see [Lease.Done].
func (l *Lock) Done() <-chan struct{} { return l.ctx.Done() }

// Context returns a context that ends with Done. Its cause is Err.
func (l *Lock) Context() context.Context { return l.ctx }

// Err returns nil until Done is closed, and then the reason.
func (l *Lock) Err() error {
	_ = l.lease.Err() // checks the clocks
	return context.Cause(l.ctx)
}

// Unlock releases the lock, and never that of a later holder. If the lock was
// already lost or released, the error is [ErrCompareFailed]. After any other
// error, call it again; a lock from [Client.Lock] also expires by itself.
func (l *Lock) Unlock(ctx context.Context) error {
	l.cancel(ErrUnlocked)
	if l.ownsLease {
		l.lease.cancel(ErrLeaseRevoked) // the empty lease expires by itself, which saves a round trip
	}
	_, err := l.lease.client.Delete(ctx, l.key, If(l.Guard()))
	// Until the key is certainly gone, another Lock on this lease would inherit it and its token.
	if err == nil || errors.Is(err, ErrCompareFailed) {
		l.lease.releaseName(l.name, l.claim)
	}
	return err
}
