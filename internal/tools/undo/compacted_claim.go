package undo

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/client"
)

// Only the write of a claim links a job's key to its claimed key. Once that write has left the log, any leased key
// from before the log may hold the job of a created key. If it has expired since the creation, the job did not return.

// findCompactedClaims marks those of steps whose job may have been dropped in that way. The log has no claim for them.
func (p *Plan) findCompactedClaims(
	ctx context.Context, c *client.Client, selection Selection, steps []*Step, currentIndex uint64,
) error {
	if !p.IsClaimSearchPartial || len(steps) == 0 {
		return nil
	}
	expiryIndex := currentIndex // any write that the caller cannot see may be such an expiry
	if slices.Contains(selection.ReadablePrefixes, "") {
		index, err := p.findLastExpiryOfOldKey(ctx, c, currentIndex)
		if err == nil {
			expiryIndex = index
		} else if !errors.Is(err, client.ErrNotHeld) {
			return err
		}
	}
	for _, step := range steps {
		step.mayHaveCompactedClaim = true
		step.MayHaveDroppedJob = expiryIndex > step.firstIndex
	}
	return p.markUnknownWriters(ctx, c, steps)
}

// RecheckCompactedClaims follows the Apply of steps. No compare guards a claim that was not found, so it may have
// ended between the plan and the write that would have let its job return.
func (p *Plan) RecheckCompactedClaims(ctx context.Context, c *client.Client, steps []*Step) error {
	if !slices.ContainsFunc(steps, func(step *Step) bool { return step.mayHaveCompactedClaim }) {
		return nil
	}
	revertIndexes := map[uint64]bool{}
	for _, step := range steps {
		if step.revertIndex != 0 {
			revertIndexes[step.revertIndex] = true
		}
	}
	currentIndex, err := c.GetLogIndex(ctx)
	if err != nil || currentIndex == p.currentIndex+uint64(len(revertIndexes)) {
		return err // only Apply has written since the plan, so the caller needs no grant for the search
	}
	later := &Plan{FirstIndex: p.currentIndex + 1, claimSearchIndex: p.claimSearchIndex}
	expiryIndex, err := later.findLastExpiryOfOldKey(ctx, c, currentIndex)
	if expiryIndex != 0 {
		return fmt.Errorf("log index %d may have ended a claim that has left the log", expiryIndex)
	}
	return err
}

// findLastExpiryOfOldKey returns the last index from FirstIndex on at which a lease's end deleted a key
// that was created before claimSearchIndex, or 0.
func (p *Plan) findLastExpiryOfOldKey(ctx context.Context, c *client.Client, currentIndex uint64) (uint64, error) {
	var lastIndex uint64
	var unresolved []*Step               // the expiries of keys whose last put precedes FirstIndex
	createIndexes := map[string]uint64{} // of the leased keys that were put from FirstIndex on
	options := []client.WatchOption{client.FromIndex(p.FirstIndex), client.ThroughIndex(currentIndex)}
	for event, err := range c.Watch(ctx, client.Prefix(""), options...) {
		if err != nil {
			return 0, err
		}
		createIndex, isKnown := createIndexes[event.Key]
		delete(createIndexes, event.Key)
		switch {
		case event.Type == client.EventPut && event.Lease != 0:
			createIndexes[event.Key] = event.CreateIndex
		case event.Type == client.EventDelete && event.Writer == "":
			p.unknownDeleteIndex = event.ModIndex
		case event.Type != client.EventDelete || event.Writer != client.ClusterWriter:
		case !isKnown:
			unresolved = append(unresolved, &Step{Key: event.Key, IsUnresolved: true, firstIndex: event.ModIndex})
		case createIndex < p.claimSearchIndex:
			lastIndex = event.ModIndex
		}
	}
	for _, expiry := range slices.Backward(unresolved) {
		if expiry.firstIndex <= lastIndex {
			break
		}
		search := &Plan{steps: map[string]*Step{expiry.Key: expiry}, FirstIndex: p.FirstIndex}
		if err := search.searchLog(ctx, c, client.Key(expiry.Key)); err != nil {
			return 0, err
		}
		if expiry.IsUnresolved || expiry.Earlier.CreateIndex < p.claimSearchIndex {
			return expiry.firstIndex, nil
		}
	}
	return lastIndex, nil
}
