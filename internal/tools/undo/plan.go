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
	"github.com/delvane/peerlog/internal/format/protocol"
)

// Selection names the puts and deletes to revert. Appended events cannot be reverted.
type Selection struct {
	Keys client.Range
	// HolderKeys is Keys under protocol.DelayedJobPrefix. If it is zero, no job counts as scheduled.
	HolderKeys protocol.KeyRange
	// The changes start at FirstIndex, or else at Since. They end with LastIndex, or if that is 0 with the newest.
	FirstIndex, LastIndex uint64
	Since                 time.Time
	// Writer, if set, is the name of the only member whose changes are selected.
	Writer string
	// Now, if set, is the leader's time, after which no change that Since selects can have happened.
	Now time.Time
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
	// IsChangedLater means that a write outside the selection has changed the key after a selected one.
	IsChangedLater bool
	// HasLostLease means that the lease of Earlier has ended, which would have deleted the key too.
	HasLostLease bool
	// IsLeaseBound means that the step would recreate, delete or replace a key of a lease. That may be a lock or a claim,
	// which a put cannot restore and a delete destroys: the create index is its token, and the claim holds a job.
	IsLeaseBound bool
	// IsJobClaimed means that a live claim holds the job in Earlier. It implies IsLeaseBound.
	IsJobClaimed bool
	// IsCancelledDelay means that the key has held a delayed job until a member deleted it. It implies IsLeaseBound.
	IsCancelledDelay bool
	// IsCursor means that a consumer has saved its position in the key. It would repeat its effects from an earlier one.
	IsCursor bool
	// MayBeCursor means that a consumer or a leader of protocol version 2 may have done so, which record no purpose.
	MayBeCursor bool
	// ClaimProblem, if set, concerns the write at ClaimIndex.
	ClaimProblem ClaimProblem
	ClaimIndex   uint64

	selectionIndex uint64 // the FirstIndex of the plan
	firstIndex     uint64 // of the first selected change
	wasDeleted     bool
	// hasOtherPut means that the latest change by another writer is a put, and hasReplacedOtherPut that a selected change
	// has followed such a put.
	hasOtherPut, hasReplacedOtherPut bool
	// isReturned means that the first selected change is the put of a job at the end of its claim, or of a delay
	// with no selected change.
	isReturned bool
	// delay is set if the first selected change of the job is one of its holder.
	delay *delay
	// wasExpired means that the first delete was the cluster's, so a claim has returned its job.
	wasExpired bool
	// modIndex and lease are the key's after the last selected change. Both are 0 after a delete.
	modIndex uint64
	lease    client.LeaseID
	// liveClaim is the claim of the job whose key the step deletes. If it ends first, the job does not return.
	liveClaim *client.KeyValue
	// firstPurpose and supersededClaimIndex are those of the first selected change.
	firstPurpose         client.Purpose
	supersededClaimIndex uint64
	// lastDequeue is the last selected delete that may be a claim's.
	lastDequeue *client.Event
}

// isCreated reports whether the key of step did not exist before the selection.
func isCreated(step *Step) bool { return step.Earlier == nil && !step.IsUnresolved }

// hasOnlyReturned reports whether the one selected change of the key is the cluster's put of an existing job.
func (s *Step) hasOnlyReturned() bool { return s.isReturned && s.Earlier.ModIndex == s.modIndex }

// IsNoOp reports whether the key is absent, and stays so because the lease of Earlier has ended.
func (s *Step) IsNoOp() bool { return s.HasLostLease && s.modIndex == 0 }

func (s *Step) setClaimProblem(problem ClaimProblem, logIndex uint64) {
	s.ClaimProblem = problem
	s.ClaimIndex = logIndex
}

