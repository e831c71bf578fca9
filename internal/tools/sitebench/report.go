package sitebench

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/fleetlag"
	"github.com/delvane/peerlog/internal/tools/inventory"
)

// faultGapWindow is how soon after a fault a gap in the acknowledgements must begin to count as its effect.
const faultGapWindow = 3 * time.Second

// Report is one phase, merged from the records of all hosts. Scripts depend on the JSON names.
type Report struct {
	Phase
	Seed           uint64 `json:"seed"`
	HostCount      int    `json:"hosts"`
	Leader         string `json:"leader"`
	ElectionCount  uint64 `json:"elections"`
	ErrorCount     int64  `json:"errors"`
	ViolationCount int    `json:"violations"`
	// WritesPerSecond, ErrorCount and ViolationCount include the warm-up, and ViolationCount earlier phases.
	WritesPerSecond float64              `json:"writes_per_second"`
	Hosts           map[string]HostUsage `json:"host_usage"`
	Sites           []SiteReport         `json:"sites"`
	Roles           []RoleReport         `json:"roles"`
	Nodes           []NodeReport         `json:"nodes"`
	Events          []FaultReport        `json:"faults"`
	Trucks          *TrucksReport        `json:"trucks,omitempty"`
	// The time from an address change until the feed resumed, if the node saw the change and if not.
	SeenResume   Summary `json:"resume_after_seen_change"`
	SilentResume Summary `json:"resume_after_silent_change"`
	// The same, for the relay-only nodes alone.
	RelayedSeenResume   Summary `json:"relayed_resume_after_seen_change"`
	RelayedSilentResume Summary `json:"relayed_resume_after_silent_change"`
	// Divisor is the factor by which the plan's links and rates were divided.
	Divisor int `json:"divisor"`
	// Throughputs is indexed by the receiving host.
	Throughputs map[string]Throughput `json:"plain_tcp"`
	// Problems is empty if the records are complete, every answer was right, and nothing failed or crashed.
	Problems []string `json:"problems"`
}

// Summary describes a distribution of durations.
type Summary struct {
	Count      int64   `json:"count"`
	P50Millis  float64 `json:"p50_ms"`
	P99Millis  float64 `json:"p99_ms"`
	P999Millis float64 `json:"p999_ms"`
	MaxMillis  float64 `json:"max_ms"`
}

func summarizeHistogram(histogram bench.Histogram) Summary {
	return Summary{histogram.TotalCount(), histogram.GetMillis(50), histogram.GetMillis(99), histogram.GetMillis(99.9), histogram.GetMillis(100)}
}

// Usage is a node's mean use of the CPU and the network, and its peak memory.
type Usage struct {
	Cores               float64 `json:"cores"`
	ResidentMB          float64 `json:"resident_mb"`
	EgressMbitPerSecond float64 `json:"egress_mbit_per_second"`
}

// NodeReport describes one node. Only followers and leaves have a lag.
type NodeReport struct {
	Name string `json:"name"`
	Host string `json:"host"`
	// Role is "leader" for the voter that led at the start, and "feed-server" for a feed server.
	Role string `json:"role"`
	Usage
	Lag             Summary                `json:"lag,omitzero"`
	OnlineLag       Summary                `json:"online_lag,omitzero"`
	LateCounts      map[fleetlag.Cause]int `json:"late_samples,omitempty"`
	IsRelayOnly     bool                   `json:"relay_only,omitzero"`
	LinkUtilization float64                `json:"link_utilization,omitzero"`
	// Stages is indexed by the names in package stage. Only voters have any.
	Stages map[string]Summary `json:"stages,omitempty"`
}

// RoleReport summarizes the nodes of one role. Only followers and leaves have a lag.
type RoleReport struct {
	Role      string            `json:"role"`
	NodeCount int               `json:"nodes"`
	MeanUsage Usage             `json:"mean"`
	MaxUsage  Usage             `json:"max"`
	Lag       *fleetlag.Summary `json:"lag,omitempty"`
}

