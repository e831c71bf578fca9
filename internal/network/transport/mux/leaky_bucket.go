package mux

import "time"

const (
	// A stall of 20 ms in each frequentInterval delays 1% of the writes, so rarer ones do not raise the p99.
	frequentInterval = 2 * time.Second
	// toleratedEventCount events in a burst are not yet frequent.
	toleratedEventCount = 2
)

// leakyBucket tells frequent events from isolated ones. The fewer events there were,
// the sooner it forgets them. Times are ages of the session. See journal/false-congestion.md.
type leakyBucket struct{ emptyTime time.Duration }

func (b *leakyBucket) recordEvent(now time.Duration) {
	b.emptyTime = min(max(b.emptyTime, now)+frequentInterval, now+lossMemory)
}

func (b *leakyBucket) isFrequent(now time.Duration) bool {
	return b.emptyTime-now > toleratedEventCount*frequentInterval
}
