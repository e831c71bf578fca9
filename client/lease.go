package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/suspend"
	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/lock"
)

const (
	// leaseMarginDivisor ends a lease here a tenth of its TTL early, for clock drift and scheduling delay.
	leaseMarginDivisor = 10
	// leaseCheckInterval bounds how late Done closes after the machine wakes from sleep.
	leaseCheckInterval = 250 * time.Millisecond
	renewRetryInterval = 50 * time.Millisecond
)

// The reasons for which a [Lease] ends, besides [ErrLeaseNotFound] and [ErrClosed].
var (
	ErrLeaseNotRenewed = errors.New("lease was not renewed in time and may have expired")
	ErrLeaseRevoked    = errors.New("lease was revoked")
)

// LeaseID names a lease. It is an int64 whose text form is hexadecimal, as in etcdctl.
type LeaseID = jsonform.LeaseID

type keepLeaseOption struct{}

func (keepLeaseOption) apply(target *options) { target.keepsLease = true }
func (keepLeaseOption) isPutOption()          {}

// KeepLease leaves the key attached to its lease; any other put without [WithLease] makes the key permanent.
// If the key does not exist, for example because its lease has ended, the error is [ErrKeyNotFound].
func KeepLease() PutOption { return keepLeaseOption{} }

// KeepLease makes a put leave its key attached to its lease. See [KeepLease].
func (o Op) KeepLease() Op {
	o.operation.KeepLease = true
	return o
}

// LeaseInfo describes a live lease.
type LeaseInfo struct {
	ID        LeaseID
	TTL       time.Duration
	Remaining time.Duration
	// Keys is set by [Client.GetLease] only.
	Keys []string
	// IsReplay is set by [Client.GrantLease] like [TxnResult.IsReplay]. The lease may have ended since.
	IsReplay bool
	// Owner is the member that granted the lease. Only [Client.GetLease] sets it.
	Owner PublicKey
}

func (c *Client) executeLease(ctx context.Context, request *protocol.Request) (LeaseInfo, error) {
	response, err := c.execute(ctx, request)
	if err != nil {
		return LeaseInfo{}, err
	}
	info := LeaseInfo{ID: LeaseID(response.Lease.ID), TTL: response.Lease.TTL, Remaining: response.Lease.Remaining}
	info.IsReplay = response.IsReplay
	info.Owner = response.Lease.Owner
	for _, key := range response.Lease.Keys {
		info.Keys = append(info.Keys, string(key))
	}
	return info, nil
}

// getRequestID returns the last of ids.
func getRequestID(ids []RequestID) protocol.RequestID {
	return protocol.RequestID{Name: collectOptions(ids).requestID}
}

func checkTTL(ttl time.Duration) error {
	if ttl > 0 {
		return nil
	}
	err := protocol.Errorf(protocol.CodeInvalidArgument, "lease TTL is %v, expected a positive duration", ttl)
	return convertError(err, true)
}

// GrantLease creates a lease that expires after ttl unless the caller renews it. See also [Client.NewLease].
func (c *Client) GrantLease(ctx context.Context, ttl time.Duration, id ...RequestID) (LeaseInfo, error) {
	if err := checkTTL(ttl); err != nil {
		return LeaseInfo{}, err
	}
	return c.executeLease(ctx, &protocol.Request{Kind: protocol.KindGrantLease, TTL: ttl, ID: getRequestID(id)})
}

// RenewLease restarts the TTL of a lease.
func (c *Client) RenewLease(ctx context.Context, lease LeaseID) (LeaseInfo, error) {
	return c.executeLease(ctx, &protocol.Request{Kind: protocol.KindRenewLease, Lease: int64(lease)})
}

// RevokeLease ends a lease and deletes its keys.
func (c *Client) RevokeLease(ctx context.Context, lease LeaseID, id ...RequestID) error {
	if err := c.committers.waitForAllEffects(ctx); err != nil {
		return convertError(err, true)
	}
	_, err := c.execute(ctx, &protocol.Request{Kind: protocol.KindRevokeLease, Lease: int64(lease), ID: getRequestID(id)})
	return err
}

// GetLease describes a lease and lists its keys.
func (c *Client) GetLease(ctx context.Context, lease LeaseID, options ...ConsistencyOption) (LeaseInfo, error) {
	if err := c.committers.waitForAllEffects(ctx); err != nil {
		return LeaseInfo{}, convertError(err, false)
	}
	return c.executeLease(ctx, &protocol.Request{Kind: protocol.KindGetLease, Lease: int64(lease), IncludeKeys: true, Read: collectOptions(options).read})
}

