// Package grouplag measures how far each consumer group is behind the log, and how near its oldest cursor is to the
// retention floor. It reads only the keys that the members write, so it also reports a group that has no member.
package grouplag

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/format/consumergroup"
	"github.com/delvane/peerlog/internal/format/cursor"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// Any member with a grant can write these keys, so the limits bound the work of a measurement and the metrics.
const (
	maxScannedKeys   = 200_000
	maxValueBytes    = 64 << 10
	maxReportedCount = 100
)

// Status describes one group. Scripts depend on its JSON names.
type Status struct {
	Name           string `json:"name"`
	MemberCount    int    `json:"members"`
	PartitionCount int    `json:"partitions"`
	OwnedCount     int    `json:"owned_partitions"`
	// Lag counts the log indexes that the slowest partition has yet to pass, whatever their keys.
	Lag uint64 `json:"lag"`
	// RetentionUsed is the size of those entries as a part of the retention, or 0 if the cluster has none.
	// The cursor can expire from 0.5 on, and usually lasts until 0.9.
	RetentionUsed float64 `json:"retention_used"`
	// IsExpired means that the log no longer has the next index of a partition. RetentionUsed is then 1.
	IsExpired bool `json:"expired,omitempty"`
}

// Monitor holds the latest measurement, and is a prometheus.Collector of it.
type Monitor struct {
	store              *store.Store
	estimateBytesAfter func(raftIndex uint64) int64
	latest             atomic.Pointer[[]Status]
}

// NewMonitor returns a monitor with no measurement.
func NewMonitor(state *store.Store, estimateBytesAfter func(raftIndex uint64) int64) *Monitor {
	return &Monitor{store: state, estimateBytesAfter: estimateBytesAfter}
}

// ListGroups returns the groups with the most lag, that one first. The caller must not modify them.
func (m *Monitor) ListGroups() []Status {
	if latest := m.latest.Load(); latest != nil {
		return *latest
	}
	return nil
}

// Clear discards the measurement.
func (m *Monitor) Clear() { m.latest.Store(nil) }

// groupKeys summarizes the keys of one group.
type groupKeys struct {
	Status
	cursorCount int
	// nextIndex is the lowest among the cursors.
	nextIndex uint64
}

// Measure replaces the measurement. It reads the disk.
func (m *Monitor) Measure() error {
	logIndex := m.store.Position().LogIndex
	groups, err := m.scanGroups(logIndex)
	if len(groups) == 0 || err != nil {
		m.Clear()
		return err
	}
	oldestIndex, err := m.store.GetOldestLogIndex()
	if err != nil {
		return err
	}
	jumps, err := m.store.ListJumps()
	if err != nil {
		return err
	}
	for _, group := range groups {
		if group.cursorCount < group.PartitionCount { // a partition that has not started may need the whole log
			group.nextIndex = min(group.nextIndex, oldestIndex)
		}
		group.Lag = logIndex + 1 - min(group.nextIndex, logIndex+1)
		for _, jump := range jumps {
			group.Lag -= jump.CountAfter(max(group.nextIndex, 1) - 1)
		}
	}
	slices.SortStableFunc(groups, func(a, b *groupKeys) int { return cmp.Compare(b.Lag, a.Lag) })
	var statuses []Status
	for _, group := range groups[:min(len(groups), maxReportedCount)] {
		m.measureRetention(group)
		statuses = append(statuses, group.Status)
	}
	m.latest.Store(&statuses)
	return nil
}

func (m *Monitor) measureRetention(group *groupKeys) {
	policy, _ := m.store.GetRetentionPolicy()
	if group.Lag == 0 {
		return
	}
	switch raftIndex, err := m.store.FindEventRaftIndex(group.nextIndex); {
	case protocol.GetCode(err) == protocol.CodeCompacted:
		group.IsExpired, group.RetentionUsed = true, 1
	case err != nil: // the leader has yet to copy that part of the log, which is older than all that it holds
		group.RetentionUsed = 1
	case policy.Bytes > 0:
		group.RetentionUsed = min(1, float64(m.estimateBytesAfter(raftIndex-1))/float64(policy.Bytes))
	}
}

