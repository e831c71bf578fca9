// Package undo reverts writes by new writes. It is a client: it finds the earlier values in the log or in a backup.
package undo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
)

// Selection names the puts and deletes to revert. Appended events cannot be reverted.
type Selection struct {
	Keys client.Range
	// The changes start at FirstIndex, or else at Since. They end with LastIndex, or if that is 0 with the newest.
	FirstIndex, LastIndex uint64
	Since                 time.Time
	// ReadablePrefixes are the caller's read grants, within which the claims of the selected keys are searched.
	ReadablePrefixes []string
}

// Step returns one key to its state before the first selected change of it.
type Step struct {
	Key string
	// Earlier is that state, or nil if the key did not exist.
	Earlier *client.KeyValue
	// IsUnresolved means that the key existed, and that its value was not found.
	IsUnresolved bool
	// IsChangedLater means that a write after the selection has changed the key.
	IsChangedLater bool
	// HasLostLease means that the lease of Earlier has ended, which would have deleted the key too.
	HasLostLease bool
	// IsLeaseBound means that the step would recreate, delete or replace a key of a lease. That may be a lock or a claim,
	// which a put cannot restore and a delete destroys: the create index is its token, and the claim holds a job.
	IsLeaseBound bool
	// HiddenClaimIndex, unless 0, is an earlier delete of the key that may be a claim outside ReadablePrefixes.
	HiddenClaimIndex uint64
	// AmbiguousClaimIndex, unless 0, is an ended claim whose job may have been cancelled before the selection,
	// or whose value cannot be compared with that of the job.
	AmbiguousClaimIndex uint64
	// SelectedClaimIndex, unless 0, is a claim of a selected put, whose job can return after the selection.
	SelectedClaimIndex uint64
	// ReplacingClaimIndex, unless 0, is an ended claim of a selected put. It has replaced an earlier claim that is live,
	// or may be, as the key's latest. No write lets the job of that earlier claim return.
	ReplacingClaimIndex uint64
	// MayHaveDroppedJob means that a claim of the key may be older than the log, and have ended after the key's creation.
	MayHaveDroppedJob bool

	selectionIndex uint64 // the FirstIndex of the plan
	firstIndex     uint64 // of the first selected change
	wasDeleted     bool
	// isWriterUnknown means that the first selected change has no writer.
	isWriterUnknown bool
	// wasExpired means that the first delete was the cluster's, so a claim has returned its job.
	wasExpired bool
	// modIndex and lease are the key's after the last selected change. Both are 0 after a delete.
	modIndex uint64
	lease    client.LeaseID
	// liveClaim is the claim of the job whose key the step deletes. If it ends first, the job does not return.
	liveClaim *client.KeyValue
	// mayHaveCompactedClaim means that a live claim may be older than the log. A delete lets its job return again.
	mayHaveCompactedClaim bool
	// revertIndex is the log index at which Apply has replaced or deleted the key, or 0.
	revertIndex uint64
	// selectedDeletes are the members' deletes of a key that the selection created.
	selectedDeletes []deletion
}

// isCreated reports whether the key of step, which may be nil, did not exist before the selection.
func isCreated(step *Step) bool { return step != nil && step.Earlier == nil && !step.IsUnresolved }

// IsNoOp reports whether the key is absent, and stays so because the lease of Earlier has ended.
func (s *Step) IsNoOp() bool { return s.HasLostLease && s.modIndex == 0 }

// IsClaimUnknown reports whether the log leaves open if the key ends up deleted or with a claimed job.
func (s *Step) IsClaimUnknown() bool {
	return s.HiddenClaimIndex != 0 || s.AmbiguousClaimIndex != 0 || s.SelectedClaimIndex != 0 ||
		s.ReplacingClaimIndex != 0 || s.MayHaveDroppedJob
}

// IsSpeculative reports whether the step deletes an absent key, only in case a claim of it has left the log.
func (s *Step) IsSpeculative() bool { return s.mayHaveCompactedClaim && s.modIndex == 0 }

// Plan has one step for each key that the selected changes left different, or may have.
type Plan struct {
	steps map[string]*Step
	// FirstIndex and LastIndex bound the selected changes.
	FirstIndex, LastIndex uint64
	// SearchedIndex is where the search of the log has ended. No unresolved key changed from there until FirstIndex.
	SearchedIndex uint64
	// IsClaimSearchPartial means that a claim of a created key may be older than the log that was read.
	IsClaimSearchPartial bool
	// claimSearchIndex is the end of the last gap in that search.
	claimSearchIndex uint64
	// unknownDeleteIndex is the last delete with no writer that findLastExpiryOfOldKey has read, or 0.
	unknownDeleteIndex uint64
	// currentIndex is the end of the log that was read.
	currentIndex uint64
}

