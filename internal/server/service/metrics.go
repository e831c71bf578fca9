package service

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/delvane/peerlog/internal/base/stage"
)

type metrics struct {
	committedWrites  prometheus.Counter
	overloadedWrites prometheus.Counter
	refusedWrites    [refusalReasonCount]prometheus.Counter
	// Each histogram measures from the start of a batch's encoding to the end of one stage.
	appendSeconds, quorumSeconds, commitSeconds prometheus.Histogram

	stageSeconds [len(leaderStages)]stage.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newBatchHistogram := func(name, stageEnd string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{
			Name: name, Help: "Time from the encoding of a batch to " + stageEnd + ".",
			Buckets: prometheus.ExponentialBucketsRange(0.0005, 4, 36),
		})
	}
	created := &metrics{
		committedWrites: factory.NewCounter(prometheus.CounterOpts{
			Name: "peerlog_writes_committed_total", Help: "Write requests that this node answered as leader.",
		}),
		overloadedWrites: factory.NewCounter(prometheus.CounterOpts{
			Name: "peerlog_writes_overloaded_total", Help: "Write requests refused because the leader was overloaded.",
		}),
		appendSeconds: newBatchHistogram("peerlog_batch_append_seconds", "its append on the leader, before any sync"),
		quorumSeconds: newBatchHistogram("peerlog_batch_quorum_seconds", "its acknowledgement by a quorum"),
		commitSeconds: newBatchHistogram("peerlog_batch_commit_seconds", "its application on the leader"),
	}
	refusedWrites := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "peerlog_writes_refused_total", Help: "Write requests that the leader refused before their evaluation.",
	}, []string{"reason"})
	for reason := reasonNone + 1; reason < refusalReasonCount; reason++ {
		created.refusedWrites[reason] = refusedWrites.WithLabelValues(refusals[reason].label)
	}
	for index, name := range leaderStages {
		created.stageSeconds[index] = stage.NewHistogram(name)
		if registerer != nil {
			registerer.MustRegister(created.stageSeconds[index])
		}
	}
	return created
}

// GetCommitHistogram returns peerlog_batch_commit_seconds. The node must be a voter.
func (s *Service) GetCommitHistogram() prometheus.Histogram { return s.proposer.metrics.commitSeconds }

// registerReadMetrics adds the metrics that every role has.
func (s *Service) registerReadMetrics() {
	factory := promauto.With(s.config.Registerer)
	s.readCounter = factory.NewCounter(prometheus.CounterOpts{
		Name: "peerlog_reads_total", Help: "Requests that only read keys.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "peerlog_watches", Help: "Open watches."}, func() (count float64) {
		for range s.watches.Range {
			count++
		}
		return count
	})
}
