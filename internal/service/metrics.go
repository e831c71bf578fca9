package service

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	committedWrites  prometheus.Counter
	overloadedWrites prometheus.Counter
	commitSeconds    prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		committedWrites: factory.NewCounter(prometheus.CounterOpts{
			Name: "peerlog_writes_committed_total", Help: "Write requests that this node answered as leader.",
		}),
		overloadedWrites: factory.NewCounter(prometheus.CounterOpts{
			Name: "peerlog_writes_overloaded_total", Help: "Write requests refused because the leader's queue was full.",
		}),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "peerlog_batch_commit_seconds", Help: "Time from the encoding of a batch to its application on the leader.",
			Buckets: prometheus.ExponentialBucketsRange(0.0005, 4, 36),
		}),
	}
}

// GetCommitHistogram returns peerlog_batch_commit_seconds. The node must be a voter.
func (s *Service) GetCommitHistogram() prometheus.Histogram { return s.proposer.metrics.commitSeconds }

// registerReadMetrics adds the metrics that every role has.
func (s *Service) registerReadMetrics() {
	factory := promauto.With(s.config.Registerer)
	s.readCounter = factory.NewCounter(prometheus.CounterOpts{Name: "peerlog_reads_total", Help: "Requests that only read keys."})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "peerlog_watches", Help: "Open watches."}, func() (count float64) {
		for range s.watches.Range {
			count++
		}
		return count
	})
}
