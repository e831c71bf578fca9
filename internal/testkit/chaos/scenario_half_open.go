package chaos

import (
	"context"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "half-open",
		Description: "leave either end of a node's connections half-open, with and without a restart; cut connections in mid-frame; long one-way black holes",
		Duration:    15 * time.Second,
		Run:         runHalfOpen,
	})
}

// halfOpenTimeout is how long a node may keep the socket of a dead connection.
const halfOpenTimeout = 30 * time.Second

// connectionFault breaks one connection of n. The fault is applied to all of them.
type connectionFault struct {
	name     string
	restarts bool
	inject   func(n *Node, connection *netproxy.Connection)
}

func runHalfOpen(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 4})
	r.StartLoad(r.Size.WriteRate)
	var broken []*netproxy.Connection
	rounds := []func(){func() { dropTrafficOneWay(r) }}
	for _, fault := range listConnectionFaults(r) {
		rounds = append(rounds, func() {
			// Random keys give both key orders, since each node has many peers.
			nodes := []*Node{r.DrawNonLeaders()[0], Shuffle(r, r.GetReadOnlyNodes())[0]}
			r.RunSteadyPhase(fault.name+" "+joinNames(nodes), func() { broken = append(broken, breakConnections(r, fault, nodes)...) })
		})
	}
	for round := range Rounds(r, rounds...) {
		round()
	}
	r.SetFigure("broken_connections", len(broken))
	for _, connection := range broken {
		connection.DiscardData()
	}
	deadline := r.Now() + halfOpenTimeout
	for _, connection := range broken {
		for connection.IsHalfOpen() && r.Now() < deadline {
			r.Sleep(pollInterval)
		}
		if connection.IsHalfOpen() {
			r.Failf("leak", "the broken connection from %s to %s is still open at one end after %v", connection.Dialer.Name, connection.Acceptor.Name, halfOpenTimeout)
		}
	}
}

func getOtherEnd(connection *netproxy.Connection, n *Node) *netproxy.Host {
	if connection.Dialer == n.Host {
		return connection.Acceptor
	}
	return connection.Dialer
}

func listConnectionFaults(r *Run) []connectionFault {
	return []connectionFault{
		{"reset only the near ends at", false, func(n *Node, connection *netproxy.Connection) { connection.ResetEnd(n.Host) }},
		{"reset only the far ends of", false, func(n *Node, connection *netproxy.Connection) { connection.ResetEnd(getOtherEnd(connection, n)) }},
		{"sever the connections of", false, func(_ *Node, connection *netproxy.Connection) { connection.Sever() }},
		{"sever the connections of and restart", true, func(_ *Node, connection *netproxy.Connection) { connection.Sever() }},
		{"sever half of the connections of", false, func(_ *Node, connection *netproxy.Connection) {
			if r.Random.IntN(2) == 0 {
				connection.Sever()
			}
		}},
		{"sever, and reset only after the redial, the connections of", false, func(_ *Node, connection *netproxy.Connection) {
			connection.Sever()
			delay := r.DrawDuration(0, 2*time.Second)
			r.Go(func(ctx context.Context) {
				sleepUntilDone(ctx, delay)
				connection.Reset()
			})
		}},
		{"cut in mid-frame the connections of", false, func(n *Node, connection *netproxy.Connection) {
			connection.CutAfter(getOtherEnd(connection, n), 1+r.Random.IntN(1<<r.Random.IntN(14)))
		}},
	}
}

func breakConnections(r *Run, fault connectionFault, nodes []*Node) (broken []*netproxy.Connection) {
	start := r.Now()
	for _, n := range nodes {
		for _, connection := range n.Host.GetConnections() {
			fault.inject(n, connection)
			broken = append(broken, connection)
		}
	}
	limit := SilentFaultResume
	if fault.restarts {
		r.KillNodes(nodes...)
		r.StartNodes(nodes...)
		limit = Limit{Name: "replication resumes after a restart that peers did not see", Max: 15 * time.Second}
	}
	r.MeasureResume(limit, start, nodes...)
	r.WaitForCatchUp(r.GetReplicas()...)
	r.Sleep(r.DrawDuration(0, time.Second))
	return broken
}

// dropTrafficOneWay lasts long enough to fill every window and to back off the
// retransmissions, so waiting for TCP instead of redialing misses the limit.
func dropTrafficOneWay(r *Run) {
	receiver, sender := r.DrawNonLeaders()[0], Shuffle(r, r.GetReadOnlyNodes())[0]
	duration := r.DrawDuration(time.Second, min(max(7*time.Second, r.options.Duration/3), 25*time.Second))
	r.RunSteadyPhase(fmt.Sprintf("drop traffic to %s and from %s for %v", receiver.Name, sender.Name, duration.Round(time.Millisecond)), func() {
		heal := r.AddRules(
			netproxy.Rule{From: netproxy.AnyHost, To: SelectNodes(receiver), Drop: true},
			netproxy.Rule{From: SelectNodes(sender), To: netproxy.AnyHost, Drop: true})
		missedIndex := r.WaitForWrites()
		r.Sleep(duration)
		start := r.Now()
		heal()
		r.measureLogIndex(SilentFaultResume, start, missedIndex, receiver)
		r.MeasureResume(Limit{Name: "caught up after a one-way black hole"}, start, receiver, sender)
		r.WaitForCatchUp(r.GetReplicas()...)
	})
}