// Plan has one step for each key that the selected changes left different, or may have.
type Plan struct {
	steps map[string]*Step
	// FirstIndex and LastIndex bound the selected changes.
	FirstIndex, LastIndex uint64
	// SearchedIndex is where the search of the log has ended. No unresolved key changed from there until its step.
	SearchedIndex uint64
	// HasUnreadableDelays means that the caller or its node cannot read all of Selection.HolderKeys.
	HasUnreadableDelays bool

	delays delayTable
	// otherDelayEnds has the ends of the delays with no selected change.
	otherDelayEnds map[delayEnd]bool
	holderRanges   []client.Range // that the caller can read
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
	p := &Plan{steps: map[string]*Step{}, delays: delayTable{}, otherDelayEnds: map[delayEnd]bool{}}
	if err := p.readChanges(ctx, c, selection, currentIndex); err != nil {
		return nil, err
	}
	if err := p.searchLog(ctx, c, selection); err != nil {
		return nil, err
	}
	claims := claimResolver{
		client:       c,
		selection:    selection,
		firstIndex:   p.FirstIndex,
		lastIndex:    p.LastIndex,
		currentIndex: currentIndex,
	}
	p.addHolderSteps()
	if err := claims.resolveDelays(ctx, p.ListSteps()); err != nil {
		return nil, err
	}
	if p.HasUnreadableDelays {
		if err := claims.markPossibleDelays(ctx, p.ListSteps()); err != nil {
			return nil, err
		}
	}
	createdSteps := slices.DeleteFunc(p.ListSteps(), func(step *Step) bool { return !isCreated(step) })
	if err := claims.resolveSteps(ctx, createdSteps); err != nil {
		return nil, err
	}
	if err := claims.markClaimedJobs(ctx, p.ListSteps()); err != nil {
		return nil, err
	}
	maps.DeleteFunc(p.steps, func(_ string, step *Step) bool {
		if step.Earlier != nil {
			return step.Earlier.ModIndex == step.modIndex && step.ClaimProblem == NoClaimProblem // a job that has only returned
		}
		mayHaveJob := step.liveClaim != nil || step.ClaimProblem != NoClaimProblem || step.IsCancelledDelay
		return !step.IsUnresolved && step.modIndex == 0 && !mayHaveJob && !step.hasReplacedOtherPut // created and deleted
	})
	for _, step := range p.steps {
		step.selectionIndex = p.FirstIndex
	}
	if err := p.markOtherDelays(ctx, c); err != nil {
		return nil, err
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

// findFirstIndex returns the first selected log index, or 0.
func findFirstIndex(
	ctx context.Context, c *client.Client, selection Selection, holderRanges []client.Range, currentIndex uint64,
) (firstIndex uint64, err error) {
	if selection.FirstIndex != 0 {
		return selection.FirstIndex, nil
	}
	for _, keys := range append([]client.Range{selection.Keys}, holderRanges...) {
		endIndex := cmp.Or(firstIndex, currentIndex)
		for event, err := range readLog(ctx, c, keys, client.Since(selection.Since), client.ThroughIndex(endIndex)) {
			if err != nil {
				return 0, err
			}
			firstIndex = event.ModIndex
			break
		}
	}
	return firstIndex, nil
}

func (p *Plan) readChanges(ctx context.Context, c *client.Client, selection Selection, currentIndex uint64) error {
	holderRanges, isComplete := selection.listHolderRanges()
	p.HasUnreadableDelays = !isComplete
	holderRanges = slices.DeleteFunc(holderRanges, func(holders client.Range) bool {
		isHeld := isHeldByNode(ctx, c, holders, currentIndex)
		p.HasUnreadableDelays = p.HasUnreadableDelays || !isHeld
		return !isHeld
	})
	p.holderRanges = holderRanges
	startIndex, err := findFirstIndex(ctx, c, selection, holderRanges, currentIndex)
	if startIndex == 0 {
		return err
	}
	p.FirstIndex, p.LastIndex = startIndex, cmp.Or(selection.LastIndex, currentIndex)
	for _, holders := range holderRanges {
		if err := p.readDelays(ctx, c, holders, selection.Writer, currentIndex); err != nil {
			return err
		}
	}
	options := []client.WatchOption{client.FromIndex(startIndex), client.ThroughIndex(currentIndex), client.WithPrevious()}
	times := timeChecker{since: selection.Since, now: selection.Now}
	writers := writerFilter{plan: p, writer: selection.Writer, supersededKeys: map[string]bool{}}
	for event, err := range readLog(ctx, c, selection.Keys, options...) {
		if err != nil {
			return err
		}
		if p.addArrival(&event) {
			continue
		}
		if err := writers.addChange(&event); err != nil {
			return err
		}
		if event.ModIndex <= p.LastIndex {
			times.addChange(&event)
		}
	}
	return times.check(startIndex)
}

func (p *Plan) addChange(event *client.Event) {
	step := p.steps[event.Key]
	if event.ModIndex > p.LastIndex {
		if step != nil {
			step.IsChangedLater = true
		}
		return
	}
	isUnchanged := step == nil || step.hasOnlyReturned()
	if isUnchanged && event.Type == client.EventPut && event.Writer == client.ClusterWriter {
		// A job that has returned from a claim or from an earlier delay existed before the selection.
		p.steps[event.Key] = &Step{
			Key: event.Key, Earlier: cloneKeyValue(&event.KeyValue), isReturned: true,
			firstIndex: event.ModIndex, modIndex: event.ModIndex,
		}
		return
	}
	if step == nil {
		step = &Step{Key: event.Key, IsUnresolved: event.IsPreviousUnavailable, firstIndex: event.ModIndex}
		step.firstPurpose = event.Purpose
		step.supersededClaimIndex = event.ClaimIndex
		if event.Previous != nil {
			step.Earlier = cloneKeyValue(event.Previous)
		}
		p.steps[event.Key] = step
	}
	if mayBeDequeue(event) {
		step.lastDequeue = &client.Event{KeyValue: client.KeyValue{ModIndex: event.ModIndex}, Purpose: event.Purpose}
	}
	step.IsCursor = step.IsCursor || event.Purpose == client.PurposeCursor
	step.MayBeCursor = step.MayBeCursor || mayBeCursor(event)
	step.modIndex, step.lease = 0, 0
	if event.Type == client.EventPut {
		step.modIndex, step.lease = event.ModIndex, event.Lease
	} else if !step.wasDeleted {
		step.wasDeleted, step.wasExpired = true, event.Writer == client.ClusterWriter
	}
}

// mayBeCursor reports whether event may be the save of a cursor although its purpose does not say so. Such a put has
// no lease, and replaces a cursor by one that is neither earlier nor beyond the put itself.
func mayBeCursor(event *client.Event) bool {
	isUnmarked := event.Purpose == client.PurposeUnknown || event.Purpose == client.PurposePossibleCursor
	if !isUnmarked || event.Type != client.EventPut || event.Lease != 0 {
		return false
	}
	saved, err := client.ParseCursor(string(event.Value))
	if err != nil || saved == (client.Cursor{}) || saved.LogIndex() > event.ModIndex {
		return false
	}
	if event.Previous == nil {
		return true
	}
	previous, err := client.ParseCursor(string(event.Previous.Value))
	return err == nil && previous.LogIndex() <= saved.LogIndex()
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
func (p *Plan) searchLog(ctx context.Context, c *client.Client, selection Selection) error {
	const firstRangeLength = 1 << 16
	p.SearchedIndex = p.FirstIndex
	if selection.Writer != "" && len(p.steps) > 0 { // another member may have put the earlier value since FirstIndex
		p.SearchedIndex = p.LastIndex + 1
	}
	oldestIndex := uint64(1)
	for length := uint64(firstRangeLength); p.SearchedIndex > oldestIndex && p.CountUnresolved() > 0; length *= 2 {
		startIndex := p.SearchedIndex - min(length, p.SearchedIndex-oldestIndex)
		puts, err := p.findLastPuts(ctx, c, selection.Keys, startIndex, p.SearchedIndex-1)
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
	for event, err := range readLog(ctx, c, keys, client.FromIndex(startIndex), client.ThroughIndex(endIndex)) {
		if err != nil {
			return nil, err
		}
		step := p.steps[event.Key]
		if step != nil && step.IsUnresolved && event.Type == client.EventPut && event.ModIndex < step.firstIndex {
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
			step.IsLeaseBound = step.lease != 0 && !step.IsUnresolved || step.IsCancelledDelay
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
		step.IsLeaseBound = lostLeasedKey || removesLeasedKey || step.IsJobClaimed
	}
	return nil
}
