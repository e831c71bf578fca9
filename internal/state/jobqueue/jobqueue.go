// Package jobqueue is the caller's side of a job queue. The Go client and the HTTP API both use it.
package jobqueue

import (
	"context"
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

// Claim returns the first job of the queue. Without one, the error is CodeKeyNotFound.
func Claim(ctx context.Context, backend Backend, request ClaimRequest) (*Job, error) {
	waitCtx, cancel := context.WithTimeout(ctx, request.MaxWait)
	defer cancel()
	defer context.AfterFunc(request.Interrupt, cancel)()
	job, emptyIndex, err := tryClaim(ctx, backend, &request)
	if err != nil {
		return nil, err
	}
	// If the wait ends during an outage, err stays set, because the queue is not known to be empty.
	for job == nil && waitCtx.Err() == nil {
		waitErr := waitForJob(waitCtx, backend, &request, emptyIndex)
		if waitCtx.Err() != nil {
			break
		}
		if waitErr != nil && !isOutage(waitErr) {
			return nil, waitErr
		}
		job, emptyIndex, err = tryClaim(ctx, backend, &request)
		if err != nil && !isOutage(err) {
			return nil, err
		}
		if job == nil && (err != nil || waitErr != nil) {
			_ = syncutil.Sleep(waitCtx, retryDelay) // the loop condition checks waitCtx
		}
	}
	switch {
	case job != nil:
		return job, nil
	case request.MaxWait > 0 && ctx.Err() != nil:
		return nil, ctx.Err()
	case request.MaxWait > 0 && request.Interrupt.Err() != nil:
		return nil, context.Cause(request.Interrupt)
	case err != nil:
		return nil, err
	default:
		return nil, protocol.Errorf(protocol.CodeKeyNotFound,
			"key not found: the queue %q has no job to claim", request.QueuePrefix)
	}
}

// isOutage reports whether err has changed nothing, and will pass. A worker whose first attempt has worked outlasts it.
func isOutage(err error) bool {
	code := protocol.GetCode(err)
	return code.IsRetryable() && code != protocol.CodeUnknownOutcome
}

// tryClaim returns the log index at which the queue was empty if it returns no job.
func tryClaim(ctx context.Context, backend Backend, request *ClaimRequest) (_ *Job, emptyIndex uint64, _ error) {
	prefixes := []string{request.QueuePrefix, request.ClaimPrefix}
	if request.MaxAttempts != 0 || request.DeadLetterPrefix != "" {
		prefixes = append(prefixes, request.DeadLetterPrefix)
	}
	for {
		sentAt := suspend.Now()
		response, err := backend.Execute(ctx, &protocol.Request{
			Kind: protocol.KindClaim, ID: protocol.RequestID{Name: request.RequestID},
			Prefixes: prefixes, Index: request.MaxAttempts, Lease: request.Lease, TTL: request.TTL,
			// Several attempts may have this ID, so only the one that gets a job uses it up.
			IsConditional: request.RequestID != "" && (request.MaxWait > 0 || request.MaxAttempts > 0),
		})
		switch {
		case err != nil:
			return nil, 0, err
		case response.Txn == nil:
			return nil, 0, errIncompleteResponse
		case len(response.Txn.Results) == 0:
			return nil, response.LogIndex, nil
		case len(response.Txn.Results[0].KeyValues) > 0:
			job, err := newJob(request, response, sentAt)
			return job, 0, err
		}
		move := &protocol.Request{Kind: protocol.KindMoveDeadJobs, Prefixes: prefixes, Index: request.MaxAttempts}
		if _, err := backend.Execute(ctx, move); err != nil {
			return nil, 0, err
		}
	}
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
	return response, err
}
