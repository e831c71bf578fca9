package chaos

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/feed"
	"github.com/delvane/peerlog/internal/history"
)

const (
	minStatusInterval    = 40 * time.Millisecond
	maxStatusesPerSecond = 1500
	// With fewer samples than minRankedSamples, a node's p99 would be its maximum.
	minRankedSamples = 100
)

// fleetMonitor polls every read-only node during overlapping faults. Afterwards it
// judges the lag of each node, and how soon each resumed after its own faults.
type fleetMonitor struct {
	run    *Run
	cancel context.CancelFunc
	polls  sync.WaitGroup

	mutex    sync.Mutex // guards timeline until stop returns
	timeline fleetTimeline
}

func startFleetMonitor(r *Run, fleet []*Node) *fleetMonitor {
	ctx, cancel := context.WithCancel(r.taskContext)
	m := &fleetMonitor{run: r, cancel: cancel, timeline: fleetTimeline{samples: map[*Node][]feedSample{}, faults: map[*Node][]nodeFault{}}}
	interval := max(minStatusInterval, time.Duration(len(fleet))*time.Second/maxStatusesPerSecond)
	r.SetFigure("status_interval_ms", toMillis(interval))
	for index, n := range fleet {
		m.polls.Go(func() {
			for delay := interval * time.Duration(index) / time.Duration(len(fleet)); sleepUntilDone(ctx, delay); delay = interval {
				m.pollNode(ctx, n)
			}
		})
	}
	r.Sleep(interval + pathSettleDuration)
	return m
}

func (m *fleetMonitor) pollNode(ctx context.Context, n *Node) {
	sample := feedSample{time: m.run.Now()}
	if status, err := fetchStatus(ctx, n); err == nil && status.Feed != nil {
		sample.logIndex, sample.subscriptionCount = status.LogIndex, status.Feed.SubscriptionCount
		if status.LogIndex > 0 && status.Feed.State != feed.StateSnapshot {
			sample.upstream = m.run.Cluster.FindByKey(status.Feed.Upstream)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.timeline.samples[n] = append(m.timeline.samples[n], sample)
}

// addFault records a fault of nodes from start until now. They must resume within limit, unless that is zero.
func (m *fleetMonitor) addFault(limit Limit, start time.Duration, nodes ...*Node) {
	fault := nodeFault{history.Interval{Start: start, End: m.run.Now()}, limit}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, n := range nodes {
		m.timeline.faults[n] = append(m.timeline.faults[n], fault)
	}
}

func (m *fleetMonitor) stop() {
	m.cancel()
	m.polls.Wait()
}

func (m *fleetMonitor) report(window history.Interval) {
	writes := slices.DeleteFunc(slices.Clone(m.run.Recorder.GetOperations()), func(operation history.Operation) bool {
		return !operation.Kind.IsWrite() || operation.Outcome != history.Acknowledged || operation.CompareFailed
	})
	slices.SortFunc(writes, func(a, b history.Operation) int { return int(a.LogIndex) - int(b.LogIndex) })
	m.reportLag(writes, window)
	m.reportResumes(writes)
}

func (m *fleetMonitor) reportLag(writes []history.Operation, window history.Interval) {
	r := m.run
	getP99 := func(lags []history.Interval) time.Duration { return history.GetQuantile(getLengths(lags, nil), 0.99) }
	var worstLags []history.Interval
	var worstName string
	var sampleCount, connectedCount, currentCount float64
	operations := writes
	for n, samples := range m.timeline.samples {
		operations = operations[:len(writes)]
		for _, sample := range samples {
			if sample.logIndex > 0 {
				operations = append(operations, history.Operation{
					Request: history.Request{Kind: history.LocalRead, Node: n.Name},
					Result:  history.Result{Outcome: history.Acknowledged, LogIndex: sample.logIndex}, Call: sample.time,
				})
			} else if window.Contains(sample.time) {
				sampleCount++
			}
		}
		var connectedLags []history.Interval
		for _, lag := range history.GetReadLags(operations, window, n.Name, n.GetReadPrefixes()[0]) {
			if sampleCount++; lag.Length() <= maxReadLag {
				currentCount++
			}
			if m.timeline.isConnected(n, history.Interval{Start: lag.End - pathSettleDuration, End: lag.End}) {
				connectedCount++
				connectedLags = append(connectedLags, lag)
				r.AddSample(Limit{Name: "lag on a connected path, every " + n.Role.String(), P99: maxReadLag}, lag)
			}
		}
		if index := slices.IndexFunc(connectedLags, func(lag history.Interval) bool { return lag.Length() > 2*maxReadLag }); index >= 0 {
			r.Logf("%s lagged by over %v on a connected path at %.3fs", n.Name, 2*maxReadLag, connectedLags[index].End.Seconds())
		}
		if len(connectedLags) >= minRankedSamples && getP99(connectedLags) >= getP99(worstLags) {
			worstLags, worstName = connectedLags, n.Name
		}
	}
	for _, lag := range worstLags {
		r.AddSample(Limit{Name: "lag on a connected path, worst node", P99: maxReadLag}, lag)
	}
	r.SetFigure("node_with_the_worst_lag", worstName)
	r.SetFigure("percent_of_node_time_on_a_connected_path", math.Round(100*connectedCount/sampleCount))
	r.SetFigure("percent_of_node_time_within_the_lag_target", math.Round(100*currentCount/sampleCount))
	if connectedCount < sampleCount/4 {
		r.Failf("coverage", "only %v of %v samples of the fleet had a connected path", connectedCount, sampleCount)
	}
}

// reportResumes holds an address change to its own limit only if no other fault can have delayed the node.
func (m *fleetMonitor) reportResumes(writes []history.Operation) {
	for n, faults := range m.timeline.faults {
		for _, fault := range faults {
			first := slices.IndexFunc(writes, func(write history.Operation) bool { return write.Call >= fault.End })
			if fault.limit == (Limit{}) || first < 0 {
				continue
			}
			resume, limit := history.Interval{Start: fault.End, End: m.timeline.findApplyTime(n, writes[first].LogIndex)}, fault.limit
			if slices.ContainsFunc(faults, func(next nodeFault) bool {
				return next.End > fault.End && next.Start < min(resume.End, fault.End+stormResume.Max)
			}) {
				continue // the node's next fault came first, and is measured instead
			}
			if limit.Max < stormResume.Max && !m.timeline.isOnlyFault(n, fault, resume.End) {
				limit = Limit{Name: "replication resumes after overlapping faults", Max: stormResume.Max}
			}
			if m.run.AddSample(limit, resume); resume.Length() > limit.Max {
				m.run.Logf("%s resumed only %v after its fault at %.3fs", n.Name, resume.Length().Round(time.Millisecond), fault.End.Seconds())
			}
		}
	}
}
