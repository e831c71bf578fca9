package undo

import (
	"fmt"

	"github.com/delvane/peerlog/client"
)

// writerFilter adds the changes of one writer to plan, or those of every writer if writer is empty.
type writerFilter struct {
	plan   *Plan
	writer string
	// supersededKeys have a put of another writer that may keep a claimed job from returning. The marker of an undo
	// voids every such put from Plan.FirstIndex on, so these keys cannot be reverted for one writer.
	supersededKeys map[string]bool
}

func (f *writerFilter) addChange(event *client.Event) error {
	switch {
	case f.writer == "" || event.ModIndex > f.plan.LastIndex:
		f.plan.addChange(event)
	case event.Writer == "":
		return fmt.Errorf("log index %d has no recorded writer, so it may be a write of %q; select later writes",
			event.ModIndex, f.writer)
	case event.Writer == f.writer:
		if step := f.plan.steps[event.Key]; step != nil && step.hasOtherPut {
			step.hasReplacedOtherPut = true
		}
		f.plan.addChange(event)
		if f.supersededKeys[event.Key] {
			f.plan.steps[event.Key].IsChangedLater = true
		}
	case f.plan.steps[event.Key] != nil:
		step := f.plan.steps[event.Key]
		step.IsChangedLater, step.hasOtherPut = true, event.Type == client.EventPut
	case event.Purpose == client.PurposeSupersede || event.Purpose == client.PurposeUnknown:
		f.supersededKeys[event.Key] = true
	}
	return nil
}
