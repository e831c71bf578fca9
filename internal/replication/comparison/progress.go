package comparison

import (
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/storage/store"
)

// cursor is a space as one byte, and then a key. So the user keys sort before the system keys.
type cursor string

const (
	firstCursor cursor = "\x00"
	endCursor   cursor = "\x02"
)

func getBounds(keys store.HashRange) (start, end cursor) {
	start = cursor(append([]byte{byte(keys.Space)}, keys.Start...))
	if keys.End == nil {
		return start, cursor([]byte{byte(keys.Space) + 1})
	}
	return start, cursor(append([]byte{byte(keys.Space)}, keys.End...))
}

// getRemainder returns the keys from c to the end of its space.
func (c cursor) getRemainder() store.HashRange {
	return store.HashRange{Space: store.Space(c[0]), Start: []byte(c[1:])}
}

// interval holds the keys from start to the start of the next interval.
type interval struct {
	start     cursor
	matchTime time.Time
}

// progress is one replica's record of the checks. Every voter has it, so a new leader continues the pass.
type progress struct {
	startTime time.Time

	mutex         sync.Mutex
	next          cursor
	passStartTime time.Time
	intervals     []interval // sorted, from firstCursor
}

func newProgress(startTime time.Time) *progress {
	intervals := []interval{{start: firstCursor, matchTime: startTime}}
	return &progress{startTime: startTime, next: firstCursor, intervals: intervals}
}

// getNext returns the start of the next check, and the time of the latest first check of a pass.
func (p *progress) getNext() (next cursor, passStartTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.next, p.passStartTime
}

// advance records that keys need no other check in this pass.
func (p *progress) advance(keys store.HashRange, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	start, end := getBounds(keys)
	if start == firstCursor {
		p.passStartTime = now
	}
	if p.next = end; end == endCursor {
		p.next = firstCursor
	}
}

// recordMatch records that this replica's keys matched the majority. The bounds differ from pass to pass.
func (p *progress) recordMatch(keys store.HashRange, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	start, end := getBounds(keys)
	var before, after []interval
	remainder := interval{start: end} // of the interval that holds end
	for _, existing := range p.intervals {
		if existing.start < start {
			before = append(before, existing)
		}
		if existing.start <= end {
			remainder.matchTime = existing.matchTime
		} else {
			after = append(after, existing)
		}
	}
	if end != endCursor {
		after = slices.Insert(after, 0, remainder)
	}
	p.intervals = slices.Concat(before, []interval{{start: start, matchTime: now}}, after)
}

// findUnmatched returns the first key that has never matched, or endCursor.
func (p *progress) findUnmatched() cursor {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, candidate := range p.intervals {
		if candidate.matchTime.Equal(p.startTime) {
			return candidate.start
		}
	}
	return endCursor
}

// getOldestMatchTime returns the time since which every key has matched, or else the startTime of newProgress.
func (p *progress) getOldestMatchTime() time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.MinFunc(p.intervals, func(a, b interval) int { return a.matchTime.Compare(b.matchTime) }).matchTime
}
