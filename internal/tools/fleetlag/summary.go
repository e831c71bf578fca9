package fleetlag

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// maxListedNodes bounds the names in the text of a Summary.
const maxListedNodes = 5

// Summary describes the verdicts of one role. Scripts depend on the JSON names.
type Summary struct {
	// JudgedCount counts the nodes with a judged sample, and WithinLimitCount those whose p99 is at most Limit.
	JudgedCount      int `json:"judged_nodes"`
	WithinLimitCount int `json:"nodes_within_limit"`
	// The p99 of the median node and of the worst one.
	MedianMillis int64 `json:"median_node_p99_ms"`
	WorstMillis  int64 `json:"worst_node_p99_ms"`
	// LateNodes names the nodes whose p99 exceeds Limit, the worst first.
	LateNodes []string `json:"late_nodes"`
	// SaturatedNodes names the nodes whose feed takes more than MaxUtilization. No other figure includes them.
	SaturatedNodes []string `json:"saturated_nodes"`
	// LeftOutPercent is the share of the samples in which a node was offline or within its allowance.
	LeftOutPercent float64 `json:"left_out_percent"`
	// LatePercents holds the late share of the judged samples.
	LatePercents map[Cause]float64 `json:"late_percent_by_cause"`
}

// Summarize merges verdicts.
func Summarize(verdicts []Verdict) Summary {
	summary := Summary{LatePercents: map[Cause]float64{}}
	type rankedNode struct {
		name string
		p99  time.Duration
	}
	var ranking []rankedNode
	var sampleCount, judgedCount int
	lateCounts := map[Cause]int{}
	for _, verdict := range verdicts {
		if verdict.IsSaturated {
			summary.SaturatedNodes = append(summary.SaturatedNodes, verdict.Node.Name)
			continue
		}
		sampleCount += len(verdict.Node.Samples)
		judgedCount += len(verdict.Judged)
		for cause, count := range verdict.LateCounts {
			lateCounts[cause] += count
		}
		if len(verdict.Judged) > 0 {
			ranking = append(ranking, rankedNode{name: verdict.Node.Name, p99: verdict.GetP99()})
		}
	}
	if sampleCount > 0 {
		summary.LeftOutPercent = 100 * float64(sampleCount-judgedCount) / float64(sampleCount)
	}
	if len(ranking) == 0 {
		return summary
	}
	for cause, count := range lateCounts {
		summary.LatePercents[cause] = 100 * float64(count) / float64(judgedCount)
	}
	slices.SortStableFunc(ranking, func(a, b rankedNode) int { return cmp.Compare(b.p99, a.p99) })
	for _, n := range ranking {
		if n.p99 > Limit {
			summary.LateNodes = append(summary.LateNodes, n.name)
		}
	}
	summary.JudgedCount = len(ranking)
	summary.WithinLimitCount = len(ranking) - len(summary.LateNodes)
	summary.WorstMillis = ranking[0].p99.Milliseconds()
	summary.MedianMillis = ranking[(len(ranking)-1)/2].p99.Milliseconds()
	return summary
}

// String returns the summary on one line.
func (s Summary) String() string {
	parts := []string{
		fmt.Sprintf("p99 within %v on %d of %d", Limit, s.WithinLimitCount, s.JudgedCount),
		fmt.Sprintf("median node %d ms, worst %d ms", s.MedianMillis, s.WorstMillis),
		fmt.Sprintf("%.0f%% of the time left out", s.LeftOutPercent),
	}
	var shares []string
	for _, cause := range slices.Sorted(maps.Keys(s.LatePercents)) {
		shares = append(shares, fmt.Sprintf("%s %.2f%%", cause, s.LatePercents[cause]))
	}
	if len(shares) > 0 {
		parts = append(parts, "late samples: "+strings.Join(shares, ", "))
	}
	if len(s.LateNodes) > 0 {
		parts = append(parts, "late nodes: "+formatNames(s.LateNodes))
	}
	if len(s.SaturatedNodes) > 0 {
		parts = append(parts, "saturated links: "+formatNames(s.SaturatedNodes))
	}
	return strings.Join(parts, "; ")
}

func formatNames(names []string) string {
	if len(names) <= maxListedNodes {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNodes], ", "), len(names)-maxListedNodes)
}
