package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "shutdown-race",
		Description: "SIGTERM or step down with 5,000 writes in flight, also with a stuck disk, peer or relay; then cut the power of every voter",
		Duration:    20 * time.Second,
		Run:         runShutdownRace,
	})
}

const (
	inFlightWriteCount = 5000
	// raceSyncDelay widens the window in which a write is in the log but not on disk.
	raceSyncDelay = 25 * time.Millisecond
)

var (
	normalShutdown = Limit{Name: "exit after SIGTERM", Max: 2 * time.Second}
	stuckShutdown  = Limit{Name: "exit after SIGTERM with a stuck disk, peer or relay", Max: 10 * time.Second}
)

// shutdownRace is one way to end a leadership or a process while a burst is in flight.
type shutdownRace struct {
	name string
	// keepsLeader makes an election before the power cut a violation.
	keepsLeader bool
	inject      func(leader *Node, writes *burst)
}

func runShutdownRace(r *Run) {
	r.StartCluster(ClusterOptions{Leaves: 1, HasFaultyDisks: true})
	r.StartLoad(r.Size.FleetWriteRate)
	voters := r.GetVoters()
	for race := range Rounds(r, listShutdownRaces(r)...) {
		r.SetDiskFaults(faultfs.Faults{SyncDelay: raceSyncDelay}, voters...)
		leader := r.WaitForLeader()
		stream := r.OpenNodeStream(leader)
		var writes *burst
		r.RunPhase(Phase{Name: race.name, CausesElection: !race.keepsLeader, AllowsErrors: true}, func() {
			writes = startBurst(r, stream)
			r.Sleep(r.DrawDuration(0, 150*time.Millisecond))
			race.inject(leader, writes)
		})
		r.RunPhase(Phase{Name: "cut the power of every voter", CausesElection: true, AllowsErrors: true}, func() {
			// Whatever is acknowledged while no sync completes is lost in the cut.
			r.SetDiskFaults(faultfs.Faults{StallSyncs: true}, voters...)
			r.Sleep(r.DrawDuration(0, electionTimeout))
			r.CutPower(voters...)
			stream.Close()
			r.SetDiskFaults(faultfs.Faults{}, voters...)
			r.StartNodes(r.Cluster.Nodes...)
			r.WaitForCatchUp(voters...)
		})
		r.Logf("the burst had %d writes acknowledged, %d answered with an error and %d with no reply", writes.acknowledgedCount.Load(), writes.failedCount.Load(), writes.noReplyCount.Load())
	}
}

func listShutdownRaces(r *Run) []shutdownRace {
	terminate := func(n *Node, limit Limit, writes *burst) {
		writes.stop()
		start := r.Now()
		// With a stuck disk the exit code is not 0, and an overrun shows in the sample.
		if err := n.Stop(); err != nil && limit == normalShutdown {
			r.Failf("shutdown", "%v", err)
		}
		r.Measure(limit, start)
		writes.waitForAnswers(r)
	}
	stallDisk := func(n *Node) {
		r.SetDiskFaults(faultfs.Faults{StallSyncs: true, StallWrites: r.Random.IntN(2) == 0}, n)
		r.Sleep(r.DrawDuration(2*faultfs.PollInterval, 100*time.Millisecond))
	}
	return []shutdownRace{
		{"SIGTERM the leader", false, func(leader *Node, writes *burst) { terminate(leader, normalShutdown, writes) }},
		{"SIGTERM a non-leader", true, func(_ *Node, writes *burst) { terminate(r.DrawNonLeaders()[0], normalShutdown, writes) }},
		{"SIGTERM every voter", false, func(_ *Node, writes *burst) {
			ForEach(r, r.GetVoters(), func(n *Node) { terminate(n, stuckShutdown, writes) })
			r.StartNodes(r.GetVoters()...) // the phase ends with a leader
		}},
		{"SIGTERM the leader, whose disk is stuck", false, func(leader *Node, writes *burst) {
			stallDisk(leader)
			terminate(leader, stuckShutdown, writes)
		}},
		{"SIGTERM a non-leader whose disk is stuck", true, func(_ *Node, writes *burst) {
			voter := r.DrawNonLeaders()[0]
			stallDisk(voter)
			terminate(voter, stuckShutdown, writes)
		}},
		{"SIGTERM the leader while the relays and most voters are paused", false, func(leader *Node, writes *burst) {
			for _, n := range append(r.DrawNonLeaders()[:4], r.GetNodes(membership.RoleRelay)...) {
				defer r.Pause(n)()
			}
			terminate(leader, stuckShutdown, writes)
		}},
		{"do nothing before the power cut", true, func(*Node, *burst) {}},
		{"hand over the leadership", false, func(_ *Node, writes *burst) {
			r.Must(r.Admin.MoveLeader(r.Context, ""))
			writes.stop()
			writes.waitForAnswers(r)
		}},
		{"depose the leader and overwrite its uncommitted entries", false, func(leader *Node, writes *burst) {
			heal := r.Isolate(netproxy.Hosts(leader.Host, writes.stream.Host))
			r.Sleep(electionTimeout / 2) // refills the window with writes that no other voter has
			writes.stop()
			r.WaitForWrites()
			heal()
			r.WaitUntil("the deposed leader is ready", func(ctx context.Context) error { return devcluster.WaitUntilReady(ctx, leader) })
			writes.waitForAnswers(r)
		}},
	}
}

// burst keeps inFlightWriteCount writes in flight at one node, with no retries.
type burst struct {
	stream *NodeStream
	slots  chan struct{} // holds one element for each write in flight
	// stop ends the sending. It is safe to call more than once.
	stop                                         func()
	acknowledgedCount, failedCount, noReplyCount atomic.Int64
}

// startBurst returns once the first inFlightWriteCount writes are sent.
func startBurst(r *Run, stream *NodeStream) *burst {
	ctx, cancel := context.WithCancel(r.taskContext)
	b := &burst{stream: stream, slots: make(chan struct{}, inFlightWriteCount), stop: cancel}
	isFull := make(chan struct{})
	r.Go(func(context.Context) {
		markFull := sync.OnceFunc(func() { close(isFull) })
		defer markFull()
		for sentCount := 1; ctx.Err() == nil; sentCount++ {
			select {
			case b.slots <- struct{}{}:
				stream.SubmitRecorded(NewInsert(), b.countResult)
			case <-ctx.Done():
			}
			if sentCount == inFlightWriteCount {
				markFull()
			}
		}
	})
	<-isFull
	return b
}

// countResult stops the burst at the first error, because refusals come back too fast to refill.
func (b *burst) countResult(result history.Result) {
	switch {
	case result.Err == nil:
		b.acknowledgedCount.Add(1)
	case errors.Is(result.Err, ErrNoReply):
		b.noReplyCount.Add(1)
	default:
		b.failedCount.Add(1)
	}
	if result.Err != nil {
		b.stop()
	}
	<-b.slots
}

func (b *burst) waitForAnswers(r *Run) {
	r.WaitUntil("every write of the burst is answered", func(context.Context) error {
		if count := len(b.slots); count > 0 {
			return fmt.Errorf("%s has not answered %d writes", b.stream.Node.Name, count)
		}
		return nil
	})
}
