package chaos

import (
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
)

func init() {
	register(Scenario{
		Name:        "rolling-upgrade",
		Description: "restart one node at a time with another executable under load, as the runbook does",
		Duration:    5 * time.Second,
		Run:         runRollingUpgrade,
	})
}

// upgradeAckGap is the election timeout, which a restart that waited for an election would exceed.
var upgradeAckGap = Limit{Name: "ack gap during a rolling upgrade", Max: electionTimeout}

// runRollingUpgrade moves the nodes from this program to Options.Peerlog, which may be another release.
func runRollingUpgrade(r *Run) {
	r.BuildPeerlog()
	r.StartCluster(ClusterOptions{Followers: 1, Leaves: 2})
	r.StartLoad(r.Size.WriteRate)
	for executable := range Rounds(r, r.options.Peerlog) {
		for _, n := range slices.Concat(r.GetNodes(membership.RoleRelay), r.GetReadOnlyNodes(), r.GetVoters()) {
			r.RunPhase(Phase{Name: "upgrade " + n.Name, AckGap: upgradeAckGap, CausesElection: n == r.WaitForLeader()}, func() {
				stopNode(r, n, normalShutdown)
				r.Must(n.StartExecutable(executable))
				r.RunCommand(0, "wait")
			})
		}
		r.WaitForCatchUp(r.Cluster.Nodes...)
	}
}
