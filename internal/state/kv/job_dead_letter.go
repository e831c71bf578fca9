package kv

import (
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// A dead letter is an ordinary move, at a log index that claims nothing, so undo reverts it like any other.

const (
	// maxMovedJobs and maxMovedBytes end one KindMoveDeadJobs.
	maxMovedJobs  = 16
	maxMovedBytes = 1 << 20
	// maxDeadKeyBytes leaves room for the suffix that makes a key unique.
	maxDeadKeyBytes = protocol.MaxKeyBytes - 48
)

// countAttempts returns how often job, which is in its queue, has been claimed.
func (c *claimTable) countAttempts(job *record.KeyValue) (uint64, error) {
	latest, err := c.loadLatestClaim(job.Key)
	if !latest.isReturned() { // the record of a live claim is that of an earlier job with this key
		return 0, err
	}
	return latest.attemptCount, err
}

// moveDeadJobs executes KindMoveDeadJobs.
func (t *txnExecution) moveDeadJobs(request *protocol.Request) (*protocol.Response, error) {
	if err := t.evaluator.claims.checkJobVersion(); err != nil {
		return nil, err
	}
	queue, deadLetters := request.Prefixes[0], []byte(request.Prefixes[2])
	for movedCount, movedBytes := 0, 0; movedCount < maxMovedJobs && movedBytes < maxMovedBytes; movedCount++ {
		job, claimedKey, err := t.findFirstJob(request)
		if claimedKey == nil && (err == nil || protocol.GetCode(err) == protocol.CodeTooLarge) {
			break // the next claim reports the jobs that it cannot take
		}
		if err != nil {
			return nil, err
		}
		attemptCount, err := t.evaluator.claims.countAttempts(&job)
		if err != nil {
			return nil, err
		}
		if attemptCount < request.Index {
			break
		}
		if err := t.moveDeadJob(&job, slices.Concat(deadLetters, job.Key[len(queue):])); err != nil {
			return nil, err
		}
		movedBytes += len(job.Value)
	}
	return t.run(&protocol.Txn{})
}

// moveDeadJob appends a suffix to deadKey if an earlier dead letter has that key, even while it is claimed or delayed.
func (t *txnExecution) moveDeadJob(job *record.KeyValue, deadKey []byte) error {
	base := deadKey[:min(len(deadKey), maxDeadKeyBytes)]
	deadKey = base
	for number := t.baseIndex + 1; ; number++ {
		state, err := t.evaluator.claims.getJobState(deadKey)
		if err != nil {
			return err
		}
		if state == jobAbsent {
			break
		}
		deadKey = fmt.Appendf(nil, "%s.%d", base, number)
	}
	_, err := t.run(&protocol.Txn{Then: []protocol.Operation{
		{Kind: protocol.OperationDelete, KeyRange: protocol.KeyRange{Key: job.Key}},
		{Kind: protocol.OperationPut, KeyRange: protocol.KeyRange{Key: deadKey}, Value: job.Value},
	}})
	return err
}
