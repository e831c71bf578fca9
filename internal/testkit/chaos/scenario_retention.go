package chaos

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "retention",
		Description: "overwrite many times the retention limit: disk use and memory stay flat, absent nodes get only what changed, a conflicting tail is replaced",
		Duration:    20 * time.Second,
		Run:         runRetention,
	})
}

const (
	smallRetentionBytes  = 8 << 20
	retentionStaticBytes = 16 << 20
	// hotPrefix holds hotBytes of keys that are overwritten again and again.
	hotPrefix = bulkPrefix + "hot/"
	hotBytes  = 1 << 20
	// compactingBytes exceeds the log that a leader keeps in memory, and many times the retention limit.
	compactingBytes = 64 << 20
	// maxGrowthRatio compares the peaks of the two halves of a run; segment sizes and cleaning make them differ.
	maxGrowthRatio = 1.5
)

// configureSmallRetention also shortens the history window, which otherwise takes a million changes to fill.
func configureSmallRetention(member *membership.Member, config *node.Config) {
	grantBulkPrefix(member, config)
	config.RetentionBytes, config.HistoryChanges = smallRetentionBytes, 8192
}

func runRetention(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2, ConfigureNode: configureSmallRetention})
	r.Preload(staticPrefix, retentionStaticBytes)
	r.StartLoad(storageWriteRate)
	overwriteHotKeys(r, compactingBytes)
	r.RunSteadyPhase("overwrite the same keys", func() { checkFlatUsage(r) })
	returnAfterCompaction(r)
	replaceConflictingTail(r)
}

func overwriteHotKeys(r *Run, byteCount int) {
	for range byteCount / hotBytes {
		r.Preload(hotPrefix, hotBytes)
	}
}

func checkFlatUsage(r *Run) {
	type usage struct{ diskBytes, heapBytes float64 }
	var halves [2]map[*Node]usage
	writtenBytes := 0
	for half := range halves {
		halves[half] = map[*Node]usage{}
		deadline, minBytes := r.Now()+r.options.Duration/2, writtenBytes+4*smallRetentionBytes
		for ; r.Now() < deadline || writtenBytes < minBytes; writtenBytes += 2 * hotBytes {
			overwriteHotKeys(r, 2*hotBytes)
			for _, n := range r.GetReplicas() {
				peak := halves[half][n]
				halves[half][n] = usage{
					max(peak.diskBytes, float64(r.files.measureFiles(n.DataDirectory))),
					// The collector's goal is twice the live heap. The index is outside the heap.
					max(peak.heapBytes, r.getMetric(n, "go_memstats_next_gc_bytes")/2+r.getMetric(n, "peerlog_store_index_bytes")),
				}
			}
		}
	}
	// The load's inserts are live data, which cleaning may store twice.
	insertedBytes := 2 * 0.15 * storageWriteRate * valueBytes * (r.Now() - r.load.interval.Start).Seconds()
	// Caches and queues are bounded, but are still filling in a short run.
	const cacheBytes = 128 << 20
	stateBytes := retentionStaticBytes + hotBytes + insertedBytes/2
	var peakDiskBytes float64
	for n, last := range halves[1] {
		first, maxDiskBytes := halves[0][n], 2*smallRetentionBytes+2*stateBytes
		peakDiskBytes = max(peakDiskBytes, last.diskBytes)
		if last.diskBytes > min(maxDiskBytes, maxGrowthRatio*first.diskBytes+insertedBytes) {
			r.Failf("disk-use", "%s peaked at %.0f bytes in the first half and %.0f in the second; the limits are a ratio of %v and %.0f bytes", n.Name, first.diskBytes, last.diskBytes, maxGrowthRatio, maxDiskBytes)
		}
		if last.heapBytes > first.heapBytes+cacheBytes+insertedBytes {
			r.Failf("memory", "the live memory of %s peaked at %.0f bytes in the first half and %.0f in the second", n.Name, first.heapBytes, last.heapBytes)
		}
	}
	r.SetFigure("overwritten_mib", writtenBytes>>20)
	r.SetFigure("peak_data_directory_mib", int(peakDiskBytes)>>20)
}

// returnAfterCompaction keeps a node of each role away until the log has passed it.
func returnAfterCompaction(r *Run) {
	nodes := []*Node{r.DrawNonLeaders()[0], r.Cluster.FindByName("follower-1"), r.Cluster.FindByName("leaf-1")}
	r.RunPhase(Phase{Name: formatNames(nodes) + " return after a compaction", AckGap: degradedAckGap}, func() {
		r.KillNodes(nodes...)
		overwriteHotKeys(r, compactingBytes)
		r.Sleep(time.Second)
		for _, n := range nodes { // one at a time, so that none forwards to another
			countInstalls, initialBytes := r.watchLog(logSnapshotInstalled, n), n.Host.ReceivedBytes()
			r.StartNodes(n)
			r.WaitForCatchUp(n)
			receivedBytes := n.Host.ReceivedBytes() - initialBytes
			r.SetFigure(fmt.Sprintf("kib_received_by_returning_%s", n.Role), receivedBytes>>10)
			if count := countInstalls(); count != 1 || receivedBytes > retentionStaticBytes/2 {
				r.Failf("snapshot-delta", "%s installed %d snapshots and received %d bytes; expected 1, without the %d bytes that it had", n.Name, count, receivedBytes, retentionStaticBytes)
			}
		}
	})
}

// replaceConflictingTail lets an isolated leader log entries that never commit, and compacts the new leader's log past them.
func replaceConflictingTail(r *Run) {
	deposed := r.WaitForLeader()
	stream := r.OpenNodeStream(deposed)
	countInstalls := r.watchLog(logSnapshotInstalled, deposed)
	var heal func()
	r.RunPhase(Phase{Name: "isolate " + deposed.Name + " with an uncommitted tail", AckGap: FailoverAckGap, CausesElection: true}, func() {
		heal = r.Isolate(netproxy.Hosts(deposed.Host, stream.Host))
		writes := startBurst(r, stream)
		r.WaitForWrites()
		writes.stop()
		writes.waitForAnswers(r)
	})
	r.RunSteadyPhase("compact, and let "+deposed.Name+" return", func() {
		overwriteHotKeys(r, compactingBytes)
		r.Sleep(time.Second)
		heal()
		r.WaitForCatchUp(deposed)
		overwriteHotKeys(r, smallRetentionBytes)
		r.WaitForCatchUp(deposed)
	})
	if count := countInstalls(); count != 1 {
		r.Failf("snapshot-loop", "%s installed %d snapshots to replace its tail, expected 1", deposed.Name, count)
	}
	r.moveLeader(deposed)
}

// startOverwriting overwrites the hot keys at about bytesPerSecond until stop is called.
func startOverwriting(r *Run, bytesPerSecond int) (writtenBytes *atomic.Int64, stop func()) {
	const stepBytes = 256 << 10
	writtenBytes = new(atomic.Int64)
	ctx, cancel := context.WithCancel(r.taskContext)
	random := newSources(r, 1)[0]
	r.Go(func(context.Context) {
		for start := time.Now(); sleepUntilDone(ctx, time.Duration(writtenBytes.Load())*time.Second/time.Duration(bytesPerSecond)-time.Since(start)); {
			// The recorded load is what shows whether writes fail.
			_ = r.writeRandomValues(random, hotPrefix, writtenBytes.Load()%hotBytes/valueBytes, stepBytes/valueBytes)
			writtenBytes.Add(stepBytes)
		}
	})
	return writtenBytes, cancel
}
