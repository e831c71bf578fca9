package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

var faultKinds = []faultKind{
	{name: "SIGKILL of a few nodes", inject: func(j *injector) func() { return j.kill(j.drawFrom(j.GetReplicas(), 3)) }},
	{name: "SIGKILL of many nodes", inject: func(j *injector) func() { return j.kill(j.drawFrom(j.getAllNodes(), len(j.getAllNodes()))) }},
	{name: "SIGSTOP", inject: (*injector).pause},
	{name: "SIGTERM", inject: (*injector).terminate},
	{name: "power loss of one node", inject: func(j *injector) func() { return j.cutPower(j.drawFrom(j.GetReplicas(), 1)) }},
	{name: "power loss of a minority", inject: func(j *injector) func() { return j.cutPower(j.drawFrom(j.GetVoters(), 3)) }},
	{name: "power loss of all nodes", inject: func(j *injector) func() { return j.cutPower(j.getAllNodes()) }},
	{name: "power loss of a site", inject: func(j *injector) func() {
		site := j.drawFrom(j.GetVoters(), 1)[0].Site
		return j.cutPower(slices.DeleteFunc(j.getAllNodes(), func(n *Node) bool { return n.Site != site }))
	}},
	{name: "partition of a site", inject: func(j *injector) func() { return j.Isolate(netproxy.Site(j.drawFrom(j.GetVoters(), 1)[0].Site)) }},
	{name: "partition", inject: func(j *injector) func() { return j.Isolate(j.selectWithClients(j.drawFrom(j.GetReplicas(), 5)...)) }},
	{name: "one-way partition", inject: (*injector).dropOneWay},
	{name: "partial partition", inject: func(j *injector) func() {
		nodes := j.drawFrom(j.GetVoters(), 2)
		return j.Partition(SelectNodes(nodes...), SelectNodes(j.drawFrom(Exclude(j.getAllNodes(), nodes...), 8)...))
	}},
	{name: "flapping partition", inject: (*injector).flap},
	{name: "network delay", inject: func(j *injector) func() {
		return j.AddRules(netproxy.Rule{From: netproxy.AnyHost, To: SelectNodes(j.drawFrom(j.GetReplicas(), 3)...), Delay: j.DrawDuration(0, 2*electionTimeout)})
	}},
	{name: "rate limit", inject: (*injector).limitRates},
	{name: "packet loss", inject: func(j *injector) func() {
		lossy := j.selectWithClients(j.drawFrom(j.GetReplicas(), 5)...)
		lossRatio := drawItem(j.Random, []float64{0.001, 0.01, 0.05})
		return j.HealAtEnd(j.Network.AddLoss(lossy, netproxy.Except(lossy), lossRatio))
	}},
	{name: "one-way partition of a client from voters", inject: func(j *injector) func() {
		from, to := netproxy.Hosts(drawItem(j.Random, j.GetLoadHosts())), SelectNodes(j.drawFrom(j.GetVoters(), 5)...)
		if j.Random.IntN(2) == 0 {
			from, to = to, from
		}
		return j.AddRules(netproxy.Rule{From: from, To: to, Drop: true})
	}},
	{name: "connection resets", inject: func(j *injector) func() {
		resetConnections(j.Run, SelectNodes(j.drawFrom(j.getAllNodes(), 5)...), netproxy.AnyHost)
		return func() {}
	}},
	{name: "roaming", inject: (*injector).roam},
	{name: "relay loss", inject: func(j *injector) func() { return j.kill(j.drawFrom(j.GetNodes(membership.RoleRelay), 2)) }},
	{name: "slow disk", inject: func(j *injector) func() {
		return j.SetDiskFaults(faultfs.Faults{SyncDelay: j.DrawDuration(5*time.Millisecond, electionTimeout)}, j.drawFrom(j.GetReplicas(), 7)...)
	}},
	{name: "slow syncs of voters", inject: func(j *injector) func() {
		return j.SetDiskFaults(faultfs.Faults{SyncDelay: j.DrawDuration(slowFaultDelay, 8*slowFaultDelay)},
			j.drawFrom(j.GetVoters(), 2)...)
	}},
	{name: "CPU starvation", inject: func(j *injector) func() {
		return j.Starve(j.DrawDuration(slowFaultDelay/2, electionTimeout), j.drawFrom(j.GetReplicas(), 3)...)
	}},
	{name: "hung disk", inject: func(j *injector) func() {
		return j.SetDiskFaults(faultfs.Faults{StallSyncs: true}, j.drawFrom(j.GetReplicas(), 3)...)
	}},
	{name: "full disk", inject: func(j *injector) func() {
		return j.SetDiskFaults(faultfs.Faults{IsFull: true}, j.drawFrom(j.GetReplicas(), 4)...)
	}},
	{name: "failed fsync", inject: func(j *injector) func() {
		for _, n := range j.drawFrom(j.GetReplicas(), 4) {
			j.Must(faultfs.FailNextSync(GetDisk(n)))
		}
		return func() {}
	}},
	{name: "empty disks of voters", uses: twoEmptyDisks, inject: (*injector).eraseVoters},
	{name: "old disk of a voter", uses: oneOldDisk, inject: (*injector).rollBackVoter},
	{name: "empty disks of read-only nodes", inject: func(j *injector) func() { return j.erase(j.drawFrom(j.GetReadOnlyNodes(), 3)) }},
	{name: "old disk of a read-only node", inject: func(j *injector) func() { return j.rollBack(j.drawFrom(j.GetReadOnlyNodes(), 1)[0]) }},
	{name: "compaction", inject: (*injector).overwriteLog},
	{name: "handover", inject: func(j *injector) func() {
		successor := j.drawFrom(j.GetVoters(), 1)[0]
		j.Go(func(ctx context.Context) {
			_ = callWithin(ctx, attemptTimeout, func(ctx context.Context) error { return j.Admin.MoveLeader(ctx, successor.Name) })
		})
		return func() {}
	}},
	{name: "replacement of a voter", uses: oneReplacement, inject: (*injector).replaceVoter},
	{
		name: "replacement of a voter with empty and old disks", uses: oneReplacement | twoEmptyDisks | oneOldDisk,
		inject: (*injector).replaceVoterWithLostDisks,
	},
	{name: "change of a leaf's prefixes", inject: (*injector).changePrefixes},
}

