package chaos

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "leader-changes",
		Description: "a deposed leader leads again after its entries were overwritten, and gets the acknowledgements of those; a handover fails; a candidate cannot sync its term",
		Duration:    10 * time.Second,
		Run:         runLeaderChanges,
	})
}

func runLeaderChanges(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 1, Leaves: 1, HasFaultyDisks: true})
	deliverOldAcknowledgements(r) // under load, the new log would soon pass the old one
	r.StartLoad(r.Size.WriteRate)
	for round := range Rounds(r, returnDeposedLeader, failHandover, stallCandidate) {
		round(r)
		r.WaitForCatchUp(r.GetReplicas()...)
	}
}

// returnDeposedLeader gives a leader writes that never commit, and makes the same process lead again.
func returnDeposedLeader(r *Run) {
	leader := r.WaitForLeader()
	stream := r.OpenNodeStream(leader)
	defer stream.Close()
	r.RunPhase(Phase{Name: "depose " + leader.Name + " with an uncommitted tail", CausesElection: true, AllowsErrors: true}, func() {
		heal := r.Isolate(netproxy.Hosts(leader.Host, stream.Host))
		for index := range truckCount {
			stream.SubmitRecorded(history.Request{Kind: history.Put, Key: getRegisterKey(index), WriteID: lastWriteID.Add(1)}, func(history.Result) {})
		}
		r.WaitForWrites()
		heal()
		r.WaitForCatchUp(leader)
	})
	r.moveLeader(leader)
	r.Sleep(500 * time.Millisecond)
}

// deliverOldAcknowledgements holds, behind two voters' syncs, the acknowledgements of
// entries that are then overwritten. They arrive when the same leader has new entries
// at those indexes, which only one other voter has.
func deliverOldAcknowledgements(r *Run) {
	const entryInterval = 2 * time.Millisecond
	leader, nonLeaders := r.WaitForLeader(), r.DrawNonLeaders()
	stalled, onlyReceiver := nonLeaders[:2], nonLeaders[2]
	stream := r.OpenNodeStream(leader)
	defer stream.Close()
	sendWrites := func(duration time.Duration, done func(history.Result)) {
		for deadline := r.Now() + duration; r.Now() < deadline; r.Sleep(entryInterval) {
			stream.SubmitRecorded(NewInsert(), done)
		}
	}
	r.RunPhase(Phase{Name: "deliver acknowledgements of an earlier term to " + leader.Name, CausesElection: true, AllowsErrors: true}, func() {
		heal := r.Isolate(netproxy.Hosts(leader.Host, stream.Host, stalled[0].Host, stalled[1].Host))
		sendWrites(electionTimeout/4, func(history.Result) {})
		// A voter sends only its highest acknowledgement for each sync, so the one that is held must be late in the tail.
		release := r.SetDiskFaults(faultfs.Faults{StallSyncs: true}, stalled...)
		sendWrites(4*faultfs.PollInterval, func(history.Result) {})
		r.WaitForWrites()
		heal()
		r.WaitForCatchUp(leader)
		r.WaitUntil(leader.Name+" takes over", func(ctx context.Context) error { return r.Admin.MoveLeader(ctx, leader.Name) })
		r.WaitForWrites()

		pair := netproxy.Hosts(leader.Host, stream.Host, onlyReceiver.Host)
		defer r.AddRules(netproxy.Rule{From: pair, To: netproxy.Except(pair), Drop: true})()
		r.Sleep(time.Millisecond)
		sendWrites(electionTimeout/2, func(result history.Result) {
			if result.Err == nil {
				r.Failf("quorum", "%s acknowledged log index %d, which only it and %s have received", leader.Name, result.LogIndex, onlyReceiver.Name)
			}
		})
		release()
		r.Sleep(2 * electionTimeout)
		stream.Close() // no answer may arrive after the heal
	})
	r.WaitForCatchUp(r.GetReplicas()...)
}

// failHandover names a successor that has just been cut off. The leader drops
// proposals for a while, and then continues in the same term.
func failHandover(r *Run) {
	leader, successor := r.WaitForLeader(), r.DrawNonLeaders()[0]
	stream := r.OpenNodeStream(leader)
	defer stream.Close()
	r.RunPhase(Phase{Name: "hand over to " + successor.Name + ", which is cut off", CausesElection: true, AllowsErrors: true}, func() {
		writes := startBurst(r, stream)
		heal := r.Isolate(SelectNodes(successor))
		r.Logf("the handover ended with: %v", callWithin(r.Context, 2*electionTimeout, func(ctx context.Context) error { return r.Admin.MoveLeader(ctx, successor.Name) }))
		writes.stop()
		writes.waitForAnswers(r)
		r.WaitForWrites()
		heal()
	})
}

// stallCandidate makes one voter the only possible candidate and holds its syncs.
// If it asked for votes meanwhile, a crash would let it lead one term with two logs.
func stallCandidate(r *Run) {
	const drainDuration = 100 * time.Millisecond
	leader, nonLeaders := r.WaitForLeader(), r.DrawNonLeaders()
	candidate, electors := nonLeaders[0], nonLeaders[1:]
	r.RunPhase(Phase{Name: "hold the syncs of the candidate " + candidate.Name, CausesElection: true, AllowsErrors: true}, func() {
		// The electors hear only the candidate, which hears the leader for longer and so has the longest log.
		for _, elector := range electors {
			defer r.Partition(SelectNodes(elector), netproxy.Except(SelectNodes(elector, candidate)))()
		}
		r.Sleep(drainDuration / 2)
		defer r.Isolate(SelectNodes(leader))()
		r.Sleep(drainDuration)
		defer r.SetDiskFaults(faultfs.Faults{StallSyncs: true}, candidate)()
		r.Sleep(2 * faultfs.PollInterval)
		syncedTerm := r.GetStatus(candidate).Term
		var status node.Status
		for deadline := r.Now() + 10*electionTimeout; r.Now() < deadline && status.Term <= syncedTerm; r.Sleep(pollInterval) {
			status = r.GetStatus(candidate)
		}
		if status.Term <= syncedTerm { // as after a host stall, when it had unsynced entries
			r.Logf("%s did not campaign", candidate.Name)
			return
		}
		r.Sleep(electionTimeout)
		for elector, status := range devcluster.GetStatuses(r.Context, electors...) {
			if status.Term > syncedTerm {
				r.Failf("unsynced-vote", "%s is in term %d, although the only candidate, %s, has synced no term above %d", elector.Name, status.Term, candidate.Name, syncedTerm)
			}
		}
	})
}
