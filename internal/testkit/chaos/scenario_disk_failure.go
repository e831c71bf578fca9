package chaos

import (
	"syscall"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
)

func init() {
	register(Scenario{
		Name:        "disk-failure",
		Description: "fail an fsync, fill and hang the disk of the leader and of every other role; stall syncs for 500 ms; hang one leader's disk for 60 s",
		Duration:    time.Second,
		Run:         runDiskFailure,
	})
}

const (
	longHangDuration   = time.Minute
	shortStallDuration = 500 * time.Millisecond
	// maxHungGrowthBytes allows for the collector's headroom and the bounded queues.
	maxHungGrowthBytes = 512 << 20
)

var (
	diskFailoverAckGap = Limit{Name: "ack gap at a failure of the leader's disk", Max: 5 * time.Second}
	childResume        = Limit{Name: "healthy followers and leaves resume after another node's disk fails", Max: 5 * time.Second}
	diskRecovery       = Limit{Name: "a node is ready after its disk has healed", Max: 10 * time.Second}
)

type diskFault struct {
	name string
	// expectedError is part of what the node must report.
	expectedError string
	inject        func(nodes ...*Node) (heal func())
}

func runDiskFailure(r *Run) {
	// Retention this small keeps checkpoints and compactions running when a fault arrives.
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2, HasFaultyDisks: true, ConfigureNode: func(_ *membership.Member, config *node.Config) {
		config.RetentionBytes = 2 << 20
	}})
	r.StartLoad(r.Size.WriteRate)
	setFaults := func(faults faultfs.Faults) func(...*Node) func() {
		return func(nodes ...*Node) func() { return r.SetDiskFaults(faults, nodes...) }
	}
	full := diskFault{"fill the disk of ", syscall.ENOSPC.Error(), setFaults(faultfs.Faults{IsFull: true})}
	hung := diskFault{"hang the disk of ", "disk", setFaults(faultfs.Faults{StallSyncs: true})}
	failedSync := diskFault{"fail an fsync of ", syscall.EIO.Error(), func(nodes ...*Node) func() {
		for _, n := range nodes {
			r.Must(faultfs.FailNextSync(GetDisk(n)))
		}
		return func() {}
	}}

	stallBriefly(r, r.WaitForLeader())
	stallBriefly(r, r.GetVoters()...)
	// The first leader stays hung during the other faults, which the six other voters tolerate.
	hungLeader, hangStart := r.WaitForLeader(), r.Now()
	initialBytes := r.getMetric(hungLeader, "process_resident_memory_bytes")
	healHungLeader := failDisks(r, hung, hungLeader)
	countReelections := r.watchLog(logBecameLeader, hungLeader)
	for fault := range Rounds(r, failedSync, full, hung) {
		leader := r.WaitForLeader()
		failDisks(r, fault, leader)()
		r.moveLeader(leader)
		failDisks(r, fault, Exclude(r.DrawNonLeaders(), hungLeader)[0], r.Cluster.FindByName("follower-1"), r.Cluster.FindByName("leaf-1"))()
	}
	r.Sleep(hangStart + longHangDuration - r.Now())
	if count := countReelections(); count > 0 {
		r.Failf("hung-leader", "%s was elected %d times while its disk was hung", hungLeader.Name, count)
	}
	growthBytes := r.getMetric(hungLeader, "process_resident_memory_bytes") - initialBytes
	r.SetFigure("memory_growth_with_a_hung_disk_mib", int(growthBytes)>>20)
	if growthBytes > maxHungGrowthBytes {
		r.Failf("memory", "%s grew by %.0f bytes while its disk was hung, above the limit of %d", hungLeader.Name, growthBytes, maxHungGrowthBytes)
	}
	healHungLeader()

	for _, fault := range []diskFault{full, failedSync} {
		r.RunPhase(Phase{Name: fault.name + "every voter", CausesElection: true, AllowsErrors: true}, func() {
			// Only the leader is sure to write again, so only its report is awaited. Its disk
			// fails first, because it stops proposing once the others stop acknowledging.
			leader := r.WaitForLeader()
			heal := fault.inject(append([]*Node{leader}, Exclude(r.GetVoters(), leader)...)...)
			r.expectReport(leader, fault.expectedError)
			r.Sleep(2 * time.Second)
			heal()
			r.WaitForCatchUp(r.GetVoters()...)
		})
	}
}

// failDisks returns once each of nodes reports the fault. After heal they must recover with no restart.
func failDisks(r *Run, fault diskFault, nodes ...*Node) (heal func()) {
	var removeFault func()
	injectFault := func() {
		removeFault = fault.inject(nodes...)
		r.MeasureResume(childResume, r.Now(), Exclude(r.GetReadOnlyNodes(), nodes...)...)
		ForEach(r, nodes, func(n *Node) { r.expectReport(n, fault.expectedError) })
		r.WaitForWrites()
		r.Sleep(1500 * time.Millisecond) // includes an attempt to reopen the storage
	}
	if name := fault.name + formatNames(nodes); nodes[0] == r.WaitForLeader() {
		r.runFailoverPhase(Phase{Name: name + ", the leader", AckGap: diskFailoverAckGap}, injectFault)
	} else {
		r.RunPhase(Phase{Name: name, AckGap: degradedAckGap}, injectFault)
	}
	return func() {
		r.RunSteadyPhase("heal the disk of "+formatNames(nodes), func() {
			removeFault()
			start := r.Now()
			r.WaitForCatchUp(nodes...)
			r.Measure(diskRecovery, start)
		})
	}
}

func stallBriefly(r *Run, voters ...*Node) {
	r.runFailoverPhase(Phase{Name: "briefly stall the syncs of " + formatNames(voters), AckGap: Limit{Name: "ack gap at a 500 ms stall", Max: FailoverAckGap.Max}}, func() {
		release := r.SetDiskFaults(faultfs.Faults{StallSyncs: true}, voters...)
		r.Sleep(shortStallDuration)
		release()
		r.Sleep(5 * electionTimeout)
	})
}