func (j *injector) kill(nodes []*Node) (heal func()) {
	j.KillNodes(nodes...)
	return func() { j.start(nodes...) }
}

// cutPower first holds the syncs of nodes briefly, so that the cut has unsynced writes to drop.
func (j *injector) cutPower(nodes []*Node) (heal func()) {
	release := j.SetDiskFaults(faultfs.Faults{StallSyncs: true}, nodes...)
	j.Sleep(j.DrawDuration(0, electionTimeout/2))
	j.CutPower(nodes...)
	release()
	return func() { j.start(nodes...) }
}

func (j *injector) pause() (heal func()) {
	nodes := j.drawFrom(j.GetReplicas(), 3)
	for _, n := range nodes {
		_ = n.Pause() // another fault may have stopped it
	}
	return j.HealAtEnd(func() {
		for _, n := range nodes {
			_ = n.Resume()
		}
	})
}

// terminate accepts any exit code, since another fault may have disabled the disk.
func (j *injector) terminate() (heal func()) {
	nodes := j.drawFrom(j.getAllNodes(), 3)
	ForEach(j.Run, nodes, func(n *Node) {
		start := j.Now()
		if err := n.Stop(); err != nil {
			j.Logf("    %v", err)
		}
		j.Measure(stuckShutdown, start)
	})
	return func() { j.start(nodes...) }
}

func (j *injector) dropOneWay() (heal func()) {
	group := SelectNodes(j.drawFrom(j.GetReplicas(), 3)...)
	if j.Random.IntN(2) == 0 {
		return j.AddRules(netproxy.Rule{From: group, To: netproxy.Except(group), Drop: true})
	}
	return j.AddRules(netproxy.Rule{From: netproxy.Except(group), To: group, Drop: true})
}

func (j *injector) flap() (heal func()) {
	group, period := SelectNodes(j.drawFrom(j.GetVoters(), 3)...), j.DrawDuration(50*time.Millisecond, 2*electionTimeout)
	ctx, cancel := context.WithCancel(j.taskContext)
	j.Go(func(context.Context) {
		for isRunning := true; isRunning; isRunning = sleepUntilDone(ctx, period) {
			heal := j.Network.Partition(group, netproxy.Except(group))
			sleepUntilDone(ctx, period)
			heal()
		}
	})
	return cancel
}

// roam moves nodes and their clients silently, and tells the nodes when it heals.
func (j *injector) roam() (heal func()) {
	nodes := j.drawFrom(j.GetReplicas(), 3)
	for _, n := range nodes {
		if n.Host.Roam(); j.native[n] != nil {
			j.native[n].host.Roam()
		}
	}
	drawItem(j.Random, j.GetLoadHosts()).Roam()
	return func() {
		for _, n := range nodes {
			if err := n.AnnounceAddress(); n != j.leaving {
				j.Must(err)
			}
		}
	}
}

func (j *injector) eraseVoters() (heal func()) { return j.erase(j.drawFrom(j.GetVoters(), 2)) }

func (j *injector) rollBackVoter() (heal func()) { return j.rollBack(j.drawFrom(j.GetVoters(), 1)[0]) }

