package undo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/client"
)

// A key that did not exist before the selection may still be a job's, because a claim moves the job to another key.
// The purposes of the key's events say so; the shape of a transaction never does.

// ClaimProblem says why the log leaves open whether a key ends up deleted or with a claimed job.
type ClaimProblem uint8

// The problems with the claim at Step.ClaimIndex.
const (
	NoClaimProblem ClaimProblem = iota
	// ClaimUnrecorded means that an event of the key has no purpose, so it may belong to a claim.
	ClaimUnrecorded
	// ClaimNotFound means that the claim is outside the caller's read grants, or has ended and left the log.
	ClaimNotFound
	// ClaimHoldsSelectedPut means that the job of a selected put can return after the selection.
	ClaimHoldsSelectedPut
	// ClaimReplacedLiveClaim means that an ended claim of a selected put has replaced a live claim as the key's latest.
	// No write lets the job of that live claim return.
	ClaimReplacedLiveClaim
	// ClaimMayPrecedeSchedule means that a selected schedule may have replaced a claimed job, which it does not record.
	ClaimMayPrecedeSchedule
	// ClaimOrDelayUnreadable means that the cluster has put the job from a key that the caller cannot read.
	ClaimOrDelayUnreadable
	// ClaimIsOtherDelay means that a put of the key would cancel a delayed job that is outside the selection.
	ClaimIsOtherDelay
)

// claimResolver completes the steps of the keys that did not exist before the selection.
type claimResolver struct {
	client       *client.Client
	selection    Selection
	firstIndex   uint64
	lastIndex    uint64
	currentIndex uint64
}

func (r *claimResolver) resolveSteps(ctx context.Context, steps []*Step) error {
	var unrecorded, compacted []*Step
	for _, step := range steps {
		switch step.firstPurpose {
		case client.PurposeUnknown:
			unrecorded = append(unrecorded, step)
		case client.PurposeSupersede:
			err := r.resolveSupersededJob(ctx, step)
			if errors.Is(err, errClaimCompacted) {
				compacted = append(compacted, step)
			} else if err != nil {
				return err
			}
		}
	}
	if err := r.findLiveClaims(ctx, compacted); err != nil {
		return err
	}
	if err := r.markPossibleJobs(ctx, unrecorded); err != nil {
		return err
	}
	for _, step := range steps {
		if err := r.resolveSelectedClaim(ctx, step); err != nil {
			return err
		}
	}
	return nil
}

// resolveSupersededJob gives step the job that its first put has kept from returning.
func (r *claimResolver) resolveSupersededJob(ctx context.Context, step *Step) error {
	claim, err := r.readClaim(ctx, step.supersededClaimIndex)
	if claim == nil {
		step.setClaimProblem(ClaimNotFound, step.supersededClaimIndex)
		return err
	}
	end, err := r.findClaimEnd(ctx, claim)
	switch {
	case err != nil:
		return err
	case end == nil:
		step.liveClaim = claim
	case isExpiryAfter(end, step.firstIndex):
		step.Earlier = &client.KeyValue{Key: step.Key, Value: claim.Value, ModIndex: claim.CreateIndex}
	}
	return nil
}

// findLiveClaims searches the readable keys for the claims of steps, which have left the log.
func (r *claimResolver) findLiveClaims(ctx context.Context, steps []*Step) error {
	if len(steps) == 0 {
		return nil
	}
	stepsByClaimIndex := map[uint64]*Step{}
	for _, step := range steps {
		stepsByClaimIndex[step.supersededClaimIndex] = step
	}
	for _, prefix := range r.selection.ReadablePrefixes {
		for keyValue, err := range r.client.Scan(ctx, client.Prefix(prefix), client.KeysOnly()) {
			if err != nil {
				return err
			}
			if step := stepsByClaimIndex[keyValue.CreateIndex]; step != nil && keyValue.Lease != 0 {
				step.liveClaim = cloneKeyValue(&keyValue)
				step.setClaimProblem(NoClaimProblem, 0)
			}
		}
	}
	return nil
}

// markPossibleJobs takes the steps whose first put has no purpose. Such a put may have superseded a job,
// unless the whole earlier log has no delete of its key that may be a claim.
func (r *claimResolver) markPossibleJobs(ctx context.Context, steps []*Step) error {
	if len(steps) == 0 {
		return nil
	}
	// A job with a holder can have a step for each of the two keys.
	stepsByJobKey := map[string][]*Step{}
	endIndex := r.firstIndex - 1
	for _, step := range steps {
		jobKey := step.Key
		if step.delay != nil {
			jobKey = step.delay.getJobKey()
			endIndex = max(endIndex, step.delay.first.ModIndex-1) // the claim of another writer may be in the selection
		}
		stepsByJobKey[jobKey] = append(stepsByJobKey[jobKey], step)
	}
	options := []client.WatchOption{client.FromIndex(1), client.ThroughIndex(endIndex)}
	for event, err := range readLog(ctx, r.client, r.selection.Keys, options...) {
		if errors.Is(err, client.ErrCompacted) {
			markUnrecordedClaims(steps, 0)
			return nil
		}
		if err != nil {
			return err
		}
		if mayBeDequeue(&event) {
			markUnrecordedClaims(stepsByJobKey[event.Key], event.ModIndex)
		}
	}
	return nil
}

