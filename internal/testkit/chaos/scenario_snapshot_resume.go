package chaos

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/tools/netproxy"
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
	// maxRepeatedBytes is what one interruption may cost: chunks in flight, and chunks not yet synced.
	maxRepeatedBytes = 4 << 20
)

type snapshotInterruption struct {
	name   string
	inject func(receiver, sender *Node)
}

func runSnapshotResume(r *Run) {
	r.BuildPeerlog()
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
	interruptions := Shuffle(r, listSnapshotInterruptions(r, writtenBytes))
	stepBytes := int64(resumedSnapshotBytes / (len(interruptions) + 3))
	// waitForTransfer returns once stepBytes more have arrived, so the progress is that of a resumed stream.
	// Chunks that wait behind a slow sync are not lost, so an excess must persist for two more steps.
	waitForTransfer := func(doneBytes int64) (status node.Status, lostBytes int64) {
		startBytes := receiver.Host.ReceivedBytes()
		status = r.WaitForStatus(receiver, "receives more of the snapshot", func(status node.Status) bool {
			receivedBytes := receiver.Host.ReceivedBytes() - startBytes
			if receivedBytes < stepBytes || !isReceivingSnapshot(status) {
				return false
			}
			lostBytes = doneBytes + receivedBytes - status.Feed.CatchUp.DoneBytes
			return lostBytes <= maxRepeatedBytes || receivedBytes >= 3*stepBytes
		})
		return status, lostBytes
	}
	before, _ := waitForTransfer(0)
	for _, interruption := range interruptions {
		sender := r.Cluster.FindByKey(before.Feed.Upstream)
		r.Logf("%s, with %+v from %s", interruption.name, *before.Feed.CatchUp, sender.Name)
		interruption.inject(receiver, sender)
		after, lostBytes := waitForTransfer(before.Feed.CatchUp.DoneBytes)
		if lostBytes > maxRepeatedBytes {
			r.Failf("snapshot-restart", "%s: %s had %d bytes before, and repeated %d", interruption.name, receiver.Name, before.Feed.CatchUp.DoneBytes, lostBytes)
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
	if count := countInstalls(); count != 1 || receivedBytes > neededBytes+int64(len(interruptions))*maxRepeatedBytes {
		r.Failf("snapshot-loop", "%s installed %d snapshots and received %d bytes; expected 1, and about %d bytes", receiver.Name, count, receivedBytes, neededBytes)
	}
}

// waitForCompaction waits until the incompressible writtenBytes exceed twice the retention limit and
// the log of some voter. Only a sender that holds its log for the transfer can resume it then.
func waitForCompaction(r *Run, writtenBytes *atomic.Int64, voters []*Node) {
	r.WaitUntil("the log is compacted past the start of the snapshot", func(context.Context) error {
		byteCount := writtenBytes.Load()
		if byteCount < 2*smallRetentionBytes || !slices.ContainsFunc(voters, func(n *Node) bool { return r.GetStatus(n).LogBytes < byteCount }) {
			return fmt.Errorf("%d bytes were written since the transfer began", byteCount)
		}
		return nil
	})
}

func listSnapshotInterruptions(r *Run, writtenBytes *atomic.Int64) []snapshotInterruption {
	restartGracefully := func(n *Node) {
		start := r.Now()
		r.Must(n.Stop())
		r.Measure(normalShutdown, start)
		r.StartNodes(n)
	}
	return []snapshotInterruption{
		{name: "cut the link", inject: func(receiver, _ *Node) {
			defer r.Isolate(SelectNodes(receiver))()
			r.Sleep(3 * time.Second)
			waitForCompaction(r, writtenBytes, Exclude(r.GetVoters(), receiver))
		}},
		{name: "change the receiver's address", inject: func(receiver, _ *Node) {
			receiver.Host.Roam()
			r.Must(receiver.AnnounceAddress())
		}},
		{name: "shut down the receiver", inject: func(receiver, _ *Node) { restartGracefully(receiver) }},
		{name: "shut down the sender", inject: func(_, sender *Node) { restartGracefully(sender) }},
		{name: "kill the sender", inject: func(_, sender *Node) { r.Must(sender.Restart()) }},
		{name: "cut the receiver's power", inject: func(receiver, _ *Node) {
			r.CutPower(receiver)
			r.StartNodes(receiver)
		}},
		{name: "fill the receiver's disk", inject: func(receiver, _ *Node) {
			defer r.SetDiskFaults(faultfs.Faults{IsFull: true}, receiver)()
			r.expectReport(receiver, syscall.ENOSPC.Error())
			if receiver.Role != membership.RoleVoter {
				r.WaitUntil("peerlog status shows the full disk", func(context.Context) error {
					if result := r.tryCommand("status"); !strings.Contains(result.stdout, syscall.ENOSPC.Error()) {
						return fmt.Errorf("peerlog status: %v", result)
					}
					return nil
				})
			}
		}},
	}
}

// starveSnapshot expects the receiver to say that it cannot catch up, and to do so once the link is fast.
func starveSnapshot(r *Run, receiver *Node) {
	const slowBitsPerSecond = overwriteBytesPerSecond * 8 / 3
	const minResumedBytes = 5 << 19 // more than the one chunk that a restarted snapshot begins with
	// A sender may hold twice the state's size of log for a transfer.
	const maxHeldBytes = 2*smallRetentionBytes + 2*(resumedSnapshotBytes+smallRetentionBytes)
	heal := limitInboundRate(r, receiver, slowBitsPerSecond)
	_, stopOverwriting := startOverwriting(r, overwriteBytesPerSecond)
	r.EraseDisk(receiver)
	r.StartNodes(receiver)
	start := r.Now()
	r.WaitForStatus(receiver, "reports that its link is too slow", func(status node.Status) bool {
		return isReceivingSnapshot(status) && status.Feed.CatchUp.IsTooSlow
	})
	r.Measure(Limit{Name: "a link is reported as too slow", Max: 30 * time.Second}, start)
	// This stream has never ended, so only a sync in mid-stream can have saved its progress.
	oldBytes := r.WaitForStatus(receiver, "receives more than it may repeat", func(status node.Status) bool {
		return isReceivingSnapshot(status) && status.Feed.CatchUp.DoneBytes > maxRepeatedBytes+minResumedBytes
	}).Feed.CatchUp.DoneBytes
	r.CutPower(receiver)
	r.StartNodes(receiver)
	status := r.WaitForStatus(receiver, "resumes the snapshot", isReceivingSnapshot)
	if status.Feed.CatchUp.DoneBytes < oldBytes-maxRepeatedBytes {
		r.Failf("snapshot-restart", "%s resumed at %d bytes after a power loss, but had %d before it", receiver.Name, status.Feed.CatchUp.DoneBytes, oldBytes)
	}
	stopOverwriting()
	overwriteHotKeys(r, maxHeldBytes+2*smallRetentionBytes)
	sender := r.Cluster.FindByKey(status.Feed.Upstream)
	r.WaitForStatus(sender, "bounds the log that it holds", func(status node.Status) bool { return status.LogBytes <= maxHeldBytes })
	heal()
	r.WaitForCatchUp(receiver)
}
