package bench

import (
	"time"

	"github.com/delvane/peerlog/internal/network/rpc"
)

// One write in stageSampleInterval has its stages timed.
const stageSampleInterval = 8

// StageNames lists the stages of a write on its client, in order. Package sitebench defines them.
var StageNames = [...]string{"generator", "send_queue", "outcome", "confirmation"}

// timedWrite has the times of a sampled write.
type timedWrite struct {
	rpc.WriteTimes
	submittedAt time.Time
}

// recordStages ignores a write of the warm-up, and one that had no early outcome.
func (t *Trace) recordStages(scheduled time.Time, write *timedWrite, answered time.Time) {
	if scheduled.Sub(t.start) < t.warmUp || write.OutcomeAt.IsZero() {
		return
	}
	times := [len(StageNames) + 1]time.Time{scheduled, write.submittedAt, write.SentAt, write.OutcomeAt, answered}
	for index, name := range StageNames {
		if t.Stages[name].Histogram == nil {
			t.Stages[name] = NewHistogram()
		}
		t.Stages[name].RecordDuration(times[index+1].Sub(times[index]))
	}
}