// markUnrecordedClaims marks each of steps whose first change follows a possible claim at dequeueIndex.
func markUnrecordedClaims(steps []*Step, dequeueIndex uint64) {
	for _, step := range steps {
		switch {
		case step.delay != nil && dequeueIndex < step.delay.first.ModIndex:
			step.setClaimProblem(ClaimMayPrecedeSchedule, step.delay.first.ModIndex)
		case step.delay == nil && dequeueIndex < step.firstIndex:
			step.setClaimProblem(ClaimUnrecorded, step.firstIndex)
		}
	}
}

// mayBeDequeue reports whether event is the delete of a job's key by a claim, or has no purpose that rules it out.
func mayBeDequeue(event *client.Event) bool {
	isMemberDelete := event.Type == client.EventDelete && event.Writer != client.ClusterWriter
	return isMemberDelete && event.Purpose != client.PurposePlain
}

// resolveSelectedClaim marks step if a claim holds one of its selected puts. No delete of the step's key keeps
// that job from returning. Only the latest claim of a key returns its job.
func (r *claimResolver) resolveSelectedClaim(ctx context.Context, step *Step) error {
	dequeue := step.lastDequeue
	if dequeue == nil || !isCreated(step) { // otherwise the step's put supersedes the job
		return nil
	}
	if dequeue.Purpose == client.PurposeUnknown {
		step.setClaimProblem(ClaimUnrecorded, dequeue.ModIndex)
		return nil
	}
	claim, err := r.readClaim(ctx, dequeue.ModIndex)
	if claim == nil {
		step.setClaimProblem(ClaimNotFound, dequeue.ModIndex)
		return err
	}
	end, err := r.findClaimEnd(ctx, claim)
	switch {
	case err != nil:
		return err
	case end == nil, step.IsChangedLater && isExpiryAfter(end, r.lastIndex):
		step.setClaimProblem(ClaimHoldsSelectedPut, dequeue.ModIndex)
	case step.liveClaim != nil:
		step.setClaimProblem(ClaimReplacedLiveClaim, dequeue.ModIndex)
	}
	return nil
}

// markClaimedJobs marks the steps that would put back a job with a live claim, which a second worker could then claim.
func (r *claimResolver) markClaimedJobs(ctx context.Context, steps []*Step) error {
	for _, step := range steps {
		if step.Earlier == nil || step.lastDequeue == nil || step.lastDequeue.Purpose == client.PurposeUnknown {
			continue
		}
		claim, err := r.readClaim(ctx, step.lastDequeue.ModIndex)
		if err != nil {
			return err
		}
		if claim == nil || !bytes.Equal(claim.Value, step.Earlier.Value) {
			continue
		}
		end, err := r.findClaimEnd(ctx, claim)
		if err != nil {
			return err
		}
		step.IsJobClaimed = end == nil
	}
	return nil
}

var errClaimCompacted = errors.New("the claim has left the log")

// readClaim returns the key that the claim at logIndex has created, or nil if the caller cannot read it.
func (r *claimResolver) readClaim(ctx context.Context, logIndex uint64) (*client.KeyValue, error) {
	options := []client.WatchOption{client.FromIndex(logIndex), client.ThroughIndex(logIndex)}
	for _, prefix := range slices.Compact(slices.Sorted(slices.Values(r.selection.ReadablePrefixes))) {
		for event, err := range r.client.Watch(ctx, client.Prefix(prefix), options...) {
			switch {
			case errors.Is(err, client.ErrCompacted):
				return nil, fmt.Errorf("%w: %w", errClaimCompacted, err)
			case errors.Is(err, client.ErrNotHeld):
				return nil, fmt.Errorf("log index %d may have claimed a job under the prefix %q; "+
					"run undo on a node that holds all of your read prefixes: %w", logIndex, prefix, err)
			case err != nil:
				return nil, err
			case event.Purpose == client.PurposeClaim:
				return cloneKeyValue(&event.KeyValue), nil
			case event.Type == client.EventPut:
				// The claim has no purposes, or a restore has given its key a new create index.
				return nil, errClaimCompacted
			}
		}
	}
	return nil, nil
}

// findClaimEnd returns the delete of claim, or nil if claim is live at currentIndex.
func (r *claimResolver) findClaimEnd(ctx context.Context, claim *client.KeyValue) (*client.Event, error) {
	options := []client.WatchOption{client.FromIndex(claim.CreateIndex), client.ThroughIndex(r.currentIndex)}
	for event, err := range readLog(ctx, r.client, client.Key(claim.Key), options...) {
		if err != nil {
			return nil, err
		}
		if event.Type == client.EventDelete {
			return &event, nil
		}
	}
	return nil, nil
}

// isExpiryAfter reports whether end is that of a lease after logIndex. A member's delete of a claim completes its job.
func isExpiryAfter(end *client.Event, logIndex uint64) bool {
	return end.Writer == client.ClusterWriter && end.ModIndex > logIndex
}
