package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
)

// getMajorityHealthySince returns since when a quorum of voters has been running, verified and free of faults, or -1.
// During a voter change it counts neither the joining nor the leaving voter, and uses the larger quorum.
func (c *Cluster) getMajorityHealthySince() int64 {
	var times []int64
	voters := c.listNodes(func(node *Node) bool {
		if node.mayVote() && node.process != nil && !node.isReserved && !node.isUnverified && !node.isLearner &&
			!node.isLeaving && node.impairmentCount == 0 && node.gateway == nil {
			times = append(times, node.healthySince)
		}
		return node.mayVote() && !node.isRemoved
	})
	slices.Sort(times)
	quorum := len(voters)/2 + 1
	if c.options.hasFeature("standbys") { // any 5 of them may be the voters
		quorum = len(voters) - 2
	}
	if len(times) >= quorum {
		return times[quorum-1]
	}
	return -1
}

// monitorWrites measures each period in which a healthy majority acknowledged no write to any client.
func (i *Injector) monitorWrites(ctx context.Context) {
	var longestGap, longestHealthyGap time.Duration
	hasDiagnostics := false
	for lastAckTime := int64(0); sleepContext(ctx, 10*time.Millisecond); {
		if current := i.recorder.lastAckTime.Load(); current != lastAckTime {
			if longestGap > 300*time.Millisecond {
				i.recorder.addSample("write_gap_seconds", longestGap.Seconds())
				i.recorder.addSample("write_gap_with_healthy_majority_seconds", longestHealthyGap.Seconds())
				i.recorder.logEvent("write gap of %.2f s ended, %.2f s of it with a healthy majority", longestGap.Seconds(),
					longestHealthyGap.Seconds())
			}
			if longestHealthyGap > i.cluster.options.StallLimit {
				i.recorder.addViolation("write-stall", "a healthy majority acknowledged no write for %v", longestHealthyGap)
			}
			lastAckTime, longestGap, longestHealthyGap, hasDiagnostics = current, 0, 0, false
		}
		if lastAckTime == 0 {
			continue
		}
		longestGap = time.Duration(getTime() - lastAckTime)
		if since := i.cluster.getMajorityHealthySince(); since >= 0 {
			longestHealthyGap = max(longestHealthyGap, time.Duration(getTime()-max(since, lastAckTime)))
		}
		if longestHealthyGap > 3*time.Second && !hasDiagnostics {
			hasDiagnostics = true
			go i.cluster.saveDiagnostics("stall")
		}
	}
}

// listUnrecovered describes each node, client and watch that has not progressed past targetIndex and since.
func (i *Injector) listUnrecovered(since int64, targetIndex uint64) (problems []string) {
	if i.recorder.lastAckTime.Load() < since {
		problems = append(problems, "writes: none acknowledged")
	}
	if i.isChangingVoters.Load() || i.isChangingGrants.Load() {
		problems = append(problems, "member-change: not finished")
	}
	var membersVersion uint64
	if leader := i.cluster.findLeader(); leader != nil {
		membersVersion = leader.getStatus().MembersVersion
	}
	i.cluster.listNodes(func(node *Node) bool {
		status := node.status
		isCurrent := status.LogIndex >= targetIndex
		if node.member.Role == client.RoleRelay {
			isCurrent = status.Upstream != "" && status.MembersVersion >= membersVersion
		}
		if node.isRemoved {
			problems = append(problems, fmt.Sprintf("%s: removed but still running, %+v", node.Name, status))
		} else if !status.IsReady || node.isUnverified || !isCurrent {
			problems = append(problems, fmt.Sprintf("%s: %+v", node.Name, status))
		}
		return false
	})
	if len(problems) == 0 && i.cluster.options.hasFeature("standbys") {
		problems = i.cluster.listDisplacedVoters()
	}
	for _, endpoint := range i.workload.listEndpoints(func(endpoint *Endpoint) bool {
		return endpoint.lastSuccessTime.Load() < since
	}) {
		problems = append(problems, endpoint.Name+": no write or linearizable read")
	}
	i.workload.mutex.Lock()
	defer i.workload.mutex.Unlock()
	for _, watcher := range i.workload.watchers {
		if throughIndex := watcher.throughIndex.Load(); watcher.endpoint.ctx.Err() == nil && throughIndex < targetIndex {
			problems = append(problems, fmt.Sprintf("watch-%s: at index %d, expected %d", watcher.endpoint.Name, throughIndex,
				targetIndex))
		}
	}
	return problems
}

// removedVoterLimit is how long a removed voter may run with no fault active before the harness kills it.
const removedVoterLimit = 12 * time.Second

// killRemovedVoters counts no violation: docs/recovery.md promises the exit only of a voter that reaches a quorum.
func (i *Injector) killRemovedVoters() {
	for _, node := range i.cluster.listNodes(func(node *Node) bool { return node.isRemoved && node.process != nil }) {
		i.recorder.logEvent("killing %s, which was removed and did not exit: %+v", node.Name, node.getStatus())
		i.recorder.addCount("removed voter that did not exit")
		node.killProcess()
	}
}

// checkRecovery waits, with no fault active and the load running, until everything progresses again.
// After RecoveryLimit it stops the bulk writes and waits as long again. It returns false if that does not help.
func (i *Injector) checkRecovery() bool {
	since, targetIndex, limit := getTime(), i.recorder.lastAckIndex.Load()+1, i.cluster.options.RecoveryLimit
	i.recorder.logEvent("all faults ended; expecting log index %d", targetIndex)
	defer i.workload.isThrottled.Store(false)
	var lastProblems []string
	hasWrites, hasDiagnostics := false, false
	for {
		elapsed := time.Duration(getTime() - since)
		if !hasWrites && i.recorder.lastAckTime.Load() > since {
			hasWrites = true
			i.recorder.addSample("first_write_after_all_faults_ended_seconds", elapsed.Seconds())
		}
		if elapsed > removedVoterLimit {
			i.killRemovedVoters()
		}
		problems := i.listUnrecovered(since, targetIndex)
		switch {
		case len(problems) == 0:
			i.recorder.logEvent("recovered after %.1f s; last was %q", elapsed.Seconds(),
				lastProblems[:min(len(lastProblems), 1)])
			i.recorder.addSample("full_recovery_seconds", elapsed.Seconds())
			return true
		case elapsed > 2*limit:
			i.recorder.addViolation("no-recovery", "not recovered %v after the last fault, half of that with low load: %q",
				2*limit, problems)
			i.cluster.saveDiagnostics("unrecovered")
			return false
		case elapsed > limit && !i.workload.isThrottled.Swap(true):
			i.recorder.addViolation("slow-recovery", "not recovered %v after the last fault: %q", limit, problems)
		case elapsed > limit/2 && !hasDiagnostics:
			hasDiagnostics = true
			i.recorder.logEvent("still waiting for %q", problems)
			i.cluster.saveDiagnostics("slow-recovery")
		}
		lastProblems = problems
		time.Sleep(50 * time.Millisecond)
	}
}
