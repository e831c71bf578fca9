package backfill

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/delvane/peerlog/internal/base/identity"
)

// Status describes a Filler. Scripts depend on its JSON names.
type Status struct {
	// IsComplete means that the node has nothing left to copy, except what a majority of voters withholds.
	IsComplete bool `json:"complete"`
	// IsWithheld means that other voters may hold a gap, but cannot send it yet.
	IsWithheld bool `json:"withheld,omitempty"`
	// GapCount counts the missing ranges, including the one before a voter's oldest entry.
	GapCount int `json:"gap_count"`
	// Source is the peer that the node copies from, or zero.
	Source identity.Key `json:"source,omitzero"`
	// ReceivedBytes counts since the start of the process.
	ReceivedBytes int64 `json:"received_bytes"`
	// RetentionLimitBytes is retention_bytes, or less if the disk has no space for that.
	RetentionLimitBytes int64 `json:"retention_limit_bytes,omitempty"`
	// LongerLogs lists the voters that had older entries and a longer retention than this one when they last answered.
	LongerLogs []identity.Key `json:"longer_logs,omitempty"`
	// UncopiedLogs lists the other voters that had older entries, and a retention limit that this log is far below.
	UncopiedLogs []identity.Key `json:"uncopied_logs,omitempty"`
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
	// withheld describes a withheld gap, and minorityWithheld one that no majority of the voters holds.
	withheld, minorityWithheld error
	// membersVersion is that of the list in which the holders were counted.
	membersVersion uint64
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
	status.RetentionLimitBytes, status.IsWithheld = f.config.Store.GetLastRetention().LimitBytes, current.withheld != nil
	status.LongerLogs, status.UncopiedLogs = f.listLongerLogs()
	select {
	case <-current.changed:
	default:
		status.IsComplete = current.isComplete
	}
	if current.err != nil {
		status.Error = current.err.Error()
	}
	blocking := current.minorityWithheld
	if current.withheld != nil && current.membersVersion != f.config.Store.Members().Version() {
		blocking = current.withheld // a holder may have been removed, which the next recheck shows
	}
	if blocking != nil {
		status.IsComplete, status.Error = false, blocking.Error()
		status.GapCount++
	}
	if err := f.config.Store.CheckHistoryReadable(0, math.MaxUint64); err != nil {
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
