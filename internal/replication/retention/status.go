package retention

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/delvane/peerlog/internal/storage/store"
)

// Status is the cluster's retention as one voter has applied it. Scripts depend on its JSON names.
type Status struct {
	// Bytes is 0 until the cluster has logged its retention.
	Bytes int64 `json:"bytes"`
	// FloorLogIndex is the last expired log index.
	FloorLogIndex uint64 `json:"floor_log_index"`
	// IsSettled is false until a majority of the voters has held every entry above the floor.
	IsSettled bool `json:"settled"`
	// RoomBytes is the free space that this voter will have left for its state, once its log has grown to Bytes.
	// If it is negative, the disk fills before retention frees anything. It is omitted if it is unknown.
	RoomBytes *int64 `json:"room_bytes,omitempty"`
}

// GetStatus describes the voter's applied policy. It does not wait for a snapshot install.
func (m *Monitor) GetStatus() Status {
	policy, hasPolicy := m.config.Store.GetRetentionPolicy()
	status := Status{Bytes: policy.Bytes, FloorLogIndex: policy.Floor.LogIndex, IsSettled: policy.IsSettled}
	if measured := m.measurement.Load(); hasPolicy && measured.space.FreeBytes < store.UnlimitedBytes {
		status.RoomBytes = new(measured.headroomBytes - max(policy.Bytes-measured.space.LogBytes, 0))
	}
	return status
}

// diskMeasurement is the latest state of the log's file system. It is too slow to take for each report.
type diskMeasurement struct {
	holdMarginBytes int64
	space           store.LogSpace
	headroomBytes   int64
}

func (m *Monitor) measureDisk() {
	measured := &diskMeasurement{space: m.config.Store.GetLogSpace(), headroomBytes: m.config.Store.GetLogHeadroom()}
	measured.holdMarginBytes = m.config.Store.GetHoldMarginBytes()
	measured.space.Device = qualifyDevice(measured.space.Device)
	m.measurement.Store(measured)
}

func (m *Monitor) registerMetrics() {
	if m.config.Registerer != nil {
		m.config.Registerer.MustRegister(archiveCollector{monitor: m})
	}
	addGauge := func(name, help string, read func(Status) float64) {
		options := prometheus.GaugeOpts{Name: name, Help: help}
		promauto.With(m.config.Registerer).NewGaugeFunc(options, func() float64 { return read(m.GetStatus()) })
	}
	addGauge("peerlog_retention_bytes", "The cluster's retention; 0 until it is logged.",
		func(status Status) float64 { return float64(status.Bytes) })
	addGauge("peerlog_retention_floor_index", "The last expired log index. No voter deletes a later one.",
		func(status Status) float64 { return float64(status.FloorLogIndex) })
	addGauge("peerlog_retention_room_bytes",
		"The space that the voter will have left once its log has grown to the retention; NaN if unknown.",
		func(status Status) float64 {
			if status.RoomBytes == nil {
				return math.NaN()
			}
			return float64(*status.RoomBytes)
		})
}
