package history

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

// CheckEventRead names the check that a read of the log skips no event silently, and invents none.
const CheckEventRead = "event-read"

// Append is one attempt to append an event.
type Append struct {
	Topic    string
	WriteID  uint64
	Outcome  Outcome
	LogIndex uint64 // if Outcome is Acknowledged
}

// AppendLog records appends. It is safe for concurrent use.
type AppendLog struct {
	mutex   sync.Mutex
	appends []Append
}

// Begin records an append as pending. Call finish with its outcome.
func (l *AppendLog) Begin(topic string, writeID uint64) (finish func(outcome Outcome, logIndex uint64)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	position := len(l.appends)
	l.appends = append(l.appends, Append{Topic: topic, WriteID: writeID})
	return func(outcome Outcome, logIndex uint64) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.appends[position].Outcome, l.appends[position].LogIndex = outcome, logIndex
	}
}

// List returns a copy of the record.
func (l *AppendLog) List() []Append {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.appends)
}

// IndexRange holds the log indexes in [First, Last].
type IndexRange struct{ First, Last uint64 }

// EventRead is what one node returned for all appended events within Prefix, through ThroughIndex.
type EventRead struct {
	Node         string
	Prefix       string
	ThroughIndex uint64
	Events       []Event
	// Refused lists the ranges that the node reported as compacted.
	Refused []IndexRange

	IsVoter bool
	// IsFull means that the node's log is near its retention limit.
	IsFull bool
	// JoinIndex is a log index after which a follower or a leaf has kept its disk and its prefixes.
	JoinIndex uint64
	// FloorIndex, if not nil, is the log index of the retention floor that a voter had applied after the read.
	FloorIndex *uint64
}

func (r *EventRead) isRefused(logIndex uint64) bool {
	return slices.ContainsFunc(r.Refused, func(refused IndexRange) bool {
		return refused.First <= logIndex && logIndex <= refused.Last
	})
}

// selects reports whether the read asked for an append that is known to have happened.
func (r *EventRead) selects(appended Append) bool {
	isAcknowledged := appended.Outcome == Acknowledged
	return isAcknowledged && appended.LogIndex <= r.ThroughIndex && strings.HasPrefix(appended.Topic, r.Prefix)
}

// CheckEventReads requires each read to have exactly the appended events of the ranges that it did not refuse.
func CheckEventReads(appends []Append, reads []EventRead) []Violation {
	var violations violationList
	byWriteID := map[uint64]Append{}
	for _, appended := range appends {
		byWriteID[appended.WriteID] = appended
	}
	// The first read that has an append of unknown outcome fixes its log index for all the others.
	for _, read := range reads {
		isSeen, previousIndex := map[uint64]bool{}, uint64(0)
		for _, event := range read.Events {
			appended, isKnown := byWriteID[event.WriteID]
			switch {
			case !isKnown || appended.Topic != event.Key || appended.Outcome == NotApplied:
				violations.add(CheckEventRead, "%s returned %+v, which no client appended", read.Node, event)
			case isSeen[event.WriteID] || event.ModIndex <= previousIndex:
				violations.add(CheckEventRead, "%s returned %+v twice or out of order", read.Node, event)
			case appended.Outcome == Acknowledged && appended.LogIndex != event.ModIndex:
				violations.add(CheckEventRead, "%s returned %+v, expected log index %d", read.Node, event, appended.LogIndex)
			default:
				appended.Outcome, appended.LogIndex = Acknowledged, event.ModIndex
				byWriteID[event.WriteID] = appended
			}
			isSeen[event.WriteID], previousIndex = true, event.ModIndex
		}
	}
	for _, read := range reads {
		isSeen := map[uint64]bool{}
		for _, event := range read.Events {
			isSeen[event.WriteID] = true
		}
		for _, attempt := range appends {
			appended := byWriteID[attempt.WriteID]
			if read.selects(appended) && !isSeen[appended.WriteID] && !read.isRefused(appended.LogIndex) {
				violations.add(CheckEventRead, "%s skipped %+v with no error", read.Node, appended)
				break
			}
		}
	}
	return violations
}

// FindMissingEvent returns an error if a node refused an event that retention allows it to hold.
// reads must include one of every voter. A backfill in progress can still cure the error.
//
// The cluster retains an event if a majority of the voters has it, or if no voter's log is full.
// A node may lack such an event only at the start of its log, and only if its own log is full
// or it is a follower or a leaf that joined later. Nothing excuses a voter that lacks an event above its floor.
func FindMissingEvent(appends []Append, reads []EventRead) error {
	voters := slices.DeleteFunc(slices.Clone(reads), func(read EventRead) bool { return !read.IsVoter })
	hasFullVoter := slices.ContainsFunc(voters, func(read EventRead) bool { return read.IsFull })
	for _, appended := range appends {
		holderCount := 0
		for _, voter := range voters {
			if !voter.isRefused(appended.LogIndex) {
				holderCount++
			} else if voter.FloorIndex != nil && appended.LogIndex > *voter.FloorIndex && voter.selects(appended) {
				return fmt.Errorf("%s lacks %+v above its retention floor %d; it refused the log indexes %v",
					voter.Node, appended, *voter.FloorIndex, voter.Refused)
			}
		}
		if hasFullVoter && holderCount <= len(voters)/2 {
			continue
		}
		for _, read := range reads {
			if !read.selects(appended) || !read.isRefused(appended.LogIndex) {
				continue
			}
			isAtStart := len(read.Events) == 0 || appended.LogIndex < read.Events[0].ModIndex
			hasJoinedLater := !read.IsVoter && appended.LogIndex <= read.JoinIndex
			isExcused := isAtStart && (read.IsFull || hasJoinedLater)
			if !isExcused {
				return fmt.Errorf("%s lacks %+v, which %d of %d voters have; it refused the log indexes %v",
					read.Node, appended, holderCount, len(voters), read.Refused)
			}
		}
	}
	return nil
}