// ListLeases returns the IDs of the live leases.
func (c *Client) ListLeases(ctx context.Context, options ...ConsistencyOption) ([]LeaseID, error) {
	response, err := c.execute(ctx, &protocol.Request{Kind: protocol.KindListLeases, Read: collectOptions(options).read})
	if err != nil {
		return nil, err
	}
	ids := make([]LeaseID, len(response.Leases))
	for index, id := range response.Leases {
		ids[index] = LeaseID(id)
	}
	return ids, nil
}

// Lease is a lease that the client renews until it is revoked or lost.
type Lease struct {
	client *Client
	id     LeaseID
	ttl    time.Duration
	ctx    context.Context
	cancel context.CancelCauseFunc
	// holderCtx ends with ctx, or when a revocation is requested: the cluster may apply it long before it replies.
	holderCtx    context.Context
	cancelHolder context.CancelCauseFunc

	revocation *release
	// isAbandoned stops the renewals. The lease and its context last for the rest of the TTL.
	isAbandoned atomic.Bool

	mutex sync.Mutex
	// lockClaims has, by lock name, the claims in order of arrival. Only the first may use the cluster's queue.
	lockClaims map[string][]*nameClaim
	// renewedAt is when the last successful renewal was first sent. The cluster's TTL started later.
	// It is zero until the lease is granted.
	renewedAt time.Time
	roundTrip time.Duration // of that renewal
}

// NewLease grants a lease and renews it after each third of ttl. ctx bounds the
// grant only. A ttl of 5 s or more outlasts a leader change or an address change.
func (c *Client) NewLease(ctx context.Context, ttl time.Duration) (*Lease, error) {
	sentAt := suspend.Now()
	info, err := c.GrantLease(ctx, ttl)
	if err != nil {
		return nil, err
	}
	if isGrantStale(sentAt, info.TTL) {
		return c.ResumeLease(ctx, info.ID)
	}
	return c.keepLease(info, sentAt), nil
}

// ResumeLease renews an existing lease now, and from then on as [Client.NewLease] does.
func (c *Client) ResumeLease(ctx context.Context, id LeaseID) (*Lease, error) {
	sentAt := suspend.Now()
	info, err := c.RenewLease(ctx, id)
	if err != nil {
		return nil, err
	}
	return c.keepLease(info, sentAt), nil
}

func (c *Client) keepLease(info LeaseInfo, renewedAt time.Time) *Lease {
	lease := c.newLease(info.ID, info.TTL)
	lease.startRenewals(renewedAt)
	return lease
}

func (c *Client) newLease(id LeaseID, ttl time.Duration) *Lease {
	lease := &Lease{client: c, id: id, ttl: ttl, revocation: newRelease(), lockClaims: map[string][]*nameClaim{}}
	lease.ctx, lease.cancel = context.WithCancelCause(c.ctx)
	lease.holderCtx, lease.cancelHolder = context.WithCancelCause(lease.ctx)
	return lease
}

func (l *Lease) startRenewals(renewedAt time.Time) {
	l.recordRenewal(renewedAt)
	l.client.startGoroutine(l.renewUntilDone)
}

// isGrantStale reports whether a grant took so long, as during an election, that little of its ttl is certain.
func isGrantStale(sentAt time.Time, ttl time.Duration) bool { return time.Since(sentAt) > ttl/2 }

// ID returns the ID, for [WithLease].
func (l *Lease) ID() LeaseID { return l.id }

// TTL returns the TTL that the cluster granted.
func (l *Lease) TTL() time.Duration { return l.ttl }

// GetRemainingTime returns the time until [Lease.Done] closes if no further renewal succeeds, or 0 once it is closed.
// Pass it on to whatever must stop by then even if this process is paused.
func (l *Lease) GetRemainingTime() time.Duration {
	if l.Err() != nil {
		return 0
	}
	return max(0, l.getSafeLifetime()-l.getAge())
}

// Done is closed before the cluster can expire the lease, so possibly while it is
// still alive, and by [Lease.Revoke]. A revocation by another client is noticed at
// the next renewal. A paused process notices nothing, so guard writes with [Lock.Guard].
func (l *Lease) Done() <-chan struct{} { return l.holderCtx.Done() }

// Context returns a context that ends with Done. Its cause is Err at that time.
func (l *Lease) Context() context.Context { return l.holderCtx }

