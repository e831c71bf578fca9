package store

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// GetStatistics describes the engine. It is zero after Close, and while a snapshot is installed.
func (s *Store) GetStatistics() engine.Statistics {
	if !s.engineMutex.TryRLock() {
		return engine.Statistics{}
	}
	defer s.engineMutex.RUnlock()
	if s.checkOpen() != nil {
		return engine.Statistics{}
	}
	return s.engine.GetStatistics()
}

func (s *Store) registerMetrics(registerer prometheus.Registerer) error {
	if registerer == nil {
		return nil
	}
	newGauge := func(name, help string, get func() int64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "peerlog_store_" + name, Help: help}, func() float64 { return float64(get()) })
	}
	for _, collector := range []prometheus.Collector{
		newGauge("keys", "User and system keys, including deleted keys in the history window.", func() int64 { return s.GetStatistics().KeyCount }),
		newGauge("index_bytes", "Memory of the key index and the history.", func() int64 { return s.GetStatistics().IndexBytes }),
		newGauge("file_bytes", "Size of the checkpoint and the value files.", func() int64 { return s.GetStatistics().FileBytes }),
		newGauge("oldest_log_index", "Lowest log index that a read can use.", func() int64 { return int64(s.GetStatistics().OldestIndex) }),
		newGauge("checkpoints", "Checkpoints written since the start.", func() int64 { return s.GetStatistics().CheckpointCount }),
		newGauge("relocated_bytes", "Value bytes copied by cleaning since the start.", func() int64 { return s.GetStatistics().RelocatedValueBytes }),
	} {
		if err := registerer.Register(collector); err != nil {
			return fmt.Errorf("register metrics: %w", err)
		}
	}
	return nil
}
