package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func init() {
	register(Scenario{
		Name:        "random-faults",
		Description: "overlapping random process, power, network, disk and membership faults under reads, transactions, watches, leases, locks and retries through both front ends",
		Duration:    40 * time.Second,
		Run:         runRandomFaults,
	})
}

const (
	maxFaultsPerEpisode = 5
	minRandomRetention  = 2 << 20
	// maxOverlapDuration exceeds the TTLs, and the 3 s for which unverified voters wait for absent ones.
	maxOverlapDuration = 5 * time.Second
)

var healedRecovery = Limit{Name: "writes resume after all faults have healed", Max: 15 * time.Second}

// faultKind is one kind of fault. inject returns at once, or as soon as its processes have ended.
type faultKind struct {
	name   string
	inject func(*injector) (heal func())
	uses   allowance
}

// allowance is a set of faults of which each may occur once in an episode. All of them together
// leave a recovery quorum with one old disk, so the cluster must recover without an operator.
type allowance uint8

const (
	twoEmptyDisks allowance = 1 << iota
	oneOldDisk
	oneReplacement
)

// injector runs episodes of overlapping faults. Each ends with every fault healed and every node current.
type injector struct {
	*workloads
	retentionBytes int64
	// heals holds the faults in force. settles holds the waits that end the episode.
	heals, settles []func()
	// leaving is a voter whose removal has been requested.
	leaving            *Node
	isChangingPrefixes bool
}

func runRandomFaults(r *Run) {
	// The log holds a few seconds of the load, so longer outages end with a snapshot.
	j := &injector{retentionBytes: max(minRandomRetention, int64(r.Size.WriteRate)*4*valueBytes)}
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2, HasFaultyDisks: true, ConfigureNode: func(member *membership.Member, config *node.Config) {
		grantFollowerWrites(member, config)
		grantGroupPrefix(member, config)
		config.RetentionBytes = j.retentionBytes
	}})
	countInstalls := r.watchLog(logSnapshotInstalled, r.GetReplicas()...)
	j.workloads = r.startAllWorkloads()

	var episode []faultKind
	episodeLength := 0
	for kind := range Rounds(r, faultKinds...) {
		isRepeated := slices.ContainsFunc(episode, func(other faultKind) bool { return other.uses&kind.uses != 0 })
		if len(episode) == episodeLength || isRepeated {
			j.runEpisode(episode)
			episode, episodeLength = nil, 2+r.Random.IntN(maxFaultsPerEpisode-1)
		}
		episode = append(episode, kind)
	}
	j.runEpisode(episode)
	j.finishAllWorkloads()
	r.SetFigure("snapshot_installs", countInstalls())
}

func (j *injector) runEpisode(kinds []faultKind) {
	if len(kinds) == 0 {
		return
	}
	j.RunPhase(Phase{Name: fmt.Sprintf("an episode of %d faults", len(kinds)), CausesElection: true, AllowsErrors: true}, func() {
		for _, kind := range kinds {
			if len(j.heals) > 0 {
				j.sleepRandomly()
			}
			if len(j.heals) > 1 && j.Random.IntN(3) == 0 {
				j.healRandomFault()
			}
			j.Logf("  inject: %s", kind.name)
			heal := kind.inject(j)
			j.heals = append(j.heals, func() {
				j.Logf("  heal: %s", kind.name)
				heal()
			})
			j.addCount("faults", 1)
		}
		j.Sleep(j.DrawDuration(2*electionTimeout, drawItem(j.Random, []time.Duration{2 * time.Second, maxOverlapDuration})))
		for len(j.heals) > 0 {
			j.healRandomFault()
		}
		start := j.Now()
		j.WaitForWrites()
		j.Measure(healedRecovery, start)
		for _, settle := range j.settles {
			settle()
		}
		j.settles = nil
		j.WaitForCatchUp(j.getAllNodes()...)
	})
}

// sleepRandomly often lets the next step land within the reaction to the last one.
func (j *injector) sleepRandomly() {
	j.Sleep(j.DrawDuration(0, drawItem(j.Random, []time.Duration{50 * time.Millisecond, 2 * electionTimeout, 2 * time.Second})))
}

func (j *injector) healRandomFault() {
	index := j.Random.IntN(len(j.heals))
	j.heals[index]()
	if j.heals = slices.Delete(j.heals, index, index+1); len(j.heals) > 0 {
		j.sleepRandomly()
	}
}

func (j *injector) getAllNodes() []*Node {
	return append(j.GetReplicas(), j.GetNodes(membership.RoleRelay)...)
}

// drawFrom returns between 1 and maxCount of nodes. Half of the draws include the
// leader, if there is one among them. It does not wait for a leader.
func (j *injector) drawFrom(nodes []*Node, maxCount int) []*Node {
	nodes = Shuffle(j.Run, nodes)
	count, prefersLeader := 1+j.Random.IntN(maxCount), j.Random.IntN(2) == 0
	ctx, cancel := context.WithTimeout(j.Context, 100*time.Millisecond)
	defer cancel()
	for n, status := range devcluster.GetStatuses(ctx, nodes...) {
		if index := slices.Index(nodes, n); status.IsLeader && prefersLeader {
			nodes[0], nodes[index] = n, nodes[0]
		}
	}
	j.Logf("    on %s", formatNames(nodes[:count]))
	return nodes[:count]
}

// start returns once nodes handle signals, which is before they serve /livez.
func (j *injector) start(nodes ...*Node) {
	stopped := slices.DeleteFunc(slices.Clone(nodes), (*Node).IsRunning)
	j.StartNodes(stopped...)
	ForEach(j.Run, stopped, func(n *Node) {
		if n == j.leaving {
			n.AllowExit()
		}
		// A node with a hung disk may not get as far as its listener.
		for deadline := j.Now() + 2*time.Second; j.Now() < deadline && n.IsRunning(); j.Sleep(pollInterval) {
			if fetchWithin(j.Context, n, "/livez") == nil {
				return
			}
		}
	})
}
