package chaos

import (
	"time"

	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "leader-failure",
		Description: "kill, pause, cut off, silently readdress, hand over and shut down the leader; time until writes resume",
		Duration:    30 * time.Second,
		Run:         runLeaderFailure,
	})
}

// A run has few samples of each kind, and the exit of a killed process takes up to 150 ms on a busy host.
// So the limits are wide, and the simulation checks that a crash needs no election timeout.
var (
	crashAckGap   = Limit{Name: "ack gap at a crash of the leader", P90: 500 * time.Millisecond, Max: time.Second}
	silenceAckGap = Limit{Name: "ack gap at a silent failure of the leader", P90: FailoverAckGap.P90, Max: time.Second}
	// A leader that sends but does not receive has to resign first.
	oneWayAckGap = Limit{Name: "ack gap at a one-way cut of the leader", P90: FailoverAckGap.P90, Max: time.Second}
)

type leaderFault struct {
	name   string
	ackGap Limit
	inject func(leader *Node) (heal func())
}

func runLeaderFailure(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 1, Leaves: 2})
	r.StartLoad(r.Size.WriteRate)
	for fault := range Rounds(r, listLeaderFaults(r)...) {
		leader := r.WaitForLeader()
		var heal func()
		r.RunPhase(Phase{Name: fault.name + " " + leader.Name, AckGap: fault.ackGap, CausesElection: true}, func() {
			heal = fault.inject(leader)
			r.WaitForWrites()
			r.Sleep(300 * time.Millisecond) // a second gap would be part of the same failover
		})
		r.RunSteadyPhase(leader.Name+" returns", func() {
			heal()
			r.WaitForCatchUp(r.GetVoters()...)
			r.Sleep(r.DrawDuration(100*time.Millisecond, 400*time.Millisecond))
		})
	}
}

func listLeaderFaults(r *Run) []leaderFault {
	return []leaderFault{
		{"kill", crashAckGap, func(leader *Node) func() {
			r.KillNodes(leader)
			return func() { r.StartNodes(leader) }
		}},
		{"pause", silenceAckGap, r.Pause},
		{"cut off", silenceAckGap, func(leader *Node) func() { return r.Isolate(SelectNodes(leader)) }},
		{"drop all traffic to", oneWayAckGap, func(leader *Node) func() {
			return r.AddRules(netproxy.Rule{From: netproxy.AnyHost, To: SelectNodes(leader), Drop: true})
		}},
		{"silently readdress", silenceAckGap, func(leader *Node) func() {
			leader.Host.Roam()
			return func() { r.Must(leader.AnnounceAddress()) }
		}},
		{"hand over from", HandoverAckGap, func(*Node) func() {
			r.Must(r.Admin.MoveLeader(r.Context, ""))
			return func() {}
		}},
		{"shut down", HandoverAckGap, func(leader *Node) func() {
			r.Must(leader.Stop())
			return func() { r.StartNodes(leader) }
		}},
	}
}
