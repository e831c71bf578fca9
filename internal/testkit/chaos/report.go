package chaos

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/testkit/history"
)

const (
	checkTimeout        = 2 * time.Minute
	maxMessagesPerCheck = 5
	maxReadLag          = 250 * time.Millisecond
)

// Report is the result of one run. Scripts depend on its JSON names.
type Report struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	Size     string `json:"size"`
	// Violations counts broken promises, and missed limits that no host stall explains.
	Violations int `json:"violations"`
	// StalledMisses counts missed limits that a measured host stall explains.
	StalledMisses int `json:"stalled_misses"`
	// Elections counts the term changes that the scenario did not cause on purpose.
	Elections uint64 `json:"elections"`
	// LongestAckGapMillis covers the whole load, planned outages included.
	LongestAckGapMillis       float64 `json:"longest_ack_gap_ms"`
	LongestAckGapStartSeconds float64 `json:"longest_ack_gap_start_s"`
	WriteP50Millis            float64 `json:"write_p50_ms"`
	WriteP99Millis            float64 `json:"write_p99_ms"`
	AcknowledgedWrites        int     `json:"acknowledged_writes"`
	FailedWrites              int     `json:"failed_writes"`
	CheckedReads              int     `json:"checked_reads"`

	Measurements []Measurement  `json:"measurements,omitempty"`
	Figures      map[string]any `json:"figures,omitempty"`
	Host         HostReport     `json:"host"`
	Seconds      float64        `json:"seconds"`
	// Messages describes the first few violations of each check, and each stalled miss.
	Messages []string `json:"messages,omitempty"`
	// LogDirectory holds the node logs of a run that did not pass.
	LogDirectory string `json:"log_directory,omitempty"`

	messageCounts map[string]int
}

// Measurement summarizes the samples of one Limit.
type Measurement struct {
	Name      string  `json:"name"`
	Count     int     `json:"count"`
	P50Millis float64 `json:"p50_ms"`
	P90Millis float64 `json:"p90_ms"`
	P99Millis float64 `json:"p99_ms"`
	MaxMillis float64 `json:"max_ms"`
	// LimitMillis has the bound of each checked quantile: "p90", "p99" or "maximum".
	LimitMillis map[string]float64 `json:"limit_ms,omitempty"`
}

// String returns the quantiles, each with its limit.
func (m Measurement) String() string {
	format := func(name string, millis float64) string {
		if limit, isChecked := m.LimitMillis[name]; isChecked {
			return fmt.Sprintf("%s %v ms (limit %v ms)", name, millis, limit)
		}
		return fmt.Sprintf("%s %v ms", name, millis)
	}
	return fmt.Sprintf("%s: %d samples, %s, %s, %s, %s", m.Name, m.Count,
		format("p50", m.P50Millis), format("p90", m.P90Millis), format("p99", m.P99Millis), format("maximum", m.MaxMillis))
}

// HostReport describes the machine during a run.
type HostReport struct {
	Cores                       int     `json:"cores"`
	LoadAverage                 float64 `json:"load_average"`
	LongestSchedulerStallMillis float64 `json:"longest_scheduler_stall_ms"`
	// LongestDiskStallMillis excuses nothing. StalledPercent covers both kinds of stall.
	LongestDiskStallMillis float64 `json:"longest_disk_stall_ms"`
	StalledPercent         float64 `json:"stalled_percent"`
	// CPUPressurePercent is the share of time for which tasks waited for a CPU. It excuses nothing.
	CPUPressurePercent float64 `json:"cpu_pressure_percent"`
	// StealPercent is the share of the CPUs' time that a hypervisor withheld. It excuses nothing.
	StealPercent float64 `json:"steal_percent"`
}

func toMillis(duration time.Duration) float64 { return math.Round(duration.Seconds()*1e4) / 10 }

func (p *Report) addViolation(check, message string) {
	p.Violations++
	if p.messageCounts[check]++; p.messageCounts[check] <= maxMessagesPerCheck {
		p.Messages = append(p.Messages, fmt.Sprintf("violation: %s: %s", check, message))
	}
}

func (p *Report) addMiss(check, message string, isExplainedByStall bool) {
	if !isExplainedByStall || p.StalledMisses == maxStalledMisses {
		p.addViolation(check, message)
		return
	}
	p.StalledMisses++
	p.Messages = append(p.Messages, fmt.Sprintf("host stall: %s: %s", check, message))
}

