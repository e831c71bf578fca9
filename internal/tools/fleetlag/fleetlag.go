// Package fleetlag judges the lag of followers and leaves while they are online.
//
// A node is judged whenever its own link is up, from ResumeAllowance plus 1.25 times the ideal
// catch-up after the link returned or changed address. The ideal is the missed log over the
// link's spare rate. An outage of an upstream excuses nothing.
package fleetlag

import (
	"slices"
	"sort"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	// Limit bounds the p99 of each node's lag. A sample above it is late.
	Limit = 250 * time.Millisecond
	// ResumeAllowance is the time that the feed may take to resume after a silent address change.
	ResumeAllowance = 2 * time.Second
	// MaxUtilization is the share of a link above which it cannot also make up for outages.
	MaxUtilization = 0.75
	catchUpFactor  = 1.25
	// maxDepth ends a walk through upstreams, since samples from different moments can form a cycle.
	maxDepth = 16
	// An upstream explains a late sample if it has more than inheritedShare of that lag itself.
	inheritedShare = 0.6
)

// Cause explains a late sample.
type Cause string

// The causes, in the order in which they are tried.
const (
	// OwnCatchUp means that the node has not been current since its own outage.
	OwnCatchUp Cause = "own catch-up"
	// UpstreamOutage means that a node above it had an outage when it was last current.
	UpstreamOutage Cause = "upstream outage"
	// LateUpstream means that its upstream was late too.
	LateUpstream Cause = "late upstream"
	// Other covers the rest, such as a busy CPU or a lost connection.
	Other Cause = "other"
)

// Node is the history of one node. All times are offsets from the same instant.
type Node struct {
	Name string
	Role membership.Role
	// Samples and Outages are ordered by time.
	Samples []Sample
	Outages []Outage
	// Utilization is the share of the node's link that its feed takes, or 0 if the link is unlimited.
	Utilization float64
}

// Sample is one observation of a node.
type Sample struct {
	Time, Lag time.Duration
	// Upstream is the latest source of the node's feed, or nil.
	Upstream *Node
}

// Outage is a period in which the node was down or its own link was. An address change has Start == End.
type Outage struct{ Start, End time.Duration }

// Verdict is the result for one node.
type Verdict struct {
	Node *Node
	// IsSaturated means that the utilization exceeds MaxUtilization. No sample is judged then.
	IsSaturated bool
	// Judged holds the samples in which the node was online.
	Judged []Sample
	// LateCounts counts those with a lag above Limit.
	LateCounts map[Cause]int
}

// GetP99 returns the p99 of the judged lags, or 0 if there are none.
func (v *Verdict) GetP99() time.Duration {
	if len(v.Judged) == 0 {
		return 0
	}
	lags := make([]time.Duration, len(v.Judged))
	for index, sample := range v.Judged {
		lags[index] = sample.Lag
	}
	slices.Sort(lags)
	return lags[len(lags)*99/100]
}

// JudgeRole returns a verdict for each of nodes that has role.
func JudgeRole(nodes []*Node, role membership.Role) []Verdict {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.Role != role })
	verdicts := make([]Verdict, len(nodes))
	medianUtilization := getMedianUtilization(nodes)
	for index, n := range nodes {
		utilization := n.Utilization
		if role.IsFullReplica() {
			// All get the same log. A snapshot or a stall must not change one's allowance.
			utilization = medianUtilization
		}
		verdicts[index] = judgeNode(n, utilization)
	}
	return verdicts
}

func getMedianUtilization(nodes []*Node) float64 {
	if len(nodes) == 0 {
		return 0
	}
	utilizations := make([]float64, len(nodes))
	for index, n := range nodes {
		utilizations[index] = n.Utilization
	}
	slices.Sort(utilizations)
	return utilizations[len(nodes)/2]
}

func judgeNode(n *Node, utilization float64) Verdict {
	verdict := Verdict{Node: n, IsSaturated: utilization > MaxUtilization, LateCounts: map[Cause]int{}}
	if verdict.IsSaturated {
		return verdict
	}
	excusedPeriods := listExcusedPeriods(n.Outages, utilization)
	var currentTime time.Duration
	for _, sample := range n.Samples {
		isLate := sample.Lag > Limit
		if !isLate && !isAnyOverlapping(n.Outages, sample.Time, sample.Time) {
			currentTime = sample.Time
		}
		if isAnyOverlapping(excusedPeriods, sample.Time, sample.Time) {
			continue
		}
		verdict.Judged = append(verdict.Judged, sample)
		if isLate {
			verdict.LateCounts[n.findCause(sample, currentTime)]++
		}
	}
	return verdict
}

// listExcusedPeriods extends each outage by its allowance. An outage that starts before the
// previous catch-up could have ended inherits the rest of that allowance.
func listExcusedPeriods(outages []Outage, utilization float64) []Outage {
	replayRatio := catchUpFactor * utilization / (1 - utilization)
	periods := make([]Outage, len(outages))
	for index, outage := range outages {
		missed := outage.End - outage.Start + ResumeAllowance
		allowance := ResumeAllowance + time.Duration(replayRatio*float64(missed))
		if index > 0 {
			allowance += max(0, periods[index-1].End-outage.Start)
		}
		periods[index] = Outage{Start: outage.Start, End: outage.End + allowance}
	}
	return periods
}

func isAnyOverlapping(periods []Outage, start, end time.Duration) bool {
	return slices.ContainsFunc(periods, func(period Outage) bool { return period.Start <= end && start <= period.End })
}

// findSample returns the first sample at or after instant, or else the last.
func (n *Node) findSample(instant time.Duration) Sample {
	if len(n.Samples) == 0 {
		return Sample{}
	}
	index := sort.Search(len(n.Samples), func(index int) bool { return n.Samples[index].Time >= instant })
	return n.Samples[min(index, len(n.Samples)-1)]
}

// findCause explains late, given that the node was last current at currentTime.
func (n *Node) findCause(late Sample, currentTime time.Duration) Cause {
	if isAnyOverlapping(n.Outages, currentTime, late.Time) {
		return OwnCatchUp
	}
	ancestor := n.findSample(currentTime).Upstream
	for depth := 0; ancestor != nil && depth < maxDepth; depth++ {
		if isAnyOverlapping(ancestor.Outages, currentTime-Limit, currentTime+2*Limit) {
			return UpstreamOutage
		}
		ancestor = ancestor.findSample(currentTime).Upstream
	}
	if late.Upstream != nil && late.Upstream.findSample(late.Time).Lag.Seconds() > inheritedShare*late.Lag.Seconds() {
		return LateUpstream
	}
	return Other
}
