package chaos

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "reference",
		Description: "the reference churn: the fleet roams, 10% of it is offline, all redial once, and a snapshot shares a link with replication",
		Duration:    40 * time.Second,
		Run:         runReference,
	})
}

const (
	meanRoamInterval       = time.Minute
	meanOfflineDuration    = 20 * time.Second
	referenceSnapshotBytes = 16 << 20
)

func runReference(r *Run) {
	r.StartCluster(ClusterOptions{Followers: r.Size.FleetFollowers, Leaves: r.Size.FleetLeaves, HasFleetLinks: true})
	fleet := r.GetReadOnlyNodes()
	r.Preload("bulk/", referenceSnapshotBytes)
	r.WaitForCatchUp(fleet...)
	r.StartLoad(r.Size.FleetWriteRate)
	leader, erased := r.WaitForLeader(), Shuffle(r, r.GetNodes(membership.RoleFollower))[0]
	duration := r.options.Duration
	schedule := drawChurnSchedule(r.Random, Exclude(fleet, erased), (len(fleet)+5)/10, duration)
	monitor := startFleetMonitor(r, fleet)
	window := history.Interval{Start: r.Now()}
	r.RunSteadyPhase("churn under "+leader.Name, func() {
		steps := []func(){
			func() { r.Sleep(duration) },
			func() {
				r.Sleep(duration / 4)
				r.Logf("reset every connection of the fleet")
				monitor.addFault(stormResume, r.Now(), fleet...)
				resetConnections(r, SelectNodes(fleet...), netproxy.AnyHost)
			},
			func() {
				r.Sleep(duration / 2)
				start := r.Now()
				copyOverSharedLink(r, leader, erased)
				monitor.addFault(Limit{}, start, erased)
			},
		}
		for _, event := range schedule {
			steps = append(steps, func() { injectChurnEvent(r, monitor, event) })
		}
		ForEach(r, steps, func(step func()) { step() })
		window.End = r.Now()
		r.WaitForCatchUp(fleet...)
		r.Sleep(time.Second) // so that the monitor sees it too
	})
	monitor.stop()
	r.load.stop()
	r.CloseAtEnd(func() { // a long history stalls this process, which also carries the network
		monitor.report(window)
		reportLatencyAboveFloor(r, leader, window)
	})
}

// churnEvent changes the address of a node, which is offline for the interval unless that is empty.
type churnEvent struct {
	history.Interval
	node   *Node
	isSeen bool // the node sees the address change
}

// drawChurnSchedule keeps offlineCount of nodes offline throughout, and moves each
// once per meanRoamInterval on average while it is online.
func drawChurnSchedule(random *rand.Rand, nodes []*Node, offlineCount int, duration time.Duration) (events []churnEvent) {
	drawDelay := func(mean time.Duration) time.Duration { return 1 + time.Duration(random.ExpFloat64()*float64(mean)) }
	isOffline := func(n *Node, instant time.Duration) bool {
		return slices.ContainsFunc(events, func(event churnEvent) bool { return event.node == n && event.Contains(instant) })
	}
	var outages []history.Interval
	for range offlineCount {
		for start := time.Duration(0); start < duration; start = outages[len(outages)-1].End {
			outages = append(outages, history.Interval{Start: start, End: min(start+drawDelay(meanOfflineDuration), duration)})
		}
	}
	slices.SortStableFunc(outages, func(a, b history.Interval) int { return cmp.Compare(a.Start, b.Start) })
	for _, outage := range outages {
		online := slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return isOffline(n, outage.Start) })
		events = append(events, churnEvent{Interval: outage, node: drawItem(random, online), isSeen: random.IntN(2) == 0})
	}
	for _, n := range nodes {
		for instant := drawDelay(meanRoamInterval); instant < duration; instant += drawDelay(meanRoamInterval) {
			if !isOffline(n, instant) {
				events = append(events, churnEvent{history.Interval{Start: instant, End: instant}, n, random.IntN(2) == 0})
			}
		}
	}
	return events
}

func injectChurnEvent(r *Run, monitor *fleetMonitor, event churnEvent) {
	r.Sleep(event.Start)
	start, limit := r.Now(), SilentFaultResume
	switch {
	case event.Length() > 0:
		heal := r.Isolate(SelectNodes(event.node))
		r.Sleep(event.Length())
		event.node.Host.Roam()
		heal()
		if event.isSeen {
			r.Must(event.node.AnnounceAddress())
		}
		limit = Limit{Name: "replication resumes after an outage", Max: stormResume.Max}
	case event.isSeen:
		event.node.Host.Roam()
		r.Must(event.node.AnnounceAddress())
		limit = SeenChangeResume
	default:
		event.node.Host.Roam()
	}
	monitor.addFault(limit, start, event.node)
}

// copyOverSharedLink erases receiver, and sends its snapshot and all of the leader's replication through one queue.
func copyOverSharedLink(r *Run, leader, receiver *Node) {
	r.Logf("erase %s", receiver.Name)
	replicationBitsPerSecond := int64(len(r.GetVoters()) * r.Size.FleetWriteRate * valueBytes * 8)
	link := netproxy.NewLink(replicationBitsPerSecond+contendedBitsPerSecond/4, contendedQueueDepth)
	r.EraseDisk(receiver)
	defer r.AddRules(
		netproxy.Rule{From: SelectNodes(leader), To: SelectNodes(r.GetNodes(membership.RoleVoter, membership.RoleRelay)...), Link: link},
		netproxy.Rule{From: netproxy.AnyHost, To: SelectNodes(receiver), Link: link},
	)()
	start := r.Now()
	r.StartNodes(receiver)
	r.WaitForStatus(receiver, "is ready", func(status node.Status) bool {
		now := r.Now()
		r.AddSample(heartbeatQueueing, history.Interval{Start: now, End: now + link.QueueDelay()})
		return status.IsReady
	})
	r.Measure(Limit{Name: "snapshot, until the receiver is ready"}, start)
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
