package core

import (
	"github.com/delvane/peerlog/internal/format/record"
)

// A forced election skips at least minTermSkip terms, and up to termSkipRange more at random. Its voters may have
// forgotten terms, and only a term that no other history has used lets term and index identify an entry.
const (
	minTermSkip   = record.MinForcedTermSkip
	termSkipRange = 1_000_000_000
)

// isRecoveryForced reports whether the operator has forced any reachable voter. That
// voter may not have the best log, so the permission extends to every candidate.
func (m *Machine) isRecoveryForced() bool {
	return m.isForced || m.findReport(func(r report) bool { return r.flags.Has(FlagForced) }) != nil
}

// isStartingForcedTerm reports whether this voter leads with a forced quorum that has not committed anything yet.
func (m *Machine) isStartingForcedTerm() bool {
	return m.isLeader() && m.leader.electionRule.isForced && m.isStartingTerm()
}

// observeLeader ends the permission once a leader, whose message or report has flags, no longer depends on it.
// Any sooner, a leader that resigns while one of its electors catches up would have no successor.
func (m *Machine) observeLeader(flags Flags) {
	m.isForced = m.isForced && flags.Has(FlagForced)
}

// skipTerms abandons a campaign that only a forced quorum supports, and repeats it in a much later term.
// The caller then calls processReady.
func (m *Machine) skipTerms() {
	r := m.replica
	m.clearGrants()
	r.raft.raiseTerm(r.raft.id, chooseForcedTerm(r.state.Term, m.config))
	m.election.hasSkippedTerms, m.election.campaignTick = true, m.now
}

// chooseForcedTerm returns about the Unix time in microseconds, unless that is too low to follow currentTerm.
// The voters may have forgotten an earlier forced recovery, whose lost log would win elections with a higher term.
func chooseForcedTerm(currentTerm uint64, config *Config) uint64 {
	minTerm := currentTerm + minTermSkip
	if config.GetWallTime != nil {
		if clockTerm := uint64(max(config.GetWallTime().UnixMicro(), 0)); clockTerm >= minTerm {
			return clockTerm + config.Random.Uint64N(minTermSkip)
		}
	}
	return minTerm + config.Random.Uint64N(termSkipRange)
}

// listTermBoundaries describes the log of a new leader from its commit index through the first entry of its term.
// Another history can branch off anywhere in that range.
func (r *replica) listTermBoundaries() (boundaries []record.TermBoundary) {
	entries := []EntryID{r.getCommitted()}
	for _, entry := range r.tail.getRange(r.state.Commit, r.tail.getLast().Index) {
		entries = append(entries, getEntryID(entry))
	}
	entries = append(entries, EntryID{Term: r.state.Term, Index: r.tail.getLast().Index + 1})
	for position, entry := range entries {
		isInterior := position > 0 && position+1 < len(entries) && entries[position-1].Term == entries[position+1].Term
		if !isInterior && entry.Index > 0 {
			boundaries = append(boundaries, record.TermBoundary{RaftIndex: entry.Index, Term: entry.Term})
		}
	}
	return boundaries
}
