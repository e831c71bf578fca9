package fleetlag

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
)

// newStalledNode returns 60 s of a node that receives nothing from 10 s until stallEnd.
func newStalledNode(name string, role membership.Role, upstream *Node, stallEnd time.Duration) *Node {
	const stallStart, interval = 10 * time.Second, 100 * time.Millisecond
	n := &Node{Name: name, Role: role}
	for instant := interval / 2; instant < time.Minute; instant += interval {
		sample := Sample{Time: instant, Lag: 50 * time.Millisecond, Upstream: upstream}
		if instant > stallStart && instant < stallEnd {
			sample.Lag += instant - stallStart
		}
		n.Samples = append(n.Samples, sample)
	}
	return n
}

func TestAllowanceFollowsTheSpareRate(t *testing.T) {
	outages := []Outage{{Start: 10 * time.Second, End: 16 * time.Second}, {Start: 27 * time.Second, End: 27 * time.Second}}
	require.Equal(t, 18*time.Second, listExcusedPeriods(outages, 0)[0].End)

	// At half of the link, 8 s of log take 8 s to replay. The second outage inherits 1 s.
	periods := listExcusedPeriods(outages, 0.5)
	require.Equal(t, 28*time.Second, periods[0].End)
	require.Equal(t, 32500*time.Millisecond, periods[1].End)
}

func TestOnlyANodesOwnOutageIsExcused(t *testing.T) {
	outages := []Outage{{Start: 10 * time.Second, End: 14 * time.Second}}
	depot := newStalledNode("depot", membership.RoleFollower, nil, 16*time.Second)
	depot.Outages = outages
	child := newStalledNode("child", membership.RoleFollower, depot, 16*time.Second)
	stalled := newStalledNode("stalled", membership.RoleFollower, nil, 13*time.Second)
	slow := newStalledNode("slow", membership.RoleLeaf, nil, 18*time.Second)
	slow.Outages = outages
	grandchild := newStalledNode("grandchild", membership.RoleLeaf, child, 16*time.Second)
	behind := newStalledNode("behind", membership.RoleLeaf, stalled, 13*time.Second)
	saturated := newStalledNode("saturated", membership.RoleLeaf, nil, time.Minute)
	saturated.Utilization = 0.8
	nodes := []*Node{depot, child, stalled, slow, grandchild, behind, saturated}

	followers, leaves := JudgeRole(nodes, membership.RoleFollower), JudgeRole(nodes, membership.RoleLeaf)
	require.Empty(t, followers[0].LateCounts)
	require.Equal(t, map[Cause]int{UpstreamOutage: 58}, followers[1].LateCounts)
	require.Equal(t, map[Cause]int{Other: 28}, followers[2].LateCounts)
	require.Equal(t, map[Cause]int{OwnCatchUp: 20}, leaves[0].LateCounts)
	require.Equal(t, map[Cause]int{UpstreamOutage: 58}, leaves[1].LateCounts)
	require.Equal(t, map[Cause]int{LateUpstream: 28}, leaves[2].LateCounts)
	require.Equal(t, "p99 within 250ms on 1 of 3; median node 2500 ms, worst 5500 ms; 3% of the time left out; "+
		"late samples: other 1.61%, upstream outage 3.33%; late nodes: child, stalled", Summarize(followers).String())
	require.Equal(t, []string{"saturated"}, Summarize(leaves).SaturatedNodes)
}

func TestASnapshotDoesNotMakeAFollowerSaturated(t *testing.T) {
	var nodes []*Node
	for _, utilization := range []float64{0.1, 0.9, 0.1} {
		nodes = append(nodes, &Node{Role: membership.RoleFollower, Utilization: utilization})
	}
	require.Empty(t, Summarize(JudgeRole(nodes, membership.RoleFollower)).SaturatedNodes)
}
