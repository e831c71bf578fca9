package chaos

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/testkit/history"
)

const (
	compactionInterval = 15 * time.Second
	// externalInsertKeyCount bounds the store, and the history that compaction retains, however long the run is.
	externalInsertKeyCount = truckCount * 512
	// maxRetainedOperations takes about 16 GB to check.
	maxRetainedOperations = 10_000_000
)

// NewScenario returns the scenario that loads and checks the cluster. It injects
// no fault, and needs every node to be running and reachable once its duration ends.
func (c *ExternalCluster) NewScenario() Scenario {
	return Scenario{Name: "external-faults", Duration: time.Minute, Run: func(r *Run) {
		r.attachCluster(c)
		r.insertKeyCount = externalInsertKeyCount
		r.RunPhase(Phase{Name: "every workload, under faults from outside", CausesElection: true, AllowsErrors: true}, func() { runExternalFaults(r) })
	}}
}

func runExternalFaults(r *Run) {
	firstTerm := r.GetStatus(r.WaitForLeader()).Term
	w := r.startAllWorkloads()
	r.countOutages()
	r.Logf("faults may begin, and must have healed after %v", r.options.Duration)
	for deadline := r.Now() + r.options.Duration; r.Now() < deadline; {
		r.Sleep(min(compactionInterval-r.Now()%compactionInterval, deadline-r.Now()))
		if !w.checkAndCompact() {
			return
		}
	}
	w.finishAllWorkloads()
	r.SetFigure("term_changes", r.GetStatus(r.WaitForLeader()).Term-firstTerm)
}

// countOutages shows that faults reached the nodes: it reports how often each stopped being ready.
func (r *Run) countOutages() {
	counts := map[string]int{}
	for _, n := range append(r.GetReplicas(), r.GetNodes(membership.RoleRelay)...) {
		r.Go(func(ctx context.Context) {
			for wasReady := true; sleepUntilDone(ctx, termPollInterval); {
				isReady := fetchWithin(ctx, n, "/readyz") == nil
				if wasReady && !isReady && ctx.Err() == nil {
					r.mutex.Lock()
					counts[n.Name]++
					r.mutex.Unlock()
				}
				wasReady = isReady
			}
		})
	}
	r.CloseAtEnd(func() { r.SetFigure("outages", counts) })
}

// checkAndCompact reports whether the history so far has no violation.
func (w *workloads) checkAndCompact() bool {
	start, operationCount := w.Now(), w.Recorder.OperationCount()
	if operationCount > maxRetainedOperations {
		w.Must(fmt.Errorf("the history holds %d operations, above the limit of %d: a node has been down for too long, or --write-rate is too high for this machine", operationCount, maxRetainedOperations))
	}
	maxIndex := uint64(math.MaxUint64)
	for _, watcher := range w.watchers {
		maxIndex = min(maxIndex, watcher.lastIndex.Load())
	}
	var watches []*history.Watch
	w.recordMutex.Lock()
	for _, watch := range w.watches {
		watches = append(watches, new(*watch))
	}
	w.recordMutex.Unlock()

	firstIndex, violations := w.Recorder.CheckAndCompact(watches, maxIndex, checkTimeout)
	for _, violation := range violations {
		w.Failf(violation.Check, "%s", violation.Message)
	}
	w.recordMutex.Lock()
	for _, watch := range w.watches {
		watch.DropBefore(firstIndex)
	}
	w.recordMutex.Unlock()
	w.Logf("checked %d operations in %v, and kept %d from log index %d", operationCount, (w.Now() - start).Round(time.Millisecond), w.Recorder.OperationCount(), firstIndex)
	return len(violations) == 0
}

// setTotals replaces the figures that were computed from the retained operations only.
func (p *Report) setTotals(totals history.Totals) {
	p.AcknowledgedWrites, p.FailedWrites, p.CheckedReads = totals.AcknowledgedWriteCount, totals.FailedWriteCount, totals.ReadCount
	p.WriteP50Millis, p.WriteP99Millis = toMillis(history.GetQuantile(totals.WriteLatencies, 0.5)), toMillis(history.GetQuantile(totals.WriteLatencies, 0.99))
	p.LongestAckGapMillis, p.LongestAckGapStartSeconds = toMillis(totals.LongestAckGap.Length()), totals.LongestAckGap.Start.Round(time.Millisecond).Seconds()
}
