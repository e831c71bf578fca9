package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// deleteStepKeys keeps one step to about 10 ms of the leader's time.
const deleteStepKeys = 4000

// StepwiseDeleteResult is the result of [Client.DeleteInSteps]. LogIndex is that of the last step.
type StepwiseDeleteResult struct {
	DeleteResult
	// FirstLogIndex is that of the first step that deleted a key, or 0.
	FirstLogIndex uint64
}

// DeleteInSteps deletes any number of keys, from the first to the last, in several writes. Unlike
// [Client.DeleteRange] it is not atomic: readers see the steps, and a key that is created behind them stays. It needs
// the grants to read and to write keys. An error after the first step has [ErrUnknownOutcome] in its chain, and the
// result counts the confirmed steps. A repeated call continues. Each step applies only if all of guards hold.
func (c *Client) DeleteInSteps(ctx context.Context, keys Range, guards ...Compare) (StepwiseDeleteResult, error) {
	var total StepwiseDeleteResult
	for stepKeys, remaining := uint64(deleteStepKeys), keys.keyRange; ; {
		step, isLast, err := c.findDeleteStep(ctx, remaining, stepKeys)
		var deleted DeleteResult
		if err == nil {
			deleted, err = c.DeleteRange(ctx, Range{keyRange: step}, If(guards...))
		}
		switch {
		case errors.Is(err, ErrTooLarge) && stepKeys > 1:
			stepKeys /= 2
			continue
		case err != nil && total.Count > 0:
			return total, newPartialDeleteError(total.Count, err)
		case err != nil:
			return total, addMissingOutcome(err)
		}
		if total.Count == 0 && deleted.Count > 0 {
			total.FirstLogIndex = deleted.LogIndex
		}
		total.DeleteResult = DeleteResult{Count: total.Count + deleted.Count, LogIndex: deleted.LogIndex}
		if isLast {
			return total, nil
		}
		remaining.Key = step.End
	}
}

// newPartialDeleteError does not wrap stepError: its outcome is that of one step, and a refusal as the cause
// would imply that nothing applied. It keeps the causes that any write with an unknown outcome can have.
func newPartialDeleteError(deletedCount uint64, stepError error) error {
	detail := fmt.Errorf("stopped after %d deleted keys: %s", deletedCount, stepError.Error())
	var causes []error
	for _, cause := range []error{context.Canceled, context.DeadlineExceeded, ErrClosed, ErrUnavailable} {
		if errors.Is(stepError, cause) {
			causes = append(causes, cause)
		}
	}
	return &Error{outcome: ErrUnknownOutcome, cause: errors.Join(causes...), detail: detail}
}

// addMissingOutcome gives err the outcome ErrNotApplied if it has none, as when a read has returned it.
func addMissingOutcome(err error) error {
	converted := Error{detail: err}
	if stepError, ok := errors.AsType[*Error](err); ok {
		converted = *stepError
	}
	if converted.outcome == nil {
		converted.outcome = ErrNotApplied
	}
	return &converted
}

// findDeleteStep returns the start of remaining that holds keyCount keys, or all of it.
func (c *Client) findDeleteStep(
	ctx context.Context, remaining protocol.KeyRange, keyCount uint64,
) (step protocol.KeyRange, isLast bool, err error) {
	page := protocol.RangeOptions{Limit: keyCount, KeysOnly: true, SkipCount: true, PageBytes: scanPageBytes}
	listed, _, err := c.readRange(ctx, remaining, options{rangeOptions: page})
	if err != nil || !listed.More {
		return remaining, true, err
	}
	lastKey := listed.KeyValues[len(listed.KeyValues)-1].Key
	return protocol.KeyRange{Key: remaining.Key, End: append([]byte(lastKey), 0)}, false, nil
}
