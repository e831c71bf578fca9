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

// awaitEntryLocked makes sure that the confirmers report the commit of entry.
func (c *Client) awaitEntryLocked(entry protocol.EntryID) {
	state := &c.commits
	if !entry.IsAfter(state.awaited) {
		return
	}
	if entry.Term == state.awaited.Term && entry.Index-state.awaited.Index <= maxRunGap {
		state.runLength++
	} else {
		state.runLength = 0
	}
	state.awaited = entry
	c.selectConfirmersLocked()
	lookahead := min(state.runLength, maxLookahead)
	for _, voter := range state.confirmers {
		if !voter.confirmer.asked.Confirms(protocol.EntryID{Term: entry.Term, Index: entry.Index + lookahead/2}) {
			voter.confirmer.asked = protocol.EntryID{Term: entry.Term, Index: entry.Index + lookahead}
			voter.awaitedEntry = voter.confirmer.asked
			syncutil.Notify(voter.wakeWriter)
		}
	}
}

// selectConfirmersLocked lists voters that can report a commit before the leader does.
func (c *Client) selectConfirmersLocked() {
	state, hasLoss := &c.commits, len(c.loss.paths) > 0
	state.confirmers = state.confirmers[:0]
	if c.local != nil && c.directory.isVoter(c.local.key) {
		state.confirmers = append(state.confirmers, c.local)
		if !hasLoss {
			return // it stalls only together with this client
		}
	}
	for _, voter := range c.listNearVotersLocked() {
		if hasLoss || len(state.confirmers) < maxConfirmerCount && c.isCurrentLocked(voter) {
			state.confirmers = append(state.confirmers, voter)
		}
	}
}

// forgetCommitsLocked runs when a stream ends or the leader changes: after a forced recovery a term can repeat.
func (c *Client) forgetCommitsLocked() {
	c.commits = commitState{}
	for _, voter := range c.links {
		voter.confirmer.asked, voter.confirmer.reported = protocol.EntryID{}, protocol.EntryID{}
	}
}

// recordReportLocked takes the commit that voter has reported.
func (c *Client) recordReportLocked(voter *link, committed protocol.EntryID) {
	state := &c.commits
	voter.confirmer.reported = committed
	if committed.IsAfter(state.committed) {
		state.committed = committed
	}
	if state.sampledAt == c.clock.now {
		return
	}
	for _, confirmer := range state.confirmers {
		confirmer.confirmer.sampleLateness(state.sampled)
	}
	state.sampled, state.sampledAt = state.committed, c.clock.now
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
func (c *Client) countMissesLocked(committed protocol.EntryID) {
	if len(c.loss.paths) > 0 {
		return
	}
	for _, voter := range c.commits.confirmers {
		state := &voter.confirmer
		switch {
		case !state.owes(committed):
			state.missCount = 0
		case state.missedAt != c.clock.now:
			// After a stall of the leader's stream, many entries arrive at once with their commits. That is one miss.
			state.missedAt = c.clock.now
			state.missCount++
		}
		if state.missCount >= maxMissCount {
			state.missCount, voter.behindUntil = 0, c.clock.now+readPenalty
		}
	}
}
