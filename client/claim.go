package client

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/suspend"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// Claim is a job that was moved from its queue to a key of a lease. If the lease ends while it has that key, the job
// returns to the queue with the value that it had there. So a job may run twice, and its writes need [Claim.Guard].
type Claim struct {
	// KeyValue is the claimed key. Its CreateIndex is a fencing token.
	KeyValue
	// JobKey is the key that the job had in the queue.
	JobKey string
	// IsReplay is like [TxnResult.IsReplay]. The claim may have ended since.
	IsReplay bool

	lease     *Lease
	ownsLease bool
}

// Claim moves the first key with queuePrefix to claimPrefix, under a new lease of ttl that the client renews until
// [Claim.Complete]. That is one write, so concurrent workers never conflict. The key "jobs/7" of the queue "jobs/"
// becomes "running/7" with the claimPrefix "running/"; it is skipped while that key exists.
//
// If the queue is empty, the error is [ErrKeyNotFound], and there is no lease. After [ErrUnknownOutcome], a job that
// was claimed returns to the queue after ttl. The caller needs read and write grants for both prefixes.
func (c *Client) Claim(
	ctx context.Context, queuePrefix, claimPrefix string, ttl time.Duration, id ...RequestID,
) (*Claim, error) {
	if err := checkTTL(ttl); err != nil {
		return nil, err
	}
	sentAt := suspend.Now()
	claim, granted, err := c.executeClaim(ctx, queuePrefix, claimPrefix, &protocol.Request{TTL: ttl, ID: getRequestID(id)})
	if err != nil {
		return nil, err
	}
	if granted == nil {
		return nil, convertError(errIncompleteResponse, true)
	}
	claim.lease, claim.ownsLease = c.newLease(LeaseID(granted.ID), granted.TTL), true
	if claim.IsReplay || isGrantStale(sentAt, granted.TTL) {
		sentAt = suspend.Now()
		if _, err := c.RenewLease(ctx, claim.lease.id); err != nil {
			claim.lease.cancel(err)
			return claim, nil // the claim was made; its lease reports that it is not certain to last
		}
	}
	claim.lease.startRenewals(sentAt)
	return claim, nil
}

// Claim is like [Client.Claim] on a shared lease. After [ErrUnknownOutcome], the lease may hold a job until it ends.
// Repeat the call with the same [RequestID] to learn which one.
func (l *Lease) Claim(ctx context.Context, queuePrefix, claimPrefix string, id ...RequestID) (*Claim, error) {
	request := &protocol.Request{Lease: int64(l.id), ID: getRequestID(id)}
	claim, _, err := l.client.executeClaim(ctx, queuePrefix, claimPrefix, request)
	if err != nil {
		return nil, err
	}
	claim.lease = l
	return claim, nil
}

func (c *Client) executeClaim(
	ctx context.Context, queuePrefix, claimPrefix string, request *protocol.Request,
) (*Claim, *protocol.Lease, error) {
	request.Kind, request.Prefixes = protocol.KindClaim, []string{queuePrefix, claimPrefix}
	response, err := c.execute(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	if response.Txn == nil {
		return nil, nil, convertError(errIncompleteResponse, true)
	}
	results := response.Txn.Results
	if len(results) == 0 || len(results[0].KeyValues) == 0 {
		detail := fmt.Errorf("%w: the queue %q has no job to claim", ErrKeyNotFound, queuePrefix)
		return nil, nil, &Error{outcome: ErrNotApplied, detail: detail}
	}
	claimed := convertKeyValue(&results[0].KeyValues[0])
	jobKey := queuePrefix + strings.TrimPrefix(claimed.Key, claimPrefix)
	return &Claim{KeyValue: claimed, JobKey: jobKey, IsReplay: response.IsReplay}, response.Lease, nil
}

// GetLease returns the lease of the claim. [Lease.Done] tells when the job may go to another worker, and
// [Lease.Revoke] returns it to the queue at once.
func (c *Claim) GetLease() *Lease { return c.lease }

// Guard returns a compare that holds only while the claim does.
func (c *Claim) Guard() Compare { return CreateIndex(c.Key).Equal(c.CreateIndex) }

// Complete deletes the claimed key, so that the job does not return, and runs operations in the same transaction.
// If the claim has already ended, nothing changes and the error is [ErrCompareFailed]. Once the claim is known to have
// ended, the client revokes a lease that [Client.Claim] has granted.
func (c *Claim) Complete(ctx context.Context, operations ...Op) error {
	txn := Txn{If: []Compare{c.Guard()}, Then: append([]Op{OpDelete(c.Key)}, operations...)}
	result, err := c.lease.client.Txn(ctx, txn)
	if err != nil {
		return err
	}
	if c.ownsLease {
		c.lease.discard()
	}
	if !result.Succeeded {
		return errCompareFailed
	}
	return nil
}
