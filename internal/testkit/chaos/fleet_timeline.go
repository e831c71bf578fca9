package chaos

import (
	"slices"
	"sort"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/testkit/history"
)

// pathSettleDuration is how long a path must have been whole to count as connected. Its nodes replay their backlog meanwhile.
const pathSettleDuration = time.Second

// fleetTimeline says when each read-only node had a connected path from the voters.
type fleetTimeline struct {
	samples map[*Node][]feedSample // oldest first
	faults  map[*Node][]nodeFault
}

type feedSample struct {
	time              time.Duration
	logIndex          uint64 // 0 if the node was not readable
	upstream          *Node  // nil if it had none, or was not readable
	subscriptionCount int
}

type nodeFault struct {
	history.Interval
	limit Limit
}

// mayAffect includes the time to resume. Even a change that the node sees is silent to its children.
func (f nodeFault) mayAffect(window history.Interval) bool {
	return f.Start <= window.End && window.Start <= f.End+SilentFaultResume.Max
}

// findSample returns the latest sample of n at instant, or the zero value.
func (t fleetTimeline) findSample(n *Node, instant time.Duration) feedSample {
	samples := t.samples[n]
	if count := sort.Search(len(samples), func(index int) bool { return samples[index].time > instant }); count > 0 {
		return samples[count-1]
	}
	return feedSample{}
}

// isConnected reports whether n and each node above it had one subscription and no fault throughout window.
func (t fleetTimeline) isConnected(n *Node, window history.Interval) bool {
	for hopCount := 0; n != nil && hopCount <= len(t.samples); hopCount++ {
		if n.Role == membership.RoleVoter {
			return true
		}
		first, last := t.findSample(n, window.Start), t.findSample(n, window.End)
		if first.upstream != last.upstream || first.subscriptionCount != last.subscriptionCount ||
			slices.ContainsFunc(t.faults[n], func(fault nodeFault) bool { return fault.mayAffect(window) }) {
			return false
		}
		n = last.upstream
	}
	return false
}

// isOnlyFault reports whether n was connected before fault, and nothing else affected it or its upstreams until resumeTime.
func (t fleetTimeline) isOnlyFault(n *Node, fault nodeFault, resumeTime time.Duration) bool {
	window := history.Interval{Start: fault.Start, End: resumeTime}
	return t.isConnected(n, history.Interval{Start: fault.Start - pathSettleDuration, End: fault.Start - 1}) &&
		t.isConnected(t.findSample(n, fault.Start).upstream, window) && t.isConnected(t.findSample(n, resumeTime).upstream, window) &&
		!slices.ContainsFunc(t.faults[n], func(other nodeFault) bool { return other != fault && other.mayAffect(window) })
}

// findApplyTime returns the time of the first sample in which n had logIndex, or else of the last.
func (t fleetTimeline) findApplyTime(n *Node, logIndex uint64) (applyTime time.Duration) {
	for _, sample := range t.samples[n] {
		if applyTime = sample.time; sample.logIndex >= logIndex {
			break
		}
	}
	return applyTime
}
