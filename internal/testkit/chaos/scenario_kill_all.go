package chaos

import (
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
)

func init() {
	register(Scenario{
		Name:        "kill-all",
		Description: "SIGKILL every node under load; restart all of them, or a bare majority of the voters first",
		Duration:    10 * time.Second,
		Run:         runKillAll,
	})
}

func runKillAll(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 3})
	r.StartLoad(r.Size.WriteRate)
	restartLimit := Limit{Name: "writes resume after a restart of all nodes", Max: 15 * time.Second}
	for voterCount := range Rounds(r, 4, 7) {
		r.Sleep(r.DrawDuration(200*time.Millisecond, 2*time.Second))
		r.RunPhase(Phase{Name: fmt.Sprintf("kill all nodes and restart %d voters first", voterCount), CausesElection: true, AllowsErrors: true}, func() {
			r.KillNodes(r.Cluster.Nodes...)
			start := r.Now()
			r.StartNodes(Shuffle(r, r.GetVoters())[:voterCount]...)
			r.StartNodes(r.GetNodes(membership.RoleRelay, membership.RoleFollower, membership.RoleLeaf)...)
			r.WaitForWrites()
			r.Measure(restartLimit, start)
		})
		r.StartNodes(r.Cluster.Nodes...)
		r.WaitForCatchUp(r.Cluster.Nodes...)
	}
}