// NewPlan reads the log, and changes nothing.
func NewPlan(ctx context.Context, c *client.Client, selection Selection) (*Plan, error) {
	currentIndex, err := c.GetLogIndex(ctx)
	if err != nil {
		return nil, err
	}
	if index := max(selection.FirstIndex, selection.LastIndex); index > currentIndex {
		return nil, fmt.Errorf("%w: %d is above the current index %d", client.ErrFutureIndex, index, currentIndex)
	}
	p := &Plan{steps: map[string]*Step{}, currentIndex: currentIndex}
	if err := p.readChanges(ctx, c, selection, currentIndex); err != nil {
		return nil, err
	}
	if err := p.searchLog(ctx, c, selection.Keys); err != nil {
		return nil, err
	}
	if err := p.findSupersededJobs(ctx, c, selection, currentIndex); err != nil {
		return nil, err
	}
	for _, step := range p.steps {
		if err := p.findSelectedClaim(ctx, c, selection, step, currentIndex); err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(p.steps, func(_ string, step *Step) bool {
		if step.Earlier != nil {
			return step.Earlier.ModIndex == step.modIndex // a job that has only returned
		}
		mayHaveJob := step.liveClaim != nil || step.IsClaimUnknown() || step.mayHaveCompactedClaim && !step.IsChangedLater
		return !step.IsUnresolved && step.modIndex == 0 && !mayHaveJob // created and deleted again
	})
	for _, step := range p.steps {
		step.selectionIndex = p.FirstIndex
	}
	return p, nil
}

// ListSteps returns the steps in the order of their keys.
func (p *Plan) ListSteps() (steps []*Step) {
	for _, key := range slices.Sorted(maps.Keys(p.steps)) {
		steps = append(steps, p.steps[key])
	}
	return steps
}

func (p *Plan) readChanges(ctx context.Context, c *client.Client, selection Selection, currentIndex uint64) error {
	startIndex := selection.FirstIndex
	if startIndex == 0 {
		// A search by time alone would also omit later changes, if the leader's clock has stepped back.
		events := c.Watch(ctx, selection.Keys, client.Since(selection.Since), client.ThroughIndex(currentIndex))
		for event, err := range events {
			if err != nil {
				return err
			}
			startIndex = event.ModIndex
			break
		}
	}
	if startIndex == 0 {
		return nil
	}
	p.FirstIndex, p.LastIndex = startIndex, cmp.Or(selection.LastIndex, currentIndex)
	options := []client.WatchOption{client.FromIndex(startIndex), client.ThroughIndex(currentIndex), client.WithPrevious()}
	for event, err := range c.Watch(ctx, selection.Keys, options...) {
		if err != nil {
			return err
		}
		p.addChange(&event)
	}
	return nil
}

func (p *Plan) addChange(event *client.Event) {
	step := p.steps[event.Key]
	if event.ModIndex > p.LastIndex {
		if step != nil {
			step.IsChangedLater = true
		}
		return
	}
	if step == nil && event.Type == client.EventPut && event.Writer == client.ClusterWriter {
		// A job has returned from a claim that preceded the selection, so the job existed before it.
		earlier := cloneKeyValue(&event.KeyValue)
		p.steps[event.Key] = &Step{Key: event.Key, Earlier: earlier, firstIndex: event.ModIndex, modIndex: event.ModIndex}
		return
	}
	if step == nil {
		step = &Step{Key: event.Key, IsUnresolved: event.IsPreviousUnavailable, firstIndex: event.ModIndex}
		step.isWriterUnknown = event.Writer == ""
		if event.Previous != nil {
			step.Earlier = cloneKeyValue(event.Previous)
		}
		p.steps[event.Key] = step
	}
	if event.Type == client.EventDelete && event.Writer != client.ClusterWriter && isCreated(step) {
		step.selectedDeletes = append(step.selectedDeletes, deletion{logIndex: event.ModIndex, writer: event.Writer})
	}
	step.modIndex, step.lease = 0, 0
	if event.Type == client.EventPut {
		step.modIndex, step.lease = event.ModIndex, event.Lease
	} else if !step.wasDeleted {
		step.wasDeleted, step.wasExpired = true, event.Writer == client.ClusterWriter
	}
}

// cloneKeyValue keeps a value from holding the whole response that it came in.
func cloneKeyValue(source *client.KeyValue) *client.KeyValue {
	cloned := *source
	cloned.Value = slices.Clone(source.Value)
	return &cloned
}

// CountUnresolved returns the number of keys whose earlier value is missing.
func (p *Plan) CountUnresolved() (count int) {
	for _, step := range p.steps {
		if step.IsUnresolved {
			count++
		}
	}
	return count
}

// searchLog reads the log backwards in ranges that double, until it has the last earlier put of each unresolved key,
// or meets a gap. A put from before a gap may have been replaced within it.
func (p *Plan) searchLog(ctx context.Context, c *client.Client, keys client.Range) error {
	const firstRangeLength = 1 << 16
	p.SearchedIndex = p.FirstIndex
	oldestIndex := uint64(1)
	for length := uint64(firstRangeLength); p.SearchedIndex > oldestIndex && p.CountUnresolved() > 0; length *= 2 {
		startIndex := p.SearchedIndex - min(length, p.SearchedIndex-oldestIndex)
		puts, err := p.findLastPuts(ctx, c, keys, startIndex, p.SearchedIndex-1)
		if index := getOldestIndex(err); index > startIndex {
			oldestIndex = index
			continue
		}
		if err != nil {
			return err
		}
		for key, put := range puts {
			p.steps[key].Earlier, p.steps[key].IsUnresolved = put, false
		}
		p.SearchedIndex = startIndex
	}
	return nil
}

// getOldestIndex returns the start of the log if err is ErrCompacted, and otherwise 0.
func getOldestIndex(err error) uint64 {
	if typed, isTyped := errors.AsType[*client.Error](err); isTyped && errors.Is(err, client.ErrCompacted) {
		return typed.OldestIndex
	}
	return 0
}

func (p *Plan) findLastPuts(
	ctx context.Context, c *client.Client, keys client.Range, startIndex, endIndex uint64,
) (map[string]*client.KeyValue, error) {
	puts := map[string]*client.KeyValue{}
	for event, err := range c.Watch(ctx, keys, client.FromIndex(startIndex), client.ThroughIndex(endIndex)) {
		if err != nil {
			return nil, err
		}
		if step := p.steps[event.Key]; step != nil && step.IsUnresolved && event.Type == client.EventPut {
			puts[event.Key] = cloneKeyValue(&event.KeyValue)
		}
	}
	return puts, nil
}

// ResolveFromBackup looks up the unresolved keys in the state at backupIndex, for which getKey returns nil if a key
// does not exist. That state counts only for a key that the log shows to be unchanged from then until its step.
func (p *Plan) ResolveFromBackup(backupIndex uint64, getKey func(key string) (*client.KeyValue, error)) error {
	for _, step := range p.steps {
		if !step.IsUnresolved {
			continue
		}
		if backupIndex+1 < p.SearchedIndex || backupIndex >= step.firstIndex {
			return fmt.Errorf("the backup is at log index %d, and key %q needs one from %d to %d",
				backupIndex, step.Key, p.SearchedIndex-1, step.firstIndex-1)
		}
		earlier, err := getKey(step.Key)
		if err != nil {
			return err
		}
		step.Earlier, step.IsUnresolved = earlier, earlier == nil
	}
	return nil
}

// CheckLeases sets HasLostLease and IsLeaseBound.
func (p *Plan) CheckLeases(ctx context.Context, c *client.Client) error {
	isLost := map[client.LeaseID]bool{0: false}
	for _, step := range p.steps {
		if step.Earlier == nil {
			step.IsLeaseBound = step.lease != 0 && !step.IsUnresolved
			continue
		}
		lease := step.Earlier.Lease
		if _, isKnown := isLost[lease]; !isKnown {
			_, err := c.GetLease(ctx, lease)
			isLost[lease] = errors.Is(err, client.ErrLeaseNotFound)
			if err != nil && !isLost[lease] {
				return err
			}
		}
		step.HasLostLease = isLost[lease]
		// After a member's delete of a claim, the end of its lease returns no job.
		lostLeasedKey := lease != 0 && step.wasDeleted && (!step.HasLostLease || !step.wasExpired)
		removesLeasedKey := step.lease != 0 && (step.wasDeleted || step.HasLostLease)
		step.IsLeaseBound = lostLeasedKey || removesLeasedKey
	}
	return nil
}
