// Package jobqueue is the caller's side of a job queue. The Go client and the HTTP API both use it.
package jobqueue

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/suspend"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/state/lock"
)

const (
	// Forever is a MaxWait with no end.
	Forever = time.Duration(math.MaxInt64)
	// retryDelay spaces the attempts of a waiting claim during an outage.
	retryDelay = 250 * time.Millisecond
)

// Backend executes requests and watches for one caller.
type Backend = lock.Backend

// ClaimRequest describes a claim.
type ClaimRequest struct {
	QueuePrefix, ClaimPrefix string
	// Lease holds the job. If it is 0, the claim grants a lease of TTL.
	Lease     int64
	TTL       time.Duration
	RequestID string
	// A job that has had MaxAttempts claims moves to DeadLetterPrefix instead. Both are set, or neither.
	MaxAttempts      uint64
	DeadLetterPrefix string
	// MaxWait bounds the wait for a job. It never interrupts a write, whose outcome would be unknown.
	MaxWait time.Duration
	// Interrupt likewise ends the wait, with its cause as the error.
	Interrupt context.Context
}

// Job is a claimed job.
type Job struct {
	// KeyValue is the claimed key.
	record.KeyValue
	JobKey string
	// Attempt counts the claims of the job, from 1.
	Attempt uint64
	// Granted is the new lease, whose TTL started after SentAt. It is nil if the request named a lease.
	Granted  *protocol.Lease
	SentAt   time.Time
	IsReplay bool
}

var errIncompleteResponse = protocol.Errorf(protocol.CodeUnknownOutcome, "the node's response lacks the result")

// ClaimError is the error of a claim that has got no job.
type ClaimError struct {
	error
	// IsReplay means that the queue was empty for an earlier call with the same request ID.
	IsReplay bool
	// HasMovedJobs means that the call may have changed keys nevertheless, by moving dead letters.
	HasMovedJobs bool
}

func (e *ClaimError) Unwrap() error { return e.error }

// claimCall is one call of Claim, whose requests share its request ID.
type claimCall struct {
	ClaimRequest
	backend Backend

	// emptyIndex is a log index at which the queue had no job.
	emptyIndex uint64
	// isFinal is set once the cluster has stored an empty result under the request ID.
	isFinal bool
	failure ClaimError
}

// Claim returns the first job of the queue. Without one, the error is CodeKeyNotFound. Each error is a *ClaimError.
func Claim(ctx context.Context, backend Backend, request ClaimRequest) (job *Job, err error) {
	call := claimCall{ClaimRequest: request, backend: backend}
	if request.MaxWait > 0 {
		job, err = call.waitAndClaim(ctx)
	}
	// A wait ends with this attempt too, because its watch may have been interrupted, or served by a node that lags.
	// It also stores the empty result, so that no delayed attempt with the same ID takes a job afterwards.
	if job == nil && err == nil && !call.isFinal {
		job, err = call.tryClaim(ctx, true)
	}
	if job != nil {
		return job, nil
	}
	if err == nil {
		err = protocol.Errorf(protocol.CodeKeyNotFound,
			"key not found: the queue %q has no job to claim", request.QueuePrefix)
	}
	if call.failure.HasMovedJobs {
		err = fmt.Errorf("%w, after the move of jobs to %q", err, request.DeadLetterPrefix)
	}
	call.failure.error = err
	return nil, &call.failure
}

// waitAndClaim returns neither a job nor an error once MaxWait has passed, or the result is final.
func (c *claimCall) waitAndClaim(ctx context.Context) (*Job, error) {
	waitCtx, cancel := context.WithTimeout(ctx, c.MaxWait)
	defer cancel()
	defer context.AfterFunc(c.Interrupt, cancel)()
	for waitErr := error(nil); waitCtx.Err() == nil; {
		if waitErr != nil && !isOutage(waitErr) {
			return nil, waitErr
		}
		job, err := c.tryClaim(ctx, false)
		if job != nil || c.isFinal || (err != nil && !isOutage(err)) {
			return job, err
		}
		if err != nil || waitErr != nil {
			_ = syncutil.Sleep(waitCtx, retryDelay) // the loop condition checks waitCtx
		}
		waitErr = waitForJob(waitCtx, c.backend, &c.ClaimRequest, c.emptyIndex)
	}
	return nil, cmp.Or(ctx.Err(), context.Cause(c.Interrupt))
}

// isOutage reports whether err has changed nothing, and will pass.
func isOutage(err error) bool {
	return lock.IsTransient(err) && protocol.GetCode(err) != protocol.CodeUnknownOutcome
}

