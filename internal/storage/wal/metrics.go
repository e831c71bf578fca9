package wal

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
)

type metrics struct {
	syncSeconds  prometheus.Histogram
	writtenBytes prometheus.Counter
	sizeBytes    prometheus.GaugeFunc

	historyBytes    prometheus.GaugeFunc
	damagedSegments prometheus.Counter

	registerer prometheus.Registerer
	registered []prometheus.Collector
}

func newMetrics(l *Log) *metrics {
	return &metrics{
		syncSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "peerlog_log_sync_seconds", Help: "Duration of the log's syncs.", Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16)}),
		writtenBytes: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "peerlog_log_written_bytes_total", Help: "Bytes of records written to the log."}),
		sizeBytes: prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "peerlog_log_size_bytes", Help: "Total size of the log's segments."}, func() float64 { return float64(l.Size()) }),
		historyBytes: prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "peerlog_log_history_bytes", Help: "Total size of the history segments, which are older than the live log.",
		}, func() float64 { return float64(l.GetHistoryBytes()) }),
		damagedSegments: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "peerlog_log_damaged_history_segments_total", Help: "History segments dropped as damaged or missing."}),
	}
}

func (m *metrics) register(registerer prometheus.Registerer) error {
	if m.registerer = registerer; registerer == nil {
		return nil
	}
	collectors := []prometheus.Collector{m.syncSeconds, m.writtenBytes, m.sizeBytes, m.historyBytes, m.damagedSegments}
	for _, collector := range collectors {
		if err := registerer.Register(collector); err != nil {
			return fmt.Errorf("register metrics: %w", err)
		}
		m.registered = append(m.registered, collector)
	}
	return nil
}

// unregister lets the process open a log again with the same registerer.
func (m *metrics) unregister() {
	for _, collector := range m.registered {
		m.registerer.Unregister(collector)
	}
}
