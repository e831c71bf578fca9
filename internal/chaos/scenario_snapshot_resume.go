package chaos

import (
	"fmt"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/delvane/peerlog/internal/faultfs"
	"github.com/delvane/peerlog/internal/netproxy"
	"github.com/delvane/peerlog/internal/node"
)

func init() {
	register(Scenario{
		Name:        "snapshot-resume",
		Description: "interrupt a snapshot to a voter and a follower by a cut, an address change, a full disk and restarts of both ends, across compactions; then a link that is too slow",
		Duration:    time.Second,
		Run:         runSnapshotResume,
	})
}

const (
	resumedSnapshotBytes = 64 << 20
	resumedBitsPerSecond = 80_000_000
	// overwriteBytesPerSecond moves the log through several retention limits during one transfer.
	overwriteBytesPerSecond = 1536 << 10
	// maxRepeatedBytes is what one interruption may cost in chunks that were in flight.
	maxRepeatedBytes = 4 << 20
	// stagingSyncInterval is how often a receiver syncs what it has, besides at the end of each stream.
	stagingSyncInterval = 10 * time.Second
)

type snapshotInterruption struct {
	name   string
	inject func(receiver, sender *Node)
	// losesUnsynced permits the loss of what has arrived since the previous interruption.
	losesUnsynced bool
}

func runSnapshotResume(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, HasFaultyDisks: true, ConfigureNode: configureSmallRetention})
	r.Preload(staticPrefix, resumedSnapshotBytes)
	r.WaitForCatchUp(r.GetReplicas()...)
	r.StartLoad(storageWriteRate)
	follower := r.Cluster.FindByName("follower-1")
	for drawReceiver := range Rounds(r, func() *Node { return follower }, func() *Node { return r.DrawNonLeaders()[0] }) {
		receiver := drawReceiver()
		r.RunPhase(Phase{Name: "interrupt a snapshot to " + receiver.Name, AckGap: degradedAckGap}, func() { interruptSnapshot(r, receiver) })
		r.CompareReplicas(receiver)
	}
	r.RunSteadyPhase("a link slower than the writes", func() { starveSnapshot(r, follower) })
}

func limitInboundRate(r *Run, n *Node, bitsPerSecond int64) (heal func()) {
	return r.AddRules(netproxy.Rule{From: netproxy.AnyHost, To: SelectNodes(n), Link: netproxy.NewLink(bitsPerSecond, 100*time.Millisecond)})
}

func isReceivingSnapshot(status node.Status) bool {
	return status.Feed != nil && status.Feed.CatchUp != nil && status.Feed.CatchUp.TotalBytes > 0
}

func interruptSnapshot(r *Run, receiver *Node) {
	defer limitInboundRate(r, receiver, resumedBitsPerSecond)()
	writtenBytes, stopOverwriting := startOverwriting(r, overwriteBytesPerSecond)
	defer stopOverwriting()
	r.EraseDisk(receiver)
	countInstalls, initialBytes := r.watchLog(logSnapshotInstalled, receiver), receiver.Host.ReceivedBytes()
	r.StartNodes(receiver)
	// waitForTransfer returns once byteCount more bytes have arrived, so the progress is that of a resumed stream.
	waitForTransfer := func(byteCount int64) node.Status {
		targetBytes := receiver.Host.ReceivedBytes() + byteCount
		return r.WaitForStatus(receiver, "receives more of the snapshot", func(status node.Status) bool {
			return receiver.Host.ReceivedBytes() >= targetBytes && isReceivingSnapshot(status)
		})
	}
	interruptions := drawSnapshotInterruptions(r)
	stepBytes := int64(resumedSnapshotBytes / (len(interruptions) + 2))
	var syncedBytes, allowedBytes int64
	before := waitForTransfer(stepBytes)
	for _, interruption := range interruptions {
		sender := r.Cluster.FindByKey(before.Feed.Upstream)
		r.Logf("%s, with %+v from %s", interruption.name, *before.Feed.CatchUp, sender.Name)
		if !interruption.losesUnsynced {
			syncedBytes = before.Feed.CatchUp.DoneBytes
		}
		allowedBytes += before.Feed.CatchUp.DoneBytes - syncedBytes + maxRepeatedBytes
		interruption.inject(receiver, sender)
		after := waitForTransfer(stepBytes)
		if after.Feed.CatchUp.DoneBytes < syncedBytes+stepBytes-maxRepeatedBytes {
			r.Failf("snapshot-restart", "%s: %s had synced %d bytes, and has %d after receiving %d more", interruption.name, receiver.Name, syncedBytes, after.Feed.CatchUp.DoneBytes, stepBytes)
		}
		before = after
	}
	r.WaitForStatus(receiver, "reports the rate and the time left", func(status node.Status) bool {
		return isReceivingSnapshot(status) && status.Feed.CatchUp.BytesPerSecond > 0 && status.Feed.CatchUp.SecondsLeft > 0
	})
	r.WaitForCatchUp(r.GetReplicas()...)

	receivedBytes, neededBytes := receiver.Host.ReceivedBytes()-initialBytes, resumedSnapshotBytes+writtenBytes.Load()
	r.SetFigure(fmt.Sprintf("received_to_needed_ratio_%s", receiver.Role), math.Round(100*float64(receivedBytes)/float64(neededBytes))/100)
	r.SetFigure(fmt.Sprintf("retention_limits_written_during_transfer_%s", receiver.Role), writtenBytes.Load()/smallRetentionBytes)
	if count := countInstalls(); count != 1 || receivedBytes > neededBytes+allowedBytes {
		r.Failf("snapshot-loop", "%s installed %d snapshots and received %d bytes; expected 1, and about %d bytes", receiver.Name, count, receivedBytes, neededBytes)
	}
}

