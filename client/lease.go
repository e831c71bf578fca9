package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/protocol"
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

// LeaseID names a lease. Its text form is hexadecimal, as in etcdctl.
type LeaseID int64

func (id LeaseID) String() string { return strconv.FormatInt(int64(id), 16) }

// MarshalText implements encoding.TextMarshaler.
func (id LeaseID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *LeaseID) UnmarshalText(text []byte) error {
	number, err := strconv.ParseInt(string(text), 16, 64)
	if err != nil {
		return fmt.Errorf("lease ID %q is not a hexadecimal number of at most 63 bits", text)
	}
	*id = LeaseID(number)
	return nil
}

// LeaseInfo describes a live lease.
type LeaseInfo struct {
	ID        LeaseID
	TTL       time.Duration
	Remaining time.Duration
	// Keys is set by [Client.GetLease] only.
	Keys []string
}

func (c *Client) executeLease(ctx context.Context, request *protocol.Request) (LeaseInfo, error) {
	response, err := c.execute(ctx, request)
	if err != nil {
		return LeaseInfo{}, err
	}
	info := LeaseInfo{ID: LeaseID(response.Lease.ID), TTL: response.Lease.TTL, Remaining: response.Lease.Remaining}
	for _, key := range response.Lease.Keys {
		info.Keys = append(info.Keys, string(key))
	}
	return info, nil
}

// getRequestID returns the last of ids.
func getRequestID(ids []RequestID) protocol.RequestID {
	return protocol.RequestID{Name: collectOptions(ids).requestID}
}

// GrantLease creates a lease that expires after ttl unless the caller renews it. See also [Client.NewLease].
func (c *Client) GrantLease(ctx context.Context, ttl time.Duration, id ...RequestID) (LeaseInfo, error) {
	if ttl <= 0 {
		return LeaseInfo{}, convertError(protocol.Errorf(protocol.CodeInvalidArgument, "lease TTL is %v, expected a positive duration", ttl), true)
	}
	return c.executeLease(ctx, &protocol.Request{Kind: protocol.KindGrantLease, TTL: ttl, ID: getRequestID(id)})
}

// RenewLease restarts the TTL of a lease.
func (c *Client) RenewLease(ctx context.Context, lease LeaseID) (LeaseInfo, error) {
	return c.executeLease(ctx, &protocol.Request{Kind: protocol.KindRenewLease, Lease: int64(lease)})
}

// RevokeLease ends a lease and deletes its keys.
func (c *Client) RevokeLease(ctx context.Context, lease LeaseID, id ...RequestID) error {
	_, err := c.execute(ctx, &protocol.Request{Kind: protocol.KindRevokeLease, Lease: int64(lease), ID: getRequestID(id)})
	return err
}

// GetLease describes a lease and lists its keys.
func (c *Client) GetLease(ctx context.Context, lease LeaseID, options ...ConsistencyOption) (LeaseInfo, error) {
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

	mutex sync.Mutex
	// renewedAt is when the last successful renewal was first sent. The cluster's TTL started later.
	renewedAt time.Time
	lockNames map[string]chan struct{} // the locks held or awaited; closed on release
}

// NewLease grants a lease and renews it after each third of ttl. ctx bounds the
// grant only. A ttl of 5 s or more outlasts a leader change or an address change.
func (c *Client) NewLease(ctx context.Context, ttl time.Duration) (*Lease, error) {
	sentAt := time.Now()
	info, err := c.GrantLease(ctx, ttl)
	if err != nil {
		return nil, err
	}
	if time.Since(sentAt) > info.TTL/2 { // as during an election; little of the TTL is certain
		return c.ResumeLease(ctx, info.ID)
	}
	return c.keepLease(info, sentAt), nil
}

// ResumeLease renews an existing lease now, and from then on as [Client.NewLease] does.
func (c *Client) ResumeLease(ctx context.Context, id LeaseID) (*Lease, error) {
	sentAt := time.Now()
	info, err := c.RenewLease(ctx, id)
	if err != nil {
		return nil, err
	}
	return c.keepLease(info, sentAt), nil
}

func (c *Client) keepLease(info LeaseInfo, renewedAt time.Time) *Lease {
	lease := &Lease{client: c, id: info.ID, ttl: info.TTL, renewedAt: renewedAt, lockNames: map[string]chan struct{}{}}
	lease.ctx, lease.cancel = context.WithCancelCause(c.ctx)
	c.startGoroutine(lease.renewUntilDone)
	return lease
}

// ID returns the ID, for [WithLease].
func (l *Lease) ID() LeaseID { return l.id }

// TTL returns the TTL that the cluster granted.
func (l *Lease) TTL() time.Duration { return l.ttl }

// Done is closed before the cluster can expire the lease, so possibly while it is
// still alive, and by [Lease.Revoke]. A revocation by another client is noticed at
// the next renewal. A paused process notices nothing, so guard writes with [Lock.Guard].
func (l *Lease) Done() <-chan struct{} { return l.ctx.Done() }

// Context returns a context that ends with Done. Its cause is Err.
func (l *Lease) Context() context.Context { return l.ctx }

// Err returns nil while the lease is renewed in time, and then the reason that it ended.
func (l *Lease) Err() error {
	if l.getAge() >= l.getSafeLifetime() {
		l.cancel(ErrLeaseNotRenewed)
	}
	return context.Cause(l.ctx)
}

// Revoke stops the renewals, ends the lease and deletes its keys. A lease that has already ended is not an error.
func (l *Lease) Revoke(ctx context.Context) error {
	l.cancel(ErrLeaseRevoked)
	if err := l.client.RevokeLease(ctx, l.id); !errors.Is(err, ErrLeaseNotFound) {
		return err
	}
	return nil
}

func (l *Lease) getSafeLifetime() time.Duration { return l.ttl - l.ttl/leaseMarginDivisor }

// getAge takes the larger of two clocks: the monotonic one can stop during sleep, and the wall clock can go back.
func (l *Lease) getAge() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(time.Since(l.renewedAt), time.Since(l.renewedAt.Round(0)))
}

func (l *Lease) renewUntilDone() {
	results := make(chan error, 1)
	var sentAt time.Time
	isRenewing := false
	timer := time.NewTimer(0)
	defer timer.Stop()
	for l.Err() == nil {
		age := l.getAge()
		delay := min(l.getSafeLifetime()-age, leaseCheckInterval)
		if untilDue := max(l.ttl/3-age, renewRetryInterval-time.Since(sentAt)); !isRenewing && untilDue > 0 {
			delay = min(delay, untilDue)
		} else if !isRenewing {
			isRenewing, sentAt = true, time.Now()
			l.client.rpc.Submit(l.ctx, &protocol.Request{Kind: protocol.KindRenewLease, Lease: int64(l.id)},
				func(_ *protocol.Response, err error) { results <- err })
		}
		timer.Reset(delay)
		select {
		case <-timer.C:
		case <-l.ctx.Done():
		case err := <-results:
			isRenewing = false
			if err == nil {
				l.mutex.Lock()
				l.renewedAt = sentAt
				l.mutex.Unlock()
			} else if !protocol.GetCode(err).IsRetryable() {
				l.cancel(convertError(err, false))
			}
		}
	}
}
