package lock

import (
	"context"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// withdrawalWait bounds how long a failed Acquire waits to learn that its key is gone.
const withdrawalWait = time.Second

// Mode selects what an attempt does if the lock already has a key of its lease.
type Mode uint8

// The modes.
const (
	// ModeResume takes the key for that of an earlier try of the same caller, as etcd's API must, and keeps its
	// position and token. A failed attempt never releases a lock that another attempt may have returned.
	ModeResume Mode = iota
	// ModeReplace takes the key for that of another holder. It deletes the key and joins the end of the queue, so
	// the two never share a token.
	ModeReplace
	// ModeTry joins only an empty queue, and otherwise fails with a *BusyError.
	ModeTry
)

// Runner owns the work that outlives a call of Acquire.
type Runner struct {
	// Context ends when the client or node stops. A key then stays in the queue, so that the caller can resume
	// its wait through another node.
	Context context.Context
	// Go starts task on a goroutine. It may drop task once Context has ended.
	Go func(task func())
}

// Request describes one attempt to acquire a lock.
type Request struct {
	Name  []byte
	Lease int64
	Value []byte
	Mode  Mode
	// RequestID, in ModeResume, names the grant. A later attempt with it returns that grant, and changes nothing.
	RequestID string
	// KnownIndex, in ModeResume, is 0 or a log index from before the call. A delayed join then cannot put the key
	// again after a later call has released it.
	KnownIndex uint64
	// IsCampaign ignores a plain holder, because the observers of an election see only its queue.
	IsCampaign bool
	// OwnsLease withdraws the key by revoking Lease, so that one write leaves nothing behind.
	OwnsLease bool
	// GetWaitDeadline, if set, returns the end of the wait for a predecessor. Unlike the deadline of the call, that
	// leaves time for the withdrawal, and does not affect a lock that is free.
	GetWaitDeadline func() time.Time
	// PrepareJoin, if set, runs before the key is put, unless RequestID has a grant. Its error fails the attempt.
	PrepareJoin func(ctx context.Context) error
	// PrepareGrant, if set, runs before the lock is returned, with Grant.LogIndex. Its error fails the attempt.
	PrepareGrant func(ctx context.Context, logIndex uint64) error
	// OnWithdrawn, if set, is called once a failed attempt will write no more, unless its Runner has stopped.
	// That may be after Acquire has returned.
	OnWithdrawn func()
}

// Grant is an acquired lock, with a log index at which it was held.
type Grant struct {
	protocol.Lock
	LogIndex uint64
	// IsReplay marks the grant of an earlier attempt with the same request ID, which may have been released since.
	IsReplay bool
}

// PendingError is the error of an attempt whose key may still be in the queue.
type PendingError struct{ Cause error }

func (e *PendingError) Error() string {
	return fmt.Sprintf("%v; the lease may still have a key in the queue of the lock", e.Cause)
}

func (e *PendingError) Unwrap() error { return e.Cause }

// BusyError is the error of ModeTry for a lock that has a holder.
type BusyError struct{ HolderKey []byte }

func (e *BusyError) Error() string { return fmt.Sprintf("the lock is held by key %q", e.HolderKey) }

// Acquire blocks until request.Lease holds the lock, or until ctx ends, and never beyond the deadline of ctx.
// After an error the key is gone, unless the error is a *PendingError; runner then continues the withdrawal.
func Acquire(ctx context.Context, backend Backend, runner Runner, request Request) (Grant, error) {
	current := newAttempt(backend, runner.Context, request)
	granted := make(chan Grant) // unbuffered, so a grant is either returned or withdrawn
	finished := make(chan error, 1)
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	runner.Go(func() {
		grant, err := current.run(waitCtx)
		if err == nil && request.PrepareGrant != nil {
			err = request.PrepareGrant(waitCtx, grant.LogIndex)
		}
		if err == nil {
			select {
			case granted <- grant:
				return
			case <-waitCtx.Done():
				err = context.Cause(waitCtx)
			}
		}
		current.failure.Store(&err)
		cancel()
		if !current.withdraw() {
			err = &PendingError{Cause: err}
		}
		if request.OnWithdrawn != nil {
			request.OnWithdrawn()
		}
		finished <- err
	})
	select {
	case grant := <-granted:
		return grant, nil
	case <-waitCtx.Done():
	case <-runner.Context.Done():
	}

	wait := withdrawalWait
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		wait = min(wait, time.Until(deadline))
	}
	select {
	case err := <-finished:
		return Grant{}, err
	case <-time.After(wait):
	case <-runner.Context.Done():
		return Grant{}, &PendingError{Cause: context.Cause(runner.Context)}
	}
	if failure := current.failure.Load(); failure != nil {
		return Grant{}, &PendingError{Cause: *failure}
	}
	return Grant{}, &PendingError{Cause: current.describeEnd(ctx)}
}
