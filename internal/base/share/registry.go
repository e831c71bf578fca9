package share

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/base/identity"
)

// warningRatio is the ratio from which status mentions a limit. The alert PeerlogLimitNearlyUsed has the same.
const warningRatio = 0.9

// Usage is the use of one limit at one time.
type Usage struct {
	Limit
	Used int64
	// LargestOwner holds the most, LargestHeld. That is 0 for a limit that has no shares.
	LargestOwner identity.Key
	LargestHeld  int64
	RefusalCount uint64
}

// GetRatio returns how near the first refusal is, from 0 to 1: the used part of the largest
// owner's share, or of the capacity if that is more.
func (u Usage) GetRatio() float64 {
	ofCapacity := float64(u.Used) / float64(max(u.Capacity, 1))
	ofShare := float64(u.LargestHeld) / float64(max(GetShare(u.Capacity, u.Used-u.LargestHeld), 1))
	return min(max(ofCapacity, ofShare), 1)
}

// Registry reports the limits of a node, as metrics and as warnings. Its zero value is empty.
type Registry struct {
	mutex   sync.Mutex
	sources map[string]func() Usage
}

// Add reports a limit, in place of any earlier one with that name. getUsage must be quick.
// A nil registry reports nothing.
func (r *Registry) Add(name string, getUsage func() Usage) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sources == nil {
		r.sources = map[string]func() Usage{}
	}
	r.sources[name] = getUsage
}

// NewPool returns a pool that r reports.
func (r *Registry) NewPool(limit Limit) *Pool {
	pool := NewPool(limit)
	r.Add(limit.Name, pool.GetUsage)
	return pool
}

// ListUsages returns the use of every limit, ordered by name.
func (r *Registry) ListUsages() []Usage {
	r.mutex.Lock()
	sources := maps.Clone(r.sources)
	r.mutex.Unlock()
	var usages []Usage
	for _, name := range slices.Sorted(maps.Keys(sources)) {
		usages = append(usages, sources[name]())
	}
	return usages
}

// ListWarnings returns a line for each limit that is nearly or fully used.
func (r *Registry) ListWarnings(getOwnerName func(identity.Key) string) []string {
	var warnings []string
	for _, usage := range r.ListUsages() {
		if usage.IsQueue || usage.GetRatio() < warningRatio {
			continue
		}
		warning := fmt.Sprintf("limit %s: %s of %s used", usage.Name, usage.format(usage.Used), usage.format(usage.Capacity))
		if usage.LargestHeld > 0 {
			ownerShare := GetShare(usage.Capacity, usage.Used-usage.LargestHeld)
			warning += fmt.Sprintf("; %s holds %s of its share of %s",
				getOwnerName(usage.LargestOwner), usage.format(usage.LargestHeld), usage.format(ownerShare))
		}
		warnings = append(warnings, warning)
	}
	return warnings
}

func newDescription(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("peerlog_limit_"+name, help, []string{"limit"}, nil)
}

var (
	usedDescription     = newDescription("used", "What all members hold of a limited resource.")
	capacityDescription = newDescription("capacity", "The capacity of a limited resource.")
	ratioDescription    = newDescription("used_ratio", "The used part of the capacity, or of one member's share if more.")
	refusalsDescription = newDescription("refusals_total", "Refusals by a limit, and waits for it that were given up.")
)

// Describe implements prometheus.Collector.
func (r *Registry) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- usedDescription
	descriptions <- capacityDescription
	descriptions <- ratioDescription
	descriptions <- refusalsDescription
}

// Collect implements prometheus.Collector.
func (r *Registry) Collect(metrics chan<- prometheus.Metric) {
	for _, usage := range r.ListUsages() {
		send := func(description *prometheus.Desc, valueType prometheus.ValueType, value float64) {
			metrics <- prometheus.MustNewConstMetric(description, valueType, value, usage.Name)
		}
		send(usedDescription, prometheus.GaugeValue, float64(usage.Used))
		send(capacityDescription, prometheus.GaugeValue, float64(usage.Capacity))
		if !usage.IsQueue {
			send(ratioDescription, prometheus.GaugeValue, usage.GetRatio())
			send(refusalsDescription, prometheus.CounterValue, float64(usage.RefusalCount))
		}
	}
}
