package chaos

import (
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name: "skewed-sites",
		Description: "delay the appends to one site and the acknowledgements to the leader, " +
			"and read each acknowledged write at once in every site",
		Duration: 12 * time.Second,
		Run:      runSkewedSites,
	})
}

// skewDelay is several round trips, and half an election timeout. On a
// network without it, a stale read hides behind its own round trip.
const skewDelay = 150 * time.Millisecond

func runSkewedSites(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 1, Leaves: 1, HasFaultyDisks: true, ConfigureNode: grantFollowerWrites})
	r.StartLoad(r.Size.WriteRate)
	w := r.newWorkloads()
	var writers, readers []frontEnd
	var rounds []func()
	for _, site := range devcluster.Sites {
		nearest := r.newNativeFrontEnd("client-in-"+site, site, nil)
		writers, readers = append(writers, nearest), append(readers, nearest)
		rounds = append(rounds, func() { readAcrossSites(w, site, writers, readers) })
	}
	for _, n := range w.replicas {
		readers = append(readers, w.native[n], w.etcd[n])
	}
	writers = append(writers, w.etcdWriters...)
	replaceFirstLeader(r)
	for round := range Rounds(r, rounds...) {
		round()
	}
}

// skewLeader lets the other sites acknowledge writes whose commit neither leader nor site knows.
func skewLeader(r *Run, leader *Node, site string) (heal func()) {
	others := Exclude(r.GetVoters(), leader)
	delayed := slices.DeleteFunc(slices.Clone(others), func(n *Node) bool { return n.Site != site })
	healNetwork := r.AddRules(
		netproxy.Rule{From: SelectNodes(leader), To: SelectNodes(delayed...), Delay: skewDelay},
		netproxy.Rule{From: SelectNodes(others...), To: SelectNodes(leader), Delay: skewDelay},
	)
	// Otherwise the leader would apply a write before any quorum could confirm a later read.
	healDisk := r.SetDiskFaults(faultfs.Faults{SyncDelay: 3 * skewDelay / 2}, leader)
	return func() {
		healDisk()
		healNetwork()
	}
}

// replaceFirstLeader returns once a leader that is slower than a skewed one has
// handed over. A successor that is slow from the start, but no slower, stays.
func replaceFirstLeader(r *Run) {
	const syncDelay = 3 * skewDelay
	leader := r.WaitForLeader()
	r.RunPhase(Phase{Name: "slow the syncs of " + leader.Name + " until it hands over", AllowsHandover: true}, func() {
		defer r.SetDiskFaults(faultfs.Faults{SyncDelay: syncDelay}, leader)()
		r.WaitForStatus(leader, "hands over", func(status node.Status) bool { return !status.IsLeader })
	})
}

func readAcrossSites(w *workloads, site string, writers, readers []frontEnd) {
	const duration = 3 * time.Second
	leader := w.WaitForLeader()
	w.RunPhase(Phase{Name: "delay the appends to site " + site + " and the acknowledgements"}, func() {
		defer skewLeader(w.Run, leader, site)()
		checkedCount := 0
		for deadline := w.Now() + duration; w.Now() < deadline; {
			if readAfterWrite(w, drawItem(w.Random, writers), readers) {
				checkedCount++
			}
		}
		if checkedCount == 0 {
			w.Failf("progress", "no write was acknowledged within %v", duration)
		}
	})
}

// readAfterWrite reports whether the write was acknowledged. It uses a new key, because the
// linearizability search is exponential in the concurrent operations on a key that the load writes too.
func readAfterWrite(w *workloads, writer frontEnd, readers []frontEnd) bool {
	put := NewInsert()
	if w.executeRecorded(w.Context, 2*attemptTimeout, writer, put).Err != nil {
		return false
	}
	ForEach(w.Run, readers, func(reader frontEnd) {
		result := w.executeRecorded(w.Context, 2*attemptTimeout, reader, history.Request{Kind: history.Read, Key: put.Key})
		if result.Err == nil && result.Observed.WriteID != put.WriteID {
			w.Failf(history.CheckLinearizable, "the %v read %q at log index %d, without the acknowledged put of the %v",
				reader, put.Key, result.LogIndex, writer)
		}
	})
	return true
}
