package chaos

import (
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func init() {
	register(Scenario{
		Name:        "paused-voter",
		Description: "each voter of one site in turn, and then the leader, is paused for 5 to 50 ms half of the time",
		Duration:    time.Second,
		Run:         runPausedVoter,
	})
}

const (
	// pausedSampleDuration gives each light user 500 writes.
	pausedSampleDuration = 2500 * time.Millisecond
	// maxPausedVoterDelay is what a paused voter may add to the p90 of any site. A third of the writes of a client
	// that depends on that voter take longer. The p99 has maxSlowVoterDelay, because host stalls count only from 25 ms.
	maxPausedVoterDelay = 10 * time.Millisecond
)

func runPausedVoter(r *Run) {
	r.StartCluster(ClusterOptions{})
	r.StartLoad(r.Size.WriteRate / 10)
	users := make([]*lightUser, len(devcluster.Sites))
	for index, site := range devcluster.Sites {
		users[index] = r.newLightUserIn(site, "-"+site)
	}
	sampleWrites := func() [][]history.Interval {
		samples := make([][]history.Interval, len(users))
		var writers sync.WaitGroup
		for index, user := range users {
			writers.Go(func() {
				samples[index] = user.writeDuring(func() { sleepUntilDone(r.Context, pausedSampleDuration) })
			})
		}
		writers.Wait()
		return samples
	}
	var controls [][]history.Interval
	r.RunSteadyPhase("control with no fault", func() { controls = sampleWrites() })
	checkWrites := func(name string) {
		for index, samples := range sampleWrites() {
			r.addSamples(Limit{
				Name: "write from " + devcluster.Sites[index] + " with " + name,
				P90:  history.GetQuantile(getLengths(controls[index], nil), 0.9) + maxPausedVoterDelay,
				P99:  getP99(controls[index]) + maxSlowVoterDelay,
			}, samples)
		}
	}

	// A client depends on at most one voter of its site, so both are paused in turn.
	leader, others := r.WaitForLeader(), r.DrawNonLeaders()
	remote := others[slices.IndexFunc(others, func(voter *Node) bool { return voter.Site != leader.Site })]
	for _, voter := range others {
		if voter.Site == remote.Site {
			name := voter.Name + " paused"
			r.RunPhase(Phase{Name: name}, func() {
				defer r.PauseAtRandom(voter)()
				checkWrites(name)
			})
		}
	}

	pauses := slowFault{name: "pauses", cause: "starved_cpu", inject: func(nodes ...*Node) func() {
		return r.PauseAtRandom(nodes[0])
	}}
	defer slowDownLeader(r, pauses)()
	const name = "the former leader paused"
	r.RunPhase(Phase{Name: name}, func() { checkWrites(name) })
}
