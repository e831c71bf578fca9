package undo

import (
	"context"
	"errors"
	"fmt"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// A transaction has a compare and an operation for each step. The compare of a live claim counts as another step.
const (
	maxStepsPerWrite = 500
	maxBytesPerWrite = 512 << 10
)

// Apply writes steps, and returns how many of the first ones it has confirmed. It changes no key that has changed since
// the plan was made. Up to maxStepsPerWrite small steps are atomic, if the cluster accepts a write of that size.
func Apply(ctx context.Context, c *client.Client, steps []*Step) (appliedCount int, err error) {
	for maxStepCount := maxStepsPerWrite; appliedCount < len(steps); {
		txn := newTxn(steps[appliedCount:min(appliedCount+maxStepCount, len(steps))])
		result, err := c.Txn(ctx, txn)
		if errors.Is(err, client.ErrTooLarge) && !errors.Is(err, client.ErrUnknownOutcome) {
			if len(txn.Then) == 1 {
				return appliedCount, fmt.Errorf("revert key %q: %w", steps[appliedCount].Key, err)
			}
			maxStepCount = len(txn.Then) / 2 // the cluster's limits are below those of newTxn
			continue
		}
		if err != nil {
			return appliedCount, err
		}
		if !result.Succeeded {
			return appliedCount, fmt.Errorf("%w: a key from %q to %q, or its claim, has just been changed",
				client.ErrCompareFailed, steps[appliedCount].Key, steps[appliedCount+len(txn.Then)-1].Key)
		}
		appliedCount += len(txn.Then)
		maxStepCount = min(2*maxStepCount, maxStepsPerWrite) // the next values may be smaller
	}
	return appliedCount, nil
}

// newTxn returns the write of as many of the first steps as fit, and of at least one.
func newTxn(steps []*Step) (txn client.Txn) {
	byteCount := 0
	for _, step := range steps {
		invariants.Assert(!step.IsUnresolved, "the step of key %q has no value", step.Key)
		operation := client.OpDelete(step.Key)
		byteCount += 2 * len(step.Key)
		if step.Earlier != nil && !step.HasLostLease {
			operation = client.OpPut(step.Key, step.Earlier.Value).WithLease(step.Earlier.Lease)
			byteCount += len(step.Earlier.Value)
		}
		compares := []client.Compare{client.ModIndex(step.Key).Equal(step.modIndex)}
		if claim := step.liveClaim; claim != nil {
			compares = append(compares, client.CreateIndex(claim.Key).Equal(claim.CreateIndex))
			byteCount += len(claim.Key)
		}
		if len(txn.If)+len(compares) > maxStepsPerWrite || byteCount > maxBytesPerWrite && len(txn.Then) > 0 {
			break
		}
		txn.If = append(txn.If, compares...)
		txn.Then = append(txn.Then, operation)
	}
	// The marker tells the leader that the reverted puts cancel no claimed job.
	txn.If = append(txn.If, client.Version(steps[0].Key).Less(protocol.EncodeUndoBound(steps[0].selectionIndex)))
	return txn
}
