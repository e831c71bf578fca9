package chaos

import (
	"time"

	"github.com/delvane/peerlog/internal/devcluster"
	"github.com/delvane/peerlog/internal/netproxy"
)

func init() {
	register(Scenario{
		Name:        "redial-storm",
		Description: "every read-only node loses its connections and redials at once, alone and right after a leader change",
		Duration:    20 * time.Second,
		Run:         runRedialStorm,
	})
}

// maxStormHandshakesPerNode bounds the handshakes at voters for each node that
// redials. It allows two lanes to a few upstream candidates, and no retry loop.
const maxStormHandshakesPerNode = 12

// stormResume is not a published target: admission control spreads a storm on purpose.
var stormResume = Limit{Name: "replication resumes after a storm", Max: 10 * time.Second}

func runRedialStorm(r *Run) {
	r.StartCluster(ClusterOptions{Followers: r.Size.FleetFollowers, Leaves: r.Size.FleetLeaves, HasFleetLinks: true})
	r.StartLoad(r.Size.FleetWriteRate)
	fleet := r.GetReadOnlyNodes()
	r.WaitForCatchUp(fleet...)
	r.RunPhase(Phase{Name: "no fault", AckGap: SteadyAckGap, ChecksLag: true}, func() { r.Sleep(3 * time.Second) })

	resetFleet := func() {
		for _, connection := range r.Network.GetConnections(SelectNodes(fleet...), netproxy.AnyHost) {
			connection.Reset()
		}
	}
	var peakHandshakeCount uint64
	runStorm := func(name string, inject func()) {
		r.RunSteadyPhase(name, func() {
			before := devcluster.GetStatuses(r.Context, r.GetVoters()...)
			start := r.Now()
			inject()
			r.MeasureResume(stormResume, start, fleet...)
			r.Sleep(time.Second)
			var handshakeCount uint64
			for voter, status := range devcluster.GetStatuses(r.Context, r.GetVoters()...) {
				if earlier, isKnown := before[voter]; isKnown {
					handshakeCount += status.HandshakeCount - earlier.HandshakeCount
				}
			}
			peakHandshakeCount = max(peakHandshakeCount, handshakeCount)
		})
	}
	for round := range Rounds(r,
		func() { runStorm("reset every connection of the fleet", resetFleet) },
		func() {
			runStorm("move the whole fleet to new addresses", func() {
				for _, n := range fleet {
					n.Host.Roam()
				}
				ForEach(r, fleet, func(n *Node) { r.Must(n.AnnounceAddress()) })
			})
		},
		func() {
			leader := r.WaitForLeader()
			r.RunPhase(Phase{Name: "kill the leader, " + leader.Name, AckGap: FailoverAckGap, CausesElection: true}, func() { r.KillNodes(leader) })
			runStorm("reset every connection of the fleet under the new leader", resetFleet)
			r.RunSteadyPhase(leader.Name+" returns", func() {
				r.StartNodes(leader)
				r.WaitForCatchUp(leader)
			})
		},
	) {
		round()
	}
	r.SetFigure("most_voter_handshakes_in_a_storm", peakHandshakeCount)
	if limit := uint64(maxStormHandshakesPerNode * len(fleet)); peakHandshakeCount > limit {
		r.Failf("handshakes", "the voters did %d handshakes in one storm of %d nodes, above the limit of %d", peakHandshakeCount, len(fleet), limit)
	}
}
