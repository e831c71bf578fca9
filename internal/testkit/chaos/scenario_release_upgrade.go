package chaos

import (
	"github.com/delvane/peerlog/internal/base/version"
)

func init() {
	register(Scenario{
		Name:        "release-upgrade",
		Description: "upgrade a cluster of the latest release node by node under load, with a rollback and its clients",
		Run:         runReleaseUpgrade,
	})
}

func runReleaseUpgrade(r *Run) {
	u := newReleaseUpgrade(r, latestReleaseCommit, r.options.ReleasedPeerlog)
	r.StartCluster(u.newClusterOptions())
	u.writeReleasedData()
	r.StartLoad(r.Size.WriteRate)

	// One follower, one leaf and one relay stay on the release until the end, and one leaf is offline meanwhile.
	offlineLeaf := r.Cluster.FindByName("leaf-1")
	lateNodes := []*Node{
		r.Cluster.FindByName("follower-2"), r.Cluster.FindByName("leaf-2"), r.Cluster.FindByName("relay-2"), offlineLeaf,
	}
	r.KillNodes(offlineLeaf)
	voters := Shuffle(r, r.GetVoters())
	holder := voters[0]
	for _, n := range Shuffle(r, Exclude(r.Cluster.Nodes, lateNodes...)) {
		u.restart(n, r.options.Peerlog, n == holder)
	}
	u.checkVersionStays(version.V2, voters...)
	u.restart(voters[1], u.released, false)
	u.restart(holder, r.options.Peerlog, false)
	u.checkVersionStays(version.V2, voters...)
	u.restart(voters[1], r.options.Peerlog, false)
	u.waitForClusterVersion(version.Current, voters...)
	u.checkRollbackIsRefused(r.DrawNonLeaders()[0])
	r.RunPhase(Phase{Name: "replace a voter", AckGap: degradedAckGap}, func() { u.replaceVoter(r.DrawNonLeaders()[0]) })

	r.Must(offlineLeaf.StartExecutable(u.released))
	r.WaitForCatchUp(r.GetReplicas()...)
	u.checkReleasedData()
	for _, n := range lateNodes {
		u.restart(n, r.options.Peerlog, false)
	}
	r.WaitForCatchUp(r.GetReplicas()...)
	u.checkEvents()
	r.RunCommand(0, "backup", "--verify", u.backupPath)
}
