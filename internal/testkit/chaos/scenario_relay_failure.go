package chaos

import (
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/tcpport"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
)

func init() {
	register(Scenario{
		Name:        "relay-failure",
		Description: "kill, stop, pause, cut off or replace one relay, then both; fall back from a dead direct path to a relay and upgrade again",
		Duration:    15 * time.Second,
		Run:         runRelayFailure,
	})
}

// maxRelayDialRate bounds one node's dials per second to a relay that accepts and closes.
const maxRelayDialRate = 10

type relayFault struct {
	name   string
	inject func(relay *Node) (heal func())
}

func runRelayFailure(r *Run) {
	const relayOnlyVoter = "voter-7"
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 4, ConfigureNode: func(member *membership.Member, config *node.Config) {
		config.RelayOnly = config.RelayOnly || member.Role == membership.RoleLeaf || member.Name == relayOnlyVoter
	}})
	relays := r.GetNodes(membership.RoleRelay)
	relayed := slices.DeleteFunc(r.GetReplicas(), func(n *Node) bool { return !n.IsRelayOnly })
	// A leader whose only paths are relayed cannot survive the loss of both relays.
	if r.WaitForLeader().IsRelayOnly {
		r.RunPhase(Phase{Name: "move the leadership to a reachable voter", CausesElection: true}, func() { r.Must(r.Admin.MoveLeader(r.Context, "voter-1")) })
	}
	r.StartLoad(r.Size.WriteRate)

	rounds := []func(){func() { killBothRelays(r, relays, relayed) }, func() { cutDirectPath(r, relayed) }, func() { stopBehindStuckRelays(r, relays, relayed) }}
	for _, fault := range listRelayFaults(r) {
		rounds = append(rounds, func() {
			for _, relay := range Shuffle(r, relays) { // one of the two carries each node's traffic
				r.RunSteadyPhase(fault.name+" "+relay.Name, func() {
					start := r.Now()
					heal := fault.inject(relay)
					r.MeasureResume(SilentFaultResume, start, relayed...)
					heal()
					r.WaitForCatchUp(r.Cluster.Nodes...)
					for _, n := range r.GetReplicas() {
						r.WaitForPath(n, relay, transport.PathDirect)
					}
				})
			}
		})
	}
	for round := range Rounds(r, rounds...) {
		round()
	}
}

func listRelayFaults(r *Run) []relayFault {
	return []relayFault{
		{"kill", func(relay *Node) func() {
			r.KillNodes(relay)
			return func() { r.StartNodes(relay) }
		}},
		{"shut down", func(relay *Node) func() {
			stopNode(r, relay, normalShutdown)
			return func() { r.StartNodes(relay) }
		}},
		{"pause", r.Pause},
		{"cut off", func(relay *Node) func() { return r.Isolate(SelectNodes(relay)) }},
		{"accept and close in place of", func(relay *Node) func() { return replaceWithClosingListener(r, relay) }},
	}
}

func replaceWithClosingListener(r *Run, relay *Node) (heal func()) {
	const observationTime = 2 * time.Second
	config, err := node.LoadConfig(relay.ConfigPath)
	r.Must(err)
	r.KillNodes(relay)
	listener, err := tcpport.Listen(config.ListenAddress)
	r.Must(err)
	start, acceptCounts := r.Now(), make(chan int)
	go func() {
		count := 0
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			_ = socket.Close()
			count++
		}
		acceptCounts <- count
	}()
	return r.HealAtEnd(func() {
		sleepUntilDone(r.Context, start+observationTime-r.Now())
		_ = listener.Close()
		rate := float64(<-acceptCounts) / (r.Now() - start).Seconds() / float64(len(r.Cluster.Nodes)-1)
		r.SetFigure("dials_per_node_second_to_a_closing_relay", fmt.Sprintf("%.1f", rate))
		if rate > maxRelayDialRate {
			r.Failf("dial-rate", "each node dialed a relay that accepts and closes %.1f times a second, above the limit of %d", rate, maxRelayDialRate)
		}
		r.StartNodes(relay)
	})
}

func killBothRelays(r *Run, relays, relayed []*Node) {
	r.RunSteadyPhase("kill both relays", func() {
		start := r.Now()
		r.KillNodes(relays...)
		r.MeasureResume(SilentFaultResume, start, Exclude(r.GetReplicas(), relayed...)...)
		r.Sleep(r.DrawDuration(time.Second, 2*time.Second))
		start = r.Now()
		r.StartNodes(relays...)
		r.MeasureResume(Limit{Name: "relay-only nodes resume after the relays restart"}, start, relayed...)
		r.WaitForCatchUp(r.Cluster.Nodes...)
	})
}

// stopBehindStuckRelays shuts nodes down while every byte that they send is stuck in a relay's socket.
func stopBehindStuckRelays(r *Run, relays, relayed []*Node) {
	r.RunSteadyPhase("pause both relays and shut down "+joinNames(relayed), func() {
		resumes := []func(){r.Pause(relays[0]), r.Pause(relays[1])}
		r.Sleep(r.DrawDuration(0, time.Second))
		ForEach(r, relayed, func(n *Node) { stopNode(r, n, stuckShutdown) })
		for _, resume := range resumes {
			resume()
		}
		r.StartNodes(relayed...)
		r.WaitForCatchUp(r.Cluster.Nodes...)
	})
}

func stopNode(r *Run, n *Node, limit Limit) {
	start := r.Now()
	r.Must(n.Stop())
	r.Measure(limit, start)
}

func cutDirectPath(r *Run, relayed []*Node) {
	leader, voter := r.WaitForLeader(), Exclude(r.DrawNonLeaders(), relayed...)[0]
	r.RunSteadyPhase(fmt.Sprintf("cut the direct path between %s and %s", leader.Name, voter.Name), func() {
		start := r.Now()
		heal := r.Partition(SelectNodes(leader), SelectNodes(voter))
		r.MeasureResume(SilentFaultResume, start, voter)
		r.WaitForPath(leader, voter, transport.PathRelayed)
		r.Sleep(r.DrawDuration(0, 2*time.Second))
		start = r.Now()
		heal()
		r.WaitForPath(leader, voter, transport.PathDirect)
		r.Measure(Limit{Name: "upgrade from a relayed to a direct path"}, start)
		r.WaitForCatchUp(voter)
	})
}
