package chaos

import (
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "redial-storm",
		Description: "every read-only node loses its connections and redials at once, alone and right after a leader change",
		Duration:    15 * time.Second,
		Run:         runRedialStorm,
	})
}

// maxStormHandshakesPerNode bounds the handshakes at voters for each node that
// redials. It allows two lanes to a few upstream candidates, and no retry loop.
const maxStormHandshakesPerNode = 12

// maxStormDialsPerNode is far above the 3 to 10 of a storm that does not amplify itself.
const maxStormDialsPerNode = 50

// stormResume is not a published target: admission control spreads a storm on purpose.
var stormResume = Limit{Name: "replication resumes after a storm", Max: 10 * time.Second}

func runRedialStorm(r *Run) {
	r.StartCluster(ClusterOptions{Followers: r.Size.FleetFollowers, Leaves: r.Size.FleetLeaves, HasFleetLinks: true})
	r.StartLoad(r.Size.FleetWriteRate)
	fleet := r.GetReadOnlyNodes()
	r.WaitForCatchUp(fleet...)
	r.RunPhase(Phase{Name: "no fault", AckGap: SteadyAckGap, ChecksLag: true}, func() { r.Sleep(3 * time.Second) })

	resetFleet := func() { resetConnections(r, SelectNodes(fleet...), netproxy.AnyHost) }
	var peakHandshakeCount uint64
	runStorm := func(name string, inject func()) {
		r.RunSteadyPhase(name, func() {
			before := devcluster.GetStatuses(r.Context, r.GetVoters()...)
			start, initialDialCount := r.Now(), countDials(fleet)
			defer func() {
				dialCount := (countDials(fleet) - initialDialCount) / int64(len(fleet))
				if r.Logf("the fleet made %d dials per node", dialCount); dialCount > maxStormDialsPerNode {
					r.Failf("dial-rate", "the fleet made %d dials per node in one storm, above the limit of %d", dialCount, maxStormDialsPerNode)
				}
			}()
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
		func() { connectClientsAtOnce(r, len(fleet)) },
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

func countDials(nodes []*Node) (count int64) {
	for _, n := range nodes {
		count += n.Host.DialCount()
	}
	return count
}

// connectClientsAtOnce aims a storm at the voters, which the feed tree shields from
// that of the fleet: each new client dials all of them. Meanwhile other sockets
// stall before their handshakes, and one voter has to get back in.
func connectClientsAtOnce(r *Run, clientCount int) {
	leader, voter := r.WaitForLeader(), r.DrawNonLeaders()[0]
	clients := make([]*client.Client, clientCount)
	for index := range clients {
		clients[index], _ = r.NewClient(fmt.Sprintf("storm-%d", index), devcluster.Sites[index%len(devcluster.Sites)], func(config *client.Config) {
			config.RetryTimeout.Duration = stormResume.Max
		})
	}
	config, err := node.LoadConfig(leader.ConfigPath)
	r.Must(err)
	r.RunSteadyPhase(fmt.Sprintf("connect %d new clients at once, with stalled sockets, while %s redials", clientCount, voter.Name), func() {
		for range clientCount {
			socket, err := net.Dial("tcp", config.ListenAddress)
			r.Must(err)
			defer socket.Close()
		}
		start := r.Now()
		var storm sync.WaitGroup
		defer storm.Wait()
		for _, sender := range clients {
			storm.Go(func() {
				if _, err := sender.Put(r.Context, "probe", nil); err != nil {
					r.Failf("caller-error", "a new client's first write failed: %v", err)
				}
				r.Measure(Limit{Name: "first write of a client in a storm", Max: stormResume.Max}, start)
			})
		}
		r.Sleep(50 * time.Millisecond)
		resetTime := r.Now()
		resetConnections(r, SelectNodes(voter), SelectNodes(r.GetVoters()...))
		r.MeasureResume(Limit{Name: "a voter reconnects during a storm", Max: SeenChangeResume.Max}, resetTime, voter)
	})
	ForEach(r, clients, func(sender *client.Client) { _ = sender.Close() })
}
