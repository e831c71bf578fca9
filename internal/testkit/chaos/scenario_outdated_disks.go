package chaos

import (
	"context"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name: "outdated-disks",
		Description: "of three voters, one returns to an earlier machine, one loses its disk after a voter removal, " +
			"and one has its data directory deleted while it runs",
		Duration: time.Second,
		Run:      runOutdatedDisks,
	})
	register(Scenario{
		Name: "partial-recovery",
		Description: "partly repaired voters reboot; all voters reboot while the longest log has a hung disk, " +
			"or while one voter is partly cut off",
		Duration: time.Second,
		Run:      runPartialRecovery,
	})
}

func newOutagePhase(name string) Phase {
	return Phase{Name: name, CausesElection: true, AllowsErrors: true}
}

func runOutdatedDisks(r *Run) {
	r.BuildPeerlog()
	r.StartCluster(ClusterOptions{Voters: 3, Relays: 1, Followers: 1})
	// This precedes the load, because local reads on the earlier machine go backwards until it hears from a peer.
	returnToEarlierMachine(r)
	r.StartLoad(r.Size.WriteRate)
	eraseAfterRemoval(r)
	deleteLeaderDirectory(r)
}

// writeRecorded waits until a write through voter is acknowledged and is part of the history.
func (r *Run) writeRecorded(voter *Node) {
	store := etcdserverpb.NewKVClient(r.DialEtcd(voter))
	r.WaitUntil("a write through "+voter.Name+" is acknowledged", func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		return putThroughEtcd(ctx, r, store, voter)
	})
}

// returnToEarlierMachine starts a voter on an old disk together with the marker of that disk.
func returnToEarlierMachine(r *Run) {
	leader, nonLeaders := r.WaitForLeader(), r.DrawNonLeaders()
	moved, lagging := nonLeaders[0], nonLeaders[1]
	r.RunPhase(newOutagePhase(moved.Name+" moves to another machine and back"), func() {
		r.WaitForCatchUp(r.GetVoters()...)
		rollBack := r.saveDisk(moved)
		// The earlier machine keeps the very file. A copy of it would be void, and test nothing.
		earlierMarker := moved.MarkerPath + ".earlier"
		r.Must(os.Rename(moved.MarkerPath, earlierMarker))
		r.EraseDisk(moved)
		r.StartNodes(moved)
		r.WaitForCatchUp(r.GetVoters()...)

		r.KillNodes(lagging)
		r.writeRecorded(leader)
		r.KillNodes(leader)
		rollBack()
		r.Must(os.Rename(earlierMarker, moved.MarkerPath))
		r.StartNodes(moved, lagging)
		r.expectNoQuorum(laggardQuorumDuration, moved, lagging)
		r.StartNodes(leader)
		r.WaitForCatchUp(r.GetReplicas()...)
	})
}

// eraseAfterRemoval lets an empty disk meet two verified voters that still list four.
func eraseAfterRemoval(r *Run) {
	const replyDelay = 100 * time.Millisecond
	r.RunSteadyPhase("add a voter", func() { addVoter(r, "voter-4") })
	leader, absent := r.WaitForLeader(), r.Cluster.FindByName("voter-4")
	founders := Exclude(r.DrawNonLeaders(), absent)
	erased, removed := founders[0], founders[1]
	r.RunPhase(newOutagePhase(erased.Name+" loses its disk after the removal of "+removed.Name), func() {
		r.KillNodes(absent)
		removed.AllowExit()
		// The removed voter acknowledges its removal, and hears nothing afterwards.
		healDelay := r.AddRules(netproxy.Rule{From: SelectNodes(removed), To: netproxy.AnyHost, Delay: 2 * replyDelay})
		var healRemoved func()
		ForEach(r, []func(){
			func() {
				_, err := r.Admin.ChangeMembers(r.Context, client.MemberChange{Remove: []string{removed.Name}})
				r.Must(err)
			},
			func() {
				r.Sleep(replyDelay)
				healRemoved = r.AddRules(netproxy.Rule{From: netproxy.AnyHost, To: SelectNodes(removed), Drop: true})
			},
		}, func(step func()) { step() })
		r.Retire(removed)
		r.writeRecorded(leader)

		r.KillNodes(leader)
		r.EraseDisk(erased)
		r.files.removeMarker(erased)
		resetConnections(r, SelectNodes(removed), netproxy.AnyHost)
		healDelay()
		healRemoved()
		r.StartNodes(erased, absent)
		r.expectNoQuorum(laggardQuorumDuration, erased, absent)
		r.StartNodes(leader)
		r.WaitForCatchUp(r.GetReplicas()...)
		r.waitForRemovalExit(removed)
	})
}

