package chaos

import (
	"github.com/delvane/peerlog/internal/base/version"
)

func init() {
	register(Scenario{
		Name:        "release-upgrade",
		Description: "upgrade a cluster of version 2 node by node under load, with a rollback and its clients",
		Run: func(r *Run) {
			runReleaseUpgrade(newReleaseUpgrade(r, version2Commit, r.options.ReleasedPeerlog), version.V2)
		},
	})
	register(Scenario{
		Name:        "version-3-upgrade",
		Description: "release-upgrade from version 3, while leaves of both versions upload queued writes",
		Run: func(r *Run) {
			runReleaseUpgrade(newReleaseUpgrade(r, version3Commit, r.options.Version3Peerlog), version.V3)
		},
	})
}

func runReleaseUpgrade(u *releaseUpgrade, releasedVersion version.Protocol) {
	r := u.Run
	options := u.newClusterOptions()
	hasOutboxes := releasedVersion >= version.V3
	if hasOutboxes {
		options.Leaves += 2
	}
	r.StartCluster(options)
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
	nodes := Shuffle(r, Exclude(r.Cluster.Nodes, lateNodes...))
	if hasOutboxes {
		// The first of these leaves is upgraded before any voter, and the second after the rise of the cluster version.
		earlyLeaf := r.Cluster.FindByName("leaf-3")
		u.queueingLeaves = []*Node{earlyLeaf, r.Cluster.FindByName("leaf-2")}
		u.queueEvents()
		nodes = append([]*Node{earlyLeaf}, Exclude(nodes, earlyLeaf)...)
	}
	for _, n := range nodes {
		u.restart(n, r.options.Peerlog, n == holder)
	}
	u.checkVersionStays(releasedVersion, voters...)
	u.restart(voters[1], u.released, false)
	u.restart(holder, r.options.Peerlog, false)
	u.checkVersionStays(releasedVersion, voters...)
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
