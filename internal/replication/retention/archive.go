package retention

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/storage/store"
)

// applyArchiveHolds lowers report.ImpliedFloor to the oldest archive, and sets report.RoomFloor.
func applyArchiveHolds(local *store.Store, report *Report, marginBytes int64) error {
	holds, err := store.ReadArchiveHolds(local.Get)
	if err != nil || len(holds) == 0 {
		return err
	}
	for _, hold := range holds {
		if hold.RaftIndex >= report.ImpliedFloor.RaftIndex {
			continue
		}
		if report.ImpliedFloor, err = local.FindHeldFloor(hold); err != nil {
			return err
		}
	}
	// Voters on one file system need no division: each finds the same free space, which falls until all of them cut.
	maxHeldBytes := report.Space.GetMaxLogBytes(1) - marginBytes
	report.RoomFloor, err = local.FindImpliedFloor(max(report.PolicyBytes, maxHeldBytes))
	return err
}

// ArchiveStatus describes one registered archive. Scripts depend on its JSON names.
type ArchiveStatus struct {
	Name       string `json:"name"`
	MemberName string `json:"member"`
	// Lag counts the retained log indexes that the archive has yet to copy, and LagBytes is their size.
	Lag      uint64 `json:"lag"`
	LagBytes int64  `json:"lag_bytes"`
	// RetentionUsed is LagBytes as a part of the retention. Above 1, the voters keep more log for the archive.
	RetentionUsed float64 `json:"retention_used"`
	// IsOvertaken means that the floor has passed the archive, which will therefore have a gap.
	IsOvertaken bool `json:"overtaken,omitempty"`
}

// measureArchives reads the disk.
func measureArchives(local *store.Store) (archives []ArchiveStatus, err error) {
	holds, err := store.ReadArchiveHolds(local.Get)
	if len(holds) == 0 || err != nil {
		return nil, err
	}
	jumps, err := local.ListJumps()
	if err != nil {
		return nil, err
	}
	policy, _ := local.GetRetentionPolicy()
	for _, hold := range holds {
		held, err := local.FindHeldFloor(hold)
		if err != nil {
			return nil, err
		}
		copiedIndex := max(held.LogIndex, policy.Floor.LogIndex)
		lag := local.Position().LogIndex - copiedIndex
		for _, jump := range jumps {
			lag -= jump.CountAfter(copiedIndex)
		}
		archive := ArchiveStatus{
			Name:        hold.Name,
			MemberName:  hold.MemberName,
			Lag:         lag,
			LagBytes:    local.EstimateHeldBytes(hold),
			IsOvertaken: hold.RaftIndex < policy.Floor.RaftIndex,
		}
		if policy.Bytes > 0 {
			archive.RetentionUsed = float64(archive.LagBytes) / float64(policy.Bytes)
		}
		archives = append(archives, archive)
	}
	return archives, nil
}

// ListArchives returns the measurement of the last second on the leader, and nothing on another voter.
// The caller must not modify it.
func (m *Monitor) ListArchives() []ArchiveStatus {
	if archives := m.archives.Load(); archives != nil {
		return *archives
	}
	return nil
}

func (m *Monitor) updateArchives() {
	if !m.config.IsLeader() {
		m.archives.Store(nil)
		return
	}
	archives, err := measureArchives(m.config.Store)
	if err != nil {
		m.config.Logger.Warn("cannot measure the lag of the archives", "error", err)
		return
	}
	m.archives.Store(&archives)
}

var archiveRetentionMetric = prometheus.NewDesc("peerlog_archive_retention_used_ratio",
	"On the leader, the size of the log that the archive has yet to copy, as a part of the retention.",
	[]string{"archive"}, nil)

// archiveCollector is a prometheus.Collector of the archives of a Monitor.
type archiveCollector struct{ monitor *Monitor }

func (c archiveCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- archiveRetentionMetric
}

func (c archiveCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, archive := range c.monitor.ListArchives() {
		metrics <- prometheus.MustNewConstMetric(
			archiveRetentionMetric, prometheus.GaugeValue, archive.RetentionUsed, archive.Name)
	}
}