// Err returns nil while the lease is renewed in time, and then the reason that it ended.
func (l *Lease) Err() error {
	if l.getAge() >= l.getSafeLifetime() {
		l.cancel(ErrLeaseNotRenewed)
	}
	return cmp.Or(context.Cause(l.ctx), context.Cause(l.holderCtx))
}

// Revoke ends the lease, deletes its keys and stops the renewals. A lease that has already ended is not an error.
// It works with a context that has already ended, and then waits for at most 2 s. After [ErrUnknownOutcome], the
// client repeats the revocation until it succeeds or the client is closed.
func (l *Lease) Revoke(ctx context.Context) error {
	_ = l.client.committers.waitForAllEffects(ctx) // a failed commit must not prevent the revocation
	l.cancelHolder(ErrLeaseRevoked)
	l.startRevocation()
	isFinished, err := l.revocation.wait(ctx, l.client)
	if err != nil {
		l.cancel(ErrReleasePending)
	}
	return convertReleaseError(fmt.Sprint("revocation of lease ", l.id), isFinished, err)
}

func (l *Lease) startRevocation() {
	if !l.revocation.request() {
		return
	}
	l.client.startGoroutine(func() {
		defer l.client.discardedLeases.Delete(l)
		ctx, request := l.client.ctx, &protocol.Request{Kind: protocol.KindRevokeLease, Lease: int64(l.id)}
		backend := releaseBackend{Backend: l.client.rpc, release: l.revocation}
		var unknownError error
		err := lock.Retry(ctx, func() error {
			_, err := backend.Execute(ctx, request)
			if protocol.GetCode(err) == protocol.CodeUnknownOutcome {
				unknownError = err
			}
			return err
		})
		if err != nil && protocol.GetCode(err) != protocol.CodeLeaseNotFound {
			l.revocation.finish(cmp.Or(unknownError, err))
			return
		}
		l.cancel(ErrLeaseRevoked)
		l.revocation.finish(nil)
	})
}

// isKnownEnded reports whether the cluster has confirmed that the lease, and so each of its keys, is gone.
func (l *Lease) isKnownEnded() bool {
	cause := context.Cause(l.ctx)
	return errors.Is(cause, ErrLeaseRevoked) || errors.Is(cause, ErrLeaseNotFound)
}

// getKeyLossCause returns the reason that a lock ends with when its key is gone.
func (l *Lease) getKeyLossCause() error {
	if isClosed(l.revocation.requested) {
		return ErrLeaseRevoked
	}
	return ErrLockLost
}

func (l *Lease) recordRenewal(sentAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.renewedAt, l.roundTrip = sentAt, time.Since(sentAt)
}

func (l *Lease) getRoundTrip() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.roundTrip
}

func (l *Lease) getSafeLifetime() time.Duration { return l.ttl - l.ttl/leaseMarginDivisor }

func (l *Lease) getAge() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.renewedAt.IsZero() {
		return 0
	}
	return suspend.Since(l.renewedAt)
}

// needsRenewals stays true while Unlock waits for the release of the lease's only lock. If the lease expired first,
// as behind a backlog of writes, Unlock would report the lock as lost.
func (l *Lease) needsRenewals() bool {
	_ = l.Err() // checks the clocks
	return l.ctx.Err() == nil && !isClosed(l.revocation.requested)
}

func (l *Lease) renewUntilDone() {
	results := make(chan error, 1)
	var sentAt time.Time
	isRenewing := false
	timer := time.NewTimer(0)
	defer timer.Stop()
	for l.needsRenewals() {
		age := l.getAge()
		delay := min(l.getSafeLifetime()-age, leaseCheckInterval)
		if untilDue := max(l.ttl/3-age, renewRetryInterval-time.Since(sentAt)); !isRenewing && untilDue > 0 {
			delay = min(delay, untilDue)
		} else if !isRenewing && !l.isAbandoned.Load() {
			isRenewing, sentAt = true, suspend.Now()
			l.client.spare.SubmitRenewal(l.ctx, protocol.Request{Kind: protocol.KindRenewLease, Lease: int64(l.id)},
				func(_ *protocol.Response, err error) { results <- err })
		}
		timer.Reset(delay)
		select {
		case <-timer.C:
		case <-l.ctx.Done():
		case err := <-results:
			isRenewing = false
			switch {
			case err == nil:
				l.recordRenewal(sentAt)
			case protocol.GetCode(err) == protocol.CodeLeaseNotFound && isClosed(l.revocation.requested):
				l.cancel(ErrLeaseRevoked)
			case !protocol.GetCode(err).IsRetryable():
				l.cancel(convertError(err, false))
			}
		}
	}
}
