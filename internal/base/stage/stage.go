package stage

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Name is a value of the label "stage".
type Name string

// The stages of a batch on the leader, in order.
const (
	Queue    Name = "queue"
	Evaluate Name = "evaluate"
	Encode   Name = "encode"
	Quorum   Name = "quorum"
)

// The stages of an entry on each voter, in order. The leader has no AppendLeg.
const (
	AppendLeg  Name = "append_leg"
	SyncQueue  Name = "sync_queue"
	Sync       Name = "sync"
	ApplyQueue Name = "apply_queue"
	Apply      Name = "apply"
)

// Names lists every stage in the order of a write.
var Names = []Name{Queue, Evaluate, Encode, AppendLeg, SyncQueue, Sync, Quorum, ApplyQueue, Apply}

const (
	// MetricName is that of every Histogram.
	MetricName = "peerlog_write_stage_seconds"
	// BucketFactor is the ratio of the bounds of adjacent buckets, which span 0.1 ms to 0.94 s.
	BucketFactor = 1.25
	bucketCount  = 42
)

// Histogram counts the durations of one stage.
type Histogram struct{ prometheus.Histogram }

// NewHistogram returns a histogram that the caller registers.
func NewHistogram(name Name) Histogram {
	return Histogram{Histogram: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:        MetricName,
		Help:        "Time that a batch of writes spends in one stage on this voter.",
		ConstLabels: prometheus.Labels{"stage": string(name)},
		Buckets:     prometheus.ExponentialBuckets(0.0001, BucketFactor, bucketCount),
	})}
}

// ObserveDuration counts one batch.
func (h Histogram) ObserveDuration(duration time.Duration) { h.Observe(duration.Seconds()) }
