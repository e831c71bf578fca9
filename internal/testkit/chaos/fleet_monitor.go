package chaos

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/fleetlag"
)

const (
	minStatusInterval    = 40 * time.Millisecond
	maxStatusesPerSecond = 1500
	// With fewer samples than minRankedSamples, a node's p99 would be its maximum.
	minRankedSamples  = 100
	maxLeftOutPercent = 75
)

// fleetMonitor polls every read-only node during overlapping faults. Afterwards it
// judges the lag of each node, and how soon each resumed after its own faults.
type fleetMonitor struct {
	run    *Run
	cancel context.CancelFunc
	polls  sync.WaitGroup

	startTime    time.Duration
	initialBytes map[*Node]int64
	utilizations map[*Node]float64 // of each node's link, once stopped

	mutex    sync.Mutex // guards timeline until stop returns
	timeline fleetTimeline
}

func startFleetMonitor(r *Run, fleet []*Node) *fleetMonitor {
	ctx, cancel := context.WithCancel(r.taskContext)
	m := &fleetMonitor{run: r, cancel: cancel, timeline: fleetTimeline{samples: map[*Node][]feedSample{}, faults: map[*Node][]nodeFault{}}}
	m.startTime, m.initialBytes = r.Now(), map[*Node]int64{}
	interval := max(minStatusInterval, time.Duration(len(fleet))*time.Second/maxStatusesPerSecond)
	r.SetFigure("status_interval_ms", toMillis(interval))
	for index, n := range fleet {
		m.initialBytes[n] = n.Host.ReceivedBytes()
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
	m.utilizations = map[*Node]float64{}
	seconds := (m.run.Now() - m.startTime).Seconds()
	for n, initialBytes := range m.initialBytes {
		bitsPerSecond, _ := getFleetLink(n.Role)
		m.utilizations[n] = 8 * float64(n.Host.ReceivedBytes()-initialBytes) / seconds / float64(bitsPerSecond)
	}
}

func (m *fleetMonitor) report(window history.Interval) {
	writes := slices.DeleteFunc(slices.Clone(m.run.Recorder.GetOperations()), func(operation history.Operation) bool {
		return !operation.Kind.IsWrite() || operation.Outcome != history.Acknowledged || operation.CompareFailed
	})
	slices.SortFunc(writes, func(a, b history.Operation) int { return int(a.LogIndex) - int(b.LogIndex) })
	histories := m.buildLagHistories(writes, window)
	m.reportLag(histories, membership.RoleFollower)
	m.reportLag(histories, membership.RoleLeaf)
	m.reportResumes(writes)
}

// buildLagHistories returns each node's lag on its own keys within window.
func (m *fleetMonitor) buildLagHistories(writes []history.Operation, window history.Interval) []*fleetlag.Node {
	histories := map[*Node]*fleetlag.Node{}
	for n := range m.timeline.samples {
		histories[n] = &fleetlag.Node{Name: n.Name, Role: n.Role, Utilization: m.utilizations[n]}
		for _, fault := range m.timeline.faults[n] {
			histories[n].Outages = append(histories[n].Outages, fleetlag.Outage(fault.Interval))
		}
		slices.SortFunc(histories[n].Outages, func(a, b fleetlag.Outage) int { return cmp.Compare(a.Start, b.Start) })
	}
	operations := writes
	for n, samples := range m.timeline.samples {
		operations = operations[:len(writes)]
		var logIndex uint64
		for _, sample := range samples {
			logIndex = max(logIndex, sample.logIndex) // a node that does not answer counts as making no progress
			operations = append(operations, history.Operation{
				Request: history.Request{Kind: history.LocalRead, Node: n.Name},
				Result:  history.Result{Outcome: history.Acknowledged, LogIndex: logIndex}, Call: sample.time,
			})
		}
		var upstream *fleetlag.Node
		for _, lag := range history.GetReadLags(operations, window, n.Name, n.GetReadPrefixes()[0]) {
			if current := m.timeline.findSample(n, lag.End).upstream; current != nil {
				upstream = histories[current]
			}
			sample := fleetlag.Sample{Time: lag.End, Lag: lag.Length(), Upstream: upstream}
			histories[n].Samples = append(histories[n].Samples, sample)
		}
	}
	return slices.SortedFunc(maps.Values(histories), func(a, b *fleetlag.Node) int { return cmp.Compare(a.Name, b.Name) })
}

func (m *fleetMonitor) reportLag(histories []*fleetlag.Node, role membership.Role) {
	r, verdicts := m.run, fleetlag.JudgeRole(histories, role)
	addSamples := func(name string, verdict *fleetlag.Verdict) {
		for _, sample := range verdict.Judged {
			lag := history.Interval{Start: sample.Time - sample.Lag, End: sample.Time}
			r.AddSample(Limit{Name: "lag while online, " + name, P99: fleetlag.Limit}, lag)
		}
	}
	worst := &fleetlag.Verdict{}
	for _, verdict := range verdicts {
		addSamples("every "+role.String(), &verdict)
		if len(verdict.Judged) >= minRankedSamples && verdict.GetP99() >= worst.GetP99() {
			worst = &verdict
		}
		index := slices.IndexFunc(verdict.Judged, func(sample fleetlag.Sample) bool { return sample.Lag > 2*fleetlag.Limit })
		if index >= 0 {
			r.Logf("%s lagged by over %v at %.3fs; late samples: %v",
				verdict.Node.Name, 2*fleetlag.Limit, verdict.Judged[index].Time.Seconds(), verdict.LateCounts)
		}
	}
	addSamples("worst "+role.String(), worst)
	summary := fleetlag.Summarize(verdicts)
	r.SetFigure("lag_of_each_"+role.String(), summary)
	// The scenario's links carry its load with room to spare, so no node may go unjudged as saturated.
	if summary.JudgedCount == 0 || summary.LeftOutPercent > maxLeftOutPercent || len(summary.SaturatedNodes) > 0 {
		r.Failf("coverage", "too few samples of the role %s were judged: %s", role, summary)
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