// tryClaim searches the whole queue once. If isLast is set, an empty result uses up the request ID.
func (c *claimCall) tryClaim(ctx context.Context, isLast bool) (*Job, error) {
	template := protocol.Request{
		Kind: protocol.KindClaim, ID: protocol.RequestID{Name: c.RequestID},
		Prefixes: []string{c.QueuePrefix, c.ClaimPrefix}, Index: c.MaxAttempts, Lease: c.Lease, TTL: c.TTL,
		// Several attempts may have this ID, so only the last one, or one that gets a job, uses it up.
		IsConditional: c.RequestID != "" && (c.MaxWait > 0 || c.MaxAttempts > 0),
	}
	if c.MaxAttempts != 0 || c.DeadLetterPrefix != "" {
		template.Prefixes = append(template.Prefixes, c.DeadLetterPrefix)
	}
	template.SetLastAttempt(isLast && template.IsConditional)
	var sizeErr error // the refusal that the start key avoids
	for {
		sentAt := suspend.Now()
		response, err := c.backend.Execute(ctx, new(template))
		switch {
		case isRefusalOfClaimStep(err) && template.IsLastAttempt():
			template.SetLastAttempt(false)
		case isRefusalOfClaimStep(err) && sizeErr != nil:
			return nil, sizeErr
		case protocol.GetCode(err) == protocol.CodeTooLarge && sizeErr == nil:
			sizeErr = err
			template.SetStartKey(c.QueuePrefix)
		case err != nil:
			return nil, convertRefusalOfVersion2(&template, err)
		case response.Txn == nil:
			return nil, errIncompleteResponse
		case len(response.Txn.Results) == 0:
			c.emptyIndex, c.failure.IsReplay = response.LogIndex, response.IsReplay
			c.isFinal = template.IsConditional && response.Txn.Succeeded
			return nil, nil
		case len(response.Txn.Results[0].KeyValues) == 0:
			if err := c.moveDeadJobs(ctx, &template); err != nil {
				return nil, err
			}
		case response.Txn.Results[0].More:
			template.SetStartKey(string(response.Txn.Results[0].KeyValues[0].Key))
		default:
			return newJob(&c.ClaimRequest, response, sentAt)
		}
	}
}

// moveDeadJobs follows a claim whose first job has no attempt left.
func (c *claimCall) moveDeadJobs(ctx context.Context, claim *protocol.Request) error {
	move := &protocol.Request{Kind: protocol.KindMoveDeadJobs, Prefixes: claim.Prefixes, Index: claim.Index}
	move.SetStartKey(claim.GetStartKey())
	_, err := c.backend.Execute(ctx, move)
	c.failure.HasMovedJobs = c.failure.HasMovedJobs || err == nil
	return convertRefusalOfVersion2(move, err)
}

func newJob(request *ClaimRequest, response *protocol.Response, sentAt time.Time) (*Job, error) {
	if request.Lease == 0 && response.Lease == nil {
		return nil, errIncompleteResponse
	}
	result := &response.Txn.Results[0]
	return &Job{
		KeyValue: result.KeyValues[0],
		JobKey:   request.QueuePrefix + strings.TrimPrefix(string(result.KeyValues[0].Key), request.ClaimPrefix),
		Attempt:  result.Count,
		Granted:  response.Lease,
		SentAt:   sentAt,
		IsReplay: response.IsReplay,
	}, nil
}

// waitForJob returns nil once a node has chosen this caller for a job.
func waitForJob(ctx context.Context, backend Backend, request *ClaimRequest, emptyIndex uint64) error {
	wait := &protocol.WatchRequest{
		KeyRange:    protocol.NewPrefixRange([]byte(request.QueuePrefix)),
		ClaimPrefix: request.ClaimPrefix,
		StartIndex:  emptyIndex + 1,
	}
	return backend.Watch(ctx, wait, func(*protocol.WatchResponse) error { return nil })
}

// NewCompletion returns the transaction that deletes the claimed key of guard, and runs operations.
func NewCompletion(guard protocol.Compare, operations []protocol.Operation) *protocol.Txn {
	deletion := protocol.Operation{Kind: protocol.OperationDelete, KeyRange: guard.KeyRange}
	return &protocol.Txn{Compares: []protocol.Compare{guard}, Then: append([]protocol.Operation{deletion}, operations...)}
}

// PutDelayed puts the job key into its queue after delay. The transaction of the response has not succeeded if
// that job is queued or delayed already.
func PutDelayed(
	ctx context.Context, backend Backend, key string, value []byte, delay time.Duration, requestID string,
) (*protocol.Response, error) {
	request := newDelayRequest(protocol.DelayedJobPrefix+key, delay, requestID)
	request.Name, request.Txn.Then[0].Value = key, value
	return executeDelay(ctx, backend, request)
}

// Retry returns the job of claimedKey, whose create index is token, to its queue after delay. The transaction of the
// response has not succeeded if the claim has ended.
func Retry(
	ctx context.Context, backend Backend, claimedKey string, token uint64, delay time.Duration, requestID string,
) (*protocol.Response, error) {
	request := newDelayRequest(claimedKey, delay, requestID)
	request.Index, request.Txn.Then[0].KeepValue = token, true
	if delay == 0 {
		request.TTL = protocol.MinLeaseTTL
	}
	response, err := executeDelay(ctx, backend, request)
	if err == nil && response.Lease != nil && delay == 0 {
		revocation := &protocol.Request{Kind: protocol.KindRevokeLease, Lease: response.Lease.ID}
		_, _ = backend.Execute(ctx, revocation) // after a failure, the lease expires
	}
	return response, err
}

func newDelayRequest(key string, delay time.Duration, requestID string) *protocol.Request {
	put := protocol.Operation{Kind: protocol.OperationPut, KeyRange: protocol.KeyRange{Key: []byte(key)}}
	return &protocol.Request{
		Kind: protocol.KindDelayJob, ID: protocol.RequestID{Name: requestID}, TTL: delay,
		Txn: &protocol.Txn{Then: []protocol.Operation{put}},
	}
}

func executeDelay(ctx context.Context, backend Backend, request *protocol.Request) (*protocol.Response, error) {
	response, err := backend.Execute(ctx, request)
	if err == nil && response.Txn == nil {
		return nil, errIncompleteResponse
	}
	return response, convertRefusalOfVersion2(request, err)
}
