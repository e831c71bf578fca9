package chaos

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "snapshot-contention",
		Description: "a snapshot, direct or relayed, saturates a slow link with a 2 s queue that carries all of the leader's replication",
		Duration:    time.Second,
		Run:         runSnapshotContention,
	})
}

// The link, not the machine, bounds this scenario, so it has one size.
const (
	contendedBitsPerSecond = 40_000_000
	contendedQueueDepth    = 2 * time.Second
	contendedWriteRate     = 200
	contendedSnapshotBytes = 40 << 20
	minLinkUtilization     = 0.85
	// maxResumedBytesRatio allows for the log that follows the snapshot, but not for starting again at the halfway point.
	maxResumedBytesRatio = 1.3
	// maxBurstBytesRatio allows for the load, but not for appends that are sent again on another path.
	maxBurstBytesRatio = 1.6
)

// A heartbeat's round trip is its base plus the delay of the link's queue.
var heartbeatQueueing = Limit{Name: "queueing delay of heartbeats behind a snapshot", P99: 50 * time.Millisecond}

type snapshotTransfer struct {
	name         string
	drawReceiver func() *Node
	isCutHalfway bool
}

func runSnapshotContention(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2})
	direct, relayed := r.Cluster.FindByName("follower-1"), r.Cluster.FindByName("follower-2")
	r.Preload("bulk/", contendedSnapshotBytes)
	r.WaitForCatchUp(r.GetReplicas()...)
	r.StartLoad(contendedWriteRate)
	for transfer := range Rounds(r,
		snapshotTransfer{name: "direct", drawReceiver: func() *Node { return direct }},
		snapshotTransfer{name: "relayed", drawReceiver: func() *Node { return relayed }},
		snapshotTransfer{name: "voter", drawReceiver: func() *Node { return r.DrawNonLeaders()[0] }},
		snapshotTransfer{name: "resumed", drawReceiver: func() *Node { return direct }, isCutHalfway: true},
	) {
		receiver := transfer.drawReceiver()
		r.RunSteadyPhase(fmt.Sprintf("%s snapshot to %s", transfer.name, receiver.Name), func() { contendForLink(r, transfer, receiver) })
	}
	overloadLink(r)
}

// overloadLink saturates the leader's link with appends, which are not paced. The
// router's queue is short, so the backlog is in the data connections' own buffers.
func overloadLink(r *Run) {
	const queueDepth, burstBytes = 50 * time.Millisecond, 4 << 20
	for _, voter := range r.GetVoters() {
		// An erased voter copies the old log too, and those bytes are not appends.
		r.WaitForStatus(voter, "the backfill ends", func(status node.Status) bool { return status.Backfill.IsComplete })
	}
	leader := r.WaitForLeader()
	defer r.AddRules(netproxy.Rule{
		From: SelectNodes(leader), To: SelectNodes(r.Cluster.Nodes...), Link: netproxy.NewLink(contendedBitsPerSecond, queueDepth),
	})()
	receivers := Exclude(r.GetVoters(), leader)
	getMeanReceivedBytes := func() (mean float64) {
		for _, receiver := range receivers {
			mean += float64(receiver.Host.ReceivedBytes()) / float64(len(receivers))
		}
		return mean
	}
	r.RunPhase(Phase{Name: "appends above the rate of the leader's link", AckGap: Limit{Name: "ack gap on an overloaded link"}}, func() {
		initialBytes := getMeanReceivedBytes()
		r.Preload("burst/", burstBytes)
		r.WaitForCatchUp(r.GetVoters()...)
		if ratio := (getMeanReceivedBytes() - initialBytes) / burstBytes; ratio > maxBurstBytesRatio {
			r.Failf("resent-appends", "the voters received %.2f times the burst's size, above the limit of %.2f", ratio, maxBurstBytesRatio)
		}
	})
}

// contendForLink sends everything that the leader replicates, and everything that
// the receiver gets, through one queue. No quorum and no relay avoids it.
func contendForLink(r *Run, transfer snapshotTransfer, receiver *Node) {
	link := netproxy.NewLink(contendedBitsPerSecond, contendedQueueDepth)
	peers := Exclude(slices.Concat(r.GetVoters(), r.GetNodes(membership.RoleRelay)), receiver)
	defer r.AddRules(
		netproxy.Rule{From: SelectNodes(r.WaitForLeader()), To: SelectNodes(peers...), Link: link},
		netproxy.Rule{From: netproxy.AnyHost, To: SelectNodes(receiver), Link: link},
	)()
	r.EraseDisk(receiver)
	initialBytes := receiver.Host.ReceivedBytes()
	getProgress := func() float64 { return float64(receiver.Host.ReceivedBytes()-initialBytes) / contendedSnapshotBytes }
	waitForProgress := func(share float64) (at time.Duration, deliveredBytes float64) {
		r.WaitUntil(fmt.Sprintf("%s has %.0f%% of the snapshot", receiver.Name, 100*share), func(context.Context) error {
			now := r.Now()
			r.AddSample(heartbeatQueueing, history.Interval{Start: now, End: now + link.QueueDelay()})
			if progress := getProgress(); progress < share {
				return fmt.Errorf("it has %.0f%%", 100*progress)
			}
			return nil
		})
		return r.Now(), float64(link.SentBytes()) - link.QueueDelay().Seconds()*contendedBitsPerSecond/8
	}

	r.StartNodes(receiver)
	start, startBytes := waitForProgress(0.02)
	if transfer.isCutHalfway {
		waitForProgress(0.25)
		resume := r.Pause(receiver) // a stalled reader must hold up nothing else
		r.Sleep(time.Second)
		resume()
		waitForProgress(0.5)
		receiver.Host.Roam()
		r.Must(receiver.AnnounceAddress())
	}
	end, endBytes := waitForProgress(0.98)
	r.WaitForCatchUp(receiver)

	if ratio := getProgress(); ratio > maxResumedBytesRatio {
		r.Failf("snapshot-restart", "%s received %.2f times the snapshot's size, above the limit of %.2f", receiver.Name, ratio, maxResumedBytesRatio)
	}
	if !transfer.isCutHalfway {
		busyTime := time.Duration((endBytes - startBytes) * 8 / contendedBitsPerSecond * float64(time.Second))
		r.SetFigure("link_utilization_"+transfer.name, math.Round(100*busyTime.Seconds()/(end-start).Seconds())/100)
		r.Measure(Limit{Name: transfer.name + " snapshot, until the receiver is ready"}, start)
		r.AddSample(Limit{
			Name: transfer.name + " snapshot, against 85% of the link rate", Max: time.Duration(float64(busyTime) / minLinkUtilization).Round(time.Millisecond),
		}, history.Interval{Start: start, End: end})
	}
}