// replaceVoterWithLostDisks takes the disks at random moments of the replacement. The old one precedes it.
func (j *injector) replaceVoterWithLostDisks() (heal func()) {
	restoreOldDisk := j.rollBackVoter()
	j.replaceVoter()
	j.sleepRandomly()
	startErased := j.eraseVoters()
	j.sleepRandomly()
	restoreOldDisk()
	return startErased
}

func (j *injector) erase(nodes []*Node) (heal func()) {
	keepsMarker := j.Random.IntN(2) == 0
	for _, n := range nodes {
		if j.EraseDisk(n); !keepsMarker {
			j.files.removeMarker(n)
		}
	}
	return func() { j.start(nodes...) }
}

// rollBack copies the disk of n and lets it run on. It returns with that copy when the fault heals.
func (j *injector) rollBack(n *Node) (heal func()) {
	j.start(n) // an erased node has no directory to copy
	restore, keepsMarker := j.saveDisk(n), j.Random.IntN(2) == 0
	j.start(n)
	return func() {
		if restore(); !keepsMarker {
			j.files.removeMarker(n)
		}
		j.start(n)
	}
}

// overwriteLog writes twice the retention limit, so that any node that is down meanwhile needs a snapshot.
func (j *injector) overwriteLog() (heal func()) {
	const stepBytes = 128 << 10
	source := newSources(j.Run, 1)[0]
	ctx, cancel := context.WithCancel(j.taskContext)
	j.Go(func(context.Context) {
		for writtenBytes := int64(0); writtenBytes < 2*j.retentionBytes && ctx.Err() == nil; writtenBytes += stepBytes {
			value := make([]byte, stepBytes)
			_, _ = source.Read(value)
			_, _ = j.Admin.Put(ctx, hotPrefix+"filler", value)
		}
	})
	j.settles = append(j.settles, cancel)
	return func() {}
}

// changeMembers applies, in the background and one after another, each change that
// plan returns for the current list, until it reports that none is left. The episode waits for that.
func (j *injector) changeMembers(description string, plan func(map[string]client.Member) (change client.MemberChange, isDone bool)) {
	done := make(chan error, 1)
	j.Go(func(ctx context.Context) {
		for ; ctx.Err() == nil; sleepUntilDone(ctx, retryInterval) {
			list, err := j.Admin.ListMembers(ctx)
			if err != nil {
				continue
			}
			byName := map[string]client.Member{}
			for _, member := range list.Members {
				byName[member.Name] = member
			}
			change, isDone := plan(byName)
			if isDone {
				done <- nil
				return
			}
			if len(change.Add)+len(change.Update)+len(change.Remove) == 0 {
				continue
			}
			if _, err := j.Admin.ChangeMembers(ctx, change); errors.Is(err, client.ErrInvalidArgument) || errors.Is(err, client.ErrPermissionDenied) {
				done <- err
				return
			}
		}
	})
	j.settles = append(j.settles, func() { j.Must(j.waitForResult(description, done)) })
}

// replaceVoter adds a voter, and removes another once the new one is promoted.
func (j *injector) replaceVoter() (heal func()) {
	leaving := j.drawFrom(j.GetVoters(), 1)[0]
	added := j.addNode(fmt.Sprint("voter-", len(j.Cluster.FilterByRole(membership.RoleVoter))+1), membership.RoleVoter)
	j.Must(added.UpdateConfig(func(config *node.Config) { config.RetentionBytes = j.retentionBytes }))
	j.leaving = leaving
	leaving.AllowExit()
	j.start(added)
	j.changeMembers("the replacement of "+leaving.Name, func(members map[string]client.Member) (change client.MemberChange, isDone bool) {
		current, isAdded := members[added.Name]
		_, isStillMember := members[leaving.Name]
		if !isAdded {
			change.Add = []client.Member{added.Member}
		} else if !current.Learner {
			change.Remove = []string{leaving.Name}
		}
		return change, !isStillMember
	})
	j.settles = append(j.settles, func() {
		j.Retire(leaving)
		j.KillNodes(leaving)
	})
	return func() {}
}

// changePrefixes adds or removes a third prefix, which forces a snapshot.
func (j *injector) changePrefixes() (heal func()) {
	if j.isChangingPrefixes { // the two changes would undo each other forever
		return func() {}
	}
	leaf := j.drawFrom(j.GetNodes(membership.RoleLeaf), 1)[0]
	member := leaf.Member
	if member.Read = (client.Prefixes{leaf.Read[0], groupPrefix}); len(leaf.Read) == len(member.Read) {
		member.Read = append(member.Read, sampledPrefix)
	}
	j.isChangingPrefixes = true
	j.changeMembers("the change of "+leaf.Name, func(members map[string]client.Member) (client.MemberChange, bool) {
		return client.MemberChange{Update: []client.Member{member}}, len(members[leaf.Name].Read) == len(member.Read)
	})
	j.settles = append(j.settles, func() { leaf.Read, j.isChangingPrefixes = member.Read, false })
	return func() {}
}
