package chaos

import (
	"fmt"
	"time"
)

func init() {
	register(Scenario{
		Name:        "stale-disk",
		Description: "a voter, follower and leaf return with an empty disk, an old copy or a shortened log; such a voter meets only three lagging ones",
		Duration:    time.Second,
		Run:         runStaleDisk,
	})
}

// laggardQuorumDuration exceeds the 3 s for which a recovery quorum waits for absent voters.
const laggardQuorumDuration = 4500 * time.Millisecond

type diskLoss struct {
	name string
	// prepare runs first and may stop the node. lose stops the node and takes away its recent writes.
	prepare     func(*Node) (lose func())
	keepsMarker bool
}

func (l diskLoss) String() string {
	if l.keepsMarker {
		return l.name + " after a process restart"
	}
	return l.name + " after a reboot"
}

func runStaleDisk(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2})
	r.StartLoad(r.Size.WriteRate)
	eraseDisk := func(n *Node) func() { return func() { r.EraseDisk(n) } }
	shortenLog := func(n *Node) func() {
		return func() {
			r.KillNodes(n)
			r.files.zeroTail(r.files.findActiveSegment(n))
		}
	}
	for loss := range Rounds(r,
		diskLoss{"an empty disk", eraseDisk, true}, diskLoss{"an empty disk", eraseDisk, false},
		diskLoss{"an old copy", r.saveDisk, true}, diskLoss{"an old copy", r.saveDisk, false},
		diskLoss{"a shortened log", shortenLog, false},
	) {
		returnAlone(r, loss)
		meetLaggards(r, loss, 0)
	}
	// Heartbeats that the partition delayed can send a voter that starts at once into a catch-up, where it
	// is asked for no vote. This one starts after the lagging voters have forgotten the leader again.
	meetLaggards(r, diskLoss{"an empty disk", eraseDisk, false}, 5*electionTimeout)
}

// prepareDiskLoss returns once nodes are running and current. lose leaves them stopped.
func prepareDiskLoss(r *Run, loss diskLoss, nodes ...*Node) (lose func()) {
	var losses []func()
	for _, n := range nodes {
		losses = append(losses, loss.prepare(n))
	}
	r.StartNodes(nodes...)
	r.WaitForCatchUp(nodes...)
	return func() {
		for index, n := range nodes {
			if losses[index](); !loss.keepsMarker {
				r.files.removeMarker(n)
			}
		}
	}
}

// returnAlone starts a node of each role with no network, where it must not answer, and then lets it catch up.
func returnAlone(r *Run, loss diskLoss) {
	nodes := []*Node{r.DrawNonLeaders()[0], r.Cluster.FindByName("follower-1"), r.Cluster.FindByName("leaf-1")}
	r.RunPhase(Phase{Name: fmt.Sprintf("%s return with %v", formatNames(nodes), loss), AckGap: degradedAckGap}, func() {
		lose := prepareDiskLoss(r, loss, nodes...)
		r.Sleep(300 * time.Millisecond)
		lose()
		heal := r.Isolate(SelectNodes(nodes...))
		r.StartNodes(nodes...)
		ForEach(r, nodes, func(n *Node) { r.expectNoLocalReads(500*time.Millisecond, n) })
		heal()
		r.WaitForCatchUp(nodes...)
	})
}

// meetLaggards commits writes on four voters, takes them from one, and leaves that one with the three that never had them.
func meetLaggards(r *Run, loss diskLoss, startDelay time.Duration) {
	nonLeaders := r.DrawNonLeaders()
	victim, laggards, group := nonLeaders[0], nonLeaders[1:4], nonLeaders[:4]
	current := Shuffle(r, Exclude(r.GetVoters(), group...))
	r.RunPhase(Phase{Name: fmt.Sprintf("%s returns with %v to three lagging voters", victim.Name, loss), CausesElection: true, AllowsErrors: true}, func() {
		lose := prepareDiskLoss(r, loss, victim)
		healLaggards := r.Isolate(SelectNodes(laggards...))
		r.WaitForWrites()
		r.Sleep(500 * time.Millisecond)
		lose()
		healFifth := r.Isolate(SelectNodes(current[0]))
		healOthers := r.Isolate(SelectNodes(current[1:]...))
		healLaggards()
		r.Sleep(startDelay)
		r.StartNodes(victim)
		r.expectNoQuorum(laggardQuorumDuration, group...)
		// One current voter makes a valid quorum, whose history must be that voter's.
		healFifth()
		r.WaitForCatchUp(group...)
		healOthers()
		r.WaitForCatchUp(r.GetReplicas()...)
	})
}
