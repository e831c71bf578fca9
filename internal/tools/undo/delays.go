package undo

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// A delayed job has no event of its own key until the cluster puts it there. Until then its holder, a key under
// protocol.DelayedJobPrefix, has it. So a selected change of the holder counts as one of the job.

// delay describes one holder, from its first selected change on.
type delay struct {
	first client.Event
	// modIndex is that of the last put.
	modIndex       uint64
	isChangedLater bool
	// endIndex is that of the holder's delete, or 0. isCancelled means that a member has deleted it.
	endIndex    uint64
	isCancelled bool
}

func (d *delay) getJobKey() string { return strings.TrimPrefix(d.first.Key, protocol.DelayedJobPrefix) }

// isSchedule reports whether the job did not exist before the selection.
func (d *delay) isSchedule() bool { return d.first.Type == client.EventPut && d.first.Version == 1 }

// delayTable has the delays with a selected change, by the key of their job and in the order of the log.
type delayTable map[string][]*delay

// delayEnd is the delete of a holder.
type delayEnd struct {
	holderKey string
	logIndex  uint64
}

// listHolderRanges returns the readable parts of s.HolderKeys, and whether they are all of it.
func (s *Selection) listHolderRanges() (ranges []client.Range, isComplete bool) {
	if len(s.HolderKeys.Key) == 0 {
		return nil, true
	}
	readable := membership.Prefixes(s.ReadablePrefixes).BuildIndex()
	for _, prefix := range readable {
		start, end := max(string(s.HolderKeys.Key), prefix), string(s.HolderKeys.GetUpperBound())
		if prefixEnd := membership.GetPrefixEnd([]byte(prefix)); prefixEnd != nil {
			end = min(end, string(prefixEnd))
		}
		if start < end {
			ranges = append(ranges, client.Between(start, end))
		}
	}
	return ranges, s.HolderKeys.IsWithin(readable)
}

// readDelays adds the selected changes of holders to p.delays.
func (p *Plan) readDelays(
	ctx context.Context, c *client.Client, holders client.Range, writer string, currentIndex uint64,
) error {
	options := []client.WatchOption{client.FromIndex(p.FirstIndex), client.ThroughIndex(currentIndex)}
	running := map[string]*delay{}
	for event, err := range readLog(ctx, c, holders, options...) {
		if err != nil {
			return err
		}
		isSelected := event.ModIndex <= p.LastIndex && event.Writer != client.ClusterWriter &&
			(writer == "" || event.Writer == writer)
		current := running[event.Key]
		if current == nil {
			isPlainKey := event.Type == client.EventPut && event.Lease == 0
			if !isSelected && event.Type == client.EventDelete {
				p.otherDelayEnds[delayEnd{holderKey: event.Key, logIndex: event.ModIndex}] = true
			}
			if !isSelected || isPlainKey {
				continue
			}
			event.Value = nil // which would hold its whole response
			current = &delay{first: event}
			running[event.Key] = current
			p.delays[current.getJobKey()] = append(p.delays[current.getJobKey()], current)
		}
		if event.Type == client.EventPut {
			current.modIndex = event.ModIndex
			current.isChangedLater = current.isChangedLater || !isSelected
			continue
		}
		current.endIndex, current.isCancelled = event.ModIndex, event.Writer != client.ClusterWriter
		delete(running, event.Key)
	}
	return nil
}

// addArrival reports whether event ends a delay with a selected change, and then adds it whatever its writer and index.
func (p *Plan) addArrival(event *client.Event) bool {
	delays := p.delays[event.Key]
	index := slices.IndexFunc(delays, func(ended *delay) bool { return ended.endIndex == event.ModIndex })
	if event.Type != client.EventPut || event.Writer != client.ClusterWriter {
		return false
	}
	step := p.steps[event.Key]
	if index < 0 {
		end := delayEnd{holderKey: protocol.DelayedJobPrefix + event.Key, logIndex: event.ModIndex}
		if step != nil && p.otherDelayEnds[end] { // the step must not replace that job
			step.IsChangedLater = true
		}
		return false
	}
	if step == nil {
		step = &Step{Key: event.Key, firstIndex: event.ModIndex, delay: delays[index]}
		p.steps[event.Key] = step
	}
	step.modIndex, step.lease = event.ModIndex, 0
	step.IsChangedLater = step.IsChangedLater || delays[index].isChangedLater
	return true
}

