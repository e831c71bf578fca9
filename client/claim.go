package client

import (
	"context"
	"errors"
	"time"

	"github.com/delvane/peerlog/internal/base/suspend"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/jobqueue"
)

// ClaimOption is a [RequestID], or the result of [Wait], [MaxWait] or [MaxAttempts].
type ClaimOption interface {
	applyToClaim(*jobqueue.ClaimRequest)
}

func (id RequestID) applyToClaim(request *jobqueue.ClaimRequest) { request.RequestID = string(id) }

type claimOption func(*jobqueue.ClaimRequest)

func (o claimOption) applyToClaim(request *jobqueue.ClaimRequest) { o(request) }

// Wait makes a claim wait for a job, also through an outage. A waiting claim sends no request, and each node wakes
// one of its waiters for each job. A [RequestID] is used up by the job, or by the empty result of [MaxWait].
func Wait() ClaimOption { return MaxWait(jobqueue.Forever) }

// MaxWait is [Wait] for at most timeout, after which the error is [ErrKeyNotFound]. Unlike the deadline of a context,
// it never interrupts the write that claims a job.
func MaxWait(timeout time.Duration) ClaimOption {
	return claimOption(func(request *jobqueue.ClaimRequest) { request.MaxWait = timeout })
}

// MaxAttempts moves each job that has been claimed attemptCount times to deadLetterPrefix, instead of claiming it
// again. The key "jobs/7" becomes "dead/7", or gets a dot and a number if that exists. The caller needs read and
// write grants for that prefix too. The error of a call that has moved a job and claimed none does not match
// [ErrNotApplied].
func MaxAttempts(attemptCount uint64, deadLetterPrefix string) ClaimOption {
	return claimOption(func(request *jobqueue.ClaimRequest) {
		request.MaxAttempts, request.DeadLetterPrefix = attemptCount, deadLetterPrefix
	})
}

