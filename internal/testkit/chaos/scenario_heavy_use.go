package chaos

import (
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

const (
	heavyCaseDuration = time.Second
	// maxHeavyUseDelay is what a heavy user may add to the p99 of a light one.
	maxHeavyUseDelay = 50 * time.Millisecond
	// heavyUseReferenceRate is the Size.WriteRate at which a case has its usualSize.
	heavyUseReferenceRate = 30_000
	// heavyMaxNamedRequests is low enough for one case to reach the quotas of request IDs.
	heavyMaxNamedRequests = 4000
	heavyLeafPrefix       = "leaf/"
)

func init() {
	register(Scenario{
		Name:        "heavy-use",
		Description: "a light user with a lock beside each kind of expensive request, at its usual size and ten times that",
		Duration:    time.Second, // one cycle
		Run:         runHeavyUse,
	})
}

// heavyCase is one way to use the cluster heavily. A file adds its cases with registerHeavyCases.
type heavyCase struct {
	name string
	// usualSize is a number of keys, workers or the like, for the size "large".
	usualSize int
	// usesLeaf puts the keys of the case where the leaf holds them.
	usesLeaf bool
	// prepare, which may be nil, is not measured.
	prepare func(*heavyUser)
	// run should take about heavyCaseDuration, as heavyUser.repeat does.
	run func(*heavyUser)
}

var heavyCases []heavyCase

func registerHeavyCases(cases ...heavyCase) { heavyCases = append(heavyCases, cases...) }

func configureHeavyNode(member *membership.Member, config *node.Config) {
	if member.Role == membership.RoleLeaf {
		member.Read = append(member.Read, heavyLeafPrefix)
	}
	config.MaxNamedRequests = heavyMaxNamedRequests
}

func runHeavyUse(r *Run) {
	r.startCappedCluster(ClusterOptions{Voters: 3, Relays: 1, Followers: 1, Leaves: 1, ConfigureNode: configureHeavyNode})
	light, leaf := r.newLightUser(), r.GetNodes(membership.RoleLeaf)[0]
	task := heavyTask{ClientConfigPath: r.writeHeavyClientConfig(), LeafName: leaf.Name, LeafEtcdAddress: leaf.EtcdAddress}
	var baseline time.Duration
	r.RunSteadyPhase("control", func() {
		baseline = getP99(light.writeDuring(func() { r.Sleep(2 * heavyCaseDuration) }))
	})
	r.SetFigure("baseline_p99_ms", toMillis(baseline))
	caseCount := 0
	for current := range Rounds(r, heavyCases...) {
		for _, factor := range []int{1, 10} {
			caseCount++
			task.CaseName, task.LeaderEtcdAddress = current.name, r.WaitForLeader().EtcdAddress
			task.Size = factor * max(current.usualSize*r.Size.WriteRate/heavyUseReferenceRate, 1)
			task.Prefix = fmt.Sprintf("heavy/%d/", caseCount)
			if current.usesLeaf {
				task.Prefix = heavyLeafPrefix + task.Prefix
			}
			r.runHeavyTask(task, light, baseline+maxHeavyUseDelay)
		}
	}
	r.checkPeakMemory()
}

func (r *Run) runHeavyTask(task heavyTask, light *lightUser, maxP99 time.Duration) {
	process := r.startHeavyProcess(task)
	process.runNextStep()
	name := fmt.Sprintf("%s of size %d", task.CaseName, task.Size)
	var counts heavyCounts
	r.RunPhase(Phase{Name: name}, func() {
		intervals := light.writeDuring(func() { counts = process.runNextStep() })
		r.addSamples(Limit{Name: "light user beside " + name, P99: maxP99}, intervals)
	})
	if counts != (heavyCounts{}) {
		r.Logf("%d served, %d overloaded, %d beyond a limit", counts.Served, counts.Overloaded, counts.BeyondLimit)
	}
	process.stop()
}
