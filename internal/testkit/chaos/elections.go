package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

const (
	termPollInterval = 200 * time.Millisecond
	// electionLookback is how long before a term is first seen its cause can lie:
	// the longest election timeout, the pre-vote and one poll.
	electionLookback = 1200 * time.Millisecond
)

// election is one unplanned term change.
type election struct {
	term      uint64
	seenTime  time.Duration
	phaseName string
}

// pollTerms notes the time of each term that is new.
func (r *Run) pollTerms(ctx context.Context, voters []*Node) {
	statuses := devcluster.GetStatuses(ctx, voters...)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, status := range statuses {
		if status.Term > r.highestTerm {
			for term := max(r.highestTerm, status.Term-min(status.Term, maxTermJump)) + 1; term <= status.Term; term++ {
				r.newTerms = append(r.newTerms, election{term: term, seenTime: r.Now()})
			}
			r.highestTerm = status.Term
		}
	}
}

// maxTermJump bounds the elections counted for one poll, in case a restore raises the term by far.
const maxTermJump = 1000

func (r *Run) getPossibleVoters() []*Node { return devcluster.SelectPossibleVoters(r.GetReplicas()) }

func (r *Run) startTermMonitor() {
	voters := r.getPossibleVoters() // Cluster.AddNode may change the list later
	r.Go(func(ctx context.Context) {
		for sleepUntilDone(ctx, termPollInterval) {
			r.pollTerms(ctx, voters)
		}
	})
}

// excuseHandover forgets the change to the current term if its leader took over from a slow one.
func (r *Run) excuseHandover() {
	r.pollTerms(r.Context, r.getPossibleVoters())
	for _, voter := range r.getPossibleVoters() {
		status, err := fetchStatus(r.Context, voter)
		if err == nil && status.HandoverCause != "" && status.HandoverCause != "placement" {
			r.Logf("%s %s", voter.Name, status.FormatHandover())
			r.mutex.Lock()
			r.newTerms = slices.DeleteFunc(r.newTerms, func(change election) bool { return change.term == status.Term })
			r.mutex.Unlock()
		}
	}
}

// countElections assigns the term changes since its last call to the phase that is ending.
func (r *Run) countElections(isPlanned bool) {
	r.pollTerms(r.Context, r.getPossibleVoters())
	r.mutex.Lock()
	newTerms := r.newTerms
	r.newTerms = nil
	r.mutex.Unlock()
	for _, change := range newTerms {
		if change.phaseName = r.phaseName; !isPlanned {
			r.Logf("unplanned change to term %d at %.3fs", change.term, change.seenTime.Seconds())
			r.elections = append(r.elections, change)
		}
	}
	r.phaseName = "between phases"
}

// evaluateElections takes one stall of half the election timeout as an explanation,
// since the probes see only part of what a node's own threads suffer.
func (p *Report) evaluateElections(elections []election, stalls stallList) {
	for _, election := range elections {
		p.Elections++
		_, longest := stalls.measureOverlap(history.Interval{Start: election.seenTime - electionLookback, End: election.seenTime})
		p.addMiss("election", fmt.Sprintf("unplanned change to term %d at %.1fs (%s); the longest host stall just before it was %v",
			election.term, election.seenTime.Seconds(), election.phaseName, longest.Round(time.Millisecond)), longest >= electionTimeout/2)
	}
}
