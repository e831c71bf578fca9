package undo

import (
	"context"
	"slices"

	"github.com/delvane/peerlog/client"
)

// findSelectedClaim marks step if a claim holds one of its selected puts, or may. No delete of the step's key keeps
// that job from returning. It also marks step if such a claim has ended, but keeps an earlier job from returning.
func (p *Plan) findSelectedClaim(
	ctx context.Context, c *client.Client, selection Selection, step *Step, currentIndex uint64,
) error {
	if !isCreated(step) {
		return nil // the step's put supersedes the job
	}
	for _, deleted := range slices.Backward(step.selectedDeletes) {
		claim, err := readClaim(ctx, c, selection.ReadablePrefixes, deleted.logIndex)
		if err != nil {
			return err
		}
		if claim != nil {
			end, err := findClaimEnd(ctx, c, claim, currentIndex)
			if end == nil || step.IsChangedLater && end.isExpiryAfter(p.LastIndex) {
				step.SelectedClaimIndex = deleted.logIndex
			} else if step.liveClaim != nil || step.mayHaveCompactedClaim {
				step.ReplacingClaimIndex = deleted.logIndex
			}
			return err // only the latest claim of a job returns it
		}
		if selection.mayHideClaim(deleted.writer) {
			step.HiddenClaimIndex = deleted.logIndex
			break
		}
	}
	return nil
}
