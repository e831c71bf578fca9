package undo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// resolveDelayedJobs corrects the steps whose first change is a put by the cluster. After a claim, such a job existed
// before the selection. After a delay, it has had no earlier event of its own key, so the key that held it must tell.
func (r *claimResolver) resolveDelayedJobs(ctx context.Context, steps []*Step) error {
	stepsByHolder := map[string]*Step{}
	var holders []string
	for _, step := range steps {
		if step.isReturned {
			holder := protocol.DelayedJobPrefix + step.Key
			stepsByHolder[holder] = step
			holders = append(holders, holder)
		}
	}
	for _, prefix := range r.selection.ReadablePrefixes {
		isUnreadable := func(holder string) bool { return !strings.HasPrefix(holder, prefix) }
		if readable := slices.DeleteFunc(slices.Clone(holders), isUnreadable); len(readable) > 0 {
			keys := client.Between(readable[0], readable[len(readable)-1]+"\x00")
			if err := r.readDelays(ctx, keys, stepsByHolder); err != nil {
				return err
			}
		}
	}
	return nil
}

// readDelays follows the selected changes of keys, which hold delayed jobs.
func (r *claimResolver) readDelays(ctx context.Context, keys client.Range, stepsByHolder map[string]*Step) error {
	// firstPuts has the first selected put of each delay that has not ended.
	firstPuts := map[string]*client.Event{}
	options := []client.WatchOption{client.FromIndex(r.firstIndex), client.ThroughIndex(r.lastIndex)}
	for event, err := range r.client.Watch(ctx, keys, options...) {
		if errors.Is(err, client.ErrNotHeld) {
			return fmt.Errorf("a selected job may have been delayed under the prefix %q; "+
				"run undo on a node that holds all of your read prefixes: %w", protocol.DelayedJobPrefix, err)
		}
		if err != nil {
			return err
		}
		step, firstPut := stepsByHolder[event.Key], firstPuts[event.Key]
		switch {
		case step == nil:
		case event.Type == client.EventPut && firstPut == nil:
			firstPuts[event.Key] = &event
		case event.Type == client.EventDelete:
			if firstPut != nil && event.ModIndex == step.firstIndex {
				if err := r.revertDelay(ctx, step, firstPut); err != nil {
					return err
				}
			}
			delete(firstPuts, event.Key)
		}
	}
	return nil
}

// revertDelay takes the first selected put of the key that has held the job of step during its delay.
func (r *claimResolver) revertDelay(ctx context.Context, step *Step, put *client.Event) error {
	step.Earlier, step.firstPurpose = nil, client.PurposePlain
	if put.Version == 1 {
		// A schedule does not record whether it has superseded a claimed job, so the earlier log must rule that out.
		step.firstPurpose = client.PurposeUnknown
		return nil
	}
	step.IsUnresolved = true
	options := []client.WatchOption{client.FromIndex(put.CreateIndex), client.ThroughIndex(put.ModIndex - 1)}
	for event, err := range r.client.Watch(ctx, client.Key(put.Key), options...) {
		if errors.Is(err, client.ErrCompacted) {
			step.Earlier, step.IsUnresolved = nil, true
			return nil
		}
		if err != nil {
			return err
		}
		step.Earlier = &client.KeyValue{Key: step.Key, Value: event.Value, ModIndex: event.ModIndex}
		step.IsUnresolved = false
	}
	return nil
}
