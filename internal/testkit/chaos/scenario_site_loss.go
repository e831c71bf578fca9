package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func init() {
	register(Scenario{
		Name:        "site-loss",
		Description: "lose the largest site and then the leader, with no operator; standbys take over until the site returns",
		Duration:    15 * time.Second,
		Run:         runSiteLoss,
	})
}

const siteLossDelay = 2 * time.Second

var siteLossRepair = Limit{Name: "the cluster tolerates the next failure", Max: siteLossDelay + 20*time.Second}

func runSiteLoss(r *Run) {
	r.StartCluster(ClusterOptions{
		FeedServers: 6, StandbyVoters: 6, Followers: 2, Leaves: 2,
		ConfigureNode: func(_ *membership.Member, config *node.Config) { config.ReplacementDelay.Duration = siteLossDelay },
	})
	r.StartLoad(r.Size.WriteRate)
	configured := r.GetVoters()
	lost := slices.DeleteFunc(slices.Concat(configured, r.GetFeedServers(), r.GetNodes(membership.RoleRelay)),
		func(n *Node) bool { return n.Site != "A" })
	lossTime := r.Now()
	r.RunPhase(Phase{Name: "lose site A", AckGap: FailoverAckGap, CausesElection: true}, func() { r.KillNodes(lost...) })
	r.RunPhase(Phase{Name: "standbys replace its voters", AckGap: degradedAckGap, AllowsHandover: true}, func() {
		waitForVoters(r, "seven voters are running", func(voter *Node) bool { return voter.IsRunning() })
		r.Measure(siteLossRepair, lossTime)
	})
	leader := r.WaitForLeader()
	// The gap is that of any failover. Without the standbys, three of seven voters would be left.
	r.RunPhase(Phase{Name: "lose the leader too", AckGap: FailoverAckGap, CausesElection: true}, func() {
		r.KillNodes(leader)
	})
	// A standby may lead by now, and its demotion then causes an election.
	r.RunPhase(Phase{Name: "the site returns", AckGap: FailoverAckGap, CausesElection: true}, func() {
		r.StartNodes(append(lost, leader)...)
		waitForVoters(r, "the configured voters vote", func(voter *Node) bool { return slices.Contains(configured, voter) })
		r.WaitForCatchUp(r.GetReplicas()...)
	})
}

// waitForVoters waits until the list has no learner and as many voters as at its start, each of which isExpected.
func waitForVoters(r *Run, description string, isExpected func(*Node) bool) {
	r.WaitUntil(description, func(ctx context.Context) error {
		list, err := r.Admin.ListMembers(ctx)
		if err != nil {
			return err
		}
		voters := slices.DeleteFunc(list.Members, func(member client.Member) bool { return member.Role != client.RoleVoter })
		for _, voter := range voters {
			if voter.Learner || !isExpected(r.Cluster.FindByKey(voter.Key)) {
				return fmt.Errorf("%s is a %s", voter.Name, voter.FormatRole())
			}
		}
		if expectedCount := len(r.GetVoters()); len(voters) != expectedCount {
			return fmt.Errorf("the list has %d voters, expected %d", len(voters), expectedCount)
		}
		return nil
	})
}
