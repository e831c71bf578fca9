package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "voter-change",
		Description: "replace a voter, remove the leader, ask for changes that lack a quorum, restart everything with a removed voter among them",
		Duration:    time.Second,
		Run:         runVoterChange,
	})
	register(Scenario{
		Name:        "single-voter",
		Description: "hold the syncs and cut the power of a cluster's only voter; it must refuse a second voter",
		Duration:    5 * time.Second,
		Run:         runSingleVoter,
	})
}

// inactivityDelay is enough for a leader to notice that a voter is unreachable.
const inactivityDelay = 5 * electionTimeout

func runVoterChange(r *Run) {
	r.BuildPeerlog()
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2})
	r.Preload(staticPrefix, 4<<20)
	r.StartLoad(r.Size.WriteRate)
	replaced := r.DrawNonLeaders()[0]
	var rollBack func()
	r.RunPhase(Phase{Name: "replace " + replaced.Name, AckGap: degradedAckGap}, func() {
		rollBack = r.saveDisk(replaced)
		r.StartNodes(replaced)
		addVoter(r, "voter-8")
		removeNodes(r, []string{replaced.Name}, replaced)
	})
	r.moveLeader(r.Cluster.FindByName("voter-8"))
	r.moveLeader(r.DrawNonLeaders()[0])
	r.RunSteadyPhase("add a voter", func() { addVoter(r, "voter-9") })
	leader := r.WaitForLeader()
	r.runFailoverPhase(Phase{Name: "remove the leader, " + leader.Name, AckGap: FailoverAckGap}, func() { removeNodes(r, []string{leader.Name}, leader) })
	refuseUnsafeChanges(r)
	askMinorityForChange(r)
	removeLeaderDuringPartition(r)

	r.RunPhase(Phase{Name: "restart everything, with the disk of " + replaced.Name + " from before its removal", CausesElection: true, AllowsErrors: true}, func() {
		nodes := append(r.GetReplicas(), r.GetNodes(membership.RoleRelay)...)
		r.KillNodes(nodes...)
		// A founder with an empty disk knows only its seeds, which are out of date.
		r.EraseDisk(r.GetVoters()[0])
		rollBack()
		r.files.removeMarker(replaced)
		r.StartNodes(replaced)
		replaced.AllowExit()
		r.StartNodes(nodes...)
		r.WaitForCatchUp(nodes...)
	})
	r.RunSteadyPhase("the removed voter disturbs nobody", func() {
		r.waitForCutOff(r.Now(), replaced.Key)
		checkMemberLists(r)
	})
	r.KillNodes(replaced)
}

// addVoter checks that the new voter is a learner until it runs, and waits for its promotion and its backfill.
func addVoter(r *Run, name string) {
	voter := r.addNode(name, membership.RoleVoter)
	isLearner := func() bool {
		list, err := r.Admin.ListMembers(r.Context)
		r.Must(err)
		return slices.ContainsFunc(list.Members, func(member client.Member) bool { return member.Name == name && member.Learner })
	}
	r.RunCommand(0, "member", "add", name, "--role", "voter", "--key", voter.Key.String(), "--site", voter.Site, "--address", voter.Host.Address())
	if r.Sleep(2 * electionTimeout); !isLearner() {
		r.Failf("promotion", "%s became a voter before it had started", name)
	}
	r.StartNodes(voter)
	r.WaitUntil(name+" is promoted", func(context.Context) error {
		if isLearner() {
			return errors.New("it is a learner")
		}
		return nil
	})
	r.RunCommand(0, "wait", name) // a removal is refused until the new voter has the whole log
	r.WaitForCatchUp(voter)
	waitForBackfill(r, voter)
}

func refuseUnsafeChanges(r *Run) {
	nonLeaders := r.DrawNonLeaders()
	expectRefusal := func(expectedText string, names ...string) {
		if result := r.RunCommand(exitNotApplied, append([]string{"member", "remove"}, names...)...); !strings.Contains(result.stderr, expectedText) {
			r.Failf("explicit-error", "the removal of %q ended with %v, expected a message with %q", names, result, expectedText)
		}
	}
	r.RunPhase(Phase{Name: "ask for changes that would lose the quorum", AckGap: degradedAckGap}, func() {
		expectRefusal("one voter", nonLeaders[0].Name, nonLeaders[1].Name)
		heal := r.Isolate(SelectNodes(nonLeaders[:3]...))
		r.Sleep(inactivityDelay)
		expectRefusal("quorum", nonLeaders[3].Name)
		expectRefusal("quorum", r.WaitForLeader().Name)
		heal()
		r.WaitForCatchUp(r.GetReplicas()...)
	})
}