// finish stops the cluster and evaluates the run.
func (r *Run) finish() Report {
	report := Report{Scenario: r.scenarioName, Seed: r.options.Seed, Size: r.Size.Name, Figures: r.figures, messageCounts: map[string]int{}}
	schedulerStalls, diskStalls := r.stalls.stop()
	stalls, whole := mergeStalls(schedulerStalls, diskStalls), history.Interval{End: r.Now()}
	_, longestSchedulerStall := schedulerStalls.measureOverlap(whole)
	_, longestDiskStall := diskStalls.measureOverlap(whole)
	stalledTime, _ := stalls.measureOverlap(whole)
	toPercent := func(part time.Duration) float64 { return math.Round(100 * float64(part) / float64(whole.End)) }
	report.Host = HostReport{
		Cores: runtime.GOMAXPROCS(0), LoadAverage: readLoadAverage(),
		LongestSchedulerStallMillis: toMillis(longestSchedulerStall), LongestDiskStallMillis: toMillis(longestDiskStall),
		StalledPercent: toPercent(stalledTime), CPUPressurePercent: toPercent(readCPUPressure() - r.initialCPUPressure),
		StealPercent: toPercent(readStealTime() - r.initialStealTime),
	}

	operations := r.Recorder.GetOperations() // before Close answers the callers that are still waiting
	r.cancelTasks()
	r.runClosers()
	if r.Cluster != nil {
		if err := r.Network.Err(); err != nil {
			r.Failf("harness", "%v", err)
		}
		if err := r.Cluster.Stop(); err != nil {
			r.Failf("shutdown", "%v", err)
		}
	}
	r.Logf("checking %d operations", len(operations))
	for _, violation := range append(history.Check(operations, checkTimeout), r.violations...) {
		report.addViolation(violation.Check, violation.Message)
	}
	r.evaluateLoad(&report, operations, schedulerStalls)
	report.evaluateElections(r.terms.elections, schedulerStalls)
	for _, limit := range slices.SortedFunc(maps.Keys(r.samples), func(a, b Limit) int { return strings.Compare(a.Name, b.Name) }) {
		report.evaluateSamples(limit, r.samples[limit], schedulerStalls)
	}
	r.removeFiles(&report)
	report.Seconds = math.Round(r.Now().Seconds())
	return report
}

// evaluateLoad checks what the load's callers saw, and turns each phase's gap and lag into samples.
func (r *Run) evaluateLoad(report *Report, operations []history.Operation, stalls stallList) {
	var forbiddenFailures []*history.Operation
	localReadCount := 0
	for index := range operations {
		operation := &operations[index]
		isAcknowledged := operation.Outcome == history.Acknowledged
		switch {
		case !operation.Kind.IsWrite() && isAcknowledged:
			report.CheckedReads++
			if operation.Kind == history.LocalRead {
				localReadCount++
			}
		case operation.Kind.IsWrite() && isAcknowledged:
			report.AcknowledgedWrites++
		case operation.Kind.IsWrite():
			report.FailedWrites++
			if operation.Node == loadNode && operation.Outcome != history.Pending && !slices.ContainsFunc(r.phases, func(phase recordedPhase) bool {
				return phase.AllowsErrors && operation.Call <= phase.interval.End && operation.Return >= phase.interval.Start
			}) {
				forbiddenFailures = append(forbiddenFailures, operation)
			}
		}
	}
	if r.load == nil {
		return
	}
	if report.AcknowledgedWrites == 0 || localReadCount == 0 {
		report.addViolation("coverage", fmt.Sprintf("the history has %d acknowledged writes and %d local reads, so it proves nothing", report.AcknowledgedWrites, localReadCount))
	}
	if len(forbiddenFailures) > 0 {
		report.addMiss("caller-error", fmt.Sprintf("%d writes failed; the first: %v", len(forbiddenFailures), forbiddenFailures[0]),
			!slices.ContainsFunc(forbiddenFailures, func(operation *history.Operation) bool {
				stalledTime := stalls.measureExcusedTime(history.Interval{Start: operation.Call, End: operation.Return})
				return stalledTime <= (operation.Return-operation.Call)/2
			}))
	}
	latencies := history.GetWriteLatencies(operations, r.load.interval, "")
	report.WriteP50Millis, report.WriteP99Millis = toMillis(history.GetQuantile(latencies, 0.5)), toMillis(history.GetQuantile(latencies, 0.99))
	longestGap := history.FindLongestAckGap(operations, r.load.interval)
	report.LongestAckGapMillis, report.LongestAckGapStartSeconds = toMillis(longestGap.Length()), longestGap.Start.Round(time.Millisecond).Seconds()
	for _, phase := range r.phases {
		if phase.AckGap != (Limit{}) {
			gap := history.FindLongestAckGap(operations, phase.interval)
			r.AddSample(phase.AckGap, gap)
			if bound := cmp.Or(phase.AckGap.P90, phase.AckGap.Max); bound > 0 && gap.Length() > bound {
				r.Logf("ack gap of %v from %.3fs in: %s", gap.Length().Round(time.Millisecond), gap.Start.Seconds(), phase.Name)
			}
		}
		if phase.ChecksLag {
			r.sampleWorstLag(operations, phase.interval)
		}
	}
}