// FaultReport adds to an event the longest time without an acknowledgement that any client saw because of it.
type FaultReport struct {
	FaultEvent
	AckGapMillis float64 `json:"ack_gap_ms"`
}

// LoadReports merges the records in directory and below it, and returns one report for each phase of each run.
func LoadReports(directory string) (reports []*Report, err error) {
	recordsByPhase := map[[2]uint64]map[string]*hostRecord{}
	err = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, recordSuffix) {
			return err
		}
		record, err := loadRecord(path)
		if err != nil {
			return err
		}
		phaseID := [2]uint64{record.Seed, uint64(record.PhaseNumber)}
		if recordsByPhase[phaseID] == nil {
			recordsByPhase[phaseID] = map[string]*hostRecord{}
		}
		recordsByPhase[phaseID][record.Host] = record
		return nil
	})
	if err != nil || len(recordsByPhase) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("%s has no *%s file", directory, recordSuffix))
	}
	for _, phaseID := range slices.SortedFunc(maps.Keys(recordsByPhase), func(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) }) {
		records := slices.SortedFunc(maps.Values(recordsByPhase[phaseID]), func(a, b *hostRecord) int { return cmp.Compare(a.Host, b.Host) })
		reports = append(reports, mergeRecords(records))
	}
	return reports, nil
}

func mergeRecords(records []*hostRecord) *Report {
	first := records[0]
	report := &Report{Phase: first.Phase, Seed: first.Seed, HostCount: first.HostCount, Hosts: map[string]HostUsage{}}
	report.Divisor, report.Throughputs = first.Divisor, map[string]Throughput{}
	if len(records) != first.HostCount {
		report.Problems = append(report.Problems, fmt.Sprintf("only %d of %d hosts have a record", len(records), first.HostCount))
	}
	for _, record := range records {
		report.Hosts[record.Host] = record.HostUsage
		if record.Throughput.Source != "" {
			report.Throughputs[record.Host] = record.Throughput
		}
		for _, generator := range record.Generators {
			report.WritesPerSecond += generator.Result.WritesPerSecond
			report.ErrorCount += generator.Result.ErrorCount
			report.ViolationCount += generator.Result.ViolationCount
			if err := generator.Result.CheckAnswers(); err != nil {
				report.Problems = append(report.Problems, fmt.Sprintf("%s: %v", record.Host, err))
			}
		}
	}
	report.addNodes(records)
	report.addRoles()
	report.addLags(buildLagHistories(records))
	report.addResumes(records)
	report.addFaults(records)
	report.addTrucks(records)
	report.Sites = mergeSites(records)
	return report
}

func (r *Report) addNodes(records []*hostRecord) {
	firstTerm, lastTerm, seconds := uint64(math.MaxUint64), uint64(0), r.Duration.Seconds()
	for _, record := range records {
		for _, n := range record.Nodes {
			report := NodeReport{
				Name: n.Name, Host: record.Host, Role: n.Role.String(), LinkUtilization: n.LinkUtilization,
				IsRelayOnly: n.IsRelayOnly, Stages: summarizeStages(n.Stages),
				Usage: Usage{n.CPUSeconds / seconds, n.PeakResidentBytes / 1e6, 8 * n.SentBytes / 1e6 / seconds},
			}
			if n.IsFeedServer {
				report.Role = inventory.FeedServerKind
			}
			if n.IsLeader {
				r.Leader, report.Role = n.Name, targetLeader
			}
			if n.Role == membership.RoleVoter && n.FirstTerm > 0 {
				firstTerm, lastTerm = min(firstTerm, n.FirstTerm), max(lastTerm, n.LastTerm)
			}
			r.Nodes, r.Problems = append(r.Nodes, report), append(r.Problems, n.Problems...)
		}
	}
	r.ElectionCount = lastTerm - min(firstTerm, lastTerm)
}