// askMinorityForChange asks a leader that has just been cut off with two others to remove a voter of the majority.
func askMinorityForChange(r *Run) {
	leader, nonLeaders := r.WaitForLeader(), r.DrawNonLeaders()
	admin, host := r.NewClient("minority-admin", leader.Site)
	_, err := admin.Put(r.Context, "probe", nil)
	r.Must(err)
	r.RunPhase(Phase{Name: "ask a minority to remove " + nonLeaders[2].Name, AckGap: FailoverAckGap, CausesElection: true}, func() {
		heal := r.Isolate(netproxy.Hosts(host, leader.Host, nonLeaders[0].Host, nonLeaders[1].Host))
		for range 2 { // while it still leads, and after it has resigned
			change := client.MemberChange{Remove: []string{nonLeaders[2].Name}, Force: true} // only the quorum may refuse it
			if _, err := admin.ChangeMembers(r.Context, change); err == nil {
				r.Failf("minority", "a minority acknowledged the removal of %s", nonLeaders[2].Name)
			}
		}
		r.WaitForWrites()
		heal()
		r.WaitForCatchUp(r.GetReplicas()...)
	})
	checkMemberLists(r)
}

// removeLeaderDuringPartition asks before the leader can have noticed that three voters are gone.
// If it accepts, the three that remain with it are no quorum of six, and it must not count itself.
func removeLeaderDuringPartition(r *Run) {
	leader, nonLeaders := r.WaitForLeader(), r.DrawNonLeaders()
	// Without Force, the check of the backfill would notice the partition first.
	change := client.MemberChange{Remove: []string{leader.Name}, Force: true}
	r.RunPhase(Phase{Name: "remove " + leader.Name + " just as three other voters are cut off", CausesElection: true, AllowsErrors: true}, func() {
		leader.AllowExit()
		heal := r.Isolate(SelectNodes(nonLeaders[:3]...))
		_, err := r.Admin.ChangeMembers(r.Context, change, "remove-leader")
		r.SetFigure("removal_during_a_new_partition", fmt.Sprint("error: ", err))
		if err == nil {
			r.expectNoQuorum(2*time.Second, append(nonLeaders[3:], leader)...)
		}
		heal()
		r.WaitUntil(leader.Name+" is removed", func(ctx context.Context) error {
			id := client.RequestID("remove-leader")
			if errors.Is(err, client.ErrMembershipRefused) {
				id = client.RequestID(fmt.Sprint("remove-leader-", r.Now()))
			}
			_, err = r.Admin.ChangeMembers(ctx, change, id)
			return err
		})
		r.Retire(leader)
		r.WaitForCatchUp(r.GetReplicas()...)
	})
}

func runSingleVoter(r *Run) {
	r.BuildPeerlog()
	r.StartCluster(ClusterOptions{Voters: 1, Relays: 1, Followers: 1, Leaves: 1, HasFaultyDisks: true})
	r.StartLoad(r.Size.WriteRate)
	founder := r.WaitForLeader()
	outage := Phase{Name: "hold the syncs, then cut the power", CausesElection: true, AllowsErrors: true}
	for round := range Rounds(r,
		func() { cyclePower(r, outage, []*Node{founder}, 0) },
		func() {
			r.RunPhase(outage, func() {
				release := r.SetDiskFaults(faultfs.Faults{StallSyncs: true}, founder)
				r.Sleep(2 * faultfs.PollInterval)
				r.expectNoQuorum(time.Second, founder)
				r.CutPower(founder)
				release()
				r.StartNodes(founder)
			})
		},
	) {
		round()
		r.WaitForCatchUp(r.Cluster.Nodes...)
	}
	r.RunSteadyPhase("ask for a second voter", func() {
		added := client.Member{Name: "voter-2", Key: identity.GeneratePrivateKey().Public(), Role: client.RoleVoter}
		_, err := r.Admin.ChangeMembers(r.Context, client.MemberChange{Add: []client.Member{added}})
		if !errors.Is(err, client.ErrMembershipRefused) {
			r.Failf("voter-change", "the addition to a sole voter returned %v, expected %v", err, client.ErrMembershipRefused)
		}
	})
	checkMemberLists(r)
}
