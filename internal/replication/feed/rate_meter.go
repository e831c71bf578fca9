package feed

import "time"

const (
	// A source's rate is measured over rateWindow.
	rateWindow = 250 * time.Millisecond
	// A measured rate stands for its source for rateLifetime.
	rateLifetime = 10 * time.Second
)

// rateMeter measures how fast the selected source delivers a backlog.
type rateMeter struct {
	// peakRate is the best rate of any source so far, in bytes per second. It estimates this node's own link.
	peakRate float64

	windowStart  time.Time // zero outside a backlog
	startBytes   int64
	startBacklog time.Duration
	previousRate float64
	wasSlow      bool // in the previous window
	// waitCount counts the observations of this window in which the node waited for the source, and not for its disk.
	observationCount, waitCount int
}

func (m *rateMeter) reset() { *m = rateMeter{peakRate: m.peakRate} }

// observe reports, at the end of a window, whether another source is worth a try: in two consecutive windows the node
// has mostly waited, and the rate was under half of peakRate or the backlog shrank by less than the window's length.
// One window is not enough, because a calibration of the pacer halves the rate, and a new source starts slowly.
func (m *rateMeter) observe(from *source, backlog time.Duration, isWaiting bool, now time.Time) (isSlow bool) {
	m.observationCount++
	if isWaiting {
		m.waitCount++
	}
	elapsed, receivedBytes := now.Sub(m.windowStart), from.getReceivedBytes()
	if elapsed < rateWindow {
		return false
	}
	var rate float64
	var isWindowSlow bool
	if !m.windowStart.IsZero() {
		rate = float64(receivedBytes-m.startBytes) / elapsed.Seconds()
		m.peakRate = max(m.peakRate, rate)
		hasWaited := 2*m.waitCount > m.observationCount
		isWindowSlow = hasWaited && (rate < m.peakRate/2 || m.startBacklog-backlog < elapsed)
		// A paced stream opens over many round trips, and its rate says nothing until it has stopped growing.
		if rate <= minRateGain*m.previousRate {
			from.rate, from.rateTime = max(rate, m.previousRate), now
			isSlow = isWindowSlow && m.wasSlow
		}
	}
	*m = rateMeter{
		peakRate: m.peakRate, previousRate: rate, wasSlow: isWindowSlow,
		windowStart: now, startBytes: receivedBytes, startBacklog: backlog,
	}
	return isSlow
}

// isRateBelow reports whether a recent measurement of s is below rate.
func (s *source) isRateBelow(rate float64, now time.Time) bool {
	return now.Sub(s.rateTime) < rateLifetime && s.rate < rate
}
