package rpc

import (
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// A confirmer is a voter near the client that is asked to report commits. The first report counts, so one stalled
// voter delays no write. The reports also show which voter reads should prefer. See journal/paused-voter.md.
const (
	// maxConfirmerCount does not apply while packets are lost, because that stalls each voter in turn.
	maxConfirmerCount = 2
	// A run is a series of awaited entries that are at most maxRunGap apart. The client asks ahead by the length of
	// the run, up to maxLookahead, so a busy client needs no request for each entry and an idle one gets few reports.
	maxRunGap    = 4
	maxLookahead = 128
	// maxMissCount is how many entries in a row the leader may confirm before a confirmer counts as behind.
	maxMissCount = 8
	// A confirmer's lateness is the number of recent ticks in which it was late. It decays within about a second.
	latenessDecay = 0.99
	// Reads avoid a voter whose lateness is minLateness or more, and twice that of another voter of its site.
	minLateness = 3
)

// commitState is what the client awaits and knows of the leader's log.
type commitState struct {
	awaited   protocol.EntryID // the last entry with an early outcome
	runLength uint64
	committed protocol.EntryID // the last that a voter has reported
	// confirmers were asked for awaited.
	confirmers []*link
	// sampled is what committed was at sampledAt. A confirmer that has not reported it a tick later is late.
	sampled   protocol.EntryID
	sampledAt time.Duration
}

// confirmerState is one voter's part in that.
type confirmerState struct {
	// The voter reports its commits until it has reached asked. reported is the last of them.
	asked, reported protocol.EntryID
	// missCount counts the entries in a row that the leader confirmed before this voter.
	missCount int
	missedAt  time.Duration
	lateness  float64
}

// commitTracker holds early outcomes until a voter reports the commit of their entry.
type commitTracker struct {
	*clientState
	paths            *leaderPaths
	ranking          *voterRanking
	endAttemptLocked func(call *call, final result)

	commitState
}

// awaitEntryLocked makes sure that the confirmers report the commit of entry.
func (t *commitTracker) awaitEntryLocked(entry protocol.EntryID) {
	if !entry.IsAfter(t.awaited) {
		return
	}
	if entry.Term == t.awaited.Term && entry.Index-t.awaited.Index <= maxRunGap {
		t.runLength++
	} else {
		t.runLength = 0
	}
	t.awaited = entry
	t.selectConfirmersLocked()
	lookahead := min(t.runLength, maxLookahead)
	for _, voter := range t.confirmers {
		if !voter.confirmer.asked.Confirms(protocol.EntryID{Term: entry.Term, Index: entry.Index + lookahead/2}) {
			voter.confirmer.asked = protocol.EntryID{Term: entry.Term, Index: entry.Index + lookahead}
			voter.awaitedEntry = voter.confirmer.asked
			syncutil.Notify(voter.wakeWriter)
		}
	}
}

// selectConfirmersLocked lists voters that can report a commit before the leader does.
func (t *commitTracker) selectConfirmersLocked() {
	hasLoss := len(t.paths.loss.paths) > 0
	t.confirmers = t.confirmers[:0]
	if t.local != nil && t.directory.isVoter(t.local.key) {
		t.confirmers = append(t.confirmers, t.local)
		if !hasLoss {
			return // the local voter shares this process, so a second confirmer would hide no stall
		}
	}
	for _, voter := range t.ranking.listNearVotersLocked() {
		if hasLoss || len(t.confirmers) < maxConfirmerCount && t.isCurrentLocked(voter) {
			t.confirmers = append(t.confirmers, voter)
		}
	}
}

// forgetCommitsLocked runs when a stream ends or the leader changes: after a forced recovery a term can repeat.
func (t *commitTracker) forgetCommitsLocked() {
	t.commitState = commitState{}
	for _, voter := range t.links {
		voter.confirmer.asked, voter.confirmer.reported = protocol.EntryID{}, protocol.EntryID{}
	}
}

// recordReportLocked takes the commit that voter has reported.
func (t *commitTracker) recordReportLocked(voter *link, committed protocol.EntryID) {
	voter.confirmer.reported = committed
	if committed.IsAfter(t.committed) {
		t.committed = committed
	}
	if t.sampledAt == t.clock.now {
		return
	}
	for _, confirmer := range t.confirmers {
		confirmer.confirmer.sampleLateness(t.sampled)
	}
	t.sampled, t.sampledAt = t.committed, t.clock.now
}

func (s *confirmerState) owes(entry protocol.EntryID) bool {
	return s.asked.Confirms(entry) && entry.IsAfter(s.reported)
}

func (s *confirmerState) sampleLateness(committed protocol.EntryID) {
	s.lateness *= latenessDecay
	if s.owes(committed) {
		s.lateness++
	}
}

// isLaterThan reports whether the voter stalls clearly more often than other.
func (s *confirmerState) isLaterThan(other *confirmerState) bool {
	return s.lateness >= max(minLateness, 2*other.lateness)
}

// countMissesLocked runs when the leader reports a commit, which each confirmer should have reported before.
func (t *commitTracker) countMissesLocked(committed protocol.EntryID) {
	if len(t.paths.loss.paths) > 0 {
		return
	}
	for _, voter := range t.confirmers {
		state := &voter.confirmer
		switch {
		case !state.owes(committed):
			state.missCount = 0
		case state.missedAt != t.clock.now:
			// After a stall of the leader's stream, many entries arrive at once with their commits. That is one miss.
			state.missedAt = t.clock.now
			state.missCount++
		}
		if state.missCount >= maxMissCount {
			state.missCount, voter.behindUntil = 0, t.clock.now+readPenalty
		}
	}
}
