package chaos

import (
	"time"

	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "slow-machines",
		Description: "slow syncs, a tenth of the CPU and delay on all voters, on other voters and on the leader",
		Duration:    time.Second,
		Run:         runSlowMachines,
	})
}

const (
	// slowFaultDelay is the time of a slow sync, the period of the starvation, and the added delay.
	slowFaultDelay = 100 * time.Millisecond
	// slowLeaderTimeout is how long after a fault of the leader the clients' latency must be normal again.
	slowLeaderTimeout = 5 * time.Second
	// slowSampleDuration gives the light user 300 writes.
	slowSampleDuration = 1500 * time.Millisecond
	// maxSlowVoterDelay is what a slow voter may add to the light user's p99. A slow leader adds over twice as much.
	maxSlowVoterDelay = 50 * time.Millisecond
)

var slowLeaderHandover = Limit{Name: "handover after a leader became slow", Max: slowLeaderTimeout}

type slowFault struct {
	name   string
	cause  string // in the status of the next leader
	inject func(nodes ...*Node) (heal func())
}

func listSlowFaults(r *Run) []slowFault {
	return []slowFault{
		{name: "slow syncs", cause: "slow_syncs", inject: func(nodes ...*Node) func() {
			return r.SetDiskFaults(faultfs.Faults{SyncDelay: slowFaultDelay}, nodes...)
		}},
		{name: "a tenth of the CPU", cause: "starved_cpu", inject: func(nodes ...*Node) func() {
			return r.Starve(slowFaultDelay, nodes...)
		}},
		{name: "delay", cause: "path_delay", inject: func(nodes ...*Node) func() {
			return r.AddRules(netproxy.Rule{From: SelectNodes(nodes...), To: netproxy.AnyHost, Delay: slowFaultDelay})
		}},
	}
}

func runSlowMachines(r *Run) {
	r.StartCluster(ClusterOptions{HasFaultyDisks: true})
	r.StartLoad(r.Size.WriteRate / 10) // what a tenth of the CPU can serve
	faults, light := listSlowFaults(r), r.newLightUser()
	sampleWrites := func() []history.Interval { return light.writeDuring(func() { r.Sleep(slowSampleDuration) }) }

	var control []history.Interval
	r.RunSteadyPhase("control with no fault", func() { control = sampleWrites() })
	r.addSamples(Limit{Name: "write in the control"}, control)
	checkWrites := func(name string) {
		r.addSamples(Limit{Name: "write with " + name, P99: getP99(control) + maxSlowVoterDelay}, sampleWrites())
	}

	// One fault for each seed, because each takes as long as a handover may.
	common := faults[r.Random.IntN(len(faults))]
	r.RunPhase(Phase{Name: common.name + " on every voter"}, func() {
		defer common.inject(r.GetVoters()...)()
		r.Sleep(slowLeaderTimeout)
	})
	r.RunPhase(Phase{Name: "each fault on one other voter"}, func() {
		for index, voter := range r.DrawNonLeaders()[:len(faults)] {
			defer faults[index].inject(voter)()
		}
		r.Sleep(slowLeaderTimeout - slowSampleDuration)
		checkWrites("three slow voters")
	})
	for _, fault := range faults {
		heal := slowDownLeader(r, fault)
		name := fault.name + " on the former leader"
		r.RunPhase(Phase{Name: name}, func() { checkWrites(name) })
		heal()
	}
}

// slowDownLeader returns slowLeaderTimeout after the fault began. The leader must have handed over, once.
func slowDownLeader(r *Run, fault slowFault) (heal func()) {
	slow := r.WaitForLeader()
	r.RunPhase(Phase{Name: fault.name + " on the leader " + slow.Name, AllowsHandover: true}, func() {
		term, start := r.GetStatus(slow).Term, r.Now()
		heal = fault.inject(slow)
		hasNewTerm := func(status node.Status) bool { return status.Term > term }
		r.WaitForStatus(Exclude(r.GetVoters(), slow)[0], "sees a new term", hasNewTerm)
		r.Measure(slowLeaderHandover, start)
		r.Sleep(start + slowLeaderTimeout - r.Now())
		status := r.GetStatus(r.WaitForLeader())
		if status.Term != term+1 || status.Predecessor != slow.Name || status.HandoverCause != fault.cause {
			r.Failf("slow-leader", "expected %s to hand over for %s in term %d; the leader's status is %s",
				slow.Name, fault.cause, term+1, formatStatus(status))
		}
	})
	return heal
}
