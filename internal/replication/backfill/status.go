package backfill

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/delvane/peerlog/internal/base/identity"
)

// Status describes a Filler. Scripts depend on its JSON names.
type Status struct {
	// IsComplete means that the node has nothing left to copy. A complete voter holds everything above the floor.
	IsComplete bool `json:"complete"`
	// GapCount counts the missing ranges, including the one before a voter's oldest entry.
	GapCount int `json:"gap_count"`
	// Source is the peer that the node copies from, or zero.
	Source identity.Key `json:"source,omitzero"`
	// ReceivedBytes counts since the start of the process.
	ReceivedBytes int64 `json:"received_bytes"`
	// RetentionLimitBytes is the size of the log that the node keeps.
	RetentionLimitBytes int64 `json:"retention_limit_bytes,omitempty"`
	// Error says why the latest attempt failed.
	Error string `json:"error,omitempty"`
}

// progress is what the Filler's loop last saw. The status is not read from the store, which an install locks.
type progress struct {
	isComplete bool
	gapCount   int
	// changed is closed once the two fields above may be outdated.
	changed <-chan struct{}
	source  identity.Key
	err     error
}

// updateProgress is called only by the Filler's loop.
func (f *Filler) updateProgress(update func(*progress)) {
	next := *f.progress.Load()
	update(&next)
	f.progress.Store(&next)
}

// GetStatus returns the progress.
func (f *Filler) GetStatus() Status {
	current := f.progress.Load()
	status := Status{GapCount: current.gapCount, Source: current.source, ReceivedBytes: f.receivedBytes.Load()}
	status.RetentionLimitBytes = f.config.Store.GetLastRetention().LimitBytes
	select {
	case <-current.changed:
	default:
		status.IsComplete = current.isComplete
	}
	if current.err != nil {
		status.Error = current.err.Error()
	}
	if err := f.config.Store.CheckRetainedReadable(); err != nil {
		status.IsComplete, status.Error, status.GapCount = false, err.Error(), max(status.GapCount, 1)
	}
	return status
}

func (f *Filler) registerMetrics() {
	factory := promauto.With(f.config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "peerlog_backfill_gaps", Help: "Ranges of the log that the node has yet to copy.",
	}, func() float64 { return float64(f.GetStatus().GapCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "peerlog_log_oldest_index", Help: "The lowest log index whose events the node holds.",
	}, func() float64 { return float64(f.GetOldest().LogIndex) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "peerlog_log_oldest_timestamp_seconds", Help: "The Unix time of the node's oldest event; NaN if unknown.",
	}, func() float64 {
		oldestTime := f.GetOldest().Time
		if oldestTime.IsZero() {
			return math.NaN()
		}
		return float64(oldestTime.Unix())
	})
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "peerlog_backfill_received_bytes_total", Help: "Bytes of past entries copied from other nodes.",
	}, func() float64 { return float64(f.receivedBytes.Load()) })
}
