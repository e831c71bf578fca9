package mux

import "time"

const (
	// A stall of 20 ms in each frequentInterval delays 1% of the writes, so rarer ones do not raise the p99.
	frequentInterval = 2 * time.Second
	// toleratedEventCount events in a burst are not yet frequent.
	toleratedEventCount = 2
)

// recurrence is a leaky bucket that tells frequent events from isolated ones. The fewer events there were,
// the sooner it forgets them. Times are ages of the session. See journal/false-congestion.md.
type recurrence struct{ emptyTime time.Duration }

func (r *recurrence) recordEvent(now time.Duration) {
	r.emptyTime = min(max(r.emptyTime, now)+frequentInterval, now+lossMemory)
}

func (r *recurrence) isFrequent(now time.Duration) bool {
	return r.emptyTime-now > toleratedEventCount*frequentInterval
}
