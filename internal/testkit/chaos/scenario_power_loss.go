package chaos

import (
	"os"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func init() {
	register(Scenario{
		Name:        "power-loss",
		Description: "cut the power of one node, a minority, two sites and all nodes, with torn writes; hold or slow the syncs of a bare quorum",
		Duration:    30 * time.Second,
		Run:         runPowerLoss,
	})
}

// tornSyncDelay makes it likely that a power cut meets an unsynced write.
const tornSyncDelay = 20 * time.Millisecond

var (
	powerRecovery = Limit{Name: "writes resume after the power returns", Max: 15 * time.Second}
	// degradedAckGap allows for a quorum that moves to a farther site, and for slowed syncs.
	degradedAckGap = Limit{Name: "ack gap at the failure of a node that does not lead", Max: 300 * time.Millisecond}
)

func runPowerLoss(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2, HasFaultyDisks: true})
	r.StartLoad(r.Size.WriteRate)
	outage := Phase{CausesElection: true, AllowsErrors: true}
	for round := range Rounds(r,
		func() { cyclePower(r, Phase{AckGap: degradedAckGap}, r.DrawNonLeaders()[:1], 0) },
		func() { cyclePower(r, Phase{AckGap: SteadyAckGap}, r.GetReadOnlyNodes(), 0) },
		func() {
			cyclePower(r, Phase{AckGap: FailoverAckGap, CausesElection: true}, []*Node{r.WaitForLeader()}, 0)
		},
		func() {
			cyclePower(r, Phase{AckGap: FailoverAckGap, CausesElection: true}, append(r.DrawNonLeaders()[:2], r.WaitForLeader()), 0)
		},
		func() {
			spared := devcluster.Sites[r.Random.IntN(len(devcluster.Sites))]
			cyclePower(r, outage, slices.DeleteFunc(slices.Clone(r.Cluster.Nodes), func(n *Node) bool { return n.Site == spared }), 0)
		},
		func() { cyclePower(r, outage, r.Cluster.Nodes, 0) },
		func() { cyclePower(r, outage, r.Cluster.Nodes, 2) },
		func() { holdSyncsOfBareQuorum(r) },
		func() { cutPowerOfLastAcknowledger(r, false) },
		func() { cutPowerOfLastAcknowledger(r, true) },
	) {
		round()
		r.WaitForCatchUp(r.Cluster.Nodes...)
	}
}

// cyclePower cuts the power of nodes and starts them again. lateVoterCount of them are declared
// lost, and return only after writes have resumed.
func cyclePower(r *Run, phase Phase, nodes []*Node, lateVoterCount int) {
	countDamage := r.watchLog(logDamageFound, nodes...)
	phase.Name = "cut the power of " + formatNames(nodes)
	r.RunPhase(phase, func() {
		healDisks := r.SetDiskFaults(faultfs.Faults{SyncDelay: tornSyncDelay}, nodes...)
		r.Sleep(r.DrawDuration(100*time.Millisecond, 500*time.Millisecond))
		r.CutPower(nodes...)
		healDisks()
		start := r.Now()
		lateVoters := Shuffle(r, r.GetVoters())[:lateVoterCount]
		r.StartNodes(Exclude(nodes, lateVoters...)...)
		if lateVoterCount > 0 {
			r.declareLost(Exclude(r.GetVoters(), lateVoters...), lateVoters...)
		}
		r.WaitForWrites()
		if phase.AllowsErrors {
			r.Measure(powerRecovery, start)
		}
	})
	r.StartNodes(nodes...)
	r.WaitForCatchUp(nodes...)
	if count := countDamage(); count > 0 {
		r.Failf("torn-write", "%d nodes took a power loss for corruption and discarded their data, in: %s", count, phase.Name)
	}
}

// holdSyncsOfBareQuorum leaves four voters connected and holds the syncs of the leader, then of another.
func holdSyncsOfBareQuorum(r *Run) {
	r.RunPhase(Phase{Name: "hold the syncs of one voter in a bare quorum", CausesElection: true, AllowsErrors: true}, func() {
		absent := r.DrawNonLeaders()[:3]
		defer r.Isolate(SelectNodes(absent...))()
		quorum := Exclude(r.GetVoters(), absent...)
		for _, isLeader := range []bool{true, false} {
			r.WaitForWrites()
			held := r.WaitForLeader()
			if !isLeader {
				held = Exclude(quorum, held)[0]
			}
			release := r.SetDiskFaults(faultfs.Faults{StallSyncs: true}, held)
			r.Sleep(2 * faultfs.PollInterval)
			r.expectNoQuorum(time.Second, quorum...)
			release()
		}
	})
}

// cutPowerOfLastAcknowledger makes a lagging voter with a slow disk the fourth
// member of the only quorum, and cuts its power right after an acknowledgement. It
// then forms a quorum with the three absent voters, so its disk alone has that write.
func cutPowerOfLastAcknowledger(r *Run, needsSnapshot bool) {
	const slowSyncDelay = 50 * time.Millisecond
	nonLeaders := r.DrawNonLeaders()
	slow, absent := nonLeaders[0], nonLeaders[1:4]
	r.RunPhase(Phase{Name: "cut the power of " + slow.Name + ", which completes two quorums in turn", CausesElection: true, AllowsErrors: true}, func() {
		if r.KillNodes(slow); needsSnapshot {
			r.EraseDisk(slow)
		}
		r.Sleep(500 * time.Millisecond)
		healDisk := r.SetDiskFaults(faultfs.Faults{SyncDelay: slowSyncDelay}, slow)
		if r.StartNodes(slow); needsSnapshot {
			r.WaitForCatchUp(slow) // an erased voter is verified only by four others
		}
		healAbsent := r.Isolate(SelectNodes(absent...))
		r.WaitForWrites()
		r.Sleep(r.DrawDuration(0, 2*slowSyncDelay))
		// Without its marker the voter could not join a quorum of four, and a lost write would stay hidden.
		keptMarker := slow.MarkerPath + ".kept"
		r.Must(os.Link(slow.MarkerPath, keptMarker))
		r.CutPower(slow)
		r.Must(os.Rename(keptMarker, slow.MarkerPath))
		healDisk()
		defer r.Isolate(SelectNodes(Exclude(r.GetVoters(), nonLeaders[:4]...)...))()
		healAbsent()
		r.StartNodes(slow)
		r.WaitForWrites()
		r.Sleep(500 * time.Millisecond)
	})
}