func (r *Report) addResumes(records []*hostRecord) {
	summarizeResumes := func(isSilent, needsRelay bool) Summary {
		delays := bench.NewHistogram()
		for _, record := range records {
			for _, n := range record.Nodes {
				for _, change := range n.AddressChanges {
					if change.IsSilent == isSilent && (n.IsRelayOnly || !needsRelay) {
						delays.RecordDuration(change.ResumeDelay)
					}
				}
			}
		}
		return summarizeHistogram(delays)
	}
	r.SeenResume, r.SilentResume = summarizeResumes(false, false), summarizeResumes(true, false)
	r.RelayedSeenResume, r.RelayedSilentResume = summarizeResumes(false, true), summarizeResumes(true, true)
}

// addLags needs histories in the order of r.Nodes.
func (r *Report) addLags(histories []*fleetlag.Node) {
	for _, kind := range []string{inventory.FeedServerKind, "follower", "leaf"} {
		var ofKind []*fleetlag.Node
		for index, history := range histories {
			if r.Nodes[index].Role == kind {
				ofKind = append(ofKind, history)
			}
		}
		if len(ofKind) == 0 {
			continue
		}
		verdicts := fleetlag.JudgeRole(ofKind, ofKind[0].Role)
		for _, verdict := range verdicts {
			n := &r.Nodes[slices.Index(histories, verdict.Node)]
			n.Lag, n.OnlineLag = summarizeLags(verdict.Node.Samples), summarizeLags(verdict.Judged)
			n.LateCounts = verdict.LateCounts
		}
		index := slices.IndexFunc(r.Roles, func(report RoleReport) bool { return report.Role == kind })
		if index >= 0 {
			r.Roles[index].Lag = new(fleetlag.Summarize(verdicts))
		}
	}
}

func summarizeLags(samples []fleetlag.Sample) Summary {
	lags := bench.NewHistogram()
	recordLags(lags, samples)
	return summarizeHistogram(lags)
}

func (r *Report) addRoles() {
	for _, role := range []string{targetLeader, "voter", "relay", inventory.FeedServerKind, "follower", "leaf"} {
		nodes := slices.DeleteFunc(slices.Clone(r.Nodes), func(n NodeReport) bool { return n.Role != role })
		if len(nodes) > 0 {
			r.Roles = append(r.Roles, summarizeRole(role, nodes))
		}
	}
}

func summarizeRole(role string, nodes []NodeReport) RoleReport {
	summary, count := RoleReport{Role: role, NodeCount: len(nodes)}, float64(len(nodes))
	for _, n := range nodes {
		mean, peak := summary.MeanUsage, summary.MaxUsage
		summary.MeanUsage = Usage{mean.Cores + n.Cores/count, mean.ResidentMB + n.ResidentMB/count, mean.EgressMbitPerSecond + n.EgressMbitPerSecond/count}
		summary.MaxUsage = Usage{max(peak.Cores, n.Cores), max(peak.ResidentMB, n.ResidentMB), max(peak.EgressMbitPerSecond, n.EgressMbitPerSecond)}
	}
	return summary
}

// addFaults merges the events of the nodes that one occurrence of a fault hit.
func (r *Report) addFaults(records []*hostRecord) {
	var events []FaultEvent
	for _, record := range records {
		events = append(events, record.Faults...)
	}
	compareOccurrences := func(a, b FaultEvent) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Target, b.Target))
	}
	slices.SortFunc(events, func(a, b FaultEvent) int { return cmp.Or(compareOccurrences(a, b), cmp.Compare(b.End, a.End)) })
	for _, event := range slices.CompactFunc(events, func(a, b FaultEvent) bool { return compareOccurrences(a, b) == 0 }) {
		window := bench.Interval{Start: event.Start, End: event.Start + faultGapWindow}
		r.Events = append(r.Events, FaultReport{FaultEvent: event, AckGapMillis: findLongestGapMillis(records, window)})
	}
}
