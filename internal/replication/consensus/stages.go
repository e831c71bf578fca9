package consensus

import (
	"time"

	"github.com/delvane/peerlog/internal/base/stage"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

// legWindow is for how long, at least, the fastest append counts. Clocks drift by under 1 ms in two of them.
const legWindow = 5 * time.Second

// workerStages are the histograms of one of the workers: the wait of the oldest job that it takes, and its work.
type workerStages struct{ queue, work stage.Histogram }

func (s workerStages) recordJobs(queuedAt, startedAt time.Time) {
	s.queue.ObserveDuration(startedAt.Sub(queuedAt))
	s.work.ObserveDuration(time.Since(startedAt))
}

// legTimer measures by how much an append is slower than the fastest recent one on its stream. A batch has the
// leader's cluster time, which differs from this process's clock by a constant within a term.
type legTimer struct {
	term      uint64
	startTime time.Time
	// minOffsets has the lowest difference of the two clocks in the current and in the previous legWindow.
	minOffsets  [2]time.Duration
	windowStart time.Time
}

// measureAppend returns false unless the last entry of m is a batch that writes may wait for.
func (t *legTimer) measureAppend(m *core.Message, now time.Time) (delay time.Duration, isMeasured bool) {
	if len(m.Entries) == 0 || m.IsCatchUp() {
		return 0, false
	}
	last := m.Entries[len(m.Entries)-1]
	if last.Term != m.Term || len(last.Data) == 0 {
		return 0, false
	}
	header, err := record.DecodeHeader(last.Data)
	if err != nil || header.ClusterTime == 0 {
		return 0, false
	}
	return t.measureBatch(m.Term, header.ClusterTime, now), true
}

func (t *legTimer) measureBatch(term uint64, clusterTime time.Duration, now time.Time) (delay time.Duration) {
	if term != t.term || now.Sub(t.windowStart) >= 2*legWindow {
		*t = legTimer{term: term, startTime: now.Add(-clusterTime), windowStart: now}
	}
	offset := now.Sub(t.startTime) - clusterTime
	if now.Sub(t.windowStart) >= legWindow {
		t.minOffsets, t.windowStart = [2]time.Duration{offset, t.minOffsets[0]}, now
	}
	t.minOffsets[0] = min(t.minOffsets[0], offset)
	return offset - min(t.minOffsets[0], t.minOffsets[1])
}
