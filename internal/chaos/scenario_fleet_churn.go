package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/history"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/netproxy"
)

func init() {
	register(Scenario{
		Name:        "fleet-churn",
		Description: "the reference churn all at once: the fleet roams, 10% of it is offline, all redial once, one snapshot; write latency above the floor",
		Duration:    15 * time.Second,
		Run:         runFleetChurn,
	})
}

const (
	meanRoamInterval    = time.Minute
	meanOfflineDuration = meanRoamInterval / 10
)

func runFleetChurn(r *Run) {
	r.StartCluster(ClusterOptions{Followers: r.Size.FleetFollowers, Leaves: r.Size.FleetLeaves, HasFleetLinks: true})
	r.StartLoad(r.Size.FleetWriteRate)
	fleet := r.GetReadOnlyNodes()
	r.WaitForCatchUp(fleet...)
	leader, erased := r.WaitForLeader(), Shuffle(r, r.GetNodes(membership.RoleFollower))[0]
	window := history.Interval{Start: r.Now()}
	r.RunSteadyPhase("churn under "+leader.Name, func() {
		for _, n := range Exclude(fleet, erased) {
			random := rand.New(rand.NewPCG(r.Random.Uint64(), 0))
			r.Go(func(ctx context.Context) { churnNode(ctx, r, n, random) })
		}
		r.Sleep(r.options.Duration / 3)
		r.Logf("reset every connection of the fleet")
		resetConnections(r, SelectNodes(fleet...), netproxy.AnyHost)
		r.Sleep(r.options.Duration / 3)
		r.Logf("erase %s", erased.Name)
		r.EraseDisk(erased)
		r.StartNodes(erased)
		r.Sleep(r.options.Duration / 3)
	})
	window.End = r.Now()
	r.load.stop()
	reportLatencyAboveFloor(r, leader, window)
}

// churnNode takes n offline once a minute on average, for a tenth of that time,
// and brings it back at a new address, which it sees half of the time.
func churnNode(ctx context.Context, r *Run, n *Node, random *rand.Rand) {
	wait := func(mean time.Duration) bool {
		return sleepUntilDone(ctx, time.Duration(random.ExpFloat64()*float64(mean)))
	}
	for isOffline := random.IntN(10) == 0; isOffline || wait(meanRoamInterval-meanOfflineDuration); isOffline = false {
		heal := r.Isolate(SelectNodes(n))
		wait(meanOfflineDuration)
		n.Host.Roam()
		heal()
		if random.IntN(2) == 0 || ctx.Err() != nil {
			r.Must(n.AnnounceAddress())
		}
	}
}

// reportLatencyAboveFloor sets figures and no limit, because nodes that share the
// cores and the disk of one machine also add to each other's latency. The floor is
// the configured round trip to the leader plus that of the leader's nearest quorum.
func reportLatencyAboveFloor(r *Run, leader *Node, window history.Interval) {
	var voterRTTs []time.Duration
	for _, voter := range r.GetVoters() {
		voterRTTs = append(voterRTTs, r.Network.GetRTT(leader.Host, voter.Host))
	}
	slices.Sort(voterRTTs)
	operations := r.Recorder.GetOperations()
	for _, host := range r.GetLoadHosts() {
		floor := r.Network.GetRTT(host, leader.Host) + voterRTTs[len(voterRTTs)/2]
		latencies := history.GetWriteLatencies(operations, window, host.Site)
		figures := map[string]float64{"floor": toMillis(floor)}
		for name, quantile := range map[string]float64{"p50": 0.5, "p99": 0.99, "p99.9": 0.999} {
			figures[name] = toMillis(history.GetQuantile(latencies, quantile) - floor)
		}
		r.SetFigure("write_ms_above_floor_from_site_"+host.Site, figures)
	}
}