// Claim is a job that was moved from its queue to a key of a lease. If the lease ends while it has that key, the job
// returns to the queue with the value that it had there. So a job may run twice, and its writes need [Claim.Guard].
// A job returns with no lease, except that one of [WithTTL] keeps its TTL, and does not return once that has passed.
type Claim struct {
	// KeyValue is the claimed key. Its CreateIndex is a fencing token.
	KeyValue
	// JobKey is the key that the job had in the queue.
	JobKey string
	// Attempt counts the claims of the job, from 1. A put of the job's key starts a new job.
	Attempt uint64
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
	ctx context.Context, queuePrefix, claimPrefix string, ttl time.Duration, options ...ClaimOption,
) (*Claim, error) {
	if err := checkTTL(ttl); err != nil {
		return nil, err
	}
	request := jobqueue.ClaimRequest{QueuePrefix: queuePrefix, ClaimPrefix: claimPrefix, TTL: ttl}
	job, err := c.claimJob(ctx, request, options)
	if err != nil {
		return nil, err
	}
	granted, sentAt := job.Granted, job.SentAt
	claim := newClaim(job, c.newLease(LeaseID(granted.ID), granted.TTL))
	claim.ownsLease = true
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
// A wait ends with the lease.
func (l *Lease) Claim(ctx context.Context, queuePrefix, claimPrefix string, options ...ClaimOption) (*Claim, error) {
	request := jobqueue.ClaimRequest{QueuePrefix: queuePrefix, ClaimPrefix: claimPrefix, Lease: int64(l.id)}
	request.Interrupt = l.holderCtx
	job, err := l.client.claimJob(ctx, request, options)
	if err != nil {
		return nil, err
	}
	return newClaim(job, l), nil
}

func (c *Client) claimJob(
	ctx context.Context, request jobqueue.ClaimRequest, options []ClaimOption,
) (*jobqueue.Job, error) {
	for _, option := range options {
		option.applyToClaim(&request)
	}
	if request.Interrupt == nil {
		request.Interrupt = c.ctx
	}
	ranges := []Range{Prefix(request.QueuePrefix), Prefix(request.ClaimPrefix)}
	if request.DeadLetterPrefix != "" {
		ranges = append(ranges, Prefix(request.DeadLetterPrefix))
	}
	if err := c.committers.waitForRanges(ctx, ranges...); err != nil {
		return nil, convertError(err, true)
	}
	job, err := jobqueue.Claim(ctx, c.rpc, request)
	return job, convertClaimError(err)
}

func convertClaimError(err error) error {
	failure, isFailure := errors.AsType[*jobqueue.ClaimError](err)
	converted, isConverted := errors.AsType[*Error](convertError(err, true))
	if !isFailure || !isConverted {
		return convertError(err, true)
	}
	converted.IsReplay = failure.IsReplay
	if failure.HasMovedJobs && errors.Is(converted.outcome, ErrNotApplied) {
		converted.outcome = ErrUnknownOutcome
		if errors.Is(converted, ErrKeyNotFound) { // the result is known, and part of the call has applied
			converted.outcome = nil
		}
	}
	return converted
}

func newClaim(job *jobqueue.Job, lease *Lease) *Claim {
	return &Claim{
		KeyValue: convertKeyValue(&job.KeyValue),
		JobKey:   job.JobKey,
		Attempt:  job.Attempt,
		IsReplay: job.IsReplay,
		lease:    lease,
	}
}

// GetLease returns the lease of the claim. [Lease.Done] tells when the job may go to another worker, and
// [Lease.Revoke] returns it to the queue at once.
func (c *Claim) GetLease() *Lease { return c.lease }

// Guard returns a compare that holds only while the claim does.
func (c *Claim) Guard() Compare { return CreateIndex(c.Key).Equal(c.CreateIndex) }

// Complete deletes the claimed key, so that the job does not return, and runs operations in the same transaction.
// If the claim has already ended, nothing changes and the error is [ErrCompareFailed]. Once the claim is known to have
// ended, the client revokes a lease that [Client.Claim] has granted. After any other error it stops renewing that
// lease, so the job returns unless the call is repeated within the remaining TTL.
func (c *Claim) Complete(ctx context.Context, operations ...Op) error {
	completion := jobqueue.NewCompletion(c.Guard().compare, appendOps(nil, operations))
	result, err := c.lease.client.Txn(ctx, wrapTxn(completion))
	if err == nil && !result.Succeeded {
		err = errCompareFailed
	}
	c.releaseLease(err)
	return err
}

// releaseLease takes the result of a call that ends the claim.
func (c *Claim) releaseLease(err error) {
	switch {
	case !c.ownsLease:
	case err == nil || errors.Is(err, ErrCompareFailed):
		c.lease.discard()
	default:
		c.lease.isAbandoned.Store(true)
	}
}

// Retry returns the job to its queue after delay, or at once if that is 0. It keeps its count of attempts. Meanwhile
// the claimed key has a lease of its own. Errors are as for [Claim.Complete].
func (c *Claim) Retry(ctx context.Context, delay time.Duration) error {
	_, err := c.lease.client.RetryClaim(ctx, c.Key, c.CreateIndex, delay)
	c.releaseLease(err)
	return err
}

// RetryClaim is [Claim.Retry] for a caller that has only the claimed key and its create index.
func (c *Client) RetryClaim(
	ctx context.Context, claimedKey string, createIndex uint64, delay time.Duration, id ...RequestID,
) (DelayResult, error) {
	if err := c.committers.waitForAllEffects(ctx); err != nil {
		return convertDelayResult(nil, err)
	}
	return convertDelayResult(jobqueue.Retry(ctx, c.rpc, claimedKey, createIndex, delay, getRequestID(id).Name))
}

// PutDelayed puts the job key after delay, which is at least 1 s. Until then the job is in the key
// "peerlog-delayed/"+key, under a lease of its own, and a delete of that key cancels it. If either key exists, the
// error is [ErrCompareFailed]. A put of key during the delay replaces the job.
// The caller needs read and write grants for both keys.
func (c *Client) PutDelayed(
	ctx context.Context, key string, value []byte, delay time.Duration, id ...RequestID,
) (DelayResult, error) {
	if err := c.committers.waitForRanges(ctx, Key(key), Key(protocol.DelayedJobPrefix+key)); err != nil {
		return convertDelayResult(nil, err)
	}
	return convertDelayResult(jobqueue.PutDelayed(ctx, c.rpc, key, value, delay, getRequestID(id).Name))
}

// DelayResult is the result of a write that delays a job.
type DelayResult struct {
	LogIndex uint64
	// IsReplay is like [TxnResult.IsReplay].
	IsReplay bool
}

func convertDelayResult(response *protocol.Response, err error) (DelayResult, error) {
	if err != nil {
		return DelayResult{}, convertError(err, true)
	}
	result := DelayResult{LogIndex: response.LogIndex, IsReplay: response.IsReplay}
	if !response.Txn.Succeeded {
		return result, errCompareFailed
	}
	return result, nil
}