// addHolderSteps adds a step for each delay that still runs, or whose job a selected write has cancelled.
func (p *Plan) addHolderSteps() {
	for jobKey, delays := range p.delays {
		jobStep := p.steps[jobKey]
		for _, selected := range delays {
			switch {
			case p.steps[selected.first.Key] != nil: // the selection names the holder itself
			case selected.endIndex == 0:
				// Otherwise the put of jobStep ends the delay.
				if jobStep == nil || isCreated(jobStep) || jobStep.hasOnlyReturned() {
					p.steps[selected.first.Key] = &Step{
						Key: selected.first.Key, IsChangedLater: selected.isChangedLater,
						firstIndex: selected.first.ModIndex, modIndex: selected.modIndex, delay: selected,
					}
				}
			case selected.isCancelled && !selected.isSchedule():
				p.steps[selected.first.Key] = &Step{Key: selected.first.Key, IsCancelledDelay: true}
			case selected.isSchedule() && jobStep != nil && jobStep.supersededClaimIndex == selected.first.ModIndex:
				jobStep.delay = selected // the job that its put has superseded did not exist either
			}
		}
	}
}

// markOtherDelays marks each step whose put would cancel a delayed job that the selection has not scheduled.
func (p *Plan) markOtherDelays(ctx context.Context, c *client.Client) error {
	if len(p.steps) == 0 {
		return nil
	}
	for _, holders := range p.holderRanges {
		for holder, err := range c.Scan(ctx, holders, client.KeysOnly()) {
			if err != nil {
				return err
			}
			jobKey := strings.TrimPrefix(holder.Key, protocol.DelayedJobPrefix)
			isSelected := slices.ContainsFunc(p.delays[jobKey], func(selected *delay) bool {
				return selected.endIndex == 0 && selected.isSchedule()
			})
			if step := p.steps[jobKey]; step != nil && !isCreated(step) && holder.Lease != 0 && !isSelected {
				step.setClaimProblem(ClaimIsOtherDelay, holder.CreateIndex)
			}
		}
	}
	return nil
}

// resolveDelays gives each step that begins with a change of a holder the job from before that change.
func (r *claimResolver) resolveDelays(ctx context.Context, steps []*Step) error {
	for _, step := range steps {
		switch {
		case step.delay == nil:
		case step.delay.isSchedule():
			// A schedule does not record whether it has replaced a claimed job, so the earlier log must rule that out.
			step.firstPurpose = client.PurposeUnknown
		default:
			if err := r.readEarlierDelayedJob(ctx, step); err != nil {
				return err
			}
		}
	}
	return nil
}

// readEarlierDelayedJob sets step.Earlier with no lease, because a put of a holder keeps the lease of its delay.
func (r *claimResolver) readEarlierDelayedJob(ctx context.Context, step *Step) error {
	step.IsUnresolved = true
	put := &step.delay.first
	options := []client.WatchOption{client.FromIndex(put.CreateIndex), client.ThroughIndex(put.ModIndex - 1)}
	for event, err := range readLog(ctx, r.client, client.Key(put.Key), options...) {
		if errors.Is(err, client.ErrCompacted) {
			step.Earlier, step.IsUnresolved = nil, true
			return nil
		}
		if err != nil {
			return err
		}
		step.Earlier = &client.KeyValue{Key: step.Key, Value: slices.Clone(event.Value), ModIndex: event.ModIndex}
		step.IsUnresolved = false
	}
	return nil
}

// markPossibleDelays is for a caller that cannot read every holder. It marks each step whose job the cluster has put,
// unless that write has ended a claim or a delay that the caller can read.
func (r *claimResolver) markPossibleDelays(ctx context.Context, steps []*Step) error {
	hasDeleteByIndex := map[uint64]bool{}
	for _, step := range steps {
		if !step.isReturned || step.firstIndex == r.firstIndex {
			continue
		}
		if _, isKnown := hasDeleteByIndex[step.firstIndex]; !isKnown {
			hasDelete, err := r.hasReadableDelete(ctx, step.firstIndex)
			if err != nil {
				return err
			}
			hasDeleteByIndex[step.firstIndex] = hasDelete
		}
		if !hasDeleteByIndex[step.firstIndex] {
			step.setClaimProblem(ClaimOrDelayUnreadable, step.firstIndex)
		}
	}
	return nil
}

func (r *claimResolver) hasReadableDelete(ctx context.Context, logIndex uint64) (bool, error) {
	options := []client.WatchOption{client.FromIndex(logIndex), client.ThroughIndex(logIndex)}
	for _, prefix := range r.selection.ReadablePrefixes {
		for event, err := range r.client.Watch(ctx, client.Prefix(prefix), options...) {
			switch {
			case errors.Is(err, client.ErrNotHeld):
			case err != nil:
				return false, err
			case event.Type == client.EventDelete:
				return true, nil
			}
		}
	}
	return false, nil
}