// sampleWorstLag counts only the writes that a node holds: a leaf's log index may trail while its own keys are current.
func (r *Run) sampleWorstLag(operations []history.Operation, window history.Interval) {
	lagsByNode := map[string][]history.Interval{}
	for _, n := range r.load.sampledNodes {
		lagsByNode[n.Name] = history.GetReadLags(operations, window, n.Name, n.GetReadPrefixes()[0])
	}
	if len(lagsByNode) == 0 {
		return
	}
	getP99 := func(name string) time.Duration { return history.GetQuantile(getLengths(lagsByNode[name], nil), 0.99) }
	worstName := slices.MaxFunc(slices.Collect(maps.Keys(lagsByNode)), func(a, b string) int { return cmp.Compare(getP99(a), getP99(b)) })
	r.SetFigure("node_with_the_worst_lag", worstName)
	limit := Limit{Name: "lag from acknowledgement to readable, worst node", P99: maxReadLag}
	r.samples[limit] = append(r.samples[limit], lagsByNode[worstName]...)
}

// getLengths returns the length of each sample less the time that stalls excuse.
func getLengths(samples []history.Interval, stalls stallList) []time.Duration {
	lengths := make([]time.Duration, len(samples))
	for index, sample := range samples {
		lengths[index] = sample.Length() - stalls.measureExcusedTime(sample)
	}
	return lengths
}

func (p *Report) evaluateSamples(limit Limit, samples []history.Interval, stalls stallList) {
	lengths, unstalledLengths := getLengths(samples, nil), getLengths(samples, stalls)
	getMillis := func(quantile float64) float64 { return toMillis(history.GetQuantile(lengths, quantile)) }
	limitMillis := map[string]float64{}
	p.Measurements = append(p.Measurements, Measurement{
		Name: limit.Name, Count: len(samples), LimitMillis: limitMillis,
		P50Millis: getMillis(0.5), P90Millis: getMillis(0.9), P99Millis: getMillis(0.99), MaxMillis: getMillis(1),
	})
	for _, bound := range []struct {
		name     string
		quantile float64
		limit    time.Duration
	}{{"p90", 0.9, limit.P90}, {"p99", 0.99, limit.P99}, {"maximum", 1, limit.Max}} {
		if bound.limit == 0 {
			continue
		}
		limitMillis[bound.name] = toMillis(bound.limit)
		if history.GetQuantile(lengths, bound.quantile) <= bound.limit {
			continue
		}
		unstalled := history.GetQuantile(unstalledLengths, bound.quantile)
		message := fmt.Sprintf("%s: %s is %v ms (%v ms without host stalls), above %v",
			limit.Name, bound.name, getMillis(bound.quantile), toMillis(unstalled), bound.limit)
		p.addMiss("limit", message, unstalled <= bound.limit)
	}
}

// removeFiles deletes the run's directory, except the logs and configs of a run that did not pass.
func (r *Run) removeFiles(report *Report) {
	if r.directory == "" {
		return
	}
	paths := []string{r.directory}
	if report.Violations+report.StalledMisses > 0 {
		report.LogDirectory = r.directory
		paths, _ = filepath.Glob(filepath.Join(r.directory, "cluster", "*", "data*"))
	}
	for _, path := range paths {
		if err := os.RemoveAll(path); err != nil {
			r.Logf("cannot remove %s: %v", path, err)
		}
	}
}
