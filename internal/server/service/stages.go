package service

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/stage"
	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	// A write is slow if it takes slowWriteDelay longer than the fastest commit of the leadership.
	slowWriteDelay = 30 * time.Millisecond
	// slowWriteLogInterval spaces the log lines. Each counts the slow batches since the last.
	// A write with twice the delay of the last line is logged sooner, so that a short stall hides no long one.
	slowWriteLogInterval = 5 * time.Second
)

// leaderStages are the stages that batchTiming.getDurations returns, in that order.
var leaderStages = [...]stage.Name{stage.Queue, stage.Evaluate, stage.Encode, stage.Quorum}

// writeSummary identifies a write in the log. It holds no key, no value and no reference to the request.
type writeSummary struct {
	member            *membership.Member // nil for a caller that is not a member
	name              string
	session, sequence uint64
	size              int
	arrival           time.Time
	work              int64
}

func summarizeWrite(write *queuedWrite, work int64) writeSummary {
	id := &write.Request.ID
	return writeSummary{
		member: write.Access.Principal, name: id.Name, session: id.Session, sequence: id.Sequence,
		size: write.size - queuedWriteOverhead, arrival: write.arrival, work: work,
	}
}

func (w *writeSummary) getMemberName() string {
	if w.member == nil {
		return ""
	}
	return w.member.Name
}

func (w *writeSummary) formatRequestID() string {
	if w.name != "" || w.session == 0 {
		return w.name
	}
	return fmt.Sprintf("%x/%d", w.session, w.sequence)
}

// batchTiming has the time at which a batch ended each stage on the leader.
type batchTiming struct {
	// oldest has waited longest, and costliest has taken the most work. Both are zero in a batch without writes.
	oldest, costliest writeSummary
	// takenAt is when the evaluator last took writes from the queue for this batch.
	takenAt, closedAt, appendedAt, committedAt time.Time
}

func (t *batchTiming) hasWrites() bool { return !t.oldest.arrival.IsZero() }

func (t *batchTiming) addWrite(write *queuedWrite, work int64) {
	if !t.hasWrites() || write.arrival.Before(t.oldest.arrival) {
		t.oldest = summarizeWrite(write, work)
	}
	if work > t.costliest.work {
		t.costliest = summarizeWrite(write, work)
	}
}

func (t *batchTiming) getDurations() [len(leaderStages)]time.Duration {
	return [...]time.Duration{
		max(0, t.takenAt.Sub(t.oldest.arrival)),
		t.closedAt.Sub(t.takenAt),
		t.appendedAt.Sub(t.closedAt),
		t.committedAt.Sub(t.appendedAt),
	}
}

// stageRecorder counts the stages of one leadership's batches, and logs the slow ones.
// It is not safe for concurrent use.
type stageRecorder struct {
	histograms *[len(leaderStages)]stage.Histogram
	logger     *slog.Logger

	fastestQuorum  time.Duration // 0 before the first batch
	slowBatchCount int           // since the last log line
	nextLogTime    time.Time
	loggedDelay    time.Duration // of the last log line
}

func (r *stageRecorder) recordCommit(timing *batchTiming, raftIndex uint64) {
	if !timing.hasWrites() {
		return
	}
	durations := timing.getDurations()
	for index, duration := range durations {
		r.histograms[index].ObserveDuration(duration)
	}
	if quorum := timing.committedAt.Sub(timing.appendedAt); r.fastestQuorum == 0 || quorum < r.fastestQuorum {
		r.fastestQuorum = quorum
	}
	delay := timing.committedAt.Sub(timing.oldest.arrival) - r.fastestQuorum
	if delay < slowWriteDelay {
		return
	}
	r.slowBatchCount++
	if timing.committedAt.Before(r.nextLogTime) && delay < 2*r.loggedDelay {
		return
	}
	r.logSlowWrite(timing, raftIndex)
	r.slowBatchCount, r.nextLogTime, r.loggedDelay = 0, timing.committedAt.Add(slowWriteLogInterval), delay
}

func (r *stageRecorder) logSlowWrite(timing *batchTiming, raftIndex uint64) {
	durations := timing.getDurations()
	delays := durations
	delays[slices.Index(leaderStages[:], stage.Quorum)] -= r.fastestQuorum
	slowestStage := leaderStages[slices.Index(delays[:], slices.Max(delays[:]))]
	write := &timing.oldest
	if slowestStage == stage.Evaluate {
		write = &timing.costliest
	}
	attributes := []any{
		"member", write.getMemberName(), "request_id", write.formatRequestID(), "bytes", write.size,
		"raft_index", raftIndex, "stage", string(slowestStage),
	}
	for index, duration := range durations {
		attributes = append(attributes, string(leaderStages[index]), duration.Round(100*time.Microsecond))
	}
	r.logger.Info("slow write", append(attributes, "slow_batches", r.slowBatchCount)...)
}
