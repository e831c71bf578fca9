package snapshot

import (
	"math"
	"time"
)

// meterWindow is the period over which a Meter averages. It is also how long
// the remaining bytes must fail to shrink before a link counts as too slow.
const meterWindow = 10 * time.Second

// Progress describes a catch-up: a snapshot, a log replay, or one after the other.
type Progress struct {
	// DoneBytes and TotalBytes describe the snapshot, and are 0 during a replay.
	DoneBytes  int64 `json:"done_bytes"`
	TotalBytes int64 `json:"total_bytes"`
	// BacklogBytes estimates the log that the receiver still needs.
	BacklogBytes int64 `json:"backlog_bytes"`
	// LoggedBytes estimates the receiver's share of the writes since the catch-up began.
	LoggedBytes    int64   `json:"-"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	// SecondsLeft allows for the writes that arrive meanwhile. It is 0 if unknown.
	SecondsLeft float64 `json:"seconds_left"`
	// IsTooSlow means that the log grows at least as fast as the transfer runs.
	IsTooSlow bool `json:"is_too_slow"`
}

// Meter derives rates from the samples of one transfer. The zero value is empty.
type Meter struct {
	samples []sample // oldest first, spanning little more than meterWindow
}

type sample struct {
	time          time.Time
	receivedBytes int64
	// leadBytes is the snapshot received minus the writes meanwhile, or in a replay the
	// negated backlog. The snapshot's total is left out, because it is an estimate that the transfer may exceed.
	leadBytes int64
}

// Observe records the byte counts of progress and the total received from the
// network, and returns progress with the derived fields set.
func (m *Meter) Observe(now time.Time, receivedBytes int64, progress Progress) Progress {
	latest := sample{now, receivedBytes, -progress.BacklogBytes}
	if progress.TotalBytes > 0 { // the backlog stays small until the scan has passed the keys that are written
		latest.leadBytes = progress.DoneBytes - progress.LoggedBytes
	}
	remainingBytes := max(0, progress.TotalBytes-progress.DoneBytes) + progress.BacklogBytes
	if count := len(m.samples); count == 0 || now.Sub(m.samples[count-1].time) >= meterWindow/20 {
		m.samples = append(m.samples, latest)
	}
	for len(m.samples) > 1 && now.Sub(m.samples[1].time) >= meterWindow {
		m.samples = m.samples[1:]
	}
	oldest := m.samples[0]
	elapsed := now.Sub(oldest.time)
	if elapsed <= 0 {
		return progress
	}
	progress.BytesPerSecond = math.Round(float64(latest.receivedBytes-oldest.receivedBytes) / elapsed.Seconds())
	if gainedBytes := latest.leadBytes - oldest.leadBytes; gainedBytes > 0 {
		progress.SecondsLeft = math.Ceil(elapsed.Seconds() * float64(remainingBytes) / float64(gainedBytes))
	} else {
		progress.IsTooSlow = elapsed >= meterWindow && remainingBytes > 0
	}
	return progress
}
