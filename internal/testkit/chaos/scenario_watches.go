package chaos

import (
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/history"
)

func init() {
	register(Scenario{
		Name:        "watches",
		Description: "watch voters, followers and leaves through both front ends across failover, restarts, roaming, slow readers, compaction and snapshot installs",
		Duration:    time.Second,
		Run:         runWatches,
	})
}

// archiveName is the one node that keeps its whole log.
const archiveName = "follower-2"

func runWatches(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2, ConfigureNode: func(member *membership.Member, config *node.Config) {
		grantGroupPrefix(member, config)
		if grantFollowerWrites(member, config); member.Name != archiveName {
			config.RetentionBytes, config.HistoryChanges = smallRetentionBytes, 8192
		}
	}})
	r.StartLoad(storageWriteRate)
	r.StartDeletes()
	w := r.newWorkloads()
	roaming := w.startWatches()
	w.startLocks()
	w.startTransactions(localReadInterval)
	w.requireCounts("watch_compactions")
	for round := range Rounds(r,
		func() {
			failLeaderOfWatches(w, "kill", func(n *Node) func() { r.KillNodes(n); return func() { r.StartNodes(n) } })
		},
		func() { failLeaderOfWatches(w, "pause", r.Pause) },
		func() {
			failLeaderOfWatches(w, "cut off", func(n *Node) func() { return r.Isolate(w.selectWithClients(n)) })
		},
		func() { moveWatchers(w, roaming) },
		func() { stopReadingWatches(w) },
		func() { installSnapshotsUnderWatches(w) },
	) {
		round()
		r.WaitForCatchUp(r.GetReplicas()...)
		w.waitForWatchers()
	}
}

// forbidCompactions returns a function that reports each of watchers that has met a compaction since this call.
func (w *workloads) forbidCompactions(watchers ...*watcher) (check func()) {
	counts := make([]uint64, len(watchers))
	for index, watcher := range watchers {
		counts[index] = watcher.compactionCount.Load()
	}
	return func() {
		w.waitForWatchers()
		for index, watcher := range watchers {
			if watcher.compactionCount.Load() != counts[index] {
				w.Failf(history.CheckWatch, "%s ended as compacted, although its node retains the log, in: %s",
					watcher.name, w.terms.phaseName)
			}
		}
	}
}

func failLeaderOfWatches(w *workloads, faultName string, inject func(*Node) (heal func())) {
	leader := w.WaitForLeader()
	w.RunPhase(Phase{Name: faultName + " the leader " + leader.Name, CausesElection: true, AllowsErrors: true}, func() {
		heal := inject(leader)
		w.WaitForWrites()
		w.Sleep(time.Second)
		heal()
	})
}

func moveWatchers(w *workloads, roaming *nativeFrontEnd) {
	w.RunPhase(Phase{Name: "move every watcher and read-only node, then restart those nodes"}, func() {
		check, nodes := w.forbidCompactions(w.watchers...), w.GetReadOnlyNodes()
		roaming.host.Roam()
		for _, f := range w.native {
			f.host.Roam()
		}
		for _, n := range nodes {
			n.Host.Roam()
			w.Must(n.AnnounceAddress())
		}
		w.waitForWatchers()
		w.KillNodes(nodes...)
		w.StartNodes(nodes...)
		check()
	})
}

// stopReadingWatches writes four times the retention limit while watchers of all keys read nothing.
func stopReadingWatches(w *workloads) {
	archive := w.Cluster.FindByName(archiveName)
	var slow []*watcher
	for _, n := range []*Node{archive, w.Cluster.FindByName("follower-1"), w.WaitForLeader()} {
		// Each has a connection of its own, and a stream that fills.
		slow = append(slow, w.startWatcher("", n, w.newNativeFrontEnd("slow-reader", n.Site, n)), w.startWatcher(hotPrefix, n, w.newEtcdFrontEnd(n)))
	}
	w.waitForWatchers()
	w.RunPhase(Phase{Name: "stop reading watches through a compaction"}, func() {
		check, all := w.forbidCompactions(slow[:2]...), w.watchers
		func() {
			for _, watcher := range slow {
				watcher.readLock.Lock()
				defer watcher.readLock.Unlock()
			}
			overwriteHotKeys(w.Run, 4*smallRetentionBytes)
			w.Sleep(time.Second)
			w.watchers = all[:len(all)-len(slow)]
			w.waitForWatchers() // the others are not delayed
			w.watchers = all
		}()
		check()
	})
}

// installSnapshotsUnderWatches keeps nodes and their watchers offline until every upstream has compacted its log.
func installSnapshotsUnderWatches(w *workloads) {
	archive := w.Cluster.FindByName(archiveName)
	nodes := []*Node{w.DrawNonLeaders()[0], w.Cluster.FindByName("follower-1"), w.Cluster.FindByName("leaf-1")}
	w.RunPhase(Phase{Name: formatNames(nodes) + " install a snapshot under their watches"}, func() {
		countInstalls, heal := w.watchLog(logSnapshotInstalled, nodes...), w.Isolate(w.selectWithClients(nodes...))
		w.KillNodes(archive)
		overwriteHotKeys(w.Run, 4*smallRetentionBytes)
		w.Sleep(time.Second)
		heal()
		w.WaitForCatchUp(nodes...)
		w.CompareReplicas(nodes...)
		w.StartNodes(archive)
		w.addCount("snapshot_installs", countInstalls())
	})
}