// scanGroups returns the groups that have a configuration, by name.
func (m *Monitor) scanGroups(logIndex uint64) (groups []*groupKeys, err error) {
	start, keyCount := []byte(consumergroup.RootPrefix), 0
	query := store.Query{AtIndex: logIndex, KeysOnly: true}
	var visitErr error
	err = m.store.Scan(start, membership.GetPrefixEnd(start), query, func(stored record.KeyValue) bool {
		key, isValid := consumergroup.ParseKey(string(stored.Key))
		if isValid && key.Kind == consumergroup.KindConfig && consumergroup.ValidateName(key.Name) == nil {
			groups = append(groups, &groupKeys{Status: Status{Name: key.Name}, nextIndex: math.MaxUint64})
		}
		if isValid && len(groups) > 0 && groups[len(groups)-1].Name == key.Name {
			visitErr = m.addKey(groups[len(groups)-1], key, stored.Key, logIndex)
		}
		keyCount++
		return visitErr == nil && keyCount < maxScannedKeys
	})
	return slices.DeleteFunc(groups, func(group *groupKeys) bool { return group.PartitionCount <= 0 }),
		cmp.Or(err, visitErr)
}

func (m *Monitor) addKey(group *groupKeys, key consumergroup.Key, storedKey []byte, logIndex uint64) error {
	switch key.Kind {
	case consumergroup.KindMember:
		group.MemberCount++
	case consumergroup.KindOwner:
		group.OwnedCount++
	case consumergroup.KindConfig:
		value, err := m.readSmallValue(storedKey, logIndex)
		var config consumergroup.Config
		if json.Unmarshal(value, &config) == nil {
			group.PartitionCount = config.PartitionCount
		}
		return err
	case consumergroup.KindCursor:
		value, err := m.readSmallValue(storedKey, logIndex)
		if position, parseErr := cursor.Parse(string(value)); parseErr == nil && key.Partition < group.PartitionCount {
			group.cursorCount++
			group.nextIndex = min(group.nextIndex, position.LogIndex())
		}
		return err
	}
	return nil
}

// readSmallValue returns nil for a value above maxValueBytes.
func (m *Monitor) readSmallValue(key []byte, logIndex uint64) ([]byte, error) {
	var valueBytes int
	_, _, err := m.store.Get(key, store.Query{AtIndex: logIndex, KeysOnly: true, ValueLength: &valueBytes})
	if err != nil || valueBytes > maxValueBytes {
		return nil, err
	}
	stored, _, err := m.store.Get(key, store.Query{AtIndex: logIndex})
	return stored.Value, err
}

var (
	lagMetric = describeMetric("lag",
		"On the leader, the log indexes that the slowest partition of the group has yet to pass.")
	retentionMetric = describeMetric("retention_used_ratio",
		"On the leader, the size of the log after the oldest cursor of the group, as a part of the retention.")
	membersMetric = describeMetric("members", "On the leader, the members of the group.")
)

func describeMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("peerlog_consumer_group_"+name, help, []string{"group"}, nil)
}

// Describe implements prometheus.Collector.
func (m *Monitor) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- lagMetric
	descriptions <- retentionMetric
	descriptions <- membersMetric
}

// Collect implements prometheus.Collector.
func (m *Monitor) Collect(metrics chan<- prometheus.Metric) {
	for _, group := range m.ListGroups() {
		metrics <- prometheus.MustNewConstMetric(lagMetric, prometheus.GaugeValue, float64(group.Lag), group.Name)
		metrics <- prometheus.MustNewConstMetric(retentionMetric, prometheus.GaugeValue, group.RetentionUsed, group.Name)
		metrics <- prometheus.MustNewConstMetric(membersMetric, prometheus.GaugeValue, float64(group.MemberCount), group.Name)
	}
}