// deleteLeaderDirectory leaves the leader with open files whose content no restart can find.
func deleteLeaderDirectory(r *Run) {
	leader, nonLeaders := r.WaitForLeader(), r.DrawNonLeaders()
	r.RunPhase(newOutagePhase("delete the data directory of "+leader.Name), func() {
		r.KillNodes(nonLeaders[0])
		r.writeRecorded(leader)
		r.Must(os.RemoveAll(leader.DataDirectory))
		r.expectNoQuorum(2*time.Second, leader, nonLeaders[1])
		r.expectReport(leader, "deleted or replaced")
		r.KillNodes(leader)
		r.StartNodes(r.GetVoters()...)
		r.WaitForCatchUp(r.GetReplicas()...)
	})
}

func runPartialRecovery(r *Run) {
	r.StartCluster(ClusterOptions{Relays: 1, HasFaultyDisks: true})
	r.StartLoad(r.Size.WriteRate)
	rebootPartlyRepairedVoters(r)
	hangDiskOfLongestLog(r)
	cutOffOneVoterPartly(r)
}

// rebootPartlyRepairedVoters takes a write from two voters of a bare quorum, which then copy from the lagging ones.
func rebootPartlyRepairedVoters(r *Run) {
	leader, nonLeaders := r.WaitForLeader(), r.DrawNonLeaders()
	damaged, lagging := nonLeaders[:2], nonLeaders[2:5]
	reachable := slices.Concat(damaged, lagging)
	r.RunPhase(newOutagePhase(formatNames(damaged)+" reboot during their repair"), func() {
		r.KillNodes(lagging...)
		r.writeRecorded(leader)
		r.KillNodes(r.GetVoters()...)
		for _, n := range damaged {
			r.files.flipBit(r.files.findLargestFile(n, "state/CHECKPOINT"))
		}
		r.StartNodes(reachable...)
		r.expectNoQuorum(laggardQuorumDuration, reachable...)
		r.CutPower(damaged...)
		r.StartNodes(damaged...)
		r.expectNoQuorum(laggardQuorumDuration, reachable...)
		r.StartNodes(r.GetVoters()...)
		r.WaitForCatchUp(r.GetVoters()...)
	})
}

// measureRecovery starts voters, declares the lost ones, and waits for a write while a voter is still impaired.
func measureRecovery(r *Run, voters []*Node, lost ...*Node) {
	start := r.Now()
	r.StartNodes(voters...)
	if len(lost) > 0 {
		r.declareLost(voters, lost...)
	}
	r.WaitForWrites()
	r.Measure(Limit{Name: "writes resume without an impaired voter", Max: healedRecovery.Max}, start)
}

func hangDiskOfLongestLog(r *Run) {
	leader, nonLeaders := r.WaitForLeader(), r.DrawNonLeaders()
	r.RunPhase(newOutagePhase("all voters reboot, and the disk of "+leader.Name+" hangs"), func() {
		r.CutPower(nonLeaders...)
		r.expectNoQuorum(electionTimeout, leader) // it logs entries that no other voter has
		r.CutPower(leader)
		r.StartNodes(leader)
		r.WaitForStatus(leader, "has opened its storage", func(status node.Status) bool { return status.State != "stopped" })
		heal := r.SetDiskFaults(faultfs.Faults{StallSyncs: true}, leader)
		measureRecovery(r, nonLeaders, leader)
		heal()
		r.WaitForCatchUp(r.GetVoters()...)
	})
}

// cutOffOneVoterPartly stops the load, so that all logs are equal, and the relay, which would bypass the cut.
func cutOffOneVoterPartly(r *Run) {
	voters := r.GetVoters()
	r.StopLoad()
	r.RunPhase(newOutagePhase("all voters reboot, and "+voters[0].Name+" reaches only three"), func() {
		r.WaitForCatchUp(voters...)
		r.KillNodes(r.GetNodes(membership.RoleRelay)...)
		r.CutPower(voters...)
		r.Partition(SelectNodes(voters[0]), SelectNodes(voters[4:]...))
		measureRecovery(r, voters)
	})
}
