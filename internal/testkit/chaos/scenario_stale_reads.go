package chaos

import (
	"context"
	"errors"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "stale-reads",
		Description: "read through both front ends from a paused, a cut-off and a new leader, and from read-only nodes that are offline or restarted",
		Duration:    15 * time.Second,
		Run:         runStaleReads,
	})
}

func runStaleReads(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2, HasFaultyDisks: true, ConfigureNode: grantFollowerWrites})
	r.StartLoad(r.Size.WriteRate)
	w := r.newWorkloads()
	w.startReads(localReadInterval)
	for round := range Rounds(r,
		func() { readFromPausedLeader(w, 0, true) },
		func() { readFromPausedLeader(w, 0, false) },
		func() { readFromPausedLeader(w, 200*time.Millisecond, true) },
		func() { readFromNewLeader(w) },
		func() { readOffline(w) },
	) {
		round()
		r.WaitForCatchUp(r.GetReplicas()...)
	}
}

// readFromPausedLeader leaves confirmations of earlier reads in the sockets of a
// paused leader, commits elsewhere, and adds new reads before the leader resumes.
// If it is cut off meanwhile, those confirmations are all that it hears.
func readFromPausedLeader(w *workloads, replyDelay time.Duration, isCutOff bool) {
	const readCount = 8
	leader := w.WaitForLeader()
	stream := w.OpenNodeStream(leader)
	defer stream.Close()
	local := netproxy.Hosts(leader.Host, stream.Host, w.native[leader].host)
	w.RunPhase(Phase{Name: "pause the leader " + leader.Name + " with reads in flight", CausesElection: true, AllowsErrors: true}, func() {
		defer w.AddRules(netproxy.Rule{From: netproxy.Except(local), To: local, Delay: replyDelay})()
		w.Sleep(3 * replyDelay)
		resume := w.Pause(leader)
		if w.Sleep(replyDelay + 50*time.Millisecond); isCutOff {
			defer w.Isolate(local)()
		}
		w.WaitForWrites()
		request := history.Request{Kind: history.Read, Key: getRegisterKey(0), Node: leader.Name}
		for range readCount {
			stream.SubmitRecorded(request, func(history.Result) {})
			w.Go(func(ctx context.Context) { w.executeRecorded(ctx, 2*attemptTimeout, w.etcd[leader], request) })
		}
		w.Sleep(100 * time.Millisecond)
		resume()
		w.Sleep(attemptTimeout + 2*electionTimeout)
	})
}

// readFromNewLeader cuts off the leader before the others learn its last commits.
// Slow syncs then hold back the successor's first entry while its heartbeats pass.
func readFromNewLeader(w *workloads) {
	const syncDelay = 80 * time.Millisecond
	leader := w.WaitForLeader()
	w.RunPhase(Phase{Name: "cut off the leader " + leader.Name + " while syncs are slow", CausesElection: true, AllowsErrors: true}, func() {
		others := Exclude(w.GetVoters(), leader)
		defer w.SetDiskFaults(faultfs.Faults{SyncDelay: syncDelay}, others...)()
		w.Sleep(4 * syncDelay)
		// The leader still hears the last acknowledgements, and still answers the clients.
		defer w.AddRules(netproxy.Rule{From: SelectNodes(leader), To: SelectNodes(Exclude(w.Cluster.Nodes, leader)...), Drop: true})()
		w.Sleep(4 * electionTimeout)
		w.WaitForWrites()
	})
}

// readOffline expects local reads, and no other kind, from nodes that reach nobody: before and after a process restart.
func readOffline(w *workloads) {
	nodes := []*Node{w.Cluster.FindByName("follower-1"), w.Cluster.FindByName("leaf-1")}
	w.RunPhase(Phase{Name: "take " + formatNames(nodes) + " offline"}, func() {
		readers := map[*Node][]frontEnd{}
		for _, n := range nodes {
			// A client finds a node that is not its seed only through the cluster. The late one first connects offline.
			connected := w.native[n]
			if n.Role == membership.RoleFollower { // whose client may have seen a write that n lacks
				connected = w.newNativeFrontEnd("reader", n.Site, n)
			}
			for _, f := range []*nativeFrontEnd{w.native[n], connected} {
				w.WaitUntil("the "+f.String()+" connects", func(ctx context.Context) error {
					_, err := f.client.GetLogIndex(ctx)
					return err
				})
			}
			late := w.newNativeFrontEnd("late-client", n.Site, n, func(config *client.Config) {
				config.Seeds = append(config.Seeds, client.Seed{Key: n.Key, Role: n.Role, Addresses: []string{n.Host.Address()}})
			})
			readers[n] = []frontEnd{connected, late, w.etcd[n]}
			defer w.Isolate(netproxy.Hosts(n.Host, w.native[n].host, connected.host, late.host))()
		}
		logIndex := w.WaitForWrites()
		w.Sleep(100 * time.Millisecond)
		ForEach(w.Run, nodes, func(n *Node) { checkOfflineReads(w, n, readers[n], logIndex) })
		checkOfflineWriter(w, nodes[0], logIndex)
		w.KillNodes(nodes...)
		w.StartNodes(nodes...)
		ForEach(w.Run, nodes, func(n *Node) { checkOfflineReads(w, n, readers[n], logIndex) })
		checkOfflineWriter(w, nodes[0], logIndex)
	})
}

// checkOfflineWriter lets a local read of a follower fail only because it lacks a write that its client has seen.
func checkOfflineWriter(w *workloads, follower *Node, missedIndex uint64) {
	writer := w.native[follower]
	local := history.Request{Kind: history.LocalRead, Key: getRegisterKey(0), Node: follower.Name}
	err := w.executeRecorded(w.Context, recoveryTimeout, writer, local).Err
	if err == nil {
		return // the writer's observer has checked the index
	}
	behind, _ := errors.AsType[*client.Error](err)
	if !errors.Is(err, client.ErrBehind) || behind.NodeIndex >= behind.MinIndex || behind.MinIndex > missedIndex {
		w.Failf(history.CheckClientOrder, "the offline read of the %v returned the error %v", writer, err)
	}
}

func checkOfflineReads(w *workloads, n *Node, readers []frontEnd, missedIndex uint64) {
	local := history.Request{Kind: history.LocalRead, Key: getRegisterKey(0), Node: n.Name}
	linearizable, bounded, withMinIndex := local, local, local
	linearizable.Kind, bounded.MaxStaleness, withMinIndex.MinIndex = history.Read, 50*time.Millisecond, missedIndex
	for _, f := range readers {
		w.WaitUntil("the "+f.String()+" reads offline", func(ctx context.Context) error { return w.executeRecorded(ctx, attemptTimeout, f, local).Err })
		if _, err := f.execute(w.Context, transaction{key: getRegisterKey(1), isLocal: true}); n.Role == membership.RoleLeaf && !errors.Is(err, client.ErrNotHeld) {
			w.Failf("grant", "the offline read of a key that %s does not hold, through the %v, returned the error %v", n.Name, f, err)
		}
	}
	// The history reports an answer to any of these as stale.
	ForEach(w.Run, []history.Request{linearizable, bounded, withMinIndex}, func(request history.Request) {
		w.executeRecorded(w.Context, attemptTimeout, w.native[n], request)
	})
}
