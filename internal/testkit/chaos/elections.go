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

// termMonitor assigns each new term to the phase in which it began.
type termMonitor struct {
	*supervisor
	nodes *nodeSet

	phaseName string
	elections []election

	// supervisor.mutex guards the fields below.
	highestTerm uint64
	newTerms    []election // not yet assigned to a phase
}

// pollTerms notes the time of each term that is new.
func (m *termMonitor) pollTerms(ctx context.Context, voters []*Node) {
	statuses := devcluster.GetStatuses(ctx, voters...)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, status := range statuses {
		if status.Term > m.highestTerm {
			for term := max(m.highestTerm, status.Term-min(status.Term, maxTermJump)) + 1; term <= status.Term; term++ {
				m.newTerms = append(m.newTerms, election{term: term, seenTime: m.Now()})
			}
			m.highestTerm = status.Term
		}
	}
}

// maxTermJump bounds the elections counted for one poll, in case a restore raises the term by far.
const maxTermJump = 1000

func (m *termMonitor) getPossibleVoters() []*Node {
	return devcluster.SelectPossibleVoters(m.nodes.GetReplicas())
}

func (m *termMonitor) start() {
	voters := m.getPossibleVoters() // Cluster.AddNode may change the list later
	m.Go(func(ctx context.Context) {
		for sleepUntilDone(ctx, termPollInterval) {
			m.pollTerms(ctx, voters)
		}
	})
}

// excuseHandover forgets the change to the current term if its leader took over from a slow one.
func (m *termMonitor) excuseHandover() {
	m.pollTerms(m.Context, m.getPossibleVoters())
	for _, voter := range m.getPossibleVoters() {
		status, err := fetchStatus(m.Context, voter)
		if err == nil && status.HandoverCause != "" && status.HandoverCause != "placement" {
			m.Logf("%s %s", voter.Name, status.FormatHandover())
			m.mutex.Lock()
			m.newTerms = slices.DeleteFunc(m.newTerms, func(change election) bool { return change.term == status.Term })
			m.mutex.Unlock()
		}
	}
}

// countElections assigns the term changes since its last call to the phase that is ending.
func (m *termMonitor) countElections(isPlanned bool) {
	m.pollTerms(m.Context, m.getPossibleVoters())
	m.mutex.Lock()
	newTerms := m.newTerms
	m.newTerms = nil
	m.mutex.Unlock()
	for _, change := range newTerms {
		if change.phaseName = m.phaseName; !isPlanned {
			m.Logf("unplanned change to term %d at %.3fs", change.term, change.seenTime.Seconds())
			m.elections = append(m.elections, change)
		}
	}
	m.phaseName = "between phases"
}

// evaluateElections takes one stall of half the election timeout as an explanation,
// since the probes see only part of what a node's own threads suffer.
func (p *Report) evaluateElections(elections []election, stalls stallList) {
	for _, election := range elections {
		p.Elections++
		lookback := history.Interval{Start: election.seenTime - electionLookback, End: election.seenTime}
		_, longest := stalls.measureOverlap(lookback)
		message := fmt.Sprintf("unplanned change to term %d at %.1fs (%s); the longest host stall just before it was %v",
			election.term, election.seenTime.Seconds(), election.phaseName, longest.Round(time.Millisecond))
		p.addMiss("election", message, longest >= electionTimeout/2)
	}
}
