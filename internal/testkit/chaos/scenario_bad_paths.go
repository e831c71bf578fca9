package chaos

import (
	"context"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

const (
	// maxBadPathLatency is what a crash of the leader may cost.
	maxBadPathLatency = 500 * time.Millisecond
	// badPathDuration outlasts the timeouts that close a silent connection.
	badPathDuration = 2 * time.Second
	// badPathRecovery lets the calls return to the direct path, so that the next fault meets them there.
	badPathRecovery = 3 * time.Second
	// badPathSite is the site whose client and voters have the faults. The leader is in the first site.
	badPathSite = "B"
)

func init() {
	register(Scenario{
		Name:        "bad-paths",
		Description: "a client's path to the leader fails or loses packets, or its voters lag; no call takes 500 ms",
		Run:         runBadPaths,
	})
}

func runBadPaths(r *Run) {
	r.StartCluster(ClusterOptions{HasFaultyDisks: true})
	if r.WaitForLeader().Site != devcluster.Sites[0] {
		r.moveLeader(r.GetVoters()[0])
	}
	r.StartLoad(r.Size.WriteRate / 5)
	leader := r.WaitForLeader()
	nearVoters := slices.DeleteFunc(r.GetVoters(), func(n *Node) bool { return n.Site != badPathSite })
	sender := netproxy.Hosts(r.GetLoadHosts()[slices.Index(devcluster.Sites[:], badPathSite)])
	nearSite, leaderSite := netproxy.Site(badPathSite), netproxy.Site(leader.Site)
	holdFault := func(heal func()) {
		r.Sleep(badPathDuration)
		heal()
	}

	r.measureLoad("control", func() { r.Sleep(badPathDuration) })
	r.measureLoad("0.1% loss between the sites", func() {
		holdFault(r.HealAtEnd(r.Network.AddLoss(leaderSite, netproxy.Except(leaderSite), 0.001)))
	})
	// Each write in flight applies, and is sent again on another path. The history shows if it applies twice.
	r.measureLoad("the leader's replies to a client are lost", func() {
		holdFault(r.AddRules(netproxy.Rule{From: SelectNodes(leader), To: sender, Drop: true}))
		r.Sleep(badPathRecovery)
	})
	r.measureLoad("a client's requests are held, and arrive after their retries", func() {
		heal := r.AddRules(netproxy.Rule{From: sender, To: SelectNodes(leader), Drop: true})
		r.Sleep(r.DrawDuration(300*time.Millisecond, 600*time.Millisecond))
		heal()
		r.Sleep(badPathRecovery)
	})
	r.measureLoad("syncs of 250 ms on the voters of a site", func() {
		heal := r.SetDiskFaults(faultfs.Faults{SyncDelay: 250 * time.Millisecond}, nearVoters...)
		r.expectLaggingVoters(nearVoters, heal)
	})
	r.measureLoad("the link between two sites flaps, with relays", func() {
		for range 2 {
			heal := r.Partition(nearSite, leaderSite)
			r.Sleep(r.DrawDuration(300*time.Millisecond, badPathDuration))
			heal()
			r.Sleep(r.DrawDuration(300*time.Millisecond, time.Second))
		}
		r.Sleep(badPathRecovery)
	})
	relays := r.GetNodes(membership.RoleRelay)
	r.KillNodes(relays...)
	r.measureLoad("the link between two sites fails, with no relay", func() {
		r.expectLaggingVoters(nearVoters, r.Partition(nearSite, leaderSite))
	})
	r.StartNodes(relays...)
}

// measureLoad runs body as a phase, and bounds the latency of each call that the load of badPathSite starts in it.
func (r *Run) measureLoad(name string, body func()) {
	start := r.Now()
	r.RunPhase(Phase{Name: name}, body)
	end := r.Now()
	listOperations := func() []history.Operation {
		return slices.DeleteFunc(r.Recorder.GetOperations(), func(operation history.Operation) bool {
			return operation.Site != badPathSite || operation.Call < start || operation.Call >= end
		})
	}
	isPending := func(operation history.Operation) bool { return operation.Outcome == history.Pending }
	r.Sleep(maxBadPathLatency)
	if slices.ContainsFunc(listOperations(), isPending) {
		// That call has missed maxBadPathLatency. Only its interval can show whether a host stall explains the miss.
		r.Sleep(maxExcusedTime)
	}
	for _, operation := range listOperations() {
		kind := "read"
		if operation.Kind.IsWrite() {
			kind = "write"
		}
		if operation.Outcome != history.Acknowledged {
			r.Failf("bad path", "%s: a %s failed or is still pending: %v", name, kind, operation.Err)
			continue
		}
		r.AddSample(Limit{Name: kind + ": " + name, Max: maxBadPathLatency},
			history.Interval{Start: operation.Call, End: operation.Return})
	}
}

// expectLaggingVoters waits until exactly lagging are not ready, heals the fault, and waits until they are again.
func (r *Run) expectLaggingVoters(lagging []*Node, heal func()) {
	for _, n := range lagging {
		r.WaitForStatus(n, "is not ready", func(status node.Status) bool { return !status.IsReady })
	}
	for _, n := range Exclude(r.GetVoters(), lagging...) {
		if status := r.GetStatus(n); !status.IsReady {
			r.Failf("readiness", "%s has no fault, and is not ready: %s", n.Name, status.Problem)
		}
	}
	heal()
	for _, n := range lagging {
		r.WaitUntil(n.Name+" is ready", func(ctx context.Context) error { return fetchWithin(ctx, n, "/readyz") })
	}
}