// drawSnapshotInterruptions never starts with one that may lose everything received so far.
func drawSnapshotInterruptions(r *Run) []snapshotInterruption {
	restartGracefully := func(n *Node) {
		start := r.Now()
		r.Must(n.Stop())
		r.Measure(normalShutdown, start)
		r.StartNodes(n)
	}
	interruptions := Shuffle(r, []snapshotInterruption{
		{name: "cut the link", inject: func(receiver, _ *Node) {
			defer r.Isolate(SelectNodes(receiver))()
			r.Sleep(3 * time.Second)
		}},
		{name: "change the receiver's address", inject: func(receiver, _ *Node) {
			receiver.Host.Roam()
			r.Must(receiver.AnnounceAddress())
		}},
		{name: "shut down the receiver", inject: func(receiver, _ *Node) { restartGracefully(receiver) }},
		{name: "shut down the sender", inject: func(_, sender *Node) { restartGracefully(sender) }},
		{name: "kill the sender", inject: func(_, sender *Node) { r.Must(sender.Restart()) }},
	})
	for _, interruption := range []snapshotInterruption{
		{name: "cut the receiver's power", losesUnsynced: true, inject: func(receiver, _ *Node) {
			r.CutPower(receiver)
			r.StartNodes(receiver)
		}},
		{name: "fill the receiver's disk", losesUnsynced: true, inject: func(receiver, _ *Node) {
			defer r.SetDiskFaults(faultfs.Faults{IsFull: true}, receiver)()
			r.expectReport(receiver, syscall.ENOSPC.Error())
		}},
	} {
		interruptions = slices.Insert(interruptions, 1+r.Random.IntN(len(interruptions)), interruption)
	}
	return interruptions
}

// starveSnapshot expects the receiver to say that it cannot catch up, and to do so once the link is fast.
func starveSnapshot(r *Run, receiver *Node) {
	const slowBitsPerSecond = overwriteBytesPerSecond * 8 / 3
	// A sender may hold twice the state's size of log for a transfer.
	const maxHeldBytes = 2*smallRetentionBytes + 2*(resumedSnapshotBytes+smallRetentionBytes)
	heal := limitInboundRate(r, receiver, slowBitsPerSecond)
	_, stopOverwriting := startOverwriting(r, overwriteBytesPerSecond)
	r.EraseDisk(receiver)
	r.StartNodes(receiver)
	start := r.Now()
	waitForProgress := func(exceededBytes int64) int64 {
		return r.WaitForStatus(receiver, "receives another chunk", func(status node.Status) bool {
			return isReceivingSnapshot(status) && status.Feed.CatchUp.DoneBytes > exceededBytes
		}).Feed.CatchUp.DoneBytes
	}
	oldBytes := waitForProgress(3 << 19) // more than the one chunk that a restarted snapshot begins with
	syncDeadline := r.Now() + stagingSyncInterval
	r.WaitForStatus(receiver, "reports that its link is too slow", func(status node.Status) bool {
		return isReceivingSnapshot(status) && status.Feed.CatchUp.IsTooSlow
	})
	r.Measure(Limit{Name: "a link is reported as too slow", Max: 30 * time.Second}, start)
	// This stream has never ended, so only the periodic sync, at the first chunk after each interval, can save its progress.
	r.Sleep(syncDeadline - r.Now())
	waitForProgress(waitForProgress(0))
	r.Sleep(time.Second)
	r.CutPower(receiver)
	r.StartNodes(receiver)
	status := r.WaitForStatus(receiver, "resumes the snapshot", isReceivingSnapshot)
	if status.Feed.CatchUp.DoneBytes < oldBytes {
		r.Failf("snapshot-restart", "%s resumed at %d bytes after a power loss, but had %d more than %v before it", receiver.Name, status.Feed.CatchUp.DoneBytes, oldBytes, stagingSyncInterval)
	}
	stopOverwriting()
	overwriteHotKeys(r, maxHeldBytes+2*smallRetentionBytes)
	sender := r.Cluster.FindByKey(status.Feed.Upstream)
	r.WaitForStatus(sender, "bounds the log that it holds", func(status node.Status) bool { return status.LogBytes <= maxHeldBytes })
	heal()
	r.WaitForCatchUp(receiver)
}
