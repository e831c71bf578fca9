package mux

import "time"

const recentMinimumInterval = 250 * time.Millisecond

// recentMinimum is the minimum round trip of the current and the previous recentMinimumInterval.
type recentMinimum struct {
	intervalStartTime time.Time
	current, previous time.Duration
}

func newRecentMinimum() recentMinimum { return recentMinimum{current: unknownRTT} }

func (m *recentMinimum) recordRTT(now time.Time, rtt time.Duration) {
	if now.Sub(m.intervalStartTime) >= recentMinimumInterval {
		m.intervalStartTime, m.previous, m.current = now, m.current, rtt
	}
	m.current = min(m.current, rtt)
}

func (m *recentMinimum) getRTT() time.Duration { return min(m.current, m.previous) }
