package chaos

import (
	"fmt"
	"slices"
	"time"
)

func init() {
	register(Scenario{
		Name:        "sleep-wake",
		Description: "suspend a voter, a follower and leaves until their connections and NAT state are gone; wake them at the same or a new address",
		Duration:    15 * time.Second,
		Run:         runSleepWake,
	})
}

type wakeKind struct {
	name       string
	limit      Limit
	beforeWake func(*Node)
}

func runSleepWake(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 5, HasFleetLinks: true})
	r.StartLoad(r.Size.WriteRate / 2)
	for wake := range Rounds(r,
		wakeKind{"at the same address", SilentFaultResume, func(*Node) {}},
		wakeKind{"at a new address", SilentFaultResume, func(n *Node) { n.Host.Roam() }},
		wakeKind{"at a new address that they see", SeenChangeResume, func(n *Node) {
			n.Host.Roam()
			r.Must(n.AnnounceAddress()) // the signal waits for the wake
		}},
	) {
		suspendedNodes := slices.Concat(Shuffle(r, r.GetReadOnlyNodes())[:3], r.DrawNonLeaders()[:1])
		// Short sleeps end before the peers notice; long ones after every timeout.
		duration := Shuffle(r, []time.Duration{500 * time.Millisecond, 2500 * time.Millisecond, 7 * time.Second})[0]
		r.RunSteadyPhase(fmt.Sprintf("suspend %s for %v and wake them %s", joinNames(suspendedNodes), duration, wake.name), func() {
			suspendAndWake(r, suspendedNodes, duration, wake)
		})
	}
}

// suspendAndWake adds a partition to the pause, because the kernel of a paused
// process still completes handshakes and that of a suspended machine does not.
func suspendAndWake(r *Run, suspendedNodes []*Node, duration time.Duration, wake wakeKind) {
	steps := []func(){r.Isolate(SelectNodes(suspendedNodes...))}
	for _, n := range suspendedNodes {
		steps = append(steps, r.Pause(n))
		for _, connection := range n.Host.GetConnections() {
			connection.Sever()
		}
	}
	missedIndex := r.WaitForWrites()
	r.Sleep(duration)
	for _, n := range suspendedNodes {
		wake.beforeWake(n)
	}
	start := r.Now()
	for _, step := range steps {
		step()
	}
	r.measureLogIndex(wake.limit, start, missedIndex, suspendedNodes...)
	r.MeasureResume(Limit{Name: "a woken node has caught up"}, start, suspendedNodes...)
	for _, n := range suspendedNodes {
		r.Must(n.AnnounceAddress())
	}
	r.WaitForCatchUp(r.GetReplicas()...)
}
