package feed

import "time"

// A ReadIndex on a leaf waits for the upstream to apply an index, which normally takes milliseconds. Meanwhile the
// sender passes on each entry at once. If the upstream lags, thousands of senders would do that for every entry of its
// backlog, and so prolong it. See journal/feed-server-contention.md.
const (
	urgentDemandDuration = 40 * time.Millisecond
	// After that, the sender pauses for the age of the demand divided by demandBackoffDivisor.
	demandBackoffDivisor = 4
)

// demandAge measures how long the oldest ReadIndex of a leaf has waited. The zero value has no demand.
type demandAge struct {
	raftIndex uint64
	startTime time.Time
}

// observe returns the age, and whether demandedIndex is above sentIndex.
func (d *demandAge) observe(demandedIndex, sentIndex uint64) (age time.Duration, isDemanded bool) {
	if demandedIndex <= sentIndex {
		return 0, false
	}
	if sentIndex >= d.raftIndex {
		d.raftIndex, d.startTime = demandedIndex, time.Now()
	}
	return time.Since(d.startTime), true
}

// isUrgent reports whether a ReadIndex on the child waits for unsent entries, which must then leave at once.
func (s *logSender) isUrgent() bool {
	age, isDemanded := s.demand.observe(s.demandedIndex.Load(), s.sentIndex.Load())
	return isDemanded && (s.pending == nil || age < urgentDemandDuration || s.scannedIndex >= s.demand.raftIndex)
}

// limitToDemand shortens delay, the time until a leaf's next message, while a ReadIndex on it waits.
func (s *logSender) limitToDemand(delay time.Duration) time.Duration {
	if age, isDemanded := s.demand.observe(s.demandedIndex.Load(), s.sentIndex.Load()); isDemanded {
		return min(delay, age/demandBackoffDivisor)
	}
	return delay
}
